# A job that only its challenger could end ran for ever beside others

Class 4. Fixed.

**Seen.** In the simulator, with searches without end that 15 s of a challenger's work make short. One such job on one thread ended in 80 s. Of two, neither had ended after an hour.
Nor did three whose files did not fit the memory together, when their challengers needed a minute.

**Cause.** There were two. A challenger takes a thread whose turn is over, but a waiting job was served first and always took it. And a search that [gives up its memory](easy-job-starves-behind-held-files.md)
drops its challenger, which began again in each turn of 30 s.

**Fix.** When all threads are busy, the challenger is served first. It has one thread at most, and only after a search has had a turn of it (`pool/scheduler.rs`).
Once a job's challenger has begun, the job's turns at memory grow with the time since it first had to wait (`pool/rooms.rs`). The three jobs then end in 440 s.

**Test.** `searches_that_take_turns_are_still_ended_by_their_challengers`, in `crates/sim/src/tests/turns.rs`.

**Cost.** Where jobs outnumber the threads, challengers now take up to half of one. At a peer that challenges, a large job may wait for memory half as long as the crowding has lasted. Easy jobs still pass as guests.

**Tried.** On paper: to keep the challenger of a closed search would keep the memory that closing is meant to free. Turns that double for each job would give a latecomer a tiny share for good.
