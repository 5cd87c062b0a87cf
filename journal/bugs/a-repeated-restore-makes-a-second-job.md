# A `restore` that is repeated before its first try is acknowledged makes a second job

Class 5. Fixed. Found by the outside test of the operator's tools.

**Seen.** One site of two could store no file. `restore` exited with 4 twice, and succeeded once there was room. The fleet then had three copies. Interrupted tries on slow disks do the same.
Nothing is lost, and [the name leads to one of them](a-trusted-copy-shares-its-name.md). But each is proved again, until it is cancelled and forgotten.

**Cause.** Each run takes a new ticket, and looks for earlier copies only in a quorum's list. That lacks a job until it is acknowledged.

**Fix.** The command sends `once=true`. The peer then looks among all jobs that it has heard of, acknowledged or not, for one with the same file, settings and founding. It hands the file and the outcome to that one, so a broken upload is mended and bars nothing.
A copy that was forgotten, or stopped short of the export, does not count. Nor does a running one for an export that was stopped, which an outside test showed to cancel it. Two tries at peers that have not heard of each other's job still make two.

**Tried.** One peer's own list would show most such jobs, but an upload that broke off would then bar its export. A ticket made from the export would name a forgotten job at the next restore.
The command could keep a failed try's ticket for its next run. That was tried by hand, over HTTP. After a fleet had been wiped and founded again, a restore with a fresh ticket succeeded.
One with the kept ticket got 503 for all of 20 s, with the advice to `recover`, since a ticket is tied to its fleet's first keepers. A spare copy is better than a restore that is barred just when it is needed.
A peer could make the ticket's number from the export, and count on past forgotten jobs. On paper that fails where restores are most used: until a new fleet has acknowledged a job, its founder's tickets name the first keepers and others' do not.
So a retry at another peer would make a twin, which the client's ticket now prevents. It would also name a copy that has been lost.

**Test.** `a_restore_that_overlaps_another_makes_no_second_job` in the end-to-end `exporting.rs`.

**Cost.** One parameter. It was first done for every restore, but programs rely on a new ticket's making a new job, as the check of clients' records showed.
