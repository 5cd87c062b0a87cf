# A discount rate shortened the payback

Class 1. Fixed. Found by the outside test of bids.

**Seen.** For sites with a `revenue`, `payback_years` was 10.12 with no discount, and 2.46 at 20%.

**Cause.** A year's income was the whole over the annuity. That undid the discount of a yearly revenue, but inflated a site's own.

**Fix.** A site's revenue is spread evenly over the years. The reference now says that it is for all of them, and is never discounted.

**Cost.** None.

**Test.** `a_discount_does_not_move_the_payback` in `crates/maps/tests/imports/gate.rs`.
