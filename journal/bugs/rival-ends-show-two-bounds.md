# A job that stopped during an upgrade can show two lower bounds

Class 2. Open.

**Seen.** In the check of the promises, `upgrade-in-faults` with seed 835308384, a job met its time limit while releases 0.2 and 0.3 ran together. Long after all ran 0.3, some peers showed a bound of 999,900 and others 0. Both are valid, and the tree was the same.

**Cause.** Two peers ended the job by themselves. In version 9 an end's bound is only its author's word, and is no part of the verdict's mark. So the two ends count as equal, and each peer keeps the first that it heard.

**Fix.** None yet. The mark needs a field of its own for a bound that nothing has checked, and of two ends of one kind the one with the higher bound should win.

**Test.** `two_ends_from_the_previous_version_come_to_show_one_bound`, in `crates/protocol/src/base/verdict.rs`. It is expected to fail.

**Cost.** None.

**Tried.** Two shorter ways were considered and not built. Putting the end's bound into the mark's own would pass an unchecked bound off as verified (rule 13). Showing only the verdict's bound would take its bound from every job that 0.2 stopped.
