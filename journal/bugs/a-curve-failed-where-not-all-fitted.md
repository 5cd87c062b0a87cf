# A curve failed where the capacities added up, but not all premises fitted

Class 5. Fixed. Found by the design review, and by the outside test of bids.

**Seen.** Two exchanges of 3, and three blocks of 2. `curve --coverage 50%` exited with 2 and gave no point.

**Cause.** Its last point required every site, unless the sum of the capacities was too small. That solve had no plan, which ended the command.

**Fix.** With any capacity, `all` is a price above the cost of all cable.

**Cost.** That solve has prizes, and its costs may be rounded sooner.

**Test.** `a_curve_has_its_points_where_the_room_is_enough_but_not_all_fit` in `crates/maps/tests/imports/gate.rs`.
