# A forced route gave a site a route over its limit

Class 1. Fixed. Found by a fuzzer of forced routes under each rule, which was written for [the same bug with capacities](a-forced-route-joined-two-exchanges.md).

**Seen.** With `--max-route 5241`, a variant's plan gave a town a `route_metres` of 5,924. That was so in 3 of 41 small maps.

**Cause.** The answer kept the limit, and had only the forced route's ends. The drawing added the route, which closed a ring. Routes were chosen by length only where the solver had left free edges unused, and otherwise by the fewest cables.

**Fix.** A plan with a forced route always has the shortest routes.

**Cost.** None.

**Test.** `a_forced_route_that_closes_a_ring_makes_no_route_too_long` in `crates/maps/tests/imports/gate.rs`.
