# A long reach: the LP on junctions

**Problem.** With a reach of 100 or 200 m, 6,000 buildings were unproved after 120 s, with gaps of up to 100%. Each site cuts every street
on its rim. Lauf has 3,300 junctions and dead ends, and 118,000 such points between them. The LP needed a nested cut for each little piece of
street, each flow walked through all of them, and dual ascent alone took 20 s. No test by distances removed 2% of such a graph.

Times are real, on one thread of a busy machine. Each is one run.

## Three designs

Most sites are served by cable that is laid for others, so the first two designs left them out.

| | `lauf-reach200` (optimum 1,006,866.44) | |
|---|---|---|
| Solve a few sites exactly, add those that the plan misses, and repeat. A script | 16 solves did not end, and from the eighth each took over 15 s | Each solve moves the plan enough to miss other sites. All the LP's work is lost each time |
| Hide sites inside the LP, join the pieces between those that are left, and split them again when a site is missed. Rows and duals are carried over | LP at 1,004,900 after 40 s, with 57,000 edges and 330,000 nonzeros | 1,600 sites end up shown, and each brings 19 points. Removed before it was landed |
| **Build the order along each street into the steps** | LP at 1,005,900 after 17 s, with 59,000 nonzeros | Kept |

A **chain** is a run of edges between two junctions (`lp/chains.rs`). A tree goes some way into it from either end, so the values can only fall along it.

- The primal step is projected onto that order, by pooling adjacent violators (`lp/falling.rs`). So a cut need only cross a chain at its
  last arc, or where the chain first serves its sink. An arc that is in no row has no variable.
- Flows run on the junctions alone (`lp/carry.rs`). A chain that serves the present sink is as if cut in two there.
- The checker has no new rule. The order is a sum of feeds, and the exact bound finds their prices (`lp/exact_dual.rs`).
- A site with no row is only tested, and of the missed ones along a chain only the six farthest get a cut (`lp/tour.rs`). A row that stays slack
  goes as before, so sites drop out again for free. About 1,200 of Lauf's 6,000 have rows at the end, and 700 of Aachen's.
- Without prizes there is no dual ascent. From nothing, the LP passes the ascent's bound in about four rounds.

The second design was the obvious one, and it worked the first time. We left it because its graph was still a quarter of the whole. In the third,
nothing is ever renumbered.

## Trees

Shortest paths that follow the LP ended 5% above it in Lauf and 18% in Aachen. Key paths cannot help, since every point that holds a site ends one.
And the LP's support is as hard as the whole while the tree is that poor.

A **dive** (`branch/cuts/rounding/dive.rs`) takes the most used fork in each doubtful place, all at once, and gives the LP one round to mend the rest.
In Lauf five steps, of 36, 39, 21, 8 and 1 forks, took 2 s and ended 0.4% above the optimum. The support then finds the optimum.
On `drops-moderate` a dive took 9 s for what the LP had three rounds later, so it runs only where chains are long.

## What else had to get out of the way

| | Took, of the first 40 s on `lauf-reach100` | Now |
|---|---|---|
| Four ascents to choose a root | 24 s | The first terminal that is no leaf |
| An ascent to judge the searches by | 4 s | Not before the cut LP |
| Tests by distances | 4 s, for 0.3% of the edges | Their forecasts count the rim points |
| Weighting | 10 s, for 1.3% | Not where most vertices are rim points |
| Looking for arcs to rule out, in every round | | Once the gap has shrunk by 40% |

## Two stalls

- **A root that is itself a group** keeps its toll on its edges, a million times a street's cost. The steps were sized for that, and the test for a dive took the gap for tiny.
  The toll is now paid on a cut of its own from the start. `lauf-reach200` went from 75 s to 42.
- **A test that gave up after ten junctions an inlet** never saw a site that a long half-used street passes, since the way in and the way out each carry a half.
  `andorra-reach50` then branched in vain, 0.0035% short, for over 25 s. Tests now look further as the LP settles, and it takes 4 s.

## Where it stands

| One thread, verified | Round 2, two threads | Now |
|---|---|---|
| `aachen-reach50` | 50 s | 22 s |
| `andorra-reach200` | 90 s | 24 s |
| `lauf-reach100` | A gap of 0.2% at 120 s | 42 s |
| `lauf-reach200` | 57% | 42 s |
| `aachen-reach100` | 5.5% | 91 s |
| `aachen-reach200` | 100% | A gap of 3.0% at 100 s |

On two busy threads `aachen-reach100` took 72 s once, and was 0.13% short at 120 s another time.
The rows were measured at different commits, each before the last changes. `streets` has no chains, and gains nothing: side by side with round 2,
`cg1000-reach300` and `poa1000-reach300` each took 16% longer, in one run.

**Still slow.** In Aachen with 200 m the LP itself seems to be a few percent short, all over the city. A checked bound lags, since the checker follows each moat
along every point, which takes about a second. For what has been done since, see [rounds-of-cuts.md](rounds-of-cuts.md).
