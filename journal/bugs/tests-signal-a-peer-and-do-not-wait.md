# Tests paused a peer, and went on before it had stopped

Class 5. Fixed.

**Seen.** `a_peer_that_wakes_serves_nobody_until_it_has_asked_the_fleet` failed 2 of 8 runs of its suite. And a test of revocations failed whenever the shell that had launched it exited.

**Cause.** Two faults of the harness. `kill` returns before a process of many threads has stopped, so a "paused" peer could still answer one message.
And a paused peer was in the tests' own process group. When such a group is orphaned, the kernel sends SIGHUP and SIGCONT to all of it.

**Fix.** `Fleet::signal` waits for the stop with `waitid`, and pytest's `Lab.signal` until every thread shows as stopped. Each peer has a process group of its own, and dies with its test.

**Test.** `a_paused_peer_has_stopped_when_the_harness_says_so`, in `crates/cli/tests/end_to_end/crashes.rs`.

**Cost.** None.
