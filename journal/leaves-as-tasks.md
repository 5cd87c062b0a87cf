# A town's leaves on other machines

**Problem.** A dense town that stayed open showed `0 nodes`, while a fleet's other machines had nothing to do. Its time goes to the [endgame](endgame.md), whose searches ran only on the planner's threads.

**Decision.** A leaf's rounds are a [task](tasks.md) (`lp/cut_lp/endgame/abroad.rs`). The planner keeps the search's tree, its saves and its proof. So a helper's death costs two rounds of one leaf, and the checker needs no rule.

Figures are single runs on a crowded machine, verified. The peers have one thread each, and are in one site.

## The options

| Option | |
|---|---|
| Hand the town to the shared search, with codes and stealing | Not built. That search has one tree, so doubts in different districts multiply, which is [what the endgame was made to avoid](cases.md). Each stolen node would also repeat a town's 30 rounds of cuts, or fetch 2 MB of them |
| An exact LP in each leaf, so that nodes are cheap and many | Measured with HiGHS 1.16 on `town-15000`'s LP after two passes: 60,000 rows and 400,000 entries. Near the optimum its dual simplex took 4 ms a pivot, and its interior point 1.3 s a step. Neither had ended after 60 s, where a round of our first-order steps takes 0.3 |
| A whole visit to a place as a task | Not built. That town has one to four places, and the largest is the critical path |
| **A leaf's or a side's rounds as a task** | Built |

The first version rebuilt a place's chains at the helper, which [failed maps with a reach](bugs/a-helper-rebuilt-a-places-chains.md).

## What travels

A place is one block of about 3 MB: its graph, its frozen costs and its rows. A helper fetches it once in a pass. A leaf names those rows by number, and is 0.8 to 2.3 MB.
A zero-half row's parts stay at home, since only the witness needs them, and a helper's new rows name their parts by number too.

The planner packs a leaf in 6 to 25 ms and unpacks it in 15 to 60, and the task takes 0.5 to 2 s. So one thread can feed about 30. By the rule for [going abroad](tasks.md), such tasks mostly stay in the planner's site.

## What it gains

| Seconds to the proof, on seven or eight peers | Without | With |
|---|---|---|
| `town-15000` | 132 | 62, 77 |
| Two fresh towns, of 15,215 and 30,900 sites | 11.5, 42.0 | 12.1, 42.8 |

With the later cuts and steps, on 30 idle peers in three sites and with deaths, `town-15000` took 38 to 44 s, where one thread takes 49 to 51. So most of that gain has gone.

**Our wrong guess** was that a hard town is a wide search. With the cuts that are tight at a tree it is not. The fresh towns posted no leaf at all, and `town-15000` posted 16 batches, of one to seven.

## What stands in the way

- **Most of a town's time is the rounds of one LP,** whose steps [must meet](root-threads.md). So ten times sooner on 30 peers is out of reach.
- A planner visits only as many places at once as it has threads.
- An area of a country is itself a task, and a task cannot post tasks. So this serves towns that are jobs of their own.
