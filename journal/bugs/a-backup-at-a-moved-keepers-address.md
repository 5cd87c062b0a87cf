# A backup at a moved keeper's old address stands for that keeper

Class 2. Open. Found by reading the seal.

**Seen.** In the simulator only. a1 and b1 acknowledge a cancel that c1 misses. a1's disk moves to another address, and is cut off. A backup of it is started at the old one, and b1 is restored from a backup too.
The three show the job as running, though a holder is left.

**Cause.** A copy at its keeper's address counts as that keeper being heard. The three see just what they see if both disks were restored in place, and then [no holder is left to wait for](two-snapshots-take-an-answer-back.md).

**Tried.** To doubt a copy in place as [one elsewhere](a-clone-stood-for-its-original.md) is doubted, by dropping `is_in_place` from `may_be_a_clone` in `answers/seal.rs`. That mends this scene.
But a disk whose record of the keepers is damaged counts as a copy. So `a_damaged_record_on_each_disk_stops_no_job` then fails, the only other one of the simulator's first 348 tests that did. Every restore of two sites would need `recover` too.
And it would not help if c1 is a copy as well, since a whole fleet that is restored is believed.

**Not tried.** To tell a damaged record from a copy in what a peer says of its past, and be strict with copies alone.

**Test.** `nor_does_its_backup_at_that_address`, in `sim/src/tests/old_disks.rs`, is expected to fail.
