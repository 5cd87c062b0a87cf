# A peer whose limit on data leaves no room for one job's file aborts at every start

Class 4. Open.

**Seen.** By the outside test of the operator's tools, under an `RLIMIT_DATA` 30 MiB above an idle peer's, with a file that packs to 60 MiB.

**Cause.** Half of such a limit is taken to be free (`available`, in `peer/src/memory.rs`), though an idle peer's stacks count for over 600 MiB. The abort comes in a download, of which the next boot knows nothing.

**Not tried.** To take what is mapped off the limit, and to hold `--memory` to the rest.

**Test.** `a_peer_under_a_limit_on_data_outlives_a_file_that_it_has_no_room_for`, in the end-to-end `tight_memory.rs`, is an expected failure.
