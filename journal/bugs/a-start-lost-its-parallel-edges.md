# A start lost its parallel edges, and the job ended dearer

Class 1. Fixed. Found by the outside tests of records, of rules and of bids.

**Seen.** A job with a longest route that started from its own answer of 63,100 showed 71,400. With protection, a town on two routes to one neighbour lost one of them.

**Cause.** A start had only its edges' ends, and the cheapest edge of each pair was taken. A longest route may need the dearer and shorter one, and a ring both.

**Fix.** With a longest route a start's line has its cost. With rings a pair counts as often as it is listed, and needs no cost, since the cheapest of parallel edges make the same ring. A start that breaks a limit is also tried with the shortest routes along its own edges, and along those parallel to them. With capacities, a start that joins two exchanges loses only that edge.

**Cost.** With a longest route the section is longer by its costs.

**Test.** `any_plan_among_parallel_edges_starts_at_no_more_than_its_cost` in `crates/maps/tests/imports/starts.rs`, and `an_answer_that_is_a_plan_of_another_file_starts_it_as_it_is` in the end-to-end `gate.rs`.
