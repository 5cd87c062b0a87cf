# Real trees are combs

## The problem

The dense i640-34x had tails of 7 to 11 s [on 90 machines](runs/real-machines.md). We suspected the rule that a node must reach
an age before it is given away. The synthetic tree showed no such tail, so we recorded the real trees of i320-341 and
i640-345 and replayed their shapes in the simulator, with a jump costing 2.3 nodes as measured below. The replay gave
20.0 s for i640-345 on 90 peers, where the machines had taken 20.5.

The shape was the cause. Taking a vertex in leaves a small subtree, and keeping it out leaves most of the parent, 60 levels
down. In leaves, along the end of i640-345's spine: (190, 954), (57, 897), (139, 758), (70, 688) ... (1, 3), (1, 2), (1, 1).

A worker goes into the tooth and leaves the spine open. So the spine moves one level for each steal, each time paying for the age
rule, a message and a jump, and stands still while no thief happens on it. At the end it is all that is left.

## Options

Simulated replays, in seconds from the first node to the end, means of 2 to 6 seeds. They cannot show when solutions are found.

| | i320-341, 9 peers | 36 peers, slower nodes | i640-345, 90 peers | 300 peers |
|---|---|---|---|---|
| The work over the peers | 3.1 | 2.0 | 13.9 | 4.2 |
| Before | 5.2 | 5.0 | 20.0 | 10.8 |
| Only [more eager stealing](stealing.md#how-eagerly) | 4.9 | 4.2 | 19.9 | 9.8 |
| ...and every stolen task goes down second children for 64 nodes (commit 19c7620) | 3.8 | 3.0 | 17.5 | 7.1 |
| **...only after a task of under a second** | 4.0 | 3.5 | 17.1 | 7.8 |

Going down the spine first leaves the teeth open, the largest on top, which is what stealing assumes.
Shorter ages alone gained 12% at most, so our suspicion was mostly wrong. Turning round only after a gift gained nothing, since
by then the spine has been given away. Asking first for old nodes and then for ever younger ones saved an eighth of the steals and no time.

**The price is later solutions**, since good trees are among the first children. With every task turned round, nine real
peers expanded 17,400 to 21,000 nodes of cc6-3p against 11,900 to 20,900 before, and 1,100 to 2,200 of i320-313 against
1,000. So a worker turns round only when its last task was short, which is when the fleet lacks work. Then the counts were 13,400 to
19,100, and 1,030 to 1,150. One core's search is as it was.

Nine real peers with no faults, on a loaded machine, in means of six runs: i320-341 went from 5.6 s to 5.0, i320-345 from 4.7 to 3.8,
i640-245 from 2.3 to 2.1, and i320-343 from 2.4 to 2.5. That last one now and then takes three times its nodes, with either order.

## What a jump costs

In real fleets the first node of a task took 2.3 times the CPU of the others on i320-341, and 1.7 times on cc6-3p. At 18
peers that was 8% and 2% of all the search's CPU. At 90 peers, in the replay of i640-345, it is 1 s of 17.

So jumps explain little of why a busy core was up to 29% slower in a fleet. Neighbours can explain all of it: on a machine that
others loaded, the same nodes of i320-341 took from 7 to 18 ms. We did not separate caches from shared cores.
