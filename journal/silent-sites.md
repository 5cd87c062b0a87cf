# Three misses of the full-scale run

[The run of 900 peers](runs/full-scale.md) at commit 1a08b2e missed its targets for recovery, repeated work and steals abroad. Each was traced in its record.

## Recovery took 15.6 s

The peer had stolen from another site 1.6 s before it died. Its own site waits 6 s for it, but 14 s for the victim's site, and the
victim's old, wider lease hid the thief for all that time. Meanwhile the other sites' turns came, so three gateways rescued one subtree.
The next worst case, of 10.6 s, was the same.

Now an expired lease hides nothing, and **the lease that was renewed last says whose turn it is**. The extra wait for a holder that
looks alive is also added to each gateway's turn. It used to end for all of them at once.

Simulated, 900 peers, 133 deaths, one seed: the worst recovery went from 14.4 s to 6.7.

**The first version had a bug** (ef5f4a2). It took the generation from that lease too, so a rescuer's claim could lose to a dead
peer's, and an idle fleet waited the lease out. No test saw it. One slow round of five in a benchmark made us look, and the simulator showed it in
7 of 500 short jobs with two deaths. One in 500 stayed that slow, since [each rescuer in turn dropped the subtree](bugs/each-rescuer-dropped-the-subtree.md).

## Repeated work was 0.29%

The report puts 0.06% down to the deaths. At the cut the two sides rescued 1,181 of each other's subtrees, and queued work is the
first to be given to thieves.

| Option | |
|---|---|
| Rescue a silent site later | Not built. A lost site must be rescued in 30 s, which is half of this cut |
| **Claim its work at once, and search it last** | Chosen |

The gateway keeps such work in a reserve. It is released when the gateway has been idle for 0.3 s, or when hardly anyone else holds
the job. With 0.05 s, one slow victim released it: 1.5% was repeated against 0.13%, and 3.4% with no reserve (simulated, 90 peers, a minute's cut).

| Seconds, and the share repeated | Before | After |
|---|---|---|
| Paced, 150 peers, a cut of 30 s, one run | 72.0, 5.0% | 68.3, 0.0% |
| Paced, 150 peers, a site lost, one run | 56.0, 1.2% | 57.2, 0.9% |
| Simulated, 9 peers, a cut of 25 s, 12 seeds | 66.6, 6.8% | 63.4, 1.8% |
| Simulated, 900 peers, 59 deaths and a cut of 30 s, one seed | 102.6, 3.6% | 99.7, 0.07% |

The paced runs were on a loaded machine. All but the third row have this page's other changes too.

- **A site that really is lost costs about a second more**, since the fleet runs dry once before it draws on the reserve.
- **`recovery_seconds_max` stops at the claim.** A lost site's subtrees are claimed after 6 s, and may be searched much later.
- A side that runs out of work during a cut still takes on all of the other's, as it must.

## Steals abroad were 4.1%

Of some 2,260, about 800 were in the last two seconds, when sites run dry. Most of the rest went to and fro between sites that were alike.
A peer that had run out of work asked abroad one time in five, whatever the size of its site. Now about 32 peers of a site do: one in nine
of 300, and [all of a small site](stealing.md#short-jobs). In the simulated run above the share fell from 4.0% to 2.9%.
With 12 it fell further, but a job of a minute took 1.5 s longer. **Sites of 50 now steal more abroad**: 6 to 7%, against 4 to 5%.

**32 was too few, and it is 60 again.** Paced runs of 900 peers at 7d94f29 had tails of 4.0, 6.7, 7.0 and 13.3 s, against 4.3 to 4.8 before.
The simulator agreed. Time matters more than the share of steals, so that miss of the full-scale run is **not mended**.

| Simulated: 900 peers, 100 s of work, no faults | Seconds | Tail | Steals abroad |
|---|---|---|---|
| 32 of a site ask | 106.9, 105.7, 106.4, 107.5 | 9.9, 7.7, 8.4, 10.5 | 4.0 to 4.6% |
| **60** | 105.2, 105.9, 105.0 | 6.2, 6.9, 5.0 | 5.4 to 5.6% |

[Paced runs with 60](runs/earlier-benchmarks.md#with-more-peers-stealing-abroad), at 7b8968f, had tails of 5.0 s with deaths, and of 3.7 and **6.0 s** without (target 5). Steals abroad were 2.5 to 2.8%.

## Gifts that a dead gateway lost

The record also has rescues of live peers' subtrees, mostly just after a gateway's death. Gifts took either gateway at random, so a
dead one lost half of those that crossed, and each waited 12 s. A gift now goes back the way that its request came.

| Simulated: 90 peers, 11 s of work, 3 deaths and two waves, 18 seeds | Mean seconds | Worst |
|---|---|---|
| Either gateway | 15.8 | 23.3 |
| **The request's gateway** | 14.9 | 16.4 |
| ...and an idle gateway waits less for live holders | 14.8 | 15.9 |
| ...and a [roll call](idle-fleets.md) of up to 128 holders, not 32 | 14.2 | 15.4 |

The last was left out. It opens up to 128 connections at once, which the simulator does not charge for.

## Slow first packets

On rented machines a packet to a peer that has not been sent to for half a minute can be seconds late. We gave the simulator that for an
experiment, with a round trip of 2 to 6 ms inside sites. The delay was the longest one times the eighth power of a uniform number.

| Longest delay | None | 0.3 s | 2 s |
|---|---|---|---|
| 27 peers, 1 s of work, 2 deaths | 1.9 s | 1.9 | 2.9 |
| 90 peers, 13 s of work, 3 deaths | 15.5 s | 15.5 | 17.3 |

So it costs a second or two a job, and at 90 peers 0.1% of the nodes were repeated.
