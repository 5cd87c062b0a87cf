# Four machines returned from a cut of 5 s as four others died, and the five refused

Class 2. Fixed.

**Seen.** In 3×3, four machines were cut off for 5 s. As they returned, four others died. Five were well, in two sites, and needed an operator.

**Cause.** If one more loss would cost the quorum, the absent lost their weight after 1.5 s. The five that stayed were then all the keepers, and four of those died.

**Fix.** There is one grace, of 12.5 s, whatever the margin (`answers/succession.rs`). Weight moves sooner only where that is free: if every majority of the keepers, the absent included, is still a quorum afterwards.
That is so for the last one or two keepers of a site that is dying off, who would otherwise hold a whole site's weight. In a fleet that is only losing machines, those that died in the last 25 s still count towards what a majority is.

**Test.** `five_of_nine_answer_though_four_of_them_were_cut_off_until_the_others_died`, in `sim/src/tests/health.rs`, and `the_sites_may_die_off_side_by_side_until_each_has_one` in `keepers.rs`. `majorities.rs` tries both limits on random victims.

**Cost.** Losses that come to half of the keepers within the grace stop the answers, though each is of one machine. No fleet can avoid that and keep this promise.
Cut five of nine off, one every 2 s, so that they hear only each other. The four cannot tell that from five deaths. The five cannot tell it from a return within 12 s as the four die.
If both answered, neither would hear of the other's trees, and an answer could go back. So one must refuse, and it is the minority. An operator who waits for `/readyz` never meets this.

If the absent machines have rebooted, and the others die before a handover has taken them back in, a bare majority still refuses: [one such disk is never believed alone](a-rebooted-keeper-makes-no-bare-majority.md).

A fleet with spares used to move a lost site's weight after 7 s, and now takes the same 12.5 s.

**Tried.** One grace with no exception failed `keepers-one-by-one`, where a site dies off and then three of another, 4 s apart. The last of the first site had gathered all of its weight, so four deaths of eleven took the quorum.
Counting only the keepers then failed where all three sites die off side by side, 5 s apart: the last three deaths were half of six. Four of those six were no majority of the machines that had just been there, so nothing was owed to them.
