# A new fleet did not name the full disk that kept it from taking a job

Class 5. Fixed.

**Seen.** `a_full_disk_acknowledges_nothing` failed once in CI. The submission was rightly refused, but without the disk's error.

**Cause.** A fleet is now [founded only once it has met](rival-founding-strands-a-job.md), so the test's disk sometimes filled before that. Only refusals for want of a quorum gave the peer's own trouble.

**Fix.** A refusal to found gives it too. The test is unchanged.

**Test.** `a_full_disk_says_so_before_its_fleet_is_founded`, in `crates/cli/tests/end_to_end/refusals.rs`.

**Cost.** None.
