# A job whose upload broke off was listed for ever if it had a time limit

Class 4. Fixed.

**Seen.** As in [the broken upload](broken-upload-haunts-the-fleet.md), but the job met its time limit, or was cancelled by its id. It was then listed and unreadable, and `status` and `export --all` failed.

**Cause.** A keeper lists a recorded end even without the file, since the file may have been damaged after that end was shown. It could not tell that from a file that never came.

**Fix.** A hollow job's end stays in memory until its file is here (`Job::verdict_until_the_file_comes`). So a record with an end has had its file.

**Test.** `a_job_whose_upload_broke_off_is_on_no_list_though_it_has_ended` in `sim/src/tests/quorum.rs`.

**Cost.** One more write where an end overtakes its file. A cancel of a hollow job, which is never acknowledged, does not outlive a blackout.

**Tried.** Only on paper. If keepers left such jobs out of their lists, a job that was cancelled while queued would leave the list during a handover.
