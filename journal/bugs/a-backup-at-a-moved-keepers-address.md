# A backup at a moved keeper's old address stood for that keeper

Class 2. Fixed. Found by reading the seal, and then shown on real peers.

**Seen.** a1 and b1 acknowledged a cancel that c1 missed. a1's disk moved to another address, and was cut off. A backup of it was started at the old one, and b1 was restored from a backup too.
The three showed the job as running, though a holder was left. Now they refuse, and show it as cancelled once the cut heals.

**Cause.** A copy at its keeper's address counted as that keeper being heard. The three see just what they see if both disks were restored in place, so no rule can answer in the one scene and wait in the other.

**Fix.** A copy may be [a clone](a-clone-stood-for-its-original.md) wherever it runs (`may_be_a_clone` in `answers/seal.rs`).
The first attempt said so of every disk that is doubted. But that includes one whose record of the keepers is damaged, and `a_damaged_record_on_each_disk_stops_no_job` failed.
So a disk now notes whether it has ever shown signs of being a copy (`Former::is_original`). One that 0.4 had doubted counts as a copy.

A whole fleet that is restored is still believed, as promise 4 says, unless its `--join` or roster names the holder's new address.

**Test.** `nor_does_its_backup_at_that_address` and the test after it, in `sim/src/tests/old_disks.rs`, and `nor_does_a_copy_in_its_place_since_the_original_may_have_moved` in `seal.rs`. In the model, two copies of three no longer take a read back.

**Cost.** If most keepers start from copies at once and some do not, the fleet needs `gridwise recover`, which keeps all that the disks hold. That is two restored sites of three, or a whole fleet but for one keeper.
A directory that has lost its revocations counts as a copy. One site at a time, or all at once, needs no operator. Wire 12 and records 12 gain a field.
