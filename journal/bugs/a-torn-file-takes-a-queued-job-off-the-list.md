# A queued job whose file was torn or deleted left the list without a word

Class 2. Fixed.

**Seen.** `gridwise sim --seed 7301978`. A fleet of one peer acknowledged a job and crashed before it had a tree, and the job's file was torn. The next list was empty, and a quorum vouched for it.
So `export --all` would have passed, with the job left out. Any fleet did the same if the file was torn at a quorum, or deleted on every disk.

**Cause.** A record with no tree, no end and no file looked like [an upload that broke off](broken-upload-haunts-the-fleet.md), which must be on no list.

**Fix.** The record says that its disk has had the file (`truth/upload.rs`). For older records a torn file says the same, since files are written whole. Such a keeper goes on listing the job (`Job::has_lost_file`). A read of it is refused until a good copy comes, or the job is submitted again with its ticket.

The previous protocol has no floors, so there a keeper must not list to a handover what nobody could copy. But a canvass now marks its surveys, in a way that 0.2 passes over, and upgraded keepers answer those in full.
A peer that has itself lost the file refuses a list that would lack the job.

**Test.** In `crates/sim/src/tests/quorum.rs`: `a_queued_job_whose_files_are_torn_stays_on_the_list_and_runs_once_it_is_sent_again`, `a_queued_job_whose_file_is_deleted_on_every_disk_is_not_left_off_the_list`, and the two that begin `a_list_in_the_previous_version`.

**Cost.** One more write of the record, if the file is synced before there is a tree. No vote waits for it, so a job whose every file is deleted after a blackout within that one write still passes for a broken upload.
If every copy is lost, the job stays listed and unreadable until it is cancelled and forgotten.

What 0.2 holds cannot be mended. Its keepers answer for a lost file just as for one that never came, and its records are the same bytes in both cases. So the job is still left out if a quorum of such keepers has lost the file, or if it is deleted from records of version 9.
Nor can that version hand over a job with no file, so it is left out if every copy is lost and most keepers are then replaced before the upgrade is over.
That can befall a proved job too. In `gridwise sim --seed 2000090350` at f9940ccc, four of five disks are wiped and the file is torn on the fifth. The new keepers can store only what a broken upload leaves, and a quorum of them need not include the fifth. The simulator does not excuse it, and seed 2000300490 at 68ab4473 shows the same of a running job.
`a_queued_job_whose_file_is_deleted_beside_records_of_the_previous_version_is_not_left_out` shows that limit, and is expected to fail.
