# A successor that was stopped at once showed `nodes: 0` for good

Class 5. Fixed. Found by the outside test of the core.

**Seen.** A job was resumed at one peer, and its successor cancelled at another, whose disk was slow. No work was lost: the next `resume` had all the nodes.

**Cause.** An end records the nodes of the peer that ends the job, and that one had yet to read the plan and its ledgers.

**Fix.** An end with no proof records at least what the predecessor had counted, if the peer has heard of that. It was not enough to do so only for a peer with no plan.

**Cost.** None.

**Test.** `a_successor_that_stops_before_its_plan_is_read_shows_the_nodes_so_far` in `crates/sim/src/tests/returning.rs`.
