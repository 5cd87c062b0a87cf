# On a slow disk, checkpoints keep the rest of a batch from being stored

Class 5. Fixed. Found by CI on a busy machine, where `a_batch_waits_for_a_slow_disk_as_long_as_its_jobs_are_being_taken` failed once.

**Seen.** `submit` gave up on 30 of 150 files, though the disk was working. With 0.4 too, up to 8 s pass between two acknowledgements of that batch, and the patience is 10 s.

**Cause.** The disk's queue took the latest key first. The jobs that were already running kept adding checkpoints, which passed the files of the others.

**Fix.** It takes the latest and the oldest in turn. In three runs the longest gap after the first acknowledgement was 2 to 5 s.

**Test.** `a_stream_of_later_keys_starves_no_earlier_one_and_waits_for_no_backlog` in `crates/peer/src/store/queue.rs`.

**Cost.** During a refill, a client's record waits for one more write.
