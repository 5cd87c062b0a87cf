# One job's record, damaged on most disks, stopped every job

Class 2. Fixed.

**Seen.** The record of one job was torn on two of three disks, and there was a blackout. Unless the third had it as proved, all jobs were refused until `gridwise recover`. Nor was a record that rotted under a running peer ever mended, so such damage could gather for months.

**Cause.** A seal had to hold for every job, or there was no new epoch. And the scrub read back files and progress, but no records.

**Fix.** Once every keeper is heard, the seal goes ahead. A job that too many disks have lost gets a floor that only a final verdict reaches (`Mark::of_lost_job`). So it alone is refused, until it is proved or forgotten, or an operator runs `recover`.
If no disk has it at all, [the list names it as lost](a-lost-job-stops-the-list.md). The scrub reads each job's record back, and a damaged one is written again from memory.

**Test.** `a_job_whose_record_most_disks_have_lost_stops_no_other` and `a_copy_that_rots_under_a_running_peer_is_replaced`, in the simulator.

**Cost.** One more small read a second.
