# Trying to break the checker's rules of probing

**Problem.** [Probing](../crates/proof/spec/probing.md) gave the checker seven edits and eight deductions at once. Its author's test draws edits at random, and compares one model with the next.
That leaves out the step from leaves to clauses and back, and sees a false deduction only if an edit happens to rest on it.

**By reading.** A reviewer who wrote none of it went through each rule for ties, free edges, repeated and unknown vertices, a graph of leaves alone, streets that fall apart, and overflow. No rule was unsound.
Ties are safe because a deduction needs a strictly cheaper tree, while an edit that breaks a tie keeps only optima that were optima before.

Two faults were of time. Both were found by reading, neither was timed, and 82558a04 mends them. `proof/src/probing/tests.rs` holds each to its refusal.

| At 34f13798 | Why |
|---|---|
| `Shorten` took the product of its two lists' lengths | They could repeat a vertex, and a refuted probe rules out anything. A record of 125 KB could ask for 10^12 comparisons |
| A kernel could be far larger than its graph | A site beside a terminal takes nothing from the model. Each later step is charged 16 bytes, however many vertices it visits |

**By search.** `proof/src/probing/search_tests.rs` has brute force on the graphs themselves. A probe supposes only what is true of one optimal tree, so any vertex of that tree that it rules out is an error.
Kernels are made from the model, often with a lie, and are probed again. It found nothing in 60,000 seeds of each kind. `GRIDWISE_TEST_RUNS` sets the number of seeds.

To see what the tests are worth, 23 conditions of the checker at 34f13798 were dropped or weakened, one at a time.

| | Caught |
|---|---|
| By the author's tests | 21 |
| By the search | 18, of which one was new: a branch that counts a clause twice |
| By neither | A site that joins two parts of the streets. It now has a test by hand |

**Wrong guesses.** The first two counterexamples were the generator's: where only a site joins two parts of the streets, it is no leaf, and the mark was false.
And of 2,000 random probes only 3 closed a `Bridge` with a walk. So a bridge is now judged as it opens, by its own claim that no optimum has both ends.
