# A ballot outlasted a read on slow disks

Class 4. Fixed. Found by the old reproducer of slow disks, after [ballots](../one-tree.md) had been added.

**Seen.** With syncs of 1.7 s, every read of a running job was refused for 30 s, while all peers were ready.

**Cause.** A new tree now takes two writes, of 3.4 s each there, and a request had 5.5 s.

**Fix.** A request's time starts again, once, when a quorum has stored a round of the ballot.

**Test.** `a_read_outlasts_both_rounds_of_a_ballot_on_slow_disks` in `sim/src/tests/health.rs`. Its first form passed without the fix, as the simulator draws each write's time. It now allows a write 4.6 s, and fails without it.

**Cost.** On such disks a refusal may take 11 s.
