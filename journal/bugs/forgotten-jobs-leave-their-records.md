# Each forgotten job keeps a small file, and up to 0.9 KB of every peer's memory

Class 4. Open.

**Seen.** In [the soak](../runs/soak-of-jobs.md) of 20,000 jobs a peer's peak rose from 34 to 53 MiB.

**Cause.** Nothing leaks but the jobs' records. A heap profile after 2,000 jobs had 0.37 KB for each, and nothing else that grew:

| Bytes a job | |
|---|---|
| 290 | Its record, in `truth/graves.rs` |
| 40 | Its fingerprint in the catalog |
| 35 | Its id among those whose proofs are no longer kept |

The rest of the peak comes and goes. While the jobs are listed, the asker and each keeper copy every job's mark, which takes 0.1 KB, two or three times.

**Fix.** None. Any disk may come back, however old, and only the record tells the fleet that its job was forgotten (rule 7). Records that expire would let such a job return.
Keeping them on the disk alone would leave the ids, a fifth of this, and make every message about an old job wait for a read. A million jobs take under 1 GB.

**Test.** The end of `jobs_that_come_and_go_leave_memory_descriptors_and_disk_flat`, in `cli/tests/end_to_end/soak.rs`. It is expected to fail. The rest of that test holds the growth to its present rate.

**Cost.** None.
