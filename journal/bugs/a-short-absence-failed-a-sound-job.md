# A sound job was set aside when its one well peer was away for 15 s

Class 2. Fixed.

**Seen.** By the outside test of histories. Two of three machines aborted whenever they read a large file. The third worked on the job, was down for 15 s, and the job ended `failed`.
Seed 7100574447 of the simulator had shown the same after a cut of 7 s.

**Cause.** Eight tries stood for the two minutes that an absent peer is promised, and tries from before the absence counted. In the seed they also came too fast:
a resting peer still took the job's tasks, and a failed task lifted its rest from loading.

**Fix.** Each absent member must have been silent for 120 s (`schedule/setbacks/candidates.rs`). One that is only remembered from a disk seems long silent, so an absence counts only as far as the fleet has watched it.
Reports carry that span from boot to boot, and peers that keep dying rest for random times, so that one of them still knows it. A resting peer takes none of the job's tasks.

**Not done.** To let an offered plan clear a failed load. A job whose stored plan kills every peer that opens it would then never be set aside.

**Test.** `the_one_well_peer_may_be_away_for_two_minutes_however_often_the_others_have_failed` and `a_sick_peer_rests_from_tasks_and_from_loading_alike`, in the simulator's `absences.rs`.

**Cost.** A job that fails at every peer ends only once none has died in the last two minutes. Failures of one subtree or presolve at eight well peers still end it at once.
