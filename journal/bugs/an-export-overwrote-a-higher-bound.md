# An export overwrote the last record of a higher bound

Class 2. Fixed. Found by the outside test of the operator's tools.

**Seen.** A job was stopped at a cost of 7918 and a bound of 7755, and exported. The fleet went back to a backup, and the job was stopped there at 7918 and 7726. `export --all` replaced the file, and said nothing.

**Cause.** A file counted as ahead of the fleet's job only for a better tree or a proof.

**Fix.** It is also kept for a higher bound with as good a tree, and `restore --trust` then brings it back beside the job (`cli/copies.rs`). Without `--trust` no bound is believed, so the job is left alone.

**Test.** `an_export_with_the_same_tree_and_a_higher_bound_is_kept_and_can_be_vouched_for` in the end-to-end `exporting.rs`.

**Cost.** None. A job has one file, so a better tree still replaces it, whatever its bound.
