# Dividing the fleet by threads

**The problem.** Shares were counted in peers, by three rules: one for joining a search, one for a search with a single holder, and one for lending to a presolve.
They failed [in uneven sites](bugs/a-batch-of-maps-takes-another-users-helpers.md) and [on unequal machines](bugs/shares-counted-machines-and-not-threads.md).

**Options.** A user's part over her due, at worst, in the simulator's `unequal_machines`:

| | Searches, small fleets | Searches, 40 machines with leaves | A map beside a batch |
|---|---|---|---|
| Counting peers | 0.36 to 1.60 | 0.90 to 1.18 | 0.21 to 1.29 |
| The division, with a leaf working its part out from the totals | 0.94 to 1.05 | 0.59 to 1.43 | 0.24 to 1.32 |
| **The same, with leaves told the pulls, and borrowers in turn** | 0.94 to 1.05 | 0.96 to 1.06 | 0.75 to 1.01 |

A map's figure is by its whole time, with its start and the round trips at each turn. Its tasks take only 0.1 s.

Two were not built. Laying a weight on the holders by their threads is off whenever one machine is shared: by hand, weights of 4 and 1 on three large machines give 0.71.
Laying all jobs out along the roster is exact, but takes every job to be able to use any machine.

**Chosen.** Each peer knows who holds what, from the claims, and their threads, from the roster. It works out the fairest division for those holders, by proportional response, and runs its own part.
It joins a job that is still a fifth poorer, and leaves one that would be under a tenth poorer without it. A presolve that asks for help counts as held by every machine that does not search.

**Wrong guesses.** That a leaf could take its last part from the relay's total, and divide the rest. Any part is a fixed point of that. Every machine ends up dividing by one number for each job, its *pull*, so the relay sends those.
That a lender's threads could be made up for by a factor on the borrower's share. Its own tasks were already charged by the thread, which gave the 1.32.

**Within one peer.** A presolve's threads and a task's claim against the searches were two sums of weights. They are now one, `Pool::dues`, so a task's due also counts the presolves that its peer holds.
The division does not replace that sum, nor the fair queue. It is worked out once a beat, and an easy job or a new presolve cannot wait for that. This was judged by reading, and not tried.
