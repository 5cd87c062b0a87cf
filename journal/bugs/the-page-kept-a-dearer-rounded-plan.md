# The page's plan of a rounded job could cost more than the figure beside it

Class 2. Fixed.

**Seen.** Only read in the code. While a rounded job runs, its map, its downloads and its comparisons could be of an earlier and dearer tree than the answer had shown.

**Cause.** A peer keeps each plan until the job's status or best cost changes. That cost is the rounded one, and a tree that is cheaper in the file's own numbers need not change it.

**Fix.** The tree that is shown is part of a plan's version.

**Test.** `a_plan_is_written_again_for_a_tree_that_is_cheaper_only_in_the_files_own_numbers`, in `crates/peer/src/http/watch/plan.rs`. It is of the version alone: no test makes a fleet find such a tree on cue.

**Cost.** Such a job's plan is written more often.
