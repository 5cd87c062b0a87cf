# Stealing without thrashing

All figures are from 900 real peer processes on one 32-core machine, on shaped links, searching the paced synthetic
tree for about a minute with nine deaths (`scenarios/tessera-900-short.toml`), unless they say otherwise. One run each.

## The problem

The first design was to steal at home, and only when a site runs dry let four of its peers ask abroad.
At 900 peers (commit 9f2deab) it thrashed, and not only at the end:

| | Seconds | Busy | Steals | Requests | Across sites | Tail |
|---|---|---|---|---|---|---|
| Four peers of a dry site ask abroad | 104 | 0.60 | 443,300 | 1,626,847 | 0.3% | 45 s |

Busy workers by site showed why. The site that took the job stayed at 300, and the other two swung between 0 and 300
for the whole run. A dry site is not quiet: it cuts each subtree from abroad into tiny pieces and passes them round, so
its thieves keep finding some at home and seldom ask abroad. And one subtree is a three-hundredth of the victim site's work.

## Options

A model of 900 depth-first stacks, with no protocol, ran a five-minute search in seconds (simulated, three seeds):

| Policy | Busy | Tail | Steals | Across sites |
|---|---|---|---|---|
| Ask abroad only when dry | 0.855 | 17 s | 1,717,000 | 0.04% |
| ...and give only nodes that have been open for 50 ms | 0.851 | 34 s | 613,000 | 0.1% |
| ...and five times as many ask | 0.945 | 12 s | 488,000 | 0.2% |
| Also ask abroad at 1 in 10 of all hungers | 0.994 | 1.3 s | 37,700 | 5.6% |
| ...only for a node 2 times as old as recent stolen tasks were long | 0.993 | 2.1 s | 37,900 | 2.6% |
| **...8 times as old** | 0.994 | 1.8 s | 43,900 | 1.3% |
| 2 times, from a random victim and not the shallowest of 8 claims | 0.989 | 3.3 s | 63,300 | 2.7% |

Our first guess was that crumbs were the disease. Refusing to move them cut the steals and gained no time at all.
The disease was that a site waited until it ran dry. So **work now flows to a site that is getting poor.** A node's
age, how long it has waited while its sibling was searched, is the best cheap guess at its size. The length of a
peer's recent stolen tasks says how rich its site is. Between sites that are alike such requests are mostly refused.
We ask at 1 in 5 hungers, for 8 times the age.

## The trade-offs, built and run

Same seed, same build. The losers are in commit 8b1fefd, chosen by an environment variable.

| | Seconds | Busy | Requests | Across sites | Tail |
|---|---|---|---|---|---|
| **By site, with lifelines** | 60.5 | 0.951 | 81,437 | 1.8% | 3.2 s |
| Flat random stealing | 63.4 | 0.905 | 71,991 | 59% | 6.0 s |
| Retrying, with no lifelines | 63.4 | 0.909 | 155,469 | 2.1% | 5.5 s |

Both losers are closer than we expected, and 3 s is not far outside the noise of when the last death falls. Flat
stealing is far better than the first design was: never balancing sites is worse than ignoring them. It still pays 60 ms on
most steals. Retrying doubles the requests, and would go on for as long as a job has few nodes to share.

## What a steal costs

- **Handshakes used P-384**, the library's default here: 11% of the machine in the first profile. X25519 removed that.
- **A new connection across sites costs about 3 KB each way** to carry 100 bytes. Steals and votes between large sites
  now go through the gateways' open connections. The busiest link fell from 2.58 to 0.90 Mbit/s, and its peak from 4.77
  to 1.25.

## Sharing the fleet among jobs

A thief takes half of a victim's queued subtrees, and every other one of its queued jobs, so a batch submitted to one
peer spreads by halves. A peer that holds two jobs gives each a second in turn.
See [overload](overload.md) for what a batch of 40 did at 900 peers.

At first a busy peer asked for a job only if that had under half the holders, by weight, of its own. Priorities then
meant little: whichever job came first kept the fleet. The dead band was not the main cause. A peer that took a second job
never let go of the first, so it counted for both. Now it passes the richer job's work to a peer that has that job anyway.

Simulated: three long jobs of priorities 0, 1 and 2, submitted a second apart in three orders, for a minute. The figure is the
mean share of the nodes that went to the wrong job, the start included.

| | 9 peers | 60 peers |
|---|---|---|
| A twofold dead band | 24% | 37% (at 90 peers) |
| No dead band, and a fifth of the gap closed each beat | 28% | 35% |
| ...and the richer job passed on | 8% | 17% |
| ...the whole gap, but a job at most doubles in a beat | 6% | 15% |
| **...at most eight thieves a beat for each holder** | 4% | 7% |

The rule for passing a job on then disagreed with the rule for joining one: a peer could rightly join a light job, and shed it at the
next beat. It now counts itself as half a holder in both. Over 100 seeds on 9 peers the mean shares went from 0.137, 0.279 and 0.584 to
0.142, 0.288 and 0.570, against 1/7, 2/7 and 4/7. A single minute is as noisy as before: in at least five of the seeds a share is off by over
0.08. Shares swing, probably because a peer that has left a job counts until its lease runs out.

