# An expected failure's backtrace was counted as another test's memory

Class 5. Fixed.

**Seen.** `a_graph_for_each_ancestor` failed once in CI, with 25 MB against its limit of 16. On a busy machine it or a neighbour then failed in 12 of 96 runs.

**Cause.** The tests of `crates/proof/tests/bombs.rs` measure one heap, and take turns by a lock. A new expected failure panicked after it had let go of the lock, and with `RUST_BACKTRACE` set a panic takes megabytes.

**Fix.** It panics with the lock held. No limit has changed.

**Test.** The same ones, which then passed 96 of 96.

**Cost.** None.
