# A ban takes a duct that parts slowly from the road

Class 1. Open. Found by the laws, within the first 300 villages with duct in their fields, in each of two runs.

**Seen.** The best plan keeps off a road, and uses a duct that starts at the road's end and leaves it at 0.3 or 1.5 degrees. A ban of the road's line cuts that duct too. The plans cost 2,898.04 for 1,813.52, and 1,518.33 for 231.53.

**Cause.** From reading, `on_top_of` in `variant/along.rs`. A line that stays near the banned one for 10 m counts as lying in that road, and a ban takes both. That is meant for duct in the road, which is seldom drawn exactly on it.

**Fix.** None has been tried. It must tell a line that parts steadily from one that is drawn beside the road. Until then, ban a place on the road, away from the duct.

**Test.** `a_banned_road_leaves_the_duct_that_parts_from_it_by_a_degree` is an expected failure. `to_ban_a_road_that_the_best_plan_keeps_off_costs_nothing` fails on the seeds 1000050120 and 1000060270.

**Cost.** None.
