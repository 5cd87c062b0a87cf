# A life that is shorter than one step of a root adds nothing

Class 2. Open. It is what is left of [deaths that kept a map from ending](deaths-keep-a-map-from-ending.md).

**Seen.** By replaying that bug with shorter lives. Aachen with a reach of 100 m takes 12 s on one thread. Killed every 3 s, it stood at a gap of 0.06% after 40 lives. With 4 s it ends in eight.

**Cause.** A draft is made only [between steps](../paused-roots.md), and a life must outlast reading the file and the draft, one step, and the write.

**Fix, in part.** The steps are shorter.
- A pass of an endgame pauses between any two splits or leaves, and before its search for trees. A draft holds its finished places, the leaves of the others, and the rivals that wait to be searched (`endgame/pass.rs`).
- A presolve that takes a root over makes a draft after its first turn. Without that, a short step was lost in every life with the long one that followed it.
- A checkpoint holds all the outputs that a peer keeps, which is 31 MiB, where it held 8.

**What is left.** One split with the LPs of both its sides, one search for trees, one run of gradient steps, and the outputs beyond 31 MiB between two drafts.
A test build on a busy machine, killed after every 3.6 s of processor time, proved Aachen in its 21st life. With 3 s it came through several passes in 36 lives, and then stood at a gap of 0.06%.

**Tried.** A limit of 0.4 s of work on each visit to a place. It was not kept: a short visit counts as an idle one, and a few of those end the endgame.

**Not tried.** To save the sides of a split between their rounds. To store outputs as records of their own.

**Test.** steiner: `a_pass_of_an_endgame_pauses_when_a_save_is_due`, `an_endgame_that_dies_at_every_pause_closes_as_many_roots_with_little_more_work`, `a_root_that_is_taken_over_is_saved_after_its_first_turn`.
protocol: `a_checkpoint_holds_all_the_outputs_that_are_kept_and_fits_a_message`. The expected failure is `all_outputs_since_a_draft_are_saved`.

**Cost.** A draft within one of Aachen's passes is up to 1 MB larger, each takeover makes one more, and a checkpoint may be 23 MiB larger. At a pause a pass's threads wait for the longest step. That was not timed.
