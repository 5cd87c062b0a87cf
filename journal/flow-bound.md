# An LP bound at every node, without a simplex

**Problem.** The baseline bounds each node by dual ascent. On i320-315 that is 3.0% below the optimum, and the proof
took 216,000 nodes and 162 s. The directed-cut LP is 1.2% below, and a branch gains about 25, so the LP is worth a
factor of some hundreds in nodes. But a simplex needs tenths of a second a node, and gives that back.

All times here are CPU seconds of one thread on a loaded machine, where one build varies by up to 30%. Tuning used a
count of work, with the optimum given as the cutoff. Experiments without a commit were throwaway prototypes.

## The method

The multi-commodity flow LP has the same value as the cut LP, and no rows to separate. Its table of edges by terminals
is dense, so an edge is a few vector instructions. An augmented Lagrangian method updates one edge at a time: one Newton
step for its two capacities, then all its flows. After each sweep the potentials take one step.

| Tried at the root of i320-315, whose LP is 17,767 | Bound after 1,024 sweeps |
|---|---|
| Edges in a fixed order | 17,578: it circles and never converges |
| A fresh random order for each sweep | **17,766** |
| The same with one Newton step, not an exact solve | 17,766 |
| The same with flow-balance rows | 17,766, and they added nothing to the LP of 13 other files either |
| Over-relaxed by 1.5 | 16,400: it diverges |

Two things made it pay inside a search.

1. **The estimate comes long before the bound.** Sixteen sweeps after a branch, the Lagrangian is within a few units of the
   child's LP value while the exact bound is still about 200 short. An inner node needs only the estimate, so it branches after
   16 sweeps. Only a node that looks closed pays for a bound: the penalty is lowered step by step, which takes about 70
   sweeps. Leaves are thus 80% of the work.
2. **Only edges in use, or nearly, are swept.** All are priced, in integers, every 8 sweeps. That pricing is also the bound,
   and the proof's witness.

i320-315 then took 940 nodes and 2 to 3 s.

| The sweep, on i320-315 | Nanoseconds an edge |
|---|---|
| fearless_simd. It fell back to AVX2, since this virtual machine hides one of the features in its AVX-512 level | 74 |
| pulp, AVX-512, an edge at a time: one long chain of dependent instructions | 45 |
| Batches of 16 edges, stage by stage | 38 |
| With the 16 horizontal sums transposed in plain Rust, which compiled to scalar inserts | 66 |
| With them transposed by two-register permutes | **33** |

With AVX2 alone, the whole search takes 1.4 times as long. Unrolling rows of known length gained nothing.

## What went wrong

- **Swings.** Deep in the search the graph is nearly a tree, the flows lag behind the potentials, and the estimate swung by
  thousands. One run of i320-313 took 90,000 nodes in place of 1,000. Now a swinging estimate shortens the dual step and is
  never branched on, and a node that stalls is tried by dual ascent. On 24 generated sparse graphs that took the nodes
  from 10,400, with five unproved in 2 s, to 1,200.
- **No spare edges.** Sweeping only the edges of negative reduced cost was fastest on average, but a branch could then leave
  no way round. The margin is now steered towards a few idle edges.
- **Rounding.** With potentials in steps of 1/64, the bound stopped 4 short, since the error adds up over every arc and
  terminal. The scale now follows the potentials and the penalty.
- **Mixed costs.** A city core with edges of 100 to 300, joined by roads of 100,000, got a penalty 180 times too high and was
  46,000 short after 30 s. The penalty now starts from the mean edge, and falls until it fits the edges that are fractional.
  The estimate also had to be added up by edges, since by vertices it multiplied rounding errors by the roads' potentials.
  The same map now takes 7.5 s.

## Tried and dropped

| Idea | Result |
|---|---|
| Pseudo-costs | i320-315: 1,600 nodes, against 1,050 for branching on the vertex that hands on most capacity |
| Strong branching at every node | Up to 30% fewer nodes, in five times the time |
| Strong branching only above large subtrees (7dc7271) | 7% less work on searches of 9,000 nodes, and none on smaller ones |
| Pricing a shortlist of a dense graph's edges (7dc7271) | No faster: the edges that it missed cost more rounds |
| Repairing the dual by shortest paths | Closes a third of the lag, and costs more than the round that does as much |
| Restarting from the mean potentials | 10% more work |
| A penalty for each vertex, by its kind or its share | Within 2%, or worse |
| Two sweeps, forwards and back, for each dual step | 30% slower |

The constants sit on a plateau: halving or doubling the penalty, or the memory of the mean, costs 5 to 15%.

A jump starts from the top of the thread's last task, and costs one or two nodes more than a descent, even on the densest
graphs. Four threads proved i320-345 in 2,929 nodes, and one in 3,109.
