# `plan` refused every answer and plan of 0.2

Class 5. Fixed. Found by the outside test of the operator's tools.

**Seen.** It said that each was of another version of a file that had not changed.

**Cause.** It demanded the hash of the instance, and 0.2 wrote none.

**Fix.** One that names no instance is taken if its tree is the file's and costs what it says. A plan's tree is traced along its cables.

**Cost.** It is shown as unproved, since the file may have gained a cheaper edge.

**Test.** `a_plan_or_an_answer_of_0_2_is_written_again_as_unproved` in the end-to-end `stored.rs`.
