# Peers that have all missed a machine's revocation cannot tell it from the last of the fleet

Class 3. Cannot be fixed.

**Seen.** Only in tests. It is what remains of [the false proof](revoked-machine-submits-through-one-peer.md), and takes a stolen machine that reaches a peer which has no news of its revocation.

1. That peer shows the thief's proofs to its own clients, until it hears of the revocation.
2. If those that hold the revocation then have no quorum without the peers that missed it, these keep all that they have, and pass it on.
3. If the thief has run `recover` with them, or founded a fleet, and they hold a job that the real keepers lack, that job stays, for an admin to cancel and forget. After a founding the fleet may need `recover`. What the thief said of the fleet's own jobs is still dropped.

**Cause.** Each scene is, message for message, an honest one in which the peers must do just that. In the first, the machine is the last survivor, and the peer is the empty one that must give its answer. In the second, the late peers hold the last copies.
In the third, an operator has recovered, and a planner was told that the job is safe. A user's token proves nothing there, since a stolen machine has seen those that were sent to it.

**Why it stays.** Take the honest scene: a machine is revoked because it is to be scrapped, but is cut off with a peer of another site, and neither hears of that. An admin runs `recover` at it, a planner submits there, and both peers show the job as acknowledged.
Promises 2 and 3 say that the other peer must keep that job, and go on searching it.

Now let a thief have the machine, and send it the same two requests. It runs the same code, and he can make it take any token. So every other peer gets the same bytes as before, and whatever it does to his job, it does to the planner's. To drop it loses an acknowledged job, and to hold it back stops one early.
The first two scenes are the same, with a proof in place of the job: an honest last survivor's must be shown and kept.

The two could differ only by something that honest clients give the machine and that it can neither make nor use again: a signature on each request. A token is none, and the API is promised to work with one.
To sign only `recover` would not do even for the third scene, since the thief can wait for an honest operator's.

A certificate that you check yourself rests on no peer's word. And a peer that starts with a new file holds the revocation from the start.

**Test.** `a_job_that_the_thief_has_submitted_after_a_recovery_does_not`, in `crates/sim/src/tests/late.rs`, is expected to fail. The honest twins: `late_peers_keep_all_if_they_are_the_quorum_or_the_last` in `end_to_end/late.rs`, and `a_job_that_was_acknowledged_after_a_recovery_stays` in `crates/sim/src/tests/late.rs`. That one plays the very steps of the first, and must see the opposite.

**Cost.** None.

**Tried.** On paper. If only the authority could sign a recovery, the third scene would close. But then a fleet whose operator has only an admin's file could not recover, as it is promised to.

What the signed design would do with an unsigned recovery was run: late peers dropped its jobs. The thief's job went, and so did the acknowledged job of the honest twin. So signatures help only once a token alone can no longer recover.
