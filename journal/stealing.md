# Stealing without thrashing

Real figures are from 900 peer processes on one 32-core machine, on shaped links, searching the paced synthetic tree for about
a minute with nine deaths (`scenarios/tessera-900-short.toml`). They are one run each, unless they say otherwise.
[The protocol's page](../docs/internals/protocol.md#stealing) says how stealing works now, and [priorities](priorities.md) how jobs share the fleet.

## The problem

A steal across sites costs 60 ms and some of a slow link, so most should stay at home. Our first design stole only at home, until a
site ran dry and four of its peers asked abroad. At 900 peers (commit 9f2deab) it thrashed: 104 s with workers busy 0.60 of the time, 443,300 steals
from 1,626,847 requests, 0.3% of them across sites, and a tail of 45 s.

Busy workers by site showed why. The site that took the job stayed at 300, and the other two swung between 0 and 300
for the whole run. A dry site is not quiet: it cuts each subtree from abroad into tiny pieces and passes them round, so
its thieves keep finding some at home and seldom ask abroad. And one subtree is a three-hundredth of the victim site's work.

## Options

### When to ask abroad

A model of 900 depth-first stacks, with no protocol, on a search of five minutes (simulated, three seeds). A node's age is how long
it has waited while its sibling was searched, which is the best cheap guess at its size.

| | Busy | Tail | Steals | Across sites |
|---|---|---|---|---|
| Only when dry | 0.855 | 17 s | 1,717,000 | 0.04% |
| ...and give only nodes aged 50 ms | 0.851 | 34 s | 613,000 | 0.1% |
| ...and five times as many ask | 0.945 | 12 s | 488,000 | 0.2% |
| Also one time in ten that a peer runs out of work | 0.994 | 1.3 s | 37,700 | 5.6% |
| ...only for a node 2 times as old as its recent tasks were long | 0.993 | 2.1 s | 37,900 | 2.6% |
| **...8 times as old** | 0.994 | 1.8 s | 43,900 | 1.3% |
| 2 times, from a random victim and not the shallowest of 8 claims | 0.989 | 3.3 s | 63,300 | 2.7% |

### Whom to ask

Real, with the same seed and build. The losers are in commit 8b1fefd, chosen by an environment variable.

| | Seconds | Busy | Requests | Across sites | Tail |
|---|---|---|---|---|---|
| **By site, with lifelines** | 60.5 | 0.951 | 81,437 | 1.8% | 3.2 s |
| Anyone, at random | 63.4 | 0.905 | 71,991 | 59% | 6.0 s |
| By site, retrying, with no lifelines | 63.4 | 0.909 | 155,469 | 2.1% | 5.5 s |

Three seconds is not far outside the noise of when the last death falls. But asking anyone pays 60 ms on most steals, and retrying doubles the
requests, and would go on for as long as a job has few nodes to share.

### How eagerly

With cautious settings, the two sites that did not take a short job stayed at 50 to 90%. Simulated with 900 peers and 60 s of work, one seed:

| Least age at home, abroad | A dry site's peers that ask abroad | Times as old | Seconds | Across sites |
|---|---|---|---|---|
| 25 ms, 200 ms | 8 | 8 | 63.7 | 2.1% |
| 10 ms, 100 ms | 32 | 8 | 63.4 | 2.4% |
| **10 ms, 100 ms** | **32** | **5** | 62.7 | 2.9% |

The lower ages and more askers, with two random tries at home for three, took 3 s of work for 90 simulated peers from 5.3 s to 4.5. On 180 real peers, paced for a minute with three
deaths, the change took 58.7 s to 58.2, busy from 0.975 to 0.982, the tail from 2.0 s to 1.2, and steals across sites from 2.8% to 3.6%.

### Peers of many threads

A peer of 16 threads is a dry site in small. Its threads pass each other tiny pieces, so it asks for work only when it has none at
all, and then gets one subtree for 16. Simulated, in seconds:

| | Random tree, 30 peers of 16 | [i640-345's shape](spines.md), 12 of 16 |
|---|---|---|
| The work over the threads | 12.5 | 6.5 |
| Ask only when idle | 15.8 | 11.0 |
| **After every task, ask a neighbour for twice as much, or abroad. At most 50 times a second** | 14.1 | 9.3 |
| ...with no limit on the rate | 13.9 | 8.9 |
| ...and the victim shares from its oldest task, not its shallowest | 14.9 | 10.4 |

The limit stays, since nodes of microseconds would flood the gateways without it. Six real peers of 3 threads, in two runs, proved i320-341 in 3.0 and 3.2 s
against 3.7 and 3.8, with this and the eager settings together.

### Short jobs

Jobs of a few seconds were [29 to 78% efficient](runs/real-machines.md). In a real trace of i320-341 about half a second was round trips: other sites had the plan 0.16 s after presolve,
and their first node 0.1 s later, and the submission and the acknowledgement took 0.16 s together. The rest was the tail. A thief waited 0.1 s at a
victim whose task had ended meanwhile, twice over, and one site ran dry beside a full one.

Simulated, from the first node to the end. The figure is the geometric mean of six cases: four real trees' shapes and a random tree, on 9 to 90 peers.

| | Efficiency |
|---|---|
| None of these | 0.64 |
| Younger nodes may go abroad; or thieves wait longer there, or ask more often | 0.64 |
| A worker's first task also goes [spine first](spines.md) | 0.65. It helps combs, and finds solutions later |
| No least age at home | 0.65, with up to three times the steals |
| **A victim that runs dry refuses its waiting thieves** | 0.66 |
| **...and every idle peer of a small site asks abroad** | 0.69 |
| **...and a site without relays goes straight to its lifelines** | 0.72 |

Real, on an idle machine with shaped links, commits ff2536e and d7c8acc in turn. Seconds from submission to the answer, as the mean
over hc7p, i320-341, i320-345, i640-211 and bip42p. Medians and ranges of five runs:

| | Without those three | With them |
|---|---|---|
| 27 peers | 2.07 (2.05 to 2.24) | 1.95 (1.89 to 2.04) |
| 9 peers | 3.51 (3.40 to 3.74) | 3.36 (3.11 to 3.52) |
| 9 peers, two of them killed and wiped | 4.57 (4.44 to 4.65) | 4.56 (4.01 to 6.72) |

So the real gain is 4 to 6% without faults, half of the simulated one, and none was shown with them. The 6.72 was [a bug](silent-sites.md#recovery-took-156-s).

**The maker of a plan also pushes the first subtrees** (f3f2684). It takes each other site's first gateway for a waiting thief, and a gift that overtakes its plan waits for it.
The gain is small. Simulated on `scenarios/short-jobs.toml`, 90% of the workers were busy after 0.50, 0.55 and 0.35 s, against 0.50, 0.56 and 0.60 s without, in three pairs.
[304 real cores](runs/three-hundred-cores.md) took 0.45 to 0.62 s.

### Why so many crossed

In long runs 6 to 35% of the steals crossed sites. We took that for the price of eagerness. But with thieves that asked for a million times their tasks' length, 14% still did.
A victim gave whatever it had queued, to anybody. And it often has something: a thief's lifelines all give at once, and it can search only one of their gifts.

Simulated, with deaths. The 30 peers search every node for 100 s, and are means of three seeds. The 900 skip, and are one seed of 60 s.

| | 30 peers: seconds | Steals | Across sites | 900 peers: seconds | Steals | Across sites |
|---|---|---|---|---|---|---|
| Before | 104.6 | 1,286 | 18.6% | 66.1 | 22,983 | 4.9% |
| **An early thief abroad is refused unless a task here is as old as it wants** | 104.5 | 1,123 | 8.2% | | | |
| **...and an idle one first waits a tenth of its tasks' length** | 104.5 | 1,123 | 8.2% | 66.7 | 24,783 | 3.0% |
| ...and 20 times as old for 5, or 15 at 900 | 104.7 | 1,637 | 5.7% | 67.5 | 30,619 | 2.5% |
| ...and only a quarter of the idle ask | 104.5 | 1,461 | 5.0% | | | |
| ...or nobody asks early | 104.8 | 2,029 | 4.7% | | | |

The wait matters only where nodes are slow: with steps of a quarter of a second it took 30 peers from 14.7% to 10.0%.
At 15 times, 30 peers went from 27% to 6% in a run of 25 minutes, and 30 peers of 16 threads from 43% to 16% in one of a minute.

**Beyond the first row, a lower share is mostly more steals at home.** A small site that waits for larger nodes is poorer, and cuts what it has into more pieces. So small fleets still miss 3%, on purpose.
It costs time too. Nine peers that are cut for 25 s of their 60 took 64.6 s before, and 64.7, 65.0 and 65.6 with factors of 3, 5 and 8, each within 0.3. A test of the pace caught the 8.
**So the factor is the site's number of peers, up to 8.**

## The choice

**Work flows to a site that is getting poor, before it runs dry.** The length of a peer's recent tasks says how rich its site is. In a site of 300, one in five of
the peers whose task ends asks abroad, for a node eight times as old as that. Between sites that are alike, such requests are mostly refused. The rest is the rows in bold.

What it costs, and what it misses:

- All eagerness buys time with steals across sites. **The target of 3% holds only for long runs of large sites.** At 30 peers it is 6 to 8%, and among peers of 16 threads about 16%,
  not counting steals between a peer's own threads. At 9 peers it is 18%, since a site of three often has nothing to steal.
- **The target of 85% for short jobs was missed** in these runs. Half a second of round trips alone keeps a job of two seconds under it.

## Wrong guesses

- We took tiny subtrees for the disease. Refusing to move them cut the steals, and gained no time at all.
- We expected both losers to be far behind. Asking anyone is much better than our first design: never balancing sites is worse than ignoring them.
- We took a steal for 100 bytes. A new connection across sites costs about 3 KB each way, so steals and votes between large sites go through the gateways' open ones. That took
  the busiest link from 2.58 to 0.90 Mbit/s, and its peak from 4.77 to 1.25. And handshakes with the library's default, P-384, were 11% of the machine in the first profile. X25519 removed that.
- More is not better. Asking abroad three times in five was no faster, and took the links from 0.65 to over 1 Mbit/s. Lifelines abroad, and more frequent tries at home, gained
  nothing. Going straight to the lifelines at 900 peers, after short tasks, made four times the steals and gained nothing.
