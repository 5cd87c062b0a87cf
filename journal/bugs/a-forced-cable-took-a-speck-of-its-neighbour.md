# A forced cable took 5 cm of another duct

Class 1. Fixed. Found by the laws, in a village with duct in its fields.

**Seen.** To force a cable of the best plan, beside a change that imports again, cost 1,994.68 for 1,994.58.

**Cause.** Two rented ducts leave a junction at a sharp angle, and both are cut 5 cm from it. Rounded, those two edges are the same line, and the wrong one was forced.

**Fix.** Of twins of up to 25 cm, the one that joins the cable's other edges is taken (`variant/along.rs`).

**Test.** `the_plans_own_twin_is_forced_beside_another_change_too` in `maps/tests/imports/laws/changes.rs`.

**Cost.** None.
