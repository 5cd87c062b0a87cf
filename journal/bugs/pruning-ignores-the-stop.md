# Pruning a deep tree took a minute, and no stop reached it

Class 4. Fixed.

**Seen.** On a road of 400,000 vertices with 200,000 groups, `--time-limit 8` took 63 s. `solve` has since stopped waiting for its workers, which hid it, but a peer still lost a thread for that long.

**Cause.** For each drop `Trunk::credits` climbed the tree a joint at a time, and `drop_unless_it_pays` may walk a whole branch for each joint.

**Fix.** The climb takes jump pointers, and the walks have a budget of passes over the graph (`steiner/src/heuristic/branches.rs`).

**Test.** `no_climb_up_a_long_road_takes_many_steps` there.

**Cost.** Beyond the budget a heuristic tree keeps branches that it might have dropped.
