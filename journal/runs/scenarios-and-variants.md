# Every scenario once, and variants of the known bugs

At 0574dbd4, as a release build, by a reviewer who wrote none of the fixes. It had six cores of a busy machine, and disks in memory. Up to 170 peers ran at once, so those cores were **not idle**.

## The scenarios

Of 59 that were played, each on a fresh seed, 53 held, among them `wide-sites` with 192 peers and both upgrades from the real release 0.2. **No cost or bound was wrong, and nothing was lost.**

| Failed | Seed | What happened | Cause |
|---|---|---|---|
| `return-into-a-loss`, `flapping` | 88674952, 1185527864 | Five of nine were left, and refused to the end | Some had only just restarted, so [they must](../bugs/old-disk-takes-a-read-back.md). Both [are replaced](../replaced-tests.md), and then held |
| `slow-disks` | 275135372 | A job was not readable within 15 s, 25 s after a site was wiped. The keepers changed five times | Saturated cores, most likely: peers took living ones for dead. On three calm cores the same seed held |
| `slow-moved-and-old` | 1830751757 | One peer refused for 40 s after it returned with an old disk, while the rest answered | It was refilling, and heard of solutions up to 8 s after its neighbour. On three calm cores the same seed held |
| `certificate` | 1099897535 | Work came back to 61%. The graph was proved, and its certificate of 2.6 GB passed | Five workers stayed busy, but the work of a CPU second fell steadily from 960 to 400 million as the search went on. [The measure](pace-without-faults.md) is the likely cause. It had no control |
| `real-small` | 1775834583 | Its hard job did not end in time | Its twelve threads had three cores |

The two replays were for diagnosis, and mend nothing: [a refill on busy cores](../bugs/large-fleets-refuse-for-over-15-seconds.md) can take longer than is promised. The real graphs had no controls.
`real-large` was played later, at 0820b3db with assertions (seed 21724427). It broke no promise, but its 54 peers on six cores did not prove the hard job in time.

