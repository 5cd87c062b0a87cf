# A peer that became a leaf while it caught up stayed unready

Class 5. Fixed.

**Seen.** `wiping_each_peer_as_soon_as_the_last_is_ready_loses_nothing` failed on draws 206, and once before on code that never landed. After a blackout one of 36 peers said for 20 s that it had "yet to write 1 jobs to its disk".

**Cause.** It had yet to hear of its whole site, so it was no leaf, and had to save the ledgers of a running job. It became a leaf 50 ms later, before it had begun that checkpoint.
A leaf writes none of a job that is under 100 s old, but the peer still waited for it.

**Fix.** A checkpoint that something waits for is written whatever the peer's role is by then (`Disk::awaited`).

**Test.** `a_peer_that_becomes_a_leaf_while_it_saves_a_job_gets_ready`, in `sim/src/tests/catching_up.rs`. Without the fix it failed on each of six sets of draws.

**Cost.** That one checkpoint.
