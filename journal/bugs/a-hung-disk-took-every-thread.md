# A disk that hung was given 64 threads, and its fleet was too slow to change keepers

Class 5. Fixed.

**Seen.** In `blows`, at 346479e6 with seed 665148055, the disks of seven of nine peers hung in four blows, 25 s apart. The first change of keepers took 13 s, the second 23 s, and the third never came. The fleet refused until `recover` (P20, P21).
With two such fleets on one core, as the check may play them, 10 of 10 runs broke.

**Cause.** The 13 s are no fault: they are [the grace](majority-returns-into-a-loss.md). The rest was a lack of CPU, and half of the core went to the threads of the hung disks.
Each new record got a thread, up to 64 a peer, and the check hangs a sync by polling 50 times a second. A real one costs no CPU, but once all 64 hang, the peer can read no job either.

The protocol's threads were left 12 to 15 ms a second, and needed 20. Over 1 MB of packets then waited in a peer's socket. No round of probes found a quorum within its 1.5 s, and a handover's pages came after it had begun again.

**Fix.** While the protocol finds the disk stuck, writes of jobs start no thread beyond four (`peer/store/queue.rs`). Reads still do. The same runs now hold, with each change in 13 to 16 s.
The simulator showed [a second cause](a-stall-began-the-grace-again.md), which that run had not met.

**Test.** `a_peer_whose_writes_hang_gives_them_few_threads`, in `end_to_end/machine.rs`.

**Cost.** A disk that recovers begins on its backlog with fewer threads.

**Tried.** A link that sends no copy of a message while the first is unacknowledged, so that repeats cannot pile up. The queues were less than half as long, and 4 of 4 runs still broke. It would also have delayed a probe behind a dead connection.
