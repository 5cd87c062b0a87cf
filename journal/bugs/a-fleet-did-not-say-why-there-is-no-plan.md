# A fleet did not say that its capacities left a job without a plan

Class 5. Fixed. It was left over from [the fix for `solve`](no-plan-passes-for-a-failure.md).

**Seen.** `solve` has a note for it. A fleet's answer said only `infeasible`, of a map on which every site can be reached.

**Cause.** The note was made from the file, which a peer does not read for an answer with no tree.

**Fix.** A job's settings say whether only its capacities could leave it without a plan.

**Test.** `test_a_fleet_says_why_capacities_leave_no_plan` in `tests/test_bid.py`.

**Cost.** 21 bytes in such a job's settings. A job of 0.6 lacks them, and so the note.
