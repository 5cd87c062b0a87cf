# A backup that was started elsewhere stood for its living original

Class 2. Fixed.

**Seen.** a1 and b1 acknowledged a cancel. a1 was cut off, its backup was started at a new address, and b1 was wiped. The job was shown as running again, though a1 still held the cancel.

**Cause.** A copy is believed once every keeper is heard, and the copy counted as a1 being heard.

**Fix.** A copy at another address may be a clone. The seal takes its word only if the sound disks meet every quorum, or if there are none, as when a whole fleet has been copied to new machines (`answers/seal.rs`).

**Test.** `a_clone_does_not_stand_for_a_holder_that_is_only_cut_off` in the simulator, and the table in `seal.rs`.

**Cost.** Copying two of three sites to new addresses at once, while the third stays, now takes `gridwise recover`. One site at a time does not. [The same holds for copies at their old addresses](a-backup-at-a-moved-keepers-address.md).
