# Frequent deaths kept a map from ever ending

Class 2. Fixed for lives that outlast one step. [Shorter ones](one-long-step-begins-again.md) still add nothing.

**Seen.** The outside test of tasks killed the busiest of three peers every 9 s. A map that takes 19 s still ran after 96 s, and its bound had not moved since the third death.

**Cause.** A draft held nothing of a mesh's sweeps or of an endgame. Probing's outputs were kept only if the planner had helpers. A draft of over 256 MiB was dropped, and the pause before a draft grew with its size without limit.

**Fix.** [A draft carries the root itself](../paused-roots.md), the first comes after about a second, and it may be as large as a plan. Probing always posts its tasks.

**Test.** steiner: `presolve/tests.rs`, `an_endgame_that_is_saved_after_each_pass_keeps_its_gap_and_its_proof`, `a_map_gives_the_same_with_a_fleet_and_without`. protocol: `a_draft_or_plan_with_no_proof_to_leave_out_may_be_larger_than_a_block`.

**Replayed.** Aachen with a reach of 200 m, killed every 7 s, was proved in its sixth life. With a reach of 100 m and a certificate, three peers with `--memory 1G` proved it through five deaths of the busiest, in at most 274 MiB each.

**Cost.** Drafts are larger, and early ones more frequent.
