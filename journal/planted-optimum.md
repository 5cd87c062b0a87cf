# A synthetic tree needs a planted optimum

**Problem.** At 34f9b0e `tessera-900-batch` told a client that 1,000,006 was optimal and then showed 1,000,005, and the record was lost. A finished
code that outlives its bound would look just so. An earlier run had failed `lower_bounds` when three sites each finished one tree alone.

## Was it the fleet or the test?

A throwaway build logged every visit to every leaf, with the cost that its visitor
held afterwards, and every proof that a peer drew from its own ledger. A proof of cost C is sound if each leaf had by then been
visited by someone who left it holding nothing better than C.

| Runs, with `improvements = 10` | Proofs | Unsound | Jobs whose first proof was beaten | Runs in which a client saw that |
|---|---|---|---|---|
| 900 peers, at 34f9b0e | 139 | 0 | 10 | 0 of 3 |
| 150 peers on 3 cores, with the largest tree a hundredth the size, at 34f9b0e | 288 | 0 | 34 | 1 of 6 |
| The same at 5c1baff | 245 | 0 | 38 | 3 of 5 |

In all six jobs that raised the alarm, every better solution came from a leaf that had been visited before. In one, of 783 nodes, leaf 19
yielded nothing better at 3.8 s, and peer 0 proved 1,000,002 at 7.4 s. Peer 128, which had not heard, came to that leaf at 17.7 s and drew
1,000,001, since a leaf's luck depends on the cutoff. The test was wrong.

## Options

A fixed optimum needs a leaf that always yields it, and no solution can follow that one. Its place in the search is uniform, so the
others must come faster to make up for it. New solutions that a job can expect, for each whole search, by calculation:

| Share of the search done | 0 | 0.5 | 0.75 | 0.9 | 0.97 | 0.99 |
|---|---|---|---|---|---|---|
| Before: 10 `improvements` | 13.3 | 11.5 | 6.1 | 3.2 | 2.3 | 2.0 |
| A planted leaf, and 40 improvements that stop short of it (not built) | 54 | 27 | 6.5 | 1.4 | 1.0 | 1.0 |
| **A planted leaf, and 54 `lures`, which do not run out** (5c1baff) | 55 | 28 | 14.5 | 6.4 | 2.6 | 1.5 |

## The choice

Trees, faults, timing and limits are the same. At 900 peers the new batch had 881 new bests, against 354 to 380 in the three old runs.
It had more in each 20 s up to 200 s, and then none against 1 to 3. Its 246 proofs, there and in five small runs, were all of the optimum.
One of those small runs [broke `stays_ended`](bugs-found.md).

**The other scenarios keep their `improvements`.** Forty jobs even out the planted leaf's luck, and one job does not. With `lures` at four
times the rate and their own seeds, the tree of `lossy-links` had no solutions after 20 s, and that of `thin-links` none after 20 s in one run of four and after 40 s in
another. That is a lighter test, whereas a false alarm hides nothing. An alarm needs a proof above 1,000,000, and repeated work that the
prover has not heard of. Of 13 fault scenarios run once or twice, only those two ever ended above it. Both also run a planted tree.
