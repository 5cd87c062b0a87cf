# `compare` counted a whole straight cable as new if one end had moved by 3.3 m

Class 5. Fixed.

**Seen.** Of 1,000 m, nine tenths were within 3 m of the old cable, and all counted as added and dropped.

**Cause.** A pair of segments was taken or left whole, by their widest distance.

**Fix.** The span is cut where the distance passes the limit.

**Test.** `a_straight_cable_is_kept_for_as_long_as_it_is_within_three_metres` in `crates/maps/tests/imports/plans.rs`.

**Cost.** A cable that leaves another at less than 30 degrees counts as kept until it is 3 m off.
