# A site that lost keys had added ended every peer for good

Class 4. Fixed.

**Seen.** By the outside test of operators' tools. Site c was added, the keys were restored from an earlier backup, and site d was added and joined. When c's first peer started, all others exited with code 2, and did so at every later start.

**Cause.** Added sites are numbered by their times. The late statement moved d, each peer saved it, and then refused its own disk.

**Fix.** A running peer takes no statement that would move one of its sites. It logs that, and does not hear the peers that hold it. A disk that has saved one under an earlier release still needs its `revocations` deleted.

**Test.** `a_site_that_lost_keys_had_added_moves_none_that_is_in_use`, in `peer/access/revocations/tests.rs`.

**Cost.** That site must be added again, and its peers need new files and empty disks.
