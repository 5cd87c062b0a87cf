# A job whose upload broke off was listed for ever, and `status` and `export --all` failed from then on

Class 4. Fixed.

**Seen.** A peer died just after it had taken a large upload, before any disk had the file (also `half-submitted-job-never-ends`). Every peer listed the job, every read of it was refused, and the refusal advised `recover`.

**Cause.** A job's spec spreads ahead of its file, and the list showed every spec. No keeper votes without the file, and every poll that did not end was laid to the keepers.

**Fix.** [The list](name-resolved-at-a-cut-off-peer.md) has only jobs that a quorum has stored with their files. A job of which only the name is here is *hollow*: it is not on a peer's own list or in its metrics, does not count towards
the 1,000 that may run, and no gateway polls for it. A read by its id says that the file is missing. A retry with the same ticket still brings the file, and the job then runs.

**Test.** `a_job_whose_upload_broke_off_is_on_no_list_and_runs_once_it_is_sent_again` in `crates/sim/src/tests/quorum.rs`.

**Cost.** A hollow job's record stays on the disks, at about a hundred bytes. It can be cancelled and forgotten by its id.

**Tried.** To end such a job after a while needs a timer, and the only copy of its file may be on a peer that is merely down.
