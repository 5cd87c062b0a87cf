# A floor that nobody can reach stops the handovers of a mixed fleet

Class 4. Open.

**Seen.** In simulator seed 21006930, at the commit that paces the repeats of polls: one of 11,000 seeds. Two of three disks had lost the record of a rounded job, and one keeper took [a floor for it](one-lost-record-stopped-every-job.md).
Before the others had, a peer came back speaking the previous version. No epoch was installed again, so every read was refused. Nothing went back.

**Cause.** That keeper lists its floor, so each handover wants it. Version 9 cannot carry a floor to the others, and no verdict reaches this one. Nor can it carry the word that a floor is stranded, so `recover` would find nothing to do.

**Fix.** None yet. By the code, it ends once every peer speaks version 10 again. Releases do not mix for long, and it takes a job that most disks have lost at just that time.

**Test.** `a_lost_job_stops_no_other_once_releases_mix` in `sim/src/tests/old_disks.rs`, which is expected to fail.

**Cost.** None.

**Tried.** Only on paper. A keeper could leave such a floor out of its pages in version 9, but the lost job might then be shown with an older answer. Better, it could lift its floors when it sees a recovery proposed, and `recover` could count a stalled handover as a need.
