# A window asked a tree for two routes, so plans with rings stayed 3% too dear

Class 5. Fixed.

**Seen.** With a tenth of 6,000 towns protected, windows gained almost nothing. Answers were valid, and their bounds true. It showed when a window refused the very plan that it was cut from.

**Cause.** A vertex that only passes the plan's cable on is merged into its parent, and leaves its demand at both ends. The far end took the demand of the merged vertex, which by then held the parent's too.
So a branch that hung on a ring made its next junction protected.

**Fix.** The demand that is passed is kept apart. Each window asserts that it admits the plan that it starts from, and `a_tree_that_hangs_on_a_ring_is_not_asked_for_two_routes` has the case.
