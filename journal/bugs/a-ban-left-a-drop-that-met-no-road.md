# A ban left a plan that met no road

Class 1. Fixed. Found by the outside fuzzer of plans' figures.

**Seen.** With `--transit`, a reach and no exchange, a plan may lie on one drop. To ban the foot of that drop lowered the optimum: 109.99, for 200.01.

**Cause.** An anchor makes such a plan meet a road. After the ban, the drop's loose end was taken for its foot, and the anchor got an edge to it.

**Fix.** After a ban, the anchor gets further edges only to the vertices of roads, banned or not, and of existing cable (`model/spurs.rs`).

**Test.** `what_a_ban_leaves_of_a_drop_is_no_plan_by_itself` in `crates/maps/tests/imports/laws/drops.rs`.

**Cost.** None.
