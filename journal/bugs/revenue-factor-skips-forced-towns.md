# Changes after a forced route missed its towns, or freed the route

Class 5. Fixed.

**Seen.** Forcing a route and then doubling the revenues left those of its ends as they were. `--site N=skip` for the vertex that bears a forced route's cost made that route free.

**Cause.** A town on a forced route is a terminal, and its revenue is only in the legend. The vertex that bears the cost was not guarded as the route's ends were.

**Fix.** The factor applies to the legend too. A town on a forced route can now take other terms, and stays in every plan. The vertex that bears the cost is refused (`variant/forcing.rs`).

**Test.** The chains of random changes in `crates/maps/tests/imports/chains.rs`, which also hold each bill's revenues against the model, and `a_change_that_could_mean_two_routes_or_towns_is_refused` in `crates/maps/tests/imports/towns.rs`.

**Cost.** None.
