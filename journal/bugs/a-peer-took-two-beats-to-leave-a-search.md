# A peer took two beats or more to leave a search for a root

Class 5. Fixed.

**Seen.** In the simulator, 120 s of tasks beside a search on 60 peers took 9.6 to 11.8 s in 16 draws. The test allows 10, and its own draw had been a good one, until a vote grew by a few bytes.

**Cause.** At its beat such a peer told its workers to yield, and gave away what was queued. What they left came a moment later, and the free thread took it up again.

**Fix.** It is given away as soon as it is queued (`sharing::hand_on_searches`). Twelve draws take 7.1 to 7.9 s.

**Test.** `a_round_gets_its_share_from_a_search_that_has_the_whole_fleet`, unchanged.
