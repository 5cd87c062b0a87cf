# An idle fleet does not wait

All real figures are from a 32-core machine that other work shared, at a load of 13 to 190.

## The problem

Where kills landed, nine peers were hardly faster than one calm thread. Traces of 3×3 peers, with a kill and a wipe
every 2 s, showed that the time went to waiting and not to repeating (1.5% of the nodes):

- **i320-341**: the fleet ran down to no busy worker, and then waited for a dead peer's lease. It was 47% busy.
- **G105** is all presolve. Its peer died, and nothing ran for 5 s. Then presolve began again from nothing, and could be
  killed again. The fleet was 5% busy.

A lease was 6 s, or 2.5 s at an idle first gateway, which is itself the victim one time in three.

## Options

| Option | Why not, or why |
|---|---|
| A shorter beat in small fleets | Not built. Every timer hangs on the beat, a fleet's size changes, and the tail of a large fleet has the same problem |
| Search a suspect's subtree beside it, with no claim | Not built. An idle peer cannot tell a long node from a dead peer, and would make rival splits of every long node |
| A busy first gateway of a small site also waits only 2.5 s | Simulated, 60 seeds: 12.50 s against 12.47. While others have work, waiting costs nothing |
| **Ask** | Chosen, for subtrees |
| **Run it twice from the start** | Chosen for presolve, while that lost everything with its peer |

## The roll call

A gateway that has found no work for 0.1 s asks the holders of what is still open, if they are at most 32, to renew their
claims. After 0.3 s it rescues what they did not renew. That also voids the old, wide claims of live victims, which
would hide a dead thief. The other gateways are asked too, and each answer is a ledger, so a dead gateway hides nothing.

A holder that was only slow loses the node that it is in. Three rules bound that:

- The wait is a quarter of the time that the caller has been idle, up to 2.5 s, so a long node gets more patience.
- Of the idle gateways only the first rescues.
- A job is not called again until its ledger has grown. Otherwise two peers on a slow network could take one node from
  each other for ever.

The test of this failed on one seed after a later change, and found an older fault: in a site of three each peer had one
lifeline, so a death left its neighbour idle for 3 s. There are now two.

## Backups of presolve

[Slices and racers](chain.md) have replaced these. One peer of each site also ran a presolve that it had waited for.

The difficulty is that two plans, or two roots of one plan, must not appear together. A batch of 40 on 150 paced peers:

| A backup begins | Yields | Repeated |
|---|---|---|
| Never | 0 | 0.05% |
| 0.25 s after the job is heard of (commit 19c7620) | 115 | 1.0% |
| 0.5, 0.75 or 1 s after, by site (b1a21c8) | 89 | 0.8% |
| **After 0.25, 0.5 or 0.75 s of being idle with the file** | 1 | 0.2%, in a batch a third the size |

The first two backed up jobs that were only queued, all three sites at once as the file arrived.

## The result

Real: `gridwise bench --local-fleet 3x3 --shaped --threads 1 --kills 4 --kill-every 2 --wipe`. Both builds took turns.
The later one also [walks the spine first](spines.md).

| Seconds, in three runs | Commit 7f25ed1 | Kills met | After | Kills met |
|---|---|---|---|---|
| i320-341 | 18.3, 8.6, 16.7 | 4 | 5.7, 5.4, 5.2 | 2 |
| G105 | 9.4, 10.1, 9.2 | 4 | 3.4, 2.9, 3.7 | 1 |
| I083 | 9.2, 2.1, 11.8 | 4, 1, 4 | 3.2, 2.1, 3.0 | 1 |

Every answer was right. The faster build ends before the later kills, and it has other changes of the same hours too.

A batch of 29 real instances from three suites, submitted to one of nine peers under the same kills, took 18.1 s before
and 10.7 s after, one run each. In the first the fleet stood idle for 6 s.

What happens at a partition has [its own page](silent-sites.md).
