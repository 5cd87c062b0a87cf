# Each forgotten job kept 5 KB of every peer's memory

Class 4. Fixed.

**Seen.** A peer of 64M refused all work after 4,800 forgotten jobs. A proved job took as much, beside its tree, so the 100,000 that a fleet may hold took 500 MB.

**Cause.** Each stayed a whole `Job` of 2.4 KB, in a map whose nodes are half empty, with three copies of its summary in the catalog. A boot made them all at once, and queued six deletions for each.

**Fix.** A job that is proved or forgotten is **buried** once it is settled, its record is synced, and nothing is left to do for it (`truth/graves.rs`). Only its encoded record stays, and its tree [while there is room](trees-of-ended-jobs-fill-the-memory.md).
It still counts in the catalog, in canvasses and in handovers, and is dug up for any message or request. So no old disk brings it back. A boot buries as it reads, and repeats its deletions 16 jobs at a time.
The catalog keeps fingerprints in place of summaries.

**Test.** `forgotten_jobs_take_no_memory`, in `crates/cli/tests/end_to_end/limits.rs`, and [the soak](../runs/soak-of-jobs.md). Every random run of the simulator now buries its jobs.

**Cost.** A forgotten job still takes about 0.4 KB of memory, as much again while jobs are listed, and one small file. A stopped job takes 2.6 KB. A boot no longer announces its settled jobs, so neighbours that lack one find it at the next beat.

**Tried.** Keeping only the id was not built. A peer with an empty disk must be sent the job's spec, whose hash is that id, before it stores the end.
