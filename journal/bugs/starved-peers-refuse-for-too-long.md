# Peers that are starved of CPU refuse for too long, and may lose their quorum

Class 5. Open.

**Seen.** In `blows`, at 346479e6 with seed 665148055, the disks of seven of nine peers hung in four blows, 25 s apart. The first change of keepers took 13 s, the second 23 s, and the third had not come when the last blow fell.
The fleet then refused until `recover`, and lost nothing (P20, P21).

After a blackout of 30 peers on one core, where a client at each peer submitted until it was served, the last one waited over 15 s in 5 of 15 runs at ca878045, and in 6 of 21 at 0574dbd4. The longest waits were 33 and 49 s.
That is the scene of [`a-remembered-seed-is-not-dialled`](a-remembered-seed-is-not-dialled.md), which so fails now and then.

**Cause.** The nine peers and their clients got 0.56 of a core that they shared with another fleet. Peers stood still for up to 2.6 s, and took each other for dead again and again.
With the core to itself the same schedule used 0.8 of it, and each change took 13 or 14 s, in two runs at 346479e6 and two at 0574dbd4. Which step of the change was held up was not traced.

After the blackout the core was saturated too. Those clients send no ticket, so each retry may be one more job, and the load feeds itself. A profile showed no hot spot.

**Fix.** None was tried.

**Test.** None yet.
