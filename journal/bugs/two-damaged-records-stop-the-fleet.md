# A flipped bit in each of two old records stopped every job

Class 2. Fixed.

This page also serves `unreadable-record-goes-back`.

**Seen.** Three peers came back from a blackout. Two had one damaged record each, of different jobs that were long solved. Every job was refused until an operator ran `recover`.
The other way round, a record that could not be read at all was taken for a job that never was. Its keeper vouched without it, and a cancelled job ran again.

**Cause.** A disk was trusted wholly or not at all. A bad checksum cost it its identity, and so its word on every job. Any other reason why a record did not load cost it nothing.

**Fix.** A job's record that does not load, for whatever reason, counts against that job alone. The disk takes a new identity, and notes the old one with the jobs that it has lost (`answers/identity.rs`).
A seal must hold for each of those jobs without that disk, unless another has the job's final answer (`answers/seal.rs`). Either of the two records is enough to keep it given up. The note is a second copy of the identity too, so a disk whose record
of the keepers is damaged counts like a copy, and not as lost. Only a record that is surely torn is ever deleted.

If the records of one unproved job are damaged on a whole quorum, what was acknowledged may be gone. The fleet then still waits for an operator.

**Test.** `a_damaged_record_on_each_disk_stops_no_job` and `records_that_cannot_be_read_take_no_answer_back` in the simulator's `tests::old_disks`, and `damaged_records_never_mislead` in `answers::model`.
The seeds now damage single records too.

**Cost.** One more small write at a disk's first boot. A disk with over 1,024 damaged records counts as lost, as before.
