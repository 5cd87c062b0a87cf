# A user's own column was added to an old plan's spend

Class 1. Fixed.

**Seen.** A plan of 0.3 whose sites had a `connection_cost` was shown to spend that much more. Found by the outside test of bills, curves and variants.

**Cause.** The bill read that column of any plan.

**Fix.** It is a fee only beside a `cost_share`, as the seal already had it.

**Test.** `a_users_own_column_in_a_plan_of_0_3_is_no_fee` in `crates/maps/tests/imports/laws/figures.rs`.

**Cost.** None.
