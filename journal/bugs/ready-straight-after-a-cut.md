# A peer that lacked a whole search passed `/readyz`

Class 2. Fixed.

**Seen.** In `ready-straight-after-a-cut` a peer had missed a search, and was ready a second after its cut healed. In `ready-by-a-neighbour-without-the-search` a wiped peer was ready once it matched a neighbour that was too small for the job. Both times a rolling replacement that obeyed `/readyz` began the search again from nothing.

**Cause.** Readiness was earned once in a boot, and against the best of the neighbours.

**Fix.** A peer owes a copy of all that *each* neighbour holds, for as long as it runs (`catch_up/debts.rs`). So whoever has the only copy of something has a neighbour that is not ready. What a new neighbour has, or one that is back from a silence, is due at once, and on the disk. Later news is due within 5 s, which is what a blackout may cost anyway.

**Test.** sim, `rolling`: `a_peer_that_has_missed_a_search_is_not_ready_until_it_has_it`, `a_small_neighbour_does_not_excuse_a_large_peer_the_search`, and 24 mixtures of cuts, small peers and damage, wiped in any order at the first moment that `/readyz` allows.

**Cost.** `/readyz` now also fails for a beat or two when a neighbour that is no leaf arrives, and while a large file or plan takes over 5 s to come.

**Tried.** Counts of nodes alone cannot say that two searches are level, since two peers may count one finished subtree differently for ever. So a peer that is still short after a beat asks for the neighbour's ledgers, and merging those pays the debt.

At first only a neighbour's beat began a comparison. But a link that its other end has given up lasts for as long as any message comes, and brings no beats, so such a debt was never looked at again. That is the likely cause of one real peer's staying unready for a minute under load. A peer now compares with a silent neighbour unprompted (`a_link_that_the_other_end_has_given_up_does_not_keep_a_peer_from_being_ready`).
