# Tables of variants stalled a peer's whole API

Class 4. Fixed.

**Seen.** 40 requests that each named one job 1,900 times stalled `/healthz` for 25 s.

**Cause.** The plot was drawn on the API's only thread, and takes cubic time for dots that fall together.

**Fix.** Each job counts once, and the plot is drawn on the imports' threads.

**Test.** `a_table_of_variants_has_each_job_once`, in `crates/cli/tests/end_to_end/limits.rs`.

**Cost.** A table waits while four imports run.
