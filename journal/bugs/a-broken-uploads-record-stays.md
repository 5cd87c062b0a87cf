# The record of an upload that broke off stayed for good

Class 4. Fixed. Found by reading the code.

**Seen.** A submission's file reached no disk, and was never sent again. The job was in no list, but its small record stayed on the peers' disks and in their memory. No limit on jobs counted it.

**Cause.** A job's name spreads ahead of its file, and a retry may bring the file at any time. A peer that dropped the record would hear of it again from the others, and a tombstone would make the retry fail.

**Fix.** After two minutes without an offer of the file, a peer tells no other of such a job. After five it drops it, with no tombstone. It keeps any job that it may have listed or voted on, or has a floor for. At first it dropped a saved search with the job, when a pause or a cut had only kept the file away. The simulator found that, with seed 9800069892 at be260979. Such a job now stays, even if its upload did break off.

**Cost.** A retry after that begins the job anew. A peer that restarts counts from its boot. By the code, one that is too small for the file keeps its record if it has voted without it. That has not been seen.

**Test.** `an_upload_that_broke_off_leaves_no_record_for_good` and the next two, in `crates/sim/src/tests/copies.rs`.
