# A blackout could cost a whole presolve, or a whole search

Class 2. Fixed.

**Seen.** Three peers were killed 23 s into a presolve of 29 s, which then took another 35 s. It now takes 10 s. On a real file all disks were open to this for 35% of the time.

**Cause.** Each new draft or plan was written over the old one at once, and the ledgers that name it only up to 5 s later, or 100 s at a leaf. In between the disk held nothing of use. All peers get a draft together, so all disks were in that state together.

**Fix.** One type, `truth/checkpoints.rs`, reads and writes those records, for running and stopped jobs alike. A new plan is written beside the old, the ledgers change over in one write, and only then is the old plan replaced. It writes nothing before it has read the disk, and never a lesser plan over a greater.

The simulator now checks after every disk operation that no disk's progress has gone back. That found a sibling in 10 seeds of 2,000: a plan that gave way to a rival and then won again came back without this peer's ledgers, and was saved so. Those are now read again first.

**Test.** sim, `storing`: `a_blackout_after_any_write_of_a_new_draft_costs_a_few_seconds`, `progress_outlives_its_jobs_record`, and `checks/saved.rs` in every seed.

**Cost.** A plan that replaces another is written twice, and needs room beside it for a moment, as `JOB.next-plan`. But drafts are now written at most once a checkpoint. The previous release ignores that file.

**Tried.** Naming each plan's file by its digest would save the second write, but the previous release could not read such a disk.
