# A variant still cut a road where a forbidden side road had met it

Class 1. Fixed.

**Seen.** 3% of random variants with `CLASS=never` had another optimum than an import with that tariff, by up to a third.

**Cause.** A site gets one drop to each piece of road between junctions. The variant kept the pieces of the original, so a bent road was two roads there, and one in the import.

**Fix.** Pieces of one way that meet nothing else count as one road, in a variant and in an import. They are still priced apart, so a road that the plan does not use costs exactly nothing to forbid.

**Test.** `a_road_is_one_road_again_once_its_side_road_is_forbidden` in `crates/maps/tests/imports/variants.rs`. The same 600 maps now all agree.

**Cost.** A line that is drawn in parts, end to end, gets the drops of one line.
