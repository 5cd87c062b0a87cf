# `--force` on a ring forced the whole ring

Class 1. Fixed.

**Seen.** To force one side of a block that no other road meets, or only one, laid all four sides: 1,430 in place of 930.

**Cause.** A road is forced from junction to junction, and the search for those went all the way round.

**Fix.** Where it closes on itself, only the named road is forced. If that is the whole ring, it is as much as lies between two sites' taps.

**Test.** `a_ring_is_not_forced_all_the_way_round` in `crates/maps/tests/imports/variants.rs`.

**Cost.** None.
