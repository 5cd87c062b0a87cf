# A ban took a duct that parts slowly from the road

Class 1. Fixed. Found by the laws, within the first 300 villages with duct in their fields, in each of two runs.

**Seen.** The best plan keeps off a road, and uses a duct that starts at the road's end and leaves it at 0.3 or 1.5 degrees. A ban of the road's line cut that duct too. The plans cost 2,898.04 for 1,813.52, and 1,518.33 for 231.53.

**Cause.** In `on_top_of` of `variant/along.rs`, a line that stayed within 10 cm of the banned one for 10 m counted as lying in that road. Any fork that is sharp enough does. Where the duct's first edges lay wholly that near, they were even taken for the line itself.

**Fix.** The metres are measured again at twice the distance. A fork then has twice as many, and a line in the road no more. A fork is left out before the line's own edges are chosen: a first try, in `on_top_of` alone, still failed the test. Extrapolating from 3 cm and 10 cm would have needed no second measure, but places are rounded to a centimetre, which at 0.3 degrees is 2 m.
The outside test of this fix then banned a line that itself took a slow branch, and was refused: the road that went straight on was a fork as a whole. A fork's edge now stays if no other lies there.

**Test.** `a_banned_line_may_take_a_branch_that_parts_slowly`, and `a_banned_road_leaves_the_duct_that_parts_from_it_by_a_degree`, which was an expected failure.

**Cost.** One more measure of each line that would go with the ban.
