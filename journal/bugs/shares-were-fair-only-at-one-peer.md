# A user who was due half of the fleet got 7%

Class 5. Fixed.

**Seen.** By the outside tests of histories and of seeds, with no fault. Beside 30 searches of another user on nine peers, a search got 7% of the nodes. A job that was due a third of a peer got a seventeenth of one.
And one user's search of low priority made the peers leave another user's search for a presolve.

**Cause.** Three, in `schedule/sharing.rs` and `pool/scheduler.rs`. The only holder of a search never joined another. A job weighed as much at each of 900 holders as at one.
And the searches' wealth was a sum of holders over weights, which one light search made huge.

**Fix.** A search lays equal parts of its weight on its holders, and a peer's threads go by those parts. Each job then has its share once all peers bear the same, so a peer that bears less joins another search, if that or its own has one holder.
The searches' wealth is their holders over the sum of their weights.

| Simulated | Before | After |
|---|---|---|
| One search beside 8 of another user, on 9 peers | 32% | 51% |
| Beside 30 | 8% | 49% |
| A job six steps below another, on 6 and on 15 peers | 10 and 0.05 times its due | 0.6 to 1.5 times |

**Tried.** With the job to join drawn evenly, the search beside 30 had only 35% after half a minute. It is now drawn by weight.
At first only sole holders joined. On 24 peers, searches that had piled up on a few then stayed there, and the other user got 69%.

On a lone peer with room for few jobs, a user with one search got 61% for 50. Each search of the other waited a lease for its orphans once it had a room, and was not in the fair queue meanwhile. It now is.

**Test.** `fleet_shares.rs`, in the simulator.

**Cost.** More peers hold two searches at once, and so two open plans.
