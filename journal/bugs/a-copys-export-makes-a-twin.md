# The exports of a job and of its restored copy made two jobs

Class 5. Fixed.

**Seen.** A job was exported, restored, and exported again, as at the end of two quarters. Restoring both files made two jobs of one name.

**Cause.** A restored job named only the id in its own export, and each restore gives a new id.

**Fix.** `restored.job` names the first job of the chain, and `restore` goes by that (`Answer::original`).

**Test.** `the_exports_of_a_job_and_of_its_copy_make_one_job`, end to end.

**Cost.** None.
