# An empty machine at a moved keeper's address is taken for that keeper, wiped

Class 2. Cannot be fixed.

**Seen.** In the simulator. a1 and b1 acknowledge a cancel that c1 misses. a1 restarts at another address, cut off from the rest, and a new machine takes its old one. A snapshot rolls b1 back. The new machine, b1 and c1 then show the job as running.

**Cause.** A seal holds if every keeper is heard, or an empty disk has its place. So it passed over a1, the one holder that was left.

**Fix.** None is possible. The three see just the same bytes if a1 was wiped and b1 merely restarted, as after a blackout that costs one disk. To refuse here is to need an operator there, and in a fleet of two sites for every wiped disk.
It takes four things at once: a snapshot, a move, the reuse of the address by a machine with no keeper's disk, and a cut around the holder. Without the reuse the seal waits for a1.

**Test.** `an_empty_machine_at_the_address_of_a_holder_that_has_moved_does_not_stand_for_it` is expected to fail.

**Cost.** None.
