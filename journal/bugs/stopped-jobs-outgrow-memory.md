# A peer that starts reads every stopped job's plan at once

Class 4. Open.

**Seen.** With 40 cancelled jobs whose plans have 5 MB, a peer of 128M reached 224 MiB as it caught up, and 197 MiB at each boot.

**Cause.** A boot reads each plan only to learn its fingerprint (`truth/kept.rs`), and the cache weighs only files.

**Fix.** None yet, and none has been tried. Count kept plans in the cache, and read or fetch them only while it has room. Until then, `forget` stopped jobs that will not be resumed.

**Test.** `stopped_jobs_stay_within_the_memory_at_a_boot`, in `crates/cli/tests/end_to_end/limits.rs`. It is expected to fail.

**Cost.** None.
