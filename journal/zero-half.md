# Zero-half cuts: gaps that add, not multiply

**Problem.** On `w13c29`, `track2-198` and `fnl4461fst` the cut LP is a little short in dozens of places. A branch mends one
place, so the search is the product of them all, and none of the three was proved in 300 s. The places are mostly odd
cycles of halves.

**Decision.** Add half the sum of some rows, rounded up (`lp/zero_half.rs`, switch `zero-half`). One round finds cuts for
all the places at once. Local cuts would be stronger, but need an LP and many exact solves for each place, and have
large coefficients. We did not build them. These have small whole ones, so an arc is simply listed more than once.

We doubted that it would work, since gradient steps give a blurred point in the middle of the optimal face, and the
textbook method wants a vertex. It does not matter: the search only needs sums whose odd variables are small.

| Root | Plain LP | With the cuts | Optimum |
|---|---|---|---|
| `w13c29` | 499.2 | 506.5 | 507 |
| `fnl4461fst`, short by | about 32 | 2 | |

Times are real, on one thread of a loaded machine, where they vary by half.

| File | Without | With |
|---|---|---|
| `w13c29` | unproved in 25 s, 7 short | 1 to 5 s |
| `track2-198`, without the cover, star and flow bounds | unproved in 14 s, 47,100 short | 7 to 10 s |
| `fnl4461fst` | unproved in 25 s, 42 short | 61 s |
| `blocks-340`, without those bounds | 1.6 s | 0.3 s |

## What mattered

The figures are the LP's value on the kernel of `fnl4461fst` after 2.8 × 10^9 units of work, less 122,000. The plain LP stops at 767.

| Change | Value | Kept |
|---|---|---|
| One elimination a round, largest variable first | 790.8 | |
| Weaker and longer sums too | 788.4 | No |
| Three eliminations, each in a blurred order | 793.5 | Yes |
| And the creep kept longer, and more blur | 797.4 | Yes |
| Six eliminations | 795.5 | No |

- **Only while the LP is slow.** Where the plain LP is tight the cuts only cost time: `rt04` went from 9 to 15 s. They are now
  sought only when two rounds have closed less than 30% of the gap, and it takes 10 s.
- **A budget of arcs for each round.** Sums of sums reach a thousand entries, and on `towers` they grew to several times the
  rest of the LP. Leaving long rows out of the sums was simpler, but `w13c29` needs them.
- **Their duals choose the branch.** Most fractional vertices are ties, and a cut there has no dual. With the duals in a
  vertex's stake, `fnl4461fst` took 40 s (without `sides`, `regions` and `subsets`); without them it was unproved in 55 s.

## What they do not mend

`track2-124` keeps its gap of one terminal's cost, however long the sums may be. We guessed that its stars of four
terminals called for thirds, but the same elimination modulo three did no better. `blocks-420` keeps most of its gap too.
On `towers` the cuts can cost more than they gain: `towers-900` went from 8 to 2 s, but `towers-600` from 5 to 8 s or more.

## The checker's rule

A dual may bring [inequalities](../crates/proof/spec/certificate.md#inequalities) with it, which its node's descendants inherit: cuts, and halves of sums.
A half states its own coefficients, and the checker works out the right-hand side that they can have. We first meant to list
how each arc was rounded. Stating the result needs no such list, and an inequality then takes no more memory than it took bytes.

Each row keeps its parts. Most cuts never get a dual, so one is told to the checker only when it does. `w13c29` has 511 inequalities in a proof of 78 KB.
