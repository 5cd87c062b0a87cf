# A life that is shorter than one step of a root adds nothing

Class 2. Open. It is what is left of [deaths that kept a map from ending](deaths-keep-a-map-from-ending.md).

**Seen.** By replaying that bug with shorter lives. Aachen with a reach of 100 m takes 12 s on one thread. Killed every 3 s, it stood at a gap of 0.06% after 40 lives. With 4 s it ends in eight.

**Cause.** A draft is made only [between steps](../paused-roots.md), and a life must outlast reading the file and the draft, one step, and the write.

**Fix, in part.** The steps are shorter.
- A pass of an endgame pauses between any two rounds of a leaf's LP, within a split too, and before its search for trees. A draft holds its finished places, the leaves of the others with the sides that they are trying, and the rivals that wait to be searched (`endgame/pass.rs`).
- A presolve that takes a root over makes a draft after its first turn. Without that, a short step was lost in every life with the long one that followed it.
- A checkpoint holds all the outputs that a peer keeps, which is 31 MiB, where it held 8. A fleet stores the rest [as blocks](../block-store.md).
- A country with a longest route began its LP anew, since no draft could hold that. It now keeps [a bound for each cell](../districts.md#cells), and a draft takes the outputs in before they outgrow a checkpoint.
- The solvers of areas and of the three rules [save their nested work](../solvers-contract.md), early in each life and at a stop.

**What is left.** One round of the root or of a split's two sides, one search for trees, and in a job that is stopped, or in `solve`, the outputs beyond 31 MiB since the last draft.

Test builds on a busy machine took Aachen over after the third pass of its endgame, and were killed after so much processor time:

| Lives of | A split is one step | It pauses between rounds |
|---|---|---|
| 3 s | Proved in the 12th life | Proved in the 13th |
| 2 s | No draft in lives 21 to 40 | Proved in life 72 |

From the start, with lives of 3 s, the first stood at a gap of 0.06% in one run, and took 13 and 32 lives in two others. The second took 39.
A life that short saves only its first turn, since the next draft waits for about a second's work.

**Tried.** A limit of 0.4 s of work on each visit to a place. It was not kept: a short visit counts as an idle one, and a few of those end the endgame.

**Not tried.** To save a search for trees. That would lower the limit, and no more: a life that ends before it has read the file and the draft adds nothing, however short the steps are.

**Test.** steiner: `a_pass_of_an_endgame_pauses_when_a_save_is_due`, `an_endgame_pauses_between_the_rounds_of_a_split`, `an_endgame_that_dies_at_every_pause_closes_as_many_roots_with_little_more_work`, `a_root_that_is_taken_over_is_saved_after_its_first_turn`.
rules: `a_pass_that_is_stopped_goes_on_with_the_districts_that_are_left`. cli: `a_new_draft_or_plan_is_saved_before_any_other_save_is_due`. protocol: `a_checkpoint_holds_all_the_outputs_that_are_kept_and_fits_a_message`. The expected failure is `a_stopped_job_takes_along_all_outputs_since_a_draft`.

**Cost.** A draft within one of Aachen's passes is up to 2 MB larger, each takeover makes one more, and a checkpoint may be 23 MiB larger. At a pause a pass's threads wait for the longest round. That was not timed.
