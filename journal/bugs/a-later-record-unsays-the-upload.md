# A job's later record says less of its upload, and a listed job leaves the list

Class 2. Fixed. Found by the simulator, with seed 9600001463 at 51dd9e28.

**Seen.** A keeper acknowledged a job, and lost its power 0.2 s later. It came back with the job's record intact and its file torn, and its list left the job out.

**Cause.** A record with a tree says that the file is at one site while the file is in memory alone. A job that found a tree before its file was synced so wrote that over a record which said that the file had crossed. The file's sync ended first, the keeper voted by the old record, and then the new one landed.

**Fix.** Such a record waits for the file (`truth/disk.rs`). To withhold the vote while that write is under way would not do: a write that reports a failure may have landed.

**Test.** `a_write_that_is_under_way_takes_no_job_off_the_list` in `crates/sim/src/tests/slow_files.rs`. Three scenes with a submission in place of the list passed without the fix, since that poll waited for the later record.

**Cost.** A tree that is found before its file is synced is saved that much later.
