# Once all lists of machines agreed, a misspelt name got 503 for ever

Class 5. Fixed. Found by one failure of the test of `may-wipe`, on a loaded machine. It passed 48 times in a row afterwards.

**Seen.** `may-wipe n9` said for two minutes, at each of three well peers, that "this peer has yet to hear of `n9`". It should say that no machine has that name.

**Cause.** A peer calls a name unknown only once it has compared its list with every other's. One whose list was the same replied with no bytes, which the asker took for no reply.
The test asks within a second of the start, while the lists still differ. The load had only delayed it, so what looked like a race was the usual state of any fleet.

**Fix.** The reply is an empty list.

**Test.** peer: `a_peer_with_the_same_list_says_so`.
