# Where memory was full, an easy job that had just made its plan could wait for minutes

Class 5. Fixed.

**Seen.** A real peer of one thread and 96M held 14 searches with plans of 3 MB. A job of 0.05 s was still running after 80 s, in three runs of four. One of priority 4 reached its time limit of 5 s with no node searched.

**Cause.** It was a guest, and another guest took its place between its presolve and its search, or early in that. A search that is closed loses its queue, and only jobs with a queue stood in the lines.
So it could never be a guest again. It waited behind all the others for a room, at 30 s a turn, and then for a lease to run out before its work was rescued.

**Fix.** A search that is closed within its first slice keeps its places in the lines, and so is invited again in its turn. Once it is open its work is queued at once (`welcome_back` in `schedule/pool/rooms.rs`).
The job above now takes under a second. Thirty jobs of 1 s with such plans took 54 s, and now take 34, as they do with memory to spare.

**Test.** `an_easy_search_that_is_sent_away_does_not_wait_for_a_round_of_rooms`, in `crates/sim/src/tests/rooms.rs`.

**Cost.** A hard job may be parsed and opened a few more times in its first second. If another peer has rescued its work meanwhile, both search it until their claims meet.
A search that has had more than a slice still waits for a room, as does one that is resumed. Rooms go in the order of waiting, so whatever its priority it may wait for a turn of each job before it.
That is [still open](rooms-go-in-the-order-of-waiting.md), as are waits in a stream of easy jobs, one of which this fix may have made longer.

**Tried.** On paper: to keep such a search open beyond what fits would let a stream of them pass `--memory`. To keep every new search in the lines would parse a hard one for each fifth of a second of its head start.
