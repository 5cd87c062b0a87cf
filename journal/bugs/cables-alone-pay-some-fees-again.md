# A plan's cables alone pay some fees again

Class 1. Fixed.

**Seen.** With only a plan's `cables.geojson` as `--existing`, a site that was served within reach pays `connection` again. So does each flat but the first at the end of a drop. The whole plan, or both its layers, pay none. Found by the second outside test of plans' figures.

**Cause.** The cables name one site for each drop, and no other.

**Fix.** Each end of a cable names its site, so one that lies on the road counts too. The `premises_beyond` at each end show whether the plan served others. If it did, or a site lies where no cable would count it,
that site's fee is in doubt, and the import is refused until the plan's sites are given too (`import/customers.rs`). So is a variant that adds the fees later.
To list the sites on each cable would not have helped with stored plans.

**Test.** `a_plans_cables_alone_pay_no_fee_again`, and `a_plans_cables_alone_cost_what_all_of_it_does_or_are_refused` on 150 random maps, in `crates/maps/tests/imports/laws/quarters.rs`.

**Cost.** With fees, and a reach or flats, cables alone are mostly refused.
