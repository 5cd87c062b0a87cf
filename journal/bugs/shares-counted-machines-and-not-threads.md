# On machines of unequal size a user got a third of her due, or half as much again

Class 5. Fixed. Found by the outside test of the core.

**Seen.** A user got 0.55 to 1.37 of her due. In the simulator, two users' searches on machines of 1, 2 and 8 threads got 1.60 and 0.36, and a map beside a batch as little as 0.21.

**Cause.** Every rule that moves work between jobs counted peers, and took each to be as large as itself.

**Fix.** All of them go by one [division of the threads](../dividing-threads.md) (`pool/division.rs`). On real peers of three shapes a search then had 1.01 to 1.02 of its due, where it had 0.91 to 1.04.
A map [still falls short](a-map-borrows-too-little-of-a-large-machine.md).

**Test.** sim: `unequal_machines`. End to end: `two_users_get_equal_parts_of_machines_of_unequal_size`.

**Cost.** While several jobs run, each peer makes 32 passes over their holders at every beat, and a leaf's totals are up to five bytes longer.
