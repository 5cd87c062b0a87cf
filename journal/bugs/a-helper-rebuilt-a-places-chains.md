# A helper rebuilt a place's chains, and the job failed

Class 4. Fixed. Found by timing `aachen-reach100` on two real peers. It came with [leaves as tasks](../leaves-as-tasks.md), and was in no release.

**Seen.** Each of nine jobs was set aside after 13 to 16 s, since the solver panicked on both peers: an index of 4294967296. `gridwise solve` proved the map, since it posts no leaves.

**Cause.** A place's chains are made before its graph drops the edges that have been ruled out. A helper was sent the graph after that, and made the chains again. One that had lost an edge then ended at no junction.

**Fix.** The chains travel whole, and the second way to make them is gone.

**Test.** `leaves_that_travel_as_tasks_gain_as_much_and_pass_the_checker` in `steiner/src/lp/case_tests.rs` has squares with a street that is ruled out in its middle.

**Cost.** A place's block is larger, by about 12 bytes for each arc. It is sent once to each helper.
