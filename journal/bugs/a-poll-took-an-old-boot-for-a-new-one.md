# A poll took a keeper's old boot for its new one, and its peer refused for ever

Class 4. Fixed.

**Seen.** Seed 7100024358 of the simulator, at a2b56a41. One peer of four answered "no quorum" for one job, while all four lived and the others showed it. Nothing was lost. No release has the fault.

**Cause.** Since 332ff4fa a poll that has read goes on through a change of the keepers. It asked nobody twice whose vote came from a boot that was no keeper, since within one round that had to be a later boot.
Now it could be an earlier one: a keeper voted, restarted and was taken back, and the new quorum needed it.

**Fix.** Once its chain has changed, a poll asks each keeper until that very boot has stored the value (`answers/poll.rs`). It sends the value again if any boot lacks it.

**Test.** `a_keeper_that_restarts_after_its_vote_is_asked_again_once_it_is_taken_back`, beside it.

**Cost.** Such a poll may ask a restarted keeper a few more times.
