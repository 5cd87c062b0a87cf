# A job whose record was damaged on every disk could not be forgotten

Class 5. Fixed. Found by the outside test of upkeep.

**Seen.** `status` advised `forget`, which exited with 4. After `recover` the job's file stayed on every disk for good.

**Cause.** A tombstone holds its job's spec, which was lost. Nothing looked for files whose job had no record.

**Fix.** Where a quorum lists the job as lost, an admin's `forget` makes a tombstone with a stand-in spec of the same id. And a boot lists the files that have no sound record. They go once a quorum has known of no such job for five minutes.

**Cost.** One more listing of the data directory at a boot.

**Test.** `leftovers` in the simulator.