Not played, for want of cores: `certificate-gaps`, and the seven of 900 peers named `tessera-900`. Nor were those that are for the simulator
(`cost-against-size`, `deaths-900`, `every-beat`, `short-jobs`, `tessera-30h`, `waves`) or for separate machines (`recorded/power-cuts`). [Most were played later](#the-large-scenarios).

## The large scenarios

At a2d687eb, as a release build, once each on a fresh seed. **All in this table were simulated**, since 900 real peers take 14 cores and the reviewer had seven. **No promise broke.**

| Scenario | Seed | Deaths | Busy | Repeated | Steals abroad | Bound spread | Recovery | Tail |
|---|---|---|---|---|---|---|---|---|
| `tessera-900` | 79192715 | 45 | 0.982 | 0.0002 | **0.060** | 52 ms | 7.7 s | 6.0 s |
| `tessera-900-calm` | 748355104 | 0 | 0.985 | 0.0000 | **0.061** | 32 ms | | 4.5 s |
| `tessera-900-short` | 400842172 | 9 | **0.913** | 0.0001 | **0.050** | 32 ms | 6.6 s | 6.5 s |
| `tessera-900-batch` | 980892431 | 45 | 0.954 | 0.0002 | 0.061 | 3.5 s | 6.2 s | 6.7 s |
| `tessera-900-bulk` | 548444824 | 0 | 0.927 | 0.0000 | 0.048 | **2.9 s** | | 5.2 s |
| `deaths-900` | 865417636 | 16 | 0.946 | 0.0003 | 0.054 | 32 ms | 6.2 s | 7.5 s |
| `waves` | 431588052 | 144 | 0.919 | 0.0027 | 0.054 | 316 ms | 8.2 s | 6.2 s |
| `short-jobs`, 300 peers | 304832744 | 3 | 0.978 | | 0.079 | 31 ms | 5.7 s | 2.0 s |

A bold figure misses its scenario's target. Steals abroad missed in [earlier simulations](cost-against-size.md) too, and the other two in [real runs](earlier-benchmarks.md#900-peers-on-one-machine). Of the eight runs of `short-jobs`, three had held when its time was up.

`recorded/power-cuts` needs machines that can lose power. Its load was played on nine real peers of one machine, with kills at [the times of its cuts](power-cuts.md), at a4f247cb with seed 538057126.
It held, with 80 deaths, 1,659 side jobs and 309,275 cases. A kill keeps what was not synced, so that says nothing of fsync.

`tessera-900-idle` was later played once on real peers, at 6796b0d0 with seed 1767933163, on 16 cores of a machine that was 95% busy. It broke no promise, but missed both targets: a peer took 1.6% of a core on average (target 0.5%),
and the largest 81 MiB (target 30). The code from before the fixes missed them too, with 1.1% and 40 MiB, but on a quieter machine. The difference was not traced.

| Not played | Why |
|---|---|
| `tessera-900-site-lost` | The simulator refuses it, since it has an `expect` |
| `tessera-30h`, `every-beat`, to their ends | They were stopped at 35% and 48% of their nodes, after 67 and 52 minutes of a core, with the workers busy (seeds 697556280 and 453423243). [Their files had promised less](#why-the-long-simulations-were-slow) |
| `certificate-gaps` | It wants a core for each of 24 peers |
| `cost-against-size` | It takes about two hours of a core, and the cores were in use |

At e34d2d61, seven of the 15 runs of `cost-against-size` were played, and no promise broke: all six of 90 peers (seed 146482108), and 900 × 1 on two billion nodes (577026680).
Their ledgers and busy shares were as [at 1a08b2e](cost-against-size.md#against-size), and links carried up to a quarter more. On 90 peers more steals went abroad: 22 to 24% with one worker each, and 39% with 16, where it was 14 to 19%. A run of 900 × 16 was stopped after 25 minutes, and 9,000 peers were not tried.

## Why the long simulations were slow

The files of `every-beat` and `tessera-30h` said 40 and 50 minutes, and the runs above were heading for 110 and 190. So a hundredth of the first and a fortieth of the second were played by three builds at once, on one core, with one seed.

| Seconds of CPU | 0.2 | cc5add4 | e34d2d61 | The file's figure, scaled |
|---|---|---|---|---|
| `every-beat` | 51 | 52 | 69 | 24 |
| `tessera-30h` | 201 | 197 | 270 | 75 |

**The simulated fleet is no slower:** under all three, `every-beat` ends within a second, and `tessera-30h` within two beats. Most of the gap is older than the fixes. The figures were of 1a08b2e, which is before 0.2, and were taken at another time, so that part may be the code or the machine.
The machine alone moved one build's time by up to 30% between two runs.

The fixes cost the simulator a third more CPU. A profile is flat, and only the reading of ledgers has plainly grown. The keepers' [probes of each other](../bugs/one-flaky-machine-takes-the-quorum-along.md) show in the traffic:
membership takes 0.15 Mbit a beat between the sites of `every-beat`, where it took 0.06. The files now give the present times.

## The variants

The code of the keepers and the store was read, and each suspicion tried on real peers.

| Class | What was done | What clients saw |
|---|---|---|
| 1 | An upgrade, with a job whose `#toll` lines are now comments | A cost of 5, with edges that add up to 1,005 |
| 2 | An upgrade with a job whose file has no `EOF`, or the way back with one that has an empty list of groups | The answer could not be read |
| 2 | Two disks were restored by copying only what differed, by links, or from before the upgrade. Or one record was deleted on both | A cancelled job ran again |
| 2 | A copy was started at a new address while its original was cut off, and another disk was wiped | The same |
| 2 | Two records rotted under running peers, which stayed ready. The third was wiped, and the power failed | The job was lost, and the quorum too |
| 2 | One running job's record was torn on two disks of three, in a blackout | Every job was refused |
| 2 | All disks filled, and their peers restarted | Nothing could be forgotten to make room |
| 2 | A keeper restarted during an upload whose machine was then lost. Or such a job had a time limit | It was listed for good, and unreadable |
| 2 | One retry had a ticket from before the fleet was wiped | The list was refused until `recover` |
| 2 | The three peers of `--join` were wiped and started together, with no cut. Seen once in eleven | An empty list |
| 2 | At abeaa547, the only peers that held a search, or an answer without a quorum, missed the revocation of another machine | The search began again, and `optimal` went back to `running` |
| 5 | A retry across the upgrade, with a gap that is no whole millionth | Two jobs |

These held: a resumption whose predecessor was forgotten and whose peer was wiped, five resumptions through blackouts, files that were lost on every disk, and small peers with a large file.

Played again at 03ea57f0, and the revocations at 1acf2057, all that were mended held. These were left: the restore by links, the restart during an upload, the wiped `--join`, and the retry across the upgrade.
And a job whose record is torn on every disk then stopped the list, though no other job, until `recover`.
The links, the wiped `--join` and the retry have since been mended, and their reproducers hold.
