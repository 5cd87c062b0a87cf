# A forced route was paid for beside its built cable

Class 1. Fixed.

**Seen.** Two towns had built cable, and a route that cost nothing. After that was forced and then given a price, the plan paid it. Found by the outside fuzzer of plans' figures.

**Cause.** Of two edges that cost the same, the first was forced.

**Fix.** Built cable goes first.

**Test.** `built_cable_is_forced_before_a_route_that_is_free_for_now` in `crates/maps/tests/imports/laws/changes.rs`.

**Cost.** None.
