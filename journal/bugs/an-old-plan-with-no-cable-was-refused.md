# A plan of 0.2 with no cable was refused

Class 5. Fixed. Found by the outside test of the operator's tools.

**Seen.** Under a reach, all of a plan's sites were served from one spot, at a cost of 0. `plan` said that it was of another version of the file, and `--start` from it cost 29.58.

**Cause.** A plan of 0.2 names no edges. Its tree is traced along its cables, and its sites are hung from those.

**Fix.** With no cable they hang from a vertex that has all the served ones within reach (`maps/plan/start.rs`).

**Test.** `a_plan_of_0_2_with_no_cable_is_found_at_its_spot` in the end-to-end `stored.rs`, on files that 0.2 wrote.

**Cost.** One pass over the edges, for such a plan only.
