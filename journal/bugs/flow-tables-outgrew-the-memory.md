# One step of the flow bound took a peer past its `--memory`

Class 4. Fixed.

**Seen.** A random graph of 900 terminals and 25,000 edges of one cost took a peer of 160M to 186 MiB. Without the cut LP, hc11p took one of 80M to 108.

**Cause.** A peer watches its size, and stops its workers at three quarters. The flow bound has a number for each terminal and each vertex or edge, and filled such a table in one step: 44 MiB for a file of 140 KiB.
Each level of its search copies that. A scratch allocator that reported every burst, on some 80 files and with each method forced in turn, found no other step so far out of proportion to its file.

**Fix.** Such a step asks first (`search/room.rs`). If there is no room, the peer does what it would have done a moment later: it evicts a request, or stops its workers.
Until that stop arrives the bound goes on with fewer commodities or edges, or with no copy, which is only weaker. `solve` has no limit, and always says yes.

**Test.** `a_bound_whose_tables_do_not_fit_is_not_let_past_the_memory` in `cli/tests/end_to_end/limits.rs`, and `a_search_that_is_refused_room_at_random_stays_right` in `steiner/tests/memory.rs`.

**Cost.** A step of over 1 MiB reads the process's size.
