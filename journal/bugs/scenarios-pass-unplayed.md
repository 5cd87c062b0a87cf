# The only partitions of real peers passed without being played

Class 5. Fixed.

**Seen.** Where network namespaces are not allowed, as in most containers, `three-way-partition` and `broken-links` passed unplayed. The note went to a stream that `cargo test` hides for a test that passes.

**Cause.** The test took "cannot be played" for "passed".

**Fix.** It writes `NOT PLAYED` past that capture, and `scripts/test` repeats the line at its end. Under `.ci/run`, which sets `GRIDWISE_TEST_ALL`, it fails.

**Test.** `no_promise_is_broken_in_any_scenario`, in `crates/cli/tests/lab.rs`, run under `unshare -U`.

**Cost.** CI needs a machine that allows namespaces.
