# A queued job whose file was torn or deleted left the list without a word

Class 2. Fixed.

**Seen.** `gridwise sim --seed 7301978`. A fleet of one peer acknowledged a job and crashed before it had a tree, and the job's file was torn. The next list was empty, and a quorum vouched for it.
So `export --all` would have passed, with the job left out. Any fleet did the same if the file was torn at a quorum, or deleted on every disk.

**Cause.** A record with no tree, no end and no file looked like [an upload that broke off](broken-upload-haunts-the-fleet.md), which must be on no list.

**Fix.** The record says that its disk has had the file (`truth/upload.rs`). For older records a torn file says the same, since files are written whole. Such a keeper goes on listing the job (`Job::has_lost_file`). A read of it is refused until a good copy comes, or the job is submitted again with its ticket.

**Test.** In `crates/sim/src/tests/quorum.rs`: `a_queued_job_whose_files_are_torn_stays_on_the_list_and_runs_once_it_is_sent_again`, `a_queued_job_whose_file_is_deleted_on_every_disk_is_not_left_off_the_list`, and `a_list_from_records_of_format_9_lacks_no_job_whose_file_is_torn_at_the_other_peers`.

**Cost.** One more write of the record, if the file is synced before there is a tree. No vote waits for it, so a job whose every file is deleted after a blackout within that one write still passes for a broken upload.
If every copy is lost, the job stays listed and unreadable until it is cancelled and forgotten.

**Records of 0.2** are the same bytes for a lost file as for one that never came, and were at first taken for the second. But 0.2 listed both, and may have acknowledged either. So such a record now counts as having had its file (`JobRecord::upload`).
An upload that broke off under 0.2 then stays listed until it is forgotten. The test is `a_queued_job_whose_file_is_deleted_beside_records_of_format_9_is_not_left_out`.
