# A successor that was stopped at once showed `nodes: 0` for good

Class 5. Fixed. Found by the outside test of the core.

**Seen.** A job was resumed at one peer, and its successor cancelled at another, whose disk was slow. No work was lost: the next `resume` had all the nodes.

**Cause.** An end records the nodes of the peer that ends the job, and that one had yet to read the plan and its ledgers.

**Fix.** A peer that holds no plan records what the predecessor had counted. It still records none if it has never heard of that count.

**Cost.** None.

**Test.** `a_successor_that_stops_before_its_plan_is_read_shows_the_nodes_so_far` in `crates/sim/src/tests/returning.rs`.
