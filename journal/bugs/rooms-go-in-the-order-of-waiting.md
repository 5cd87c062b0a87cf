# Where memory is full, an urgent job can wait for minutes behind all that came before it

Class 5. Fixed.

**Seen.** A peer's memory was full, with 14 searches that took turns in it. A resumed job of priority 4 waited over 80 s behind them. A search that has already had over a second, and is then closed, waits in the same way.

Shorter waits were seen on real peers of one thread and 96M, with plans of 3 MB and four easy jobs a second.
They were measured before and after [the fix for searches that are sent away](a-search-that-is-sent-away-leaves-the-lines.md), commit 1944cba3:

| | Before | After |
|---|---|---|
| An easy job waits about 12 s | 1 run of 4 | 2 runs of 4 |
| The longest wait of an easy job, beside five searches | 4 to 24 s | 11 to 23 s |
| A job of 0.3 s and priority -8, beside five searches | Under 1 s in all 4 runs | 32 s and 52 s in 2 runs of 4 |

The last row may be a regression of that commit. Four runs do not settle it.

**Cause.** Only a new job is let in as a guest. Any other needs a room, and `share_rooms` in `schedule/pool/rooms.rs` gives those to whoever has waited longest, for turns of 30 s.
Priority makes a job's turn longer, but does not bring it sooner. The waits in the table have not been traced.

**Fix.** Rooms go by [the same shares and queue](../fair-queue.md#memory) as threads, so an urgent job has the next that comes free.

**Test.** `an_urgent_job_that_is_resumed_does_not_wait_for_a_round_of_rooms` and `users_share_a_peer_equally_and_their_jobs_by_priority_whether_or_not_all_fit`, in `crates/sim/src/tests/rooms.rs` and `shares.rs`. The table's runs were not repeated.

**Cost.** It still waits for the end of one turn of 30 s.
