# Sharing the fleet by priority

*[One rule for threads](dividing-threads.md) and [one fair queue](fair-queue.md) have since replaced the rules for who moves. How a priority changes still holds.*

**The problem.** Jobs should get the fleet's peers by their weights, with no scheduler, and an owner should be able to change a
weight while the job runs. At first whichever job came first kept the fleet, and a priority was part of the spec, whose hash is the job's id.

## Who moves

A thief takes half of a victim's queued subtrees, and every other one of its queued jobs, so a batch submitted to one peer
spreads by halves ([at 900 peers](overload.md)). A peer that holds two jobs gives each a turn. And once a beat a busy peer may join a job that has too few.

Simulated: three long jobs of priorities 0, 1 and 2, submitted a second apart in three orders, for a minute. The figure is the
mean share of the nodes that went to the wrong job, the start included.

| | 9 peers | 60 peers |
|---|---|---|
| Join only a job with under half the holders, by weight | 24% | 37% (at 90 peers) |
| No such dead band, and a fifth of the gap closed each beat | 28% | 35% |
| ...and the richer job passed on to a peer that has it anyway | 8% | 17% |
| ...the whole gap, but a job at most doubles in a beat | 6% | 15% |
| ...at most eight thieves a beat for each holder | 4% | 7% |

In a paced batch of 40 on 150 real peers, the last rule ended the mean job after 23 and 25 s in two runs, against 27 s before, and the last no later.

The first test of a changed priority then failed, with a share of 0.116 for 0.2. Shares swung with a period of 15 s, even between
equal jobs. The counts of holders are beats old, and the whole gap was closed anew at each beat. Simulated again, on later code: the same
figure over 60 and 9 seeds, and the range of a job's share in spans of 5 s once it has settled, at 60 peers in one run.

| Of the gap, each beat closes | 9 peers | 60 peers | Aiming at 0.5 | Aiming at 0.2 |
|---|---|---|---|---|
| All | 4.2% | 8.6% | 0.33 to 0.68 | 0.05 to 0.29 |
| A third | 5.9% | 11.4% | 0.45 to 0.62 | 0.12 to 0.25 |
| A sixth | 6.7% | 15.1% | 0.41 to 0.62 | 0.12 to 0.20 |
| **The part of its share that the job lacks** | 4.9% | 9.7% | 0.41 to 0.58 | 0.14 to 0.23 |

We chose the last. It has no constant, halves the swings, and starts a new job nearly as fast. A change takes 10 to 20 s to settle.
It costs a batch nothing that we could see. `tessera-900-batch`, simulated on three seeds, took 220, 218 and 220 s against 217, 222 and 220, with 8 to 16% fewer steals.

**Wrong guesses.**

- We blamed the dead band. The main cause was that a peer never let go of its first job, and so counted for both.
- The rule for passing a job on disagreed with the rule for joining one, so a peer could shed a light job a beat after it had rightly joined. It now
  counts itself as half a holder in both. Over 100 seeds on 9 peers the mean shares went from 0.137, 0.279 and 0.584 to 0.142, 0.288 and 0.570,
  against 1/7, 2/7 and 4/7. A single minute stayed as noisy: in at least five of the seeds a share was off by over 0.08.
- We feared swings, since a peer counts for its old job for 6 s, and at first saw none. Means over a minute had hidden them. Counting only recent claims was no better.

## Changing a priority

These were weighed on paper, and only the last was built.

| | Against |
|---|---|
| Cancel, and resume with another | The job gets a new id, and whoever waits for the old one is told `cancelled` |
| In the verdict, at the keepers | A hint would enter the order that the promises rest on |
| In the job's summary, and the greatest count of changes wins | A peer that was away has a low count, so its user's newer change would lose to an older |
| **The same, but the stamp is the time of day, or one more than the stamp held** | A wrong clock misorders two changes that have not met. The next change mends that |

The catalog's digests then repair whatever is missed, with no new message. While the fleet speaks version 8 the change stays out of the digests,
or neighbours would compare their catalogs at every beat.
