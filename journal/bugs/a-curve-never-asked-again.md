# A curve never asked again for a missing solve

Class 1. Fixed.

**Seen.** With half of the first round solved, `next` became empty, and a coverage that could be met got "No plan was found". Found by the outside test of bills, curves and variants.

**Cause.** The first prices were named only while there was no solve at all, and a cancelled one counted as tried.

**Fix.** The first round goes on until both ends of the curve are solved. A cancelled or deleted solve is asked for again, and the command stops at one. A target that no solve meets gets a part of the tree of shortest paths.

**Test.** `a_coverage_that_can_be_met_has_a_plan_whichever_solves_were_lost` in `crates/maps/tests/imports/laws/targets.rs`.

**Cost.** One tree of shortest paths for each target that no solve meets.
