# A fresh `solve` that had done next to nothing deleted a better saved run

Class 2. Fixed.

**Seen.** A run was saved at a cost of 51320 and a bound of 51017. A fresh one was suspended for longer than that had taken, and stopped. `--resume` then printed 53118 and 920.

**Cause.** Saved runs were ranked by nodes and then by seconds, and all but the first were deleted. Most maps never leave the root, nodes start again with each plan, and neither says how good the tree is.

**Fix.** A run is deleted only if another has as good a tree, as good a bound and as many nodes. `--resume` continues the one with the best bound, and takes the best tree of all.

**Test.** `a_longer_run_with_a_worse_tree_does_not_cost_a_saved_run_its_better_one`, in `crates/cli/tests/end_to_end/saves.rs`.

**Cost.** Several saved runs of one file may stay for a while.
