# A job whose every record was torn dropped out of the list of lost jobs

Class 2. Fixed.

**Seen.** In the simulator's seed 7100386665, at a2b56a41. The only two records of an acknowledged job were torn, and the fleet listed it as lost. Then all three disks were torn at least twice more, and the list was empty.

**Cause.** Once the torn records are deleted, only floors tell of the job. Just a quorum has those, in its records of the keepers. If those are torn too, the next seal hears of no loss. A scene shows this. The seed itself was not played again, so it may have taken more.

**Fix.** A disk that has lost its record of the keepers says again which jobs it had lost before and still lacks. Its record of identities has them (`answers/identity.rs`). If that is torn too wherever it named the job, nothing is left to tell of it.

**Test.** `a_lost_job_is_still_named_after_the_records_that_have_its_floors_are_torn_too`, in the simulator's `tests::spoilt_disks`.

**Cost.** After such damage, a job that `recover` had given up may be named as lost once more.
