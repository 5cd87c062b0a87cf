# A draft carries the root itself

**Problem.** [A saved LP was a hint](saved-roots.md), with every arc alive again. A mesh lost most of its cuts that way, so it was not saved. Nor were zero-half cuts or the endgame, which rest on what
was ruled out. [Frequent deaths then kept a map from ending](bugs/deaths-keep-a-map-from-ending.md).

**Decision.** A draft holds the root as it stands: the dead arcs, every row with its parts, the sweeps' clock, the record of convergence, and the endgame with its searches (`lp/cut_lp/resuming.rs`).
A piece that is made from a draft keeps its edges' numbers, so nothing is renamed. That leaves the proof of the dead arcs.

| Option | |
|---|---|
| Revive them, as the hint does | Loses the meshes and the endgame. It stays for the workers of a shared search, who may believe nothing (rule 4) |
| Delete the dead edges before each draft | Half-dead edges remain, and the LP would have to be carried to another graph. Not built |
| Save the duals that ruled them out | Millions of numbers each, and a verified run has already dropped the early ones. **Kept for certificates**, which need them anyway |
| **Save what the checker knows after them** | A bit for each arc, and two for each vertex (`proof/search/root.rs`). **Kept for verified runs.** It is the checker's word, as the draft's receipts are, and no certificate can hold it |

A hash seals it to the graph, the settings and the release, and it is taken only with a tree as good as its own (`schedule/paused.rs`). Anything else is ignored, such as a root with any one bit flipped, so no format changed.

**When.** A draft used to wait for 400 units of work a byte, with no limit. A process that died sooner left nothing, however often it was tried.
Now each presolve saves after about a second's work, and the pause doubles up to the old one, or to 20 s of work at most. One that takes a root over also saves after its first turn.
A pass of an endgame pauses once it has added a third to the work of its process, so a long life's threads seldom wait for that.

**What it costs.** A draft of `leipzig-drops` has 11 to 15 MB, and one of the mesh in the bug's page 9 to 12 MB, where it had 2.

**What is not saved.** One run of gradient steps, one round of the leaves that an endgame is tightening, the search for trees after one round or pass, one reduction, a dynamic program, a short search below the root, and the checker's replay of probing.
A life must outlast reading the file and the draft, one of those, and the write. [That is open](bugs/one-long-step-begins-again.md).

## What the tests catch

Each flaw was planted by itself.

| Flaw | Fails |
|---|---|
| No root is taken over | Both `..._root_ends_though_its_presolve_dies_after_every_turn`, and `a_root_that_is_taken_over_halfway_...`, with 27% more work |
| The seal is ignored, or a dearer tree will do | `a_root_that_is_damaged_or_anothers_is_ignored` |
| The checker takes another graph's root, or a lower target's | `the_checker_takes_its_own_word_only_...` |
| A resumed endgame does not pay its searches | Neither test of a saved endgame, until `an_endgame_that_is_saved_after_each_pass_...` was made to compare the gaps |
| A paused visit begins again | `an_endgame_that_dies_at_every_pause_...` |
| A paused visit's rows lose their names | `equal_rows_of_a_place_keep_their_own_names` |
| A bound is shown before it is saved | `a_crash_takes_back_no_tree_or_bound_that_was_shown` |
| `solve` saves a draft only when another save is due | Not planted. `a_new_draft_or_plan_is_saved_before_any_other_save_is_due` is for that |
| A presolve never lends its machine, or always | `a_shared_presolve_gets_its_users_half_...`, or `a_batch_of_presolves_keeps_its_users_half_...` |
