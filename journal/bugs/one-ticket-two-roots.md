# One submission that reached two peers at once was searched twice

Class 5. Fixed.

**Seen.** `a_ticket_that_reaches_two_peers_at_once_is_searched_from_one_root` failed on 23 of 100 other random draws. Only work was wasted.

**Cause.** The peer that loses the claim on the root was told so only if the gossip that revealed it was hurried. A claim that overtook its job was asked for again, and that answer is in no hurry.

**Fix.** The loser is told whatever the gossip was. What it is told names the winner, so it does not answer.

**Test.** That one, in `crates/sim/src/tests/starting.rs`. It passes on draws 0 to 200 of `GRIDWISE_TEST_DRAWS`.

**Cost.** A message, in that rare case.

**Tried.** Telling the loser also when it was the sender still failed on 1 draw of 61.
