# A job with protected sites failed at a node that "has no choice left"

Class 5. Fixed.

**Seen.** A file of six edges ended `failed`, with a plan of 47 where the optimum is 26. A protected site had a free drop to a spur, and a dearer one to the root, which the optimum uses.

**Cause.** Whole values of the LP became a plan only through the rounding heuristic. That took the free drop, and added a ring for it. So the optimum was never offered, and its node could not close.

**Fix.** Whole values are offered as they are. `a_protected_site_may_do_best_without_its_free_drop` has the file.
