# A search that kept killing peers of many threads was never set aside

Class 4. Fixed.

**Seen.** `a_job_that_shares_its_peers_with_a_killer_is_not_blamed` failed after a change to the shares. Each of three peers had died of the job seven times or more.

**Cause.** A peer keeps its last eight setbacks. A death adds one or two for each busy thread, and those pushed out the count for the search as a whole, so it never reached two.

**Fix.** Only setbacks at single subtrees and nodes give way (`schedule/setbacks/evidence.rs`).

**Test.** `a_search_that_kills_peers_of_many_threads_is_set_aside`, in the simulator's `sick.rs`.

**Cost.** None.
