# What membership costs

**How we knew.** 9,000 simulated peers put 22 to 40 Mbit a beat on a slow link, and the ledger explained a tenth. On real
machines each wave of 70 restarts made a burst of 11 Mbit/s from a site. And of 900 idle peers the worst held 52 MiB.

We had guessed at job summaries and resent solutions. Counting the bytes by what they were for (`links_carry`) showed
that it was the roster, and that beats between gateways were not the trouble. **Strangers** were:

- A restarted peer remembers 900 addresses and has heard from none, so it took itself for a lone gateway and probed 30.
- Each of them answered with the whole roster, and with a summary of every job.
- Every new link began with the whole roster in both directions, and a peer makes several as its view settles.
- At 9,000 peers this filled the links and never stopped: peers offered them 14 times what they could carry.

## What changed

| | Before (d43d90e) | Now |
|---|---|---|
| A peer's first probes | 8 seeds, and 2 plus a thirty-second of the silent | 2 seeds and 2 of the silent at home. More only as it stays alone |
| A stranger gets | The roster and the catalog | Each site's **front**: its first few members, from which every role follows |
| A leaf gets, each beat | Its whole site; the whole fleet every tenth | The fronts, 64 members in turn, and arrivals and deaths at once |
| A leaf believes | Ages | Its relay's last word, for as long as it hears a relay |
| A relay sends up | Its whole site | Its own children |
| The roster is | Two search trees | One sorted vector |

Simulated, one seed each, with other changes to gossip and stealing between the two columns. The runs before had no ledgers at their leaves, which spoils only their other figures.

| Busiest slow link, Mbit | Before | Now |
|---|---|---|
| 900 peers boot at one instant: the first 5 beats in all | 48 | 6.5 |
| Then two waves of 70 restarts (`scenarios/waves.toml`): the worst beat | 41 | 1.9 |
| The same: a beat, over the worst 10 | 7.6 | 0.74 |
| 3,000 peers boot at one instant: the first 5 beats in all | 457 | 45 |
| Then a job with two deaths: the mean beat | 6.7 | 1.2 |
| 9,000 peers with six deaths: the mean beat | 50, which is all it has | [3.1](runs/cost-against-size.md#against-size) |

**Ended jobs cost the links nothing.** 60 peers that hold 2,000 of them put 0.30 Mbit a beat on a link, against 0.31 with none.
They do cost each peer about 5 KiB of memory and 450 bytes of disk apiece, until they are forgotten.

With real processes on shaped links (198 peers, 70 restarting at once, a loaded machine) the 10 s peak fell from 1.17 to
0.78 Mbit/s. The old cost grew with the square of the fleet, so that size shows little of it.

**Not built.** Liveness as versioned events with digests would send nothing at all in a calm fleet. But it needs an owner for
each verdict, and ages need none. Leaves that hold no roster would save about 0.7 MB each at 9,000 peers, but any peer must be able
to list the fleet and to collect a proof from it.

**The price.** At a leaf, how busy another peer is can be 14 beats old at 900 peers, and 140 at 9,000. Whether it is
alive is as prompt as before. If every message about a death is lost, the leaf learns of it at that member's turn.

## Three holes, found by asking every peer

The first version (15dad47) passed 8,000 random seeds, since a wrong roster only costs time. Then a test asked each of 240
peers for its view after mass deaths and restarts (`sim/src/tests/membership.rs`), and some leaves were wrong for a whole round of turns:

| Hole | Cure |
|---|---|
| A leaf that had just become a relay passed on its old ages, which its children read as deaths | An entry says whether its sender thinks the member alive |
| A child that came back before its parent had missed it got no roster | A greeting is always answered |
| A peer became a leaf under the same parent, and so did not greet it | A new leaf greets again |

Over 40 trials, every view of a peer's own site is now right within 8 beats of 8% dying, 13 of 50 or 90% dying, and 6 of their restart.

## An idle peer

198 real peers on a loaded machine. CPU is the scheduler's own count over 15 s. The lab's `peer_cpu_peak` cannot show this: it
counts ticks of 10 ms in one second, so it moves in steps of 1%, and it includes serving a client.

| | Median, % of a core | Worst | Median, MiB | Worst |
|---|---|---|---|---|
| Before | 0.12 | 0.61 | 17.4 | 25.8 |
| Two first probes, and small beats | 0.11 | 0.59 | 16.8 | 20.5 |
| **And children beat when their parent does** | 0.11 | 0.30 | 16.9 | 20.4 |
| The same with mimalloc | 0.10 | 0.27 | 31.9 | 37.7 |

**Memory** was connections. Every peer dialled eight seeds, a connection holds about 40 KiB for a minute, and the allocator
keeps it after that. A fleet that is given only one seed still sends everybody to it. Of the 17 MiB, 14 are the binary's shared pages.

**CPU was not the roster**, as the second row shows. A relay woke about six times a beat for each link: for the beat, for its
acknowledgement and for timers, each time with cold caches. Now a child answers its parent's beat with its own, so all
arrive together and carry the acknowledgements. A relay has twice the links at 900 peers, and may still pass 0.5% there.

**mimalloc** made the simulator a quarter faster and doubled an idle peer's memory. It was two lines, and was never committed.
