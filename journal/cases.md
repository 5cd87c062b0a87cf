# Hard places are searched one by one, and their gains add

*The [endgame](endgame.md) has since replaced this design. It keeps the searches, and uses the same rule.*

**Problem.** A region's LP comes within 10^-5 of the best tree, and then crawls. On `leipzig-drops` the gap was 52,000 after round 9, at 61 s of 96. Nearly all of it lay in one place
of 1,500 edges, of 200,000. Zero-half cuts needed two more whole rounds to halve it. The root then gave way to the reductions with 70,000 edges left, and began again from cold, twice.
To branch instead would repeat the whole map's rounds in every node, and multiply the places' trees.

**Decision.** Cut each place out as a small LP, with the duals of all other rows frozen, and give it a search of its own (`lp/place/`, `lp/cut_lp/by_place.rs`, switch `cases`).
Each leaf has a dual for the place's rows. The bound gains what the worst leaf gains, and each arc keeps the least reduced cost that any leaf leaves it. Places share no edge, so their
gains add, and they run on separate threads. The checker takes all this as [cases within one dual](../crates/proof/spec/certificate.md#cases-within-a-dual).
That dual rules out arcs and is then forgotten, since the gradient steps take only rows of ones. The root gives way as [before](doubt.md), but sooner and with less left.

All figures are single runs on one thread, verified, on a machine so busy that the same run took from 96 to 111 s. Gaps are in hundredths of a unit of cost. `drops` is
`region.py`'s 100,000 premises, seed 1.

## What lost: more rounds of cuts in each place

We first guessed that a hard place only lacked rounds, since each costs a pass over the map. So each connected part of the focus became a small LP, with its own cuts, zero-half cuts and restarts,
in place of the focused runs (2ba9be5c). Its new rows joined the whole LP as ordinary ones, so it needed no rule in the checker.

| The gap after round | `leipzig-drops` 8 | 9 | 10 | `drops` 10 | 11 | `leipzig-reach50` 11 | 12 |
|---|---|---|---|---|---|---|---|
| Focused runs | 104,000 | 52,000 | 37,000 | 78,000 | 31,000 | 88,000 | 16,000 |
| Small LPs | 139,000 | 43,000 | 29,000 | 144,000 | 40,000 | 11,000 | 2,900 |

With drops that is level. With a reach it saves two rounds, but its rounds took longer. At the focus's tolerance of 0.001, long cuts join nearly all doubt into one part: 24,000 edges for 600 fractional arcs.
Applying it again within that part was worse (118,000 after round 9, with two passes a round and not three).

We then gave that one part of Leipzig, with a gap of 36,000, 16 rounds in each of 22 ways: five shares of the dual steps, two creeps, and zero-half cuts in every round, every fourth or only once.
All ended between 21,800 and 28,200. **Two levels of branching took one of them from 23,500 to 322.** That settled it.

Cuts proved by a dynamic program were not built. Their coefficients would be large, and the steps list an arc once for each unit.

## What the cases gain

| Map | Edges of each place | Its gap | After its search | Seconds | The whole gap, before and after |
|---|---|---|---|---|---|
| `leipzig-drops`, round 9 | 1,492 | 51,000 | 839 | 0.3 | 51,900 and 2,900 |
| `drops`, round 13 | 10,212 | 19,800 | 818 | 2.8 | 41,900 and 7,500 |
| | 8,328 | 13,300 | 814 | 2.6 | |
| | 8,382 | 8,600 | 390 | 3.5 | |

In the first of these runs Leipzig was proved 9 s after round 9, against 35 s. These pairs ran side by side, on a later build and a machine about half as fast again:

| Map | Seconds up to the first cases | From there, without cases | With them | Edges left to the reductions, without and with |
|---|---|---|---|---|
| `leipzig-drops` | 76 and 82 | Unproved after 54 s more | 22 s | 131,600 and 44,900 |
| `leipzig-revenue` | 81 and 84 | Unproved after 19 s more | 15 s | 81,200 and 91,700, a round sooner |

**`drops` is still unproved at 200 s,** as it was before. Its cases took 31 s of that run, and brought the gap from 27,800 to 11,900. That left 126,000 edges to the reductions.

## What mattered

- **A coarse tolerance.** Only values that are off by 0.02 make a place. That is why Leipzig's has 1,500 edges and not 24,000. Four edges of margin were enough, though we had feared the frozen rim. Neither number was varied further.
- **A place knows its share of the gap:** the best tree's cost on its arcs, at the frozen prices, less its own bound. A place with no share is a tie, and costs nothing.
- **A limit on a place's size.** Without it, `drops` spent 17 and 11 s on half the map, in rounds 8 and 10, and ruled out next to nothing.
- **The tree must be optimal in the place,** or no search closes it. One try in Leipzig's round 8 lost 6 s so. With a better tree another took 88,200 to 8,900 in 1.4 s, so cases do not wait for a slow round.
- **A split must gain on one side,** or it is dropped and the next vertex is tried. One place of `drops` had five ties before the vertex that closed it.
- **Each leaf has its own tolls and chain feeds.** They are duals like any other, and differ between the leaves.
- **A side may have no table.** The first rule allowed one, and nothing checked that its sinks were required. A review found that false bound by reading. The random attack had drawn no tables.

## What is left

- **The hard place is solved twice.** The cases leave the lag of the rest of the map, so they seldom close the root. After the reductions the place comes back as a piece of 5,000 to 35,000 edges, from cold.
  One such piece of Leipzig took 57 rounds of cuts, with two splits. To keep the cases' charges as a frozen row, while the rest converges, would end the root at once.
- **Pieces under 50,000 rows have no cases,** since they never focus. Tried from 8,000 rows on, cases closed 20 to 99% of such a root's gap in 0.4 to 2 s, in about half the tries, and nothing in the others. But the root then splits as usual, and forgets them.
  On `lauf-reach100` and `aachen-reach50` they came before the tree was good, and lost 2 to 4 s. `leipzig-reach50` was run only while cases waited for a slow round, and had none.
- **A place that its own rounds close, with no split, is dropped.** Its rows could join the whole LP.
- **Places are shared among threads, not machines.** A search needs only its small LP, so it could be a task. The two sides of a split also run one after the other.
- **A leaf's witness and its check each pass over the whole map.** With hundreds of places they must come down to the place's size.
