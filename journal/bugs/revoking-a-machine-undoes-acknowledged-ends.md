# Revoking one machine of three brought back a cancelled job and a deleted one

Class 2. Fixed.

**Seen.** A peer restarted, heard only one other, and with it acknowledged a cancel and a forget. That other machine was then revoked. Reads were refused until `recover`, and the jobs were then `running` and `optimal` again.

**Cause.** A peer noted if it had heard only one machine since its start. If that one turned out to be revoked, it moved all its records aside, in case the thief had told it something. Those included its own votes and tombstones,
so one revocation took two keepers of three.

**Fix.** The note and the wipe are gone. What they were meant to undo [no longer gets in](revoked-machine-deletes-a-job.md).

**Test.** `revoking_a_machine_undoes_no_end_that_it_helped_to_acknowledge` in `crates/cli/tests/end_to_end/access.rs`. A restarted peer and one other of three [no longer make a quorum](old-disk-takes-a-read-back.md),
so it plays the scene once without the restart, and once with a `recover` after it. Also `a_peer_that_has_heard_only_a_machine_that_is_then_revoked_keeps_its_answers`.

**Cost.** The wipe also dropped a proof that a revoked machine had handed to an empty peer. That is now dropped [only where a quorum lacks it](revoked-machine-submits-through-one-peer.md).
