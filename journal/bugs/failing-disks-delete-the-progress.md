# Peers whose disks took no writes deleted what their records still needed

Class 2. Fixed.

**Seen.** A search ended while no disk took writes. Every peer deleted its plan and ledgers, and after a restart the job began from nothing. In `refused-forget-leaves-a-job-without-its-file` a `forget` got 503, and left a job that was `optimal` and had no file.

**Cause.** After any disk error a peer deleted first, to make room for the record. A proof's fragments, and the progress of a job whose successor was proved, went without waiting even on a well disk.

**Fix.** Nothing is deleted until the end that allows it is on this disk, or is acknowledged. So that `forget` can still empty a full disk, the store holds 256 KiB back, and lends it to a job's record that is being replaced (`peer/store/spare_room.rs`).

**Test.** sim, `storing`: `a_search_that_ends_while_no_disk_takes_writes_keeps_its_progress`, `a_forget_that_no_disk_stores_deletes_nothing`. peer, `store`: `a_full_disk_lends_its_spare_room_to_a_record_that_is_replaced`.

**Cost.** 256 KiB in each data directory.
