# A peer whose limit on data leaves no room for one job's file aborts at every start

Class 4. Fixed.

**Seen.** By the outside test of the operator's tools, under an `RLIMIT_DATA` 30 MiB above an idle peer's, with a file that packs to 60 MiB.

**Cause.** Half of such a limit is taken to be free (`available`, in `peer/src/memory.rs`), though an idle peer's stacks count for over 600 MiB. The abort comes in a download, of which the next boot knows nothing.

**Fix.** The threads' stacks are taken off such a limit, and `--memory` is held to the rest, or to 64 MiB (`peer/src/budget.rs`). The peer then leaves the file alone, as any small one does.

**Test.** `a_peer_under_a_limit_on_data_outlives_a_file_that_it_has_no_room_for`, in the end-to-end `tight_memory.rs`.

**Cost.** Under a `ulimit`, a peer's budget is at most the limit less 640 MiB, and 128 MiB for each thread. Threads give way until that leaves `--memory`, or half of the limit: under 4 GiB, 32 threads become 11.

**What failed.** To keep every thread, and cut only the memory. A peer of 32 threads under 4 GiB then had 64 MiB, and refused ordinary files (`a_peer_of_many_threads_under_a_limit_on_data_keeps_memory_for_its_jobs`).