We feared swings, since a peer counts for its old job for 6 s, and saw none. Counting only recent claims was no better.
In a paced batch of 40 on 150 real peers, the mean job ended after 23 and 25 s in two runs, against 27 s before, and the last no later.

## Later changes

Short jobs showed the two sites that did not take the job at 50 to 90% for most of the run. Thieves now make two random
tries and not three, 32 of a dry site's peers ask abroad and not 8, the least ages are 10 ms at home and 100 ms abroad
(they were 25 and 200), and a thief asks abroad for a node 5 times as old as its recent tasks were long, not 8. Simulated, 900 peers and 60 s of work, one seed:

| | Seconds | Across sites |
|---|---|---|
| The old ages, askers and factor | 63.7 | 2.1% |
| The new ages and askers | 63.4 | 2.4% |
| **...and a factor of 5** | 62.7 | 2.9% |

On 3 s of work for 90 peers the new ages, tries and askers took 5.3 s down to 4.5. All of this buys time with steals across sites.
Asking abroad at 3 in 5 hungers was as fast, but took the links from 0.65 to over 1 Mbit/s. Lifelines abroad, and more frequent
tries at home, gained nothing. **The target of 3% is for long runs of large sites**: at 90 peers it is 8 to 14%, and at
9 peers about 20%, since a site of three often has nothing to steal.

On 180 real peers, paced for a minute with three deaths, one run each: 58.7 s became 58.2, busy 0.975 became 0.982, and the tail 2.0 s
became 1.2. Steals across sites rose from 2.8% to **3.6%**.

## Peers of many threads

A peer of 16 threads had the disease of the dry site. Its threads passed each other tiny pieces, so it asked for work only
when it had none at all, and then got one subtree for 16. Now every search that ends prompts a request
to a neighbour for twice as much, or abroad as before, at most 50 times a second. Simulated, in seconds:

| | Random tree, 30 peers of 16 | [i640-345's shape](spines.md), 12 of 16 |
|---|---|---|
| The work over the threads | 12.5 | 6.5 |
| Before | 15.8 | 11.0 |
| **Asking after every task** | 14.1 | 9.3 |
| ...with no limit on the rate | 13.9 | 8.9 |
| ...and the victim shares from its oldest task, not its shallowest | 14.9 | 10.4 |

The limit stays, since nodes of microseconds would flood the gateways without it. Of these steals 15 to 20% cross sites. Those between a peer's own
threads are not counted.
Six real peers of 3 threads, in two runs, proved i320-341 in 3.0 and 3.2 s against 3.7 and 3.8, with all the changes together.

## Short jobs

Jobs of a few seconds were [29 to 78% efficient](real-machines.md). A real trace of i320-341 and simulated replays showed two parts.

- **About half a second is round trips.** Other sites have the plan 0.16 s after presolve, and their first node 0.1 s later. The
  submission and the acknowledgement take 0.16 s together. This was not changed, and alone keeps a job of two seconds under 85%.
- **The rest is the tail.** A thief waited 0.1 s at a victim whose task had ended meanwhile, twice over, and one site ran dry beside a full one.

Simulated, from the first node to the end. The figure is the geometric mean of the efficiency of six cases: four real trees' shapes and a random tree, on 9 to 90 peers.

| | Efficiency |
|---|---|
| Before | 0.64 |
| Younger nodes may go abroad; or thieves wait longer there, or ask more often | 0.64 |
| A worker's first task also goes [spine first](spines.md) | 0.65. It helps combs, and finds solutions later |
| No least age at home | 0.65, with up to three times the steals |
| **A victim that runs dry refuses its waiting thieves** | 0.66 |
| **...and every idle peer of a small site asks abroad** | 0.69 |
| **...and a site without relays goes straight to its lifelines** | 0.72 |

Going straight to the lifelines at 900 peers, after short tasks, made four times the steals and gained nothing.

**Pushing the first subtrees** (f3f2684). The maker of a plan now takes each other site's first gateway for a waiting thief, and a gift that overtakes its plan waits for it.
The gain is small. Simulated on `scenarios/short-jobs.toml`, 90% of the workers were busy after 0.50, 0.55 and 0.35 s, against 0.50, 0.56 and 0.60 s without, in three pairs.
[304 real cores](three-hundred-cores.md) took 0.45 to 0.62 s.

Real, on an idle machine with shaped links, commits ff2536e and d7c8acc in turn. Seconds from submission to the answer, as the bench's mean
over hc7p, i320-341, i320-345, i640-211 and bip42p. Medians and ranges of five runs:

| | Before | After |
|---|---|---|
| 27 peers | 2.07 (2.05 to 2.24) | 1.95 (1.89 to 2.04) |
| 9 peers | 3.51 (3.40 to 3.74) | 3.36 (3.11 to 3.52) |
| 9 peers, two of them killed and wiped | 4.57 (4.44 to 4.65) | 4.56 (4.01 to 6.72) |

So the real gain is 4 to 6% without faults, half of the simulated one, and none was shown with them. The 6.72 led us to
[a bug](silent-sites.md#recovery-took-156-s). **The target of 85% is still missed.** About a quarter of nine peers' steals now cross sites.
