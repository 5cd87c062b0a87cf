# A site's first cut had a dead arc, and a build with assertions panicked

Class 4. Fixed.

**Seen.** In a quarter on six overloaded peers, a dev build panicked twice on `aachen-full` with `Cut(563) has a dead arc`. Another try proved the map. That run was not repeated: the cause was found by reading each place that makes a cut, and the tests give the same message without the fix.

**Cause.** With both a reach and prizes, an LP's first round runs no flow for a site, and gives it the cut of all its inlets. Inlets are listed once, with the chains. Flows pass over the dead ones, but this short cut did not. An inlet can die before the first round in two ways: dead ends are closed after the chains are made, and the bound can rule arcs out before that round, or in a pause of it, which begins it afresh.

**A wrong guess.** That rows were found before arcs died and added afterwards, by a paused search or by another machine. But ruling out drops a paused search, and flows that are sent abroad are awaited or dropped within one call.

**No bound was false.** A cut with one arc too many still holds for every tree. The steps never move a dead arc, and the exact bound and its witness go by the live ones. So a release build only carried a needless entry. Release 0.3 does not have this short cut.

**Fix.** Both makers of cuts from inlets take their arcs from `Inlet::live_arc`. The reading showed one more row that was made without asking: a saved LP's feed, whose arc may be dead if the hint is damaged. Restoring now leaves that out.

**Test.** `a_first_cut_has_no_way_out_of_a_dead_end` and `a_first_cut_has_no_arc_that_was_ruled_out_before_its_round_or_in_a_pause`. The saved feed has no test of its own.

**Cost.** One lookup for each inlet in the first round.
