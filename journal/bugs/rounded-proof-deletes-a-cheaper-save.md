# A proof after rounding deleted a saved run with a cheaper tree

Class 2. Fixed.

**Seen.** A run with `--round 0` was saved with a tree of 4.2. A fresh one ended `optimal_rounded` at 5.7, and deleted it.

**Cause.** A proof cleared all saved runs of its file, as if no tree could be cheaper. After rounding one can.

**Fix.** A run with a cheaper tree stays, and `--resume` gives that tree (`cli/src/saves/directory.rs`).

**Test.** `a_proof_after_rounding_does_not_cost_a_saved_run_its_cheaper_tree`, end to end.

**Cost.** None.
