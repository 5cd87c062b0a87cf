# A restored job took the name of a proved one, on another branch of its line

Class 2. Fixed. Found by the outside test of the operator's tools.

**Seen.** A stopped job was restored, resumed and proved. Then a later job of the old fleet's line was restored. `result NAME` went from the optimum to a dearer tree, with no proof.

**Cause.** Among the descendants of one job, the list went by their places alone. But each copy can be resumed, so a line can fork.

**Fix.** An export names the last four copies that were resumed on the way to its job. A job follows none that is known to be on another branch. The name then stands for both ends, and a command asks for an id. [Earlier exports](an-old-export-follows-another-branch.md) do not say.

**Test.** `a_restored_job_does_not_take_the_name_from_another_branch_of_its_line` in the end-to-end `exporting.rs`.

**Cost.** About 80 bytes of a restored job's settings at most. Exports are [of format 2](a-changed-export-kept-its-number.md).
