# After a restore, `resume` answered with the optimum of another file

Class 1. Fixed. Found by the outside test of the operator's tools.

**Seen.** `submit north/city.stp south/city.stp` made jobs of one name. One was resumed, and all were exported and restored. `resume` of the other then said `optimal`, with its namesake's cost and edges.

**Cause.** A restored job has a new id, so the list took jobs of one name, owner and millisecond for one line. A batch fetches its tickets together.

**Fix.** Namesakes are linked only if their ids, or those of their exports, follow from each other.

**Cost.** [Some gaps in a line](an-old-export-follows-another-branch.md) make its name ambiguous, and the job before the gap can get a second successor.

**Test.** `namesakes_of_one_moment_keep_their_own_lines_through_exports` in the end-to-end `exporting.rs`.
