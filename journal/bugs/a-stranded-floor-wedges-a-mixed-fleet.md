# A floor that nobody could reach stopped the handovers of a mixed fleet

Class 4. Fixed.

**Seen.** In simulator seed 21006930, at the commit that paces the repeats of polls: one of 11,000 seeds. Two of three disks had lost the record of a rounded job, and one keeper took [a floor for it](one-lost-record-stopped-every-job.md).
Before the others had, a peer came back speaking the previous version. No epoch was installed again, so every read was refused. Nothing went back.

**Cause.** That keeper lists its floor, so each handover wants it. Version 9 cannot carry a floor to the others, and no verdict reaches this one. Nor can it carry the word that a floor is stranded, so `recover` would find nothing to do.

**Fix.** While the fleet speaks version 9, a stranded floor is a need for `recover` at a peer that has one, and so is a lost job's at one whose handover wants it. And a keeper that is surveyed while a recovery is pending lifts its floors, as version 10 would have asked it to.

**Test.** `a_lost_job_stops_no_other_once_releases_mix` in `sim/src/tests/old_disks.rs`, and `an_operator_can_give_up_on_a_lost_file_once_releases_mix` in `quorum.rs` beside it.

**Cost.** It takes `recover`, or the end of the upgrade. A peer that has yet to try the handover says the first time that no recovery is needed.

**Tried.** Only on paper. A keeper could leave such a floor out of its pages in version 9, but the lost job might then be shown with an older answer.
