# What others built, and what we took

**Problem.** We need a search with no coordinator that survives mass crashes and partitions, so we looked at the literature first.
We found no system that has all of that and checks its proofs. Most of the parts exist.

We saw abstracts, sources and manuals, and seldom a whole paper. A figure marked † is from memory, and **we have not checked it**. The weaknesses
are our judgement for this job, and no fault of the work.

## Surviving crashes

| Work | How it recovers | Shown on | Weakness here | What we took |
|---|---|---|---|---|
| Iamnitchi and Foster 2000 | Peers gossip the codes of finished subtrees, in which siblings collapse. An idle peer redoes what is missing | Outlives all peers but one. About 16% overhead on 100 simulated processors† | One flat group, and lost work looks like running work | The core: [the ledger](ledger.md), and a finished root as the only test of termination. We added [claims](claims.md), sites and [excerpts](excerpts.md) |
| Drummond, Uchoa and others 2006 | Uncoordinated checkpoints, in a Steiner search over clusters with no master | Single failures | Small fleets | Nodes that need no simplex, and dual ascent as the first bound |
| DIB (Finkel and Manber) | A donor remembers each gift, and redoes it when idle | Tens of machines† | The root must live, and a dead peer's descendants lose their results | That idle peers redo work on suspicion, since a repeat is harmless |
| Satin's recovery (Wrzesinska and others) | Lost jobs are redone, and orphans' results go into a global table | Next to no cost without failures | Needs a master, and jobs with repeatable names | That finished work outlives whoever asked for it. Our codes name their own branches, so no order has to repeat |
| B&B@Grid | Work is an interval of numbers, which a farmer checkpoints | Ta056: 25 days on about 1,900 processors, 97% busy. 0.4% repeated† | A farmer, and a tree of fixed shape | One path sums up a depth-first worker's progress |
| FTH-B&B | A hierarchy of masters that mends itself | 1,900 cores in six sites | It still has masters | Redo only the unfinished part of a lost subtree |
| Resilient GLB (Fohry, Posner) | Backups at a partner, or a victim that watches its thief | 0.5 to 30% overhead, and later under 1% | Backups can fail when several die | Nothing is backed up. Anyone may [rescue](rescue.md) anything |
| UG and ParaSCIP | Checkpoints of the topmost open nodes, for a restart | 80,000 cores, and 43,000 on Steiner trees | A crash ends the run, and a restart loses the deep work | Racing at the root |

## Sharing work

| Work | How | Shown on | Weakness here | What we took |
|---|---|---|---|---|
| Satin's stealing | Each idle peer keeps one request abroad while it steals at home | Within about 4% of one cluster on 64 nodes† | 300 idle peers send 300 requests over a slow link | The overlap. But [a site asks before it is dry](stealing.md), and only a few of its peers do |
| Vu and Derbel | Victims are chosen by the cost of the link | 30% less time than its rivals | No failures | A steal abroad must be worth more than one at home |
| Lifelines | A few random tries, and then a thief signs up with some neighbours and sleeps | Nearly linear to 16,000 cores | A dead neighbour strands the sleeper | The quiet end of a search, with a timer behind it |
| Djamaï and others | Intervals shared over an overlay | 150,000 simulated peers | The base protocol ignores crashes | Few links for each peer |
| PEBBL | Hubs, each with its workers | Linear past 6,000 cores | Only checkpoint and restart | Balancing at two levels |
| Mallob | Jobs that grow and shrink, scheduled with no centre | 6,144 cores | Fails as MPI does | A quarter's jobs share the fleet by weight |
| YewPar | Search skeletons over lazy generators | 255 workers, at 6.1% for the generality | No recovery | A small contract between the search and the problem |
| N2N | A newer distributed SCIP | 13 to 23 times faster on 1,000 processes | | Busy is not useful, so we report efficiency against one core |

## News and agreement

| Work | What we took |
|---|---|
| SWIM and Lifeguard | That a busy machine looks dead, so liveness is only a hint. We do not probe: [one tree](gossip.md) carries the roster |
| Plumtree | Bulk goes along a tree, with repair behind it. Solutions are flooded, since a repair waits for a timeout |
| Delta CRDTs | Ledgers travel as what is new to the receiver, with digests to mend losses |
| Reconfigurable lattice agreement (Kuznetsov, Rieutord and Tucci-Piergiovanni 2019) | A value that only improves needs no consensus, even as [its keepers change](keepers.md) |
| etcd's upgrades | Neighbouring [versions](versions.md) run together, at the lower one |

## Proofs

| Work | Cost | What we took |
|---|---|---|
| VIPR, and SCIP's exact mode | 3 to 10 times the solving† | A separate checker with exact numbers. But one sequential file does not suit a fleet |
| VeriPB | A median of 19% for logging in a MaxSAT search, and more for checking | [A few general rules](proof-rules.md) |
| Merged LRAT logs (Michaelson, Schreiber and others) | About 3 times the solving, to assemble and check | Fragments from each worker. But a dead worker's are lost, so [gaps are searched again](collecting-proofs.md) |
| ImpCheck | A median of at most 42%, on 2,432 cores | Check each step before it is shared, and keep nothing. That is our default |

Distributed SAT solvers gave four wrong answers in the competitions of 2020 and 2021, which nobody noticed until 2022 (Michaelson and others, TACAS 2023).
