# A town that was taken in lost its revenue

Class 1. Fixed.

**Seen.** After `--site b=serve` of a town whose `serve` was 0, the bill lacked its revenue. Found by the outside test of bills, curves and variants.

**Cause.** That revenue was neither a prize nor in the legend.

**Fix.** The legend has it. An instance of 0.4 must be imported again for that.

**Test.** `a_town_that_is_taken_in_brings_its_revenue` in `crates/maps/tests/imports/laws/figures.rs`.

**Cost.** None.
