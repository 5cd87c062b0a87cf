# A dense LP went on for many iterations after a stop

Class 5. Fixed.

**Seen.** With 956 groups on a few hubs, the work after a stop was that of 60 to 96 readings of the file. [The test of random stops](../stopping.md#random-stops) found it.

**Cause.** The LP's threads looked for a stop only in each eighth round. A round is long on such a graph. And only the calling thread can see the stop, while the others may take its step in just those rounds.

**Fix.** They look in every round (`steiner/src/effort/lockstep.rs`). That case now takes 12 to 41.

**Test.** `no_round_begins_after_an_interruption` in `steiner/src/effort/tests.rs`.

**Cost.** A load of a flag in each round, which takes microseconds.
