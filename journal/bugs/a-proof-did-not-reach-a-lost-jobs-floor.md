# A job that most disks had lost stayed refused after it was proved

Class 4. Fixed.

**Seen.** In simulator seed 8400922. Two of three keepers lost a job's record, and the third had no tree of it, so it got [a floor](one-lost-record-stopped-every-job.md). The fleet proved the job ten seconds later, and still refused it.
Once releases mixed, that floor [stopped every handover](a-stranded-floor-wedges-a-mixed-fleet.md).

**Cause.** The floor was an ordinary mark with the cost of the best tree that was left, or 0 if there was none. No proof reaches a cost of 0. Joined with the proof, it was no longer even known for a lost job's floor.

**Fix.** That floor has its own place in the order of marks: above every verdict that another could beat, and below those that none could (`Mark::of_lost_job`).

**Test.** `a_job_that_most_disks_had_lost_before_its_first_tree_is_shown_once_it_is_proved` in `sim/src/tests/old_disks.rs`, and `only_a_verdict_that_none_could_beat_makes_up_for_a_lost_job` in `protocol/src/base/verdict.rs`.

**Cost.** None. A rounded job still needs `recover`, since a cheaper tree may have been shown.
