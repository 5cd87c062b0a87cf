# A plan without its instance can start dearer, under a rule

Class 5. Open. Found by a fuzzer of starts, which was written for [the fix of matching by place](a-start-was-matched-by-place.md).

**Seen.** A map is imported again with its roads and sites in another order. The old plan's file as `--start` gave a `start.cost` above the plan's in 9 of 150 small maps, by up to 80%. All had duct along roads, and rings, or a reach with a rule. The solve goes on from there, so only one that is stopped early ends dearer.

**Cause.** The plan's edge numbers mean nothing in the new file, so it is traced. A drawing does not show which of the free edges at one place the tree had, or where a site within reach was served. With no rule any will do. Under a rule the wrong one breaks it, and the start is repaired.

**Fix.** If the old instance is beside the plan, the tree is now carried over edge for edge, as an answer's is. That left one of the nine, where two vertices at one place had changed their order. Those are now also told apart by where their edges lead, and none of 300 maps starts dearer. Without the old instance, each rule's tracing would have to choose among the free edges. That was not tried.

**Cost.** The old instance is read.

**Test.** `so_is_a_plan_without_its_instance` in `crates/maps/tests/imports/starts.rs` is expected to fail. `a_plan_beside_its_instance_starts_another_import_at_its_own_cost` in the end-to-end `gate.rs` shows what was mended.
