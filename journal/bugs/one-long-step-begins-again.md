# A life that is shorter than one step of a root adds nothing

Class 2. Open. It is what is left of [deaths that kept a map from ending](deaths-keep-a-map-from-ending.md).

**Seen.** By replaying that bug with shorter lives. Aachen with a reach of 100 m takes 12 s on one thread. Killed every 3 s, it stood at a gap of 0.06% after 40 lives. With 4 s it ends in eight.

**Cause.** A draft is made only [between steps](../paused-roots.md). There one pass of the endgame, with its search for trees, takes 2.3 s, and reading the file and the draft takes most of the rest.
On one thread, a turn of Utrecht with a reach of 50 m took about half a minute. Probing is one step too. Its windows' outputs are saved, but a checkpoint is written and sent whole, so it holds only the first 8 MiB of them.

**Tried.** A draft is now [saved as soon as it is made](a-crash-takes-back-a-shown-bound.md), so a life need no longer last until the next tick of the clock.
A limit of 0.4 s of work on each visit to a place was built too. Its one trial, on overloaded cores, never reached the endgame. It was not kept: a short visit counts as an idle one, and a few of those end the endgame.

**Not tried.** To save a pass's finished places and the open leaves of the others, exactly. To store outputs as records of their own.

**Test.** Two expected failures: `a_pass_of_an_endgame_pauses_when_a_save_is_due` in steiner, and `a_checkpoint_holds_all_the_outputs_that_are_kept` in protocol.
