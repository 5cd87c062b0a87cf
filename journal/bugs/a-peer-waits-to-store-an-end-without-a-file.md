# A peer waited for ever to store the end of a job whose file was lost

Class 5. Fixed.

**Seen.** `gridwise sim --seed 2000195531` at c684b9de. Two minutes after its boot, a peer still had "yet to write 1 jobs to its disk". It served its clients, but was never ready.

**Cause.** It had booted with a job's record, and heard that the job was cancelled. Catching up then waited for that end to be stored. But its disk was full, and by the time it had room the file had turned out to be lost, there and everywhere.
A job with neither a file nor a tree is stored without its end, since [it may be a broken upload](broken-upload-haunts-the-fleet.md).

**Fix.** What waits for such a job waits only for what will be written of it (`Job::has_saved`).

**Test.** `nothing_waits_for_the_end_of_a_job_whose_file_turns_out_to_be_lost`, in `protocol/src/truth/jobs.rs`, and that seed.

**Cost.** None.
