# One large rounded job broke the page for every job

Class 5. Fixed.

**Seen.** `/v1/watch` gave 503 at each peer that was too small to read that job's file.

**Cause.** A rounded answer needs its file, and one answer that could not be described failed the whole overview.

**Fix.** The reason goes into that job's `doubt`.

**Test.** `a_job_that_a_small_peer_cannot_read_costs_its_page_no_other_job`, in `crates/cli/tests/end_to_end/limits.rs`.

**Cost.** None.
