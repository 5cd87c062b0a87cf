# A job that stopped during an upgrade can show two lower bounds

Class 2. Fixed.

**Seen.** In the check of the promises, `upgrade-in-faults` with seed 835308384, a job met its time limit while releases 0.2 and 0.3 ran together. Long after all ran 0.3, some peers showed a bound of 999,900 and others 0. Both are valid, and the tree was the same.

**Cause.** Two peers ended the job by themselves. In version 9 an end's bound is only its author's word, and is no part of the verdict's mark. So the two ends count as equal, and each peer keeps the first that it heard.

**Fix.** The mark has a field for an end's bound where that is above the checked one, and merged ends keep the greater, whatever their kinds. So a cancel that beats a time limit no longer takes its bound away either.
The field is only compared. It never raises the checked bound, and such an answer still says `assurance: plain`.

**Test.** `peers_that_each_stopped_a_job_before_an_upgrade_show_one_bound_after_it` in `sim/src/tests/bounds.rs`, and `rival_ends_come_to_show_the_greater_bound_and_not_as_checked` in `protocol/src/base/verdict.rs`.

**Cost.** A byte or two in each mark of version 10, on the wire and in a keeper's floors. Earlier builds of version 10, which was never released, cannot read those.

**Tried.** Two shorter ways were considered and not built. Putting the end's bound into the mark's own would pass an unchecked bound off as verified (rule 13). Showing only the verdict's bound would take its bound from every job that 0.2 stopped.
