# Each forgotten job keeps 5 KB of every peer's memory

Class 4. Open.

**Seen.** A peer of 64M refused all work after 4,800 forgotten jobs.

**Cause.** A forgotten job stays in memory as a whole `Job`, so that an old disk cannot bring it back.

**Fix.** None yet, and none has been tried. Keep only its id.

**Test.** `forgotten_jobs_take_no_memory`, in `crates/cli/tests/end_to_end/limits.rs`. It is expected to fail.

**Cost.** None.
