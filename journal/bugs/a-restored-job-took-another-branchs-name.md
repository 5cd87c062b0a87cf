# A restored job took the name of a proved one, on another branch of its line

Class 2. Fixed. Found by the outside test of the operator's tools.

**Seen.** A stopped job was restored, resumed and proved. Then a later job of the old fleet's line was restored. `result NAME` went from the optimum to a dearer tree, with no proof.

**Cause.** Among the descendants of one job, the list went by their places alone. But each copy can be resumed, so a line can fork.

**Fix.** An export names its job's forebears, and a job [follows only those](an-old-export-follows-another-branch.md). The name then stands for both ends, and a command asks for an id.

**Test.** `a_restored_job_does_not_take_the_name_from_another_branch_of_its_line` in the end-to-end `exporting.rs`.

**Cost.** Exports are [of format 2](a-changed-export-kept-its-number.md).
