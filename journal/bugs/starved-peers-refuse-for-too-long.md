# Peers that are starved of CPU refuse for too long

Class 5. Cannot be fixed.

**Seen.** After a blackout of 30 peers on one core, where a client at each peer submits until it is served, the last one can wait over 15 s. With assertions on, on a very busy machine, it did so in 16 of 38 blackouts, mostly for 16 to 21 s.
That is the scene of [`a-remembered-seed-is-not-dialled`](a-remembered-seed-is-not-dialled.md). So built, 18 peers on one core also broke P20 and P27 in `slow-disks`, with seed 915005071.
As a release build, 54 peers on three cores refused reads for 35 s after a site was wiped, in `sites-wiped-in-turn` with seed 755142242. [On 11 cores they refused one read](../runs/promise-checks.md#the-check-at-e34d2d61).
With the mends below, that run held on three idle cores, on that seed and on 227990630, and refusals ended within 7 s. It still broke P20 in all four runs where other work left it two cores. In one of those, refusals went on for a minute.
With assertions on, `thin-links` with seed 522992089 refused for 22 s after its blackout. Before the last two mends it was 18 s, in one run each.
[900 peers on three cores](../detector.md) refused their job, and [216 peers on one disk](../store.md) refused most calls for two minutes. Those two were not played again.
A new fleet of 30 with about one core can found itself several times, and after six deaths refuse an acknowledged job for 45 s or more. [0.5 and 0.6 both do](../runs/last-check-of-0.6.md#at-aa99bf85), and it is not known whether that needs an operator.

In the simulator, peers that stand still for up to 2.6 s, most of the time, take 22 to 29 s to move a dead keeper's weight. A second loss within that time can cost the quorum.

**Cause.** Five causes made this far worse, and are mended: [a grace that began again](a-stall-began-the-grace-again.md), [the threads of a hung disk](a-hung-disk-took-every-thread.md), [retries that made more jobs](retries-without-a-ticket-fed-the-load.md),
[questions that were repeated too soon](repeated-questions-kept-a-fleet-behind.md), and [keepers that were changed twice](a-returning-site-changed-its-keepers-twice.md).

What is left is the work itself. The keepers have changed after 2 or 3 s. Then 29 jobs each reach 30 peers and a quorum's disks, which takes the whole core for 6 s or more, and late answers bring repeated questions on top.
In `sites-wiped-in-turn` on two cores, the gateways and the process that plays the network were waiting for a core 85 to 95% of the time. A round trip to the keepers then takes seconds, and a poll begins again at each step of a handover.
No part of a profile stood out: the protocol had 42% of its thread, and QUIC, the runtime and the kernel the rest. The searches already give way, and took a tenth of the CPU.
A change of keepers takes [12 s of grace](majority-returns-into-a-loss.md) and then three round trips to a quorum.

**Fix.** None. No limit in seconds can hold however seldom a quorum runs, since no timeout may stand in for it (rule 9). Faster code would move the point at which it breaks.

**Test.** `it_does_so_within_15_seconds` in `sim/src/tests/starved.rs`, which is expected to fail, on one of 20 draws at least. The one before it demands that the change does come.
The one after it counts **rounds**, in each of which every peer has run once. Beyond the 15 s the change may take ten, one for each message in its chain. It takes none with stalls of up to 0.1 s, up to 2 with 0.6 s, and 2 to 8 with 2.6 s.
On 30 other sets of draws, one scene of the 600 took 11, with `GRIDWISE_TEST_DRAWS=7`. We guessed at a repeated round of probes. But its log was full of detours: gateways that stood still were taken for a dead link, so each message waited for a third peer to run.
Probes and handovers now also go straight. Handovers alone did not help. And plain copies ended the detour round a link that was down one way, so they go as parcels, which do not count as hearing a site.

**Tried.** A link that holds back the copies of a message until the first is acknowledged. The last client still waited over 15 s in 6 of 38 blackouts, and in 2 of 6 beside a build without it, which did in 3 of 7.
That is too little for what it risks: a probe would wait behind a lost packet or a dead connection.

A gateway that has stood still past the end of a round of probes might first read the answers that wait for it (927771c5). These are median seconds until the weight moved, over 20 scenes. None was kept.

| It listens for | Stalls of up to 0.6 s | 1.3 s | 2.6 s |
|---|---|---|---|
| No time | 15.3 | 16.4 | 23.9 |
| 0.05 s | 15.2 | 16.7 | 23.1 |
| 0.4 s | 16.0 | 17.4 | 25.0 |
| 1.5 s | 16.6 | 18.5 | 26.0 |

The test leaves almost no room. Until 12 s have passed, the four absent keepers may return and must make a quorum with any one survivor. So each of the five must act after that, and the last may not run until 14.6 s.
