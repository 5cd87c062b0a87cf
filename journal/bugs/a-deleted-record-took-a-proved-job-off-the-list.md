# A proved job left the list when its record was deleted

Class 2. Fixed.

**Seen.** In three sites of two, a job was proved while one site was cut off. Its record was deleted on both disks of a second site, and the third was then cut off in turn. The rest vouched for a list without the job.
If the record was deleted on every disk, the job was gone without a word, and `export --all` passed. A torn record has the list refused in the first case, and the job [named as lost](a-lost-job-stops-the-list.md) in the second.

**Cause.** A missing record counted as damaged only beside its ledgers. A proved job has none, nor has one in its first second. The job's file was no sign, since a crash between a new job's first two writes leaves one alone.

**Fix.** [Witnesses](../witnesses.md) have since replaced this. The store marks a job's file once the record is there too, with the sticky bit. A marked file with no record counts as a damaged record (`peer/store/vanished.rs`).

**Test.** `a_record_that_is_gone_beside_its_file_counts_as_damaged_unless_it_was_never_stored`, in `peer/tests/store.rs`.

**Cost.** One more system call for each write of a record, and two for each job. `ls -l` shows a `T`.
A deletion that leaves no sign still [counts as a snapshot](some-restores-went-unnoticed.md): that of all of a job's files, of a forgotten job's record, or of a job from before the upgrade or the disk's last damage.

**Tried.** On paper, to mark the file that has no record yet. A disk that fails that write would then name a job as lost that nobody had been shown. Writing the file only after the record would cost every submission a sync.
