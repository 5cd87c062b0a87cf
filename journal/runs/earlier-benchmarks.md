# Benchmarks of earlier commits

These figures were measured up to 0.3, each at the commit that it names. [The benchmarks](../../docs/reference/benchmarks.md) have the present ones.

## Full-size maps on one thread

These are real, verified solves on one thread. The commits 9f46713 (old) and 53815d9 (new) took turns, three runs each, with up to
30 solves at once on a 32-core EPYC virtual machine. A cell gives the range of the three runs: the seconds to read the file and
prove the optimum, or the gap that was left at the limit of 120 s. Memory is the highest peak of the three.

The first eight maps are of kinds that the solver was never tuned on. They have 420,000 to 1,040,000 edges and 6,000 towns, except that
`cabinets` has 30,000 and `backbone` 500. **The new commit proves six of them, and the old one five.**

| Map | Old | New | Old, MiB | New, MiB |
|---|---|---|---|---|
| `archipelago` | 24.6 to 28.5 s | 8.3 to 10.0 s | 337 | 478 |
| `backbone` | gap 2.8 to 2.9% | **gap 13.6%** | 1,250 | 1,340 |
| `cabinets` | 8.4 to 9.6 s | 7.7 to 9.2 s | 259 | 272 |
| `microwave` | 18.7 to 20.9 s | 3.6 to 4.3 s | 239 | 239 |
| `prairie` | gap 0.57 to 0.82% | 17.6 to 19.7 s | 697 | 690 |
| `tender` | 21.9 to 24.6 s | 11.8 to 13.9 s | 361 | 491 |
| `valleys` | 15.8 to 18.0 s | 3.6 to 4.9 s | 347 | 298 |
| `wayleaves` | gap 0.45 to 0.58% | gap 0.42 to **0.81%** | 837 | 1,095 |

The next ten are fresh maps of the 6,000-town kinds that the solver was tuned on, which the journal calls `-demanding`. Their generator
is not in this repository. **The new commit proves eight or nine, and the old one four.** The gaps of `drops` and `optional` leave out
a fixed charge that every tree pays.

| Map | Old | New | Old, MiB | New, MiB |
|---|---|---|---|---|
| `bands` | 9.2 to 11.1 s | 8.4 to 10.0 s | 178 | 216 |
| `brownfield` | 54.6 to 64.1 s | 20.9 to 24.7 s | 550 | 714 |
| `drops` | gap 0.05 to 0.11% | gap 0.04 to **0.12%** | 492 | 563 |
| `greenfield` | 75.8 to 95.0 s | 7.0 to 8.4 s | 614 | 462 |
| `hexcells` | gap 1.0 to 1.1% | 12.6 to 16.1 s | 647 | 434 |
| `leased` | 10.7 to 13.0 s | 5.4 to 6.2 s | 265 | 270 |
| `manhattan` | gap 1.0 to 1.6% | 21.5 to 25.3 s | 533 | 519 |
| `optional` | gap 1.7 to 11.5% | 112 s once, and twice a gap of under 0.03% | 910 | 625 |
| `roads` | gap 0.42 to 0.59% | 32.2 to 36.8 s | 683 | 759 |
| `terrain` | gap 1.7 to 1.8% | 11.8 to 13.1 s | 1,837 | 785 |

The earlier suites ran whole beside those maps, with a limit of 40 s. A mean is geometric and shifted by 1 s, with an unproved run
counted as the limit. Each count was the same in all three runs.

| Suite | Old: proved | Mean, s | New: proved | Mean, s |
|---|---|---|---|---|
| `frontier` | 24 of 29 | 6.28 to 6.98 | 27 | 4.14 to 4.52 |
| `pace` | 201 of 201 | 0.129 to 0.160 | 201 | 0.117 to 0.121 |
| `branching` | 31 of 31 | 1.50 to 1.76 | 31 | 1.46 to 1.55 |
| `fibre` | 49 of 49 | 1.24 to 1.51 | 49 | 1.27 to 1.36 |
| `streets` | 4 of 5 | 7.54 to 8.02 | 4 | 7.30 to 7.72 |
| `tariffs` | 28 of 30 | 1.67 to 1.91 | 28 | **2.00 to 2.13** |

**Two things got worse:** the gap on `backbone` is nearly five times as wide, and the median run of `tariffs` is a fifth slower.
Where ranges overlap, the runs show no change. The old commit's first run was its slowest, and the host was busiest then.
No proved cost differed from a known optimum or from another run's, and no bound was above a known tree.

To repeat the first table, make the maps at the new commit, and solve them with a release build of each commit:

```sh
python3 scripts/countries.py maps 2
cargo build --release -p gridwise
for map in maps/*.stp; do
  /usr/bin/time -f "$map %e s %M KiB" target/release/gridwise solve "$map" \
    --threads 1 --time-limit 120 --no-save --json > "$map.json" &
done; wait
```

## The main job

The time from submission to the acknowledged optimum, on nine real peers of one thread in three sites, with 60 ms and
50 Mbit/s between sites. Every 2 s a peer is killed and loses its disk, up to four times, first the one submitted to.
The mean fell from **15.6 to 16.4 s** at the [baseline](baseline.md) to **1.8 to 1.9 s**, a factor of about 8.5.

Each cell has the seconds of runs 1, 2 and 3. The mean is geometric and shifted by 1 s.

| Instance | Baseline | Kills | 7b8968f | Kills |
|---|---|---|---|---|
| i320-311 | 19.75, 28.59, 21.25 | 4 | 1.26, 1.25, 1.16 | 0 |
| i320-313 | 17.15, 19.14, 18.50 | 4 | 1.24, 1.29, 1.20 | 0 |
| i320-315 | 31.31, 30.06, 29.28 | 4 | 1.31, not run, 1.23 | 0 |
| i320-341 | 18.92, 20.84, 18.91 | 4 | 5.55, 7.00, 6.16 | 2, 3, 3 |
| i640-211 | 77.32, 66.01, unproved at 90 | 4 | 1.99, 1.87, 1.84 | 0 |
| i640-213 | 16.05, 18.01, 16.63 | 4 | 1.07, 1.04, 1.06 | 0 |
| G105 | 10.63, 13.94, 10.33 | 4 | 4.25, 2.68, 3.10 | 2, 1, 1 |
| I083 | 12.27, 10.20, 15.17 | 4 | 2.18, 2.14, 2.19 | 1 |
| e19 | 0.94, 0.71, 0.70 | 0 | 0.77, 0.71, 0.71 | 0 |
| **Mean** | 15.62, 16.42, 16.19 | | 1.89, none, 1.78 | |

All 52 proofs were of the published optimum. Gridwise was tuned on these files. In run 2 the lab found a port in use, and did not start
one fleet. Two commits earlier (7d94f29), three whole runs gave 2.00, 2.00 and 1.77 s against the baseline's 17.05, 16.13 and 17.27.

**The faster build meets fewer faults**: 15 kills against 96, since six of the nine jobs end before the first. So that factor
is mostly the solver's. This comparison of two older commits has the same solver on both sides, and jobs on which kills land. It
shows what the [roll call and the backups of presolve](../idle-fleets.md) bought: a factor of 2.1.

| Instance | 7f25ed1 | Kills | 1a08b2e | Kills |
|---|---|---|---|---|
| i320-341 | 14.30, 21.63, 16.30 | 4 | 6.23, 6.84, 7.83 | 3 |
| i320-345 | 6.96, 16.39, 20.64 | 3, 4, 4 | 5.50, 5.11, 5.81 | 2 |
| G105 | 11.91, 12.05, 9.42 | 4 | 3.16, 3.79, 3.54 | 1 |
| I083 | 2.00, 8.98, 2.14 | 0, 4, 1 | **2.85**, 3.10, **2.79** | 1 |
| **Mean** | 7.28, 14.04, 9.52 | | 4.24, 4.54, 4.67 | |

I083 takes about 2 s, so whether the first kill catches it is luck. It is slower in two runs of three.

The commits took turns on a 32-core EPYC virtual machine that ran nothing else. To repeat it, in a release build of each:

```sh
gridwise bench TABLE.csv --local-fleet 3x3 --shaped --threads 1 --kills 4 --kill-every 2 --wipe --time-limit 90 \
  --parallel 3 --only i320-311,i320-313,i320-315,i320-341,i640-211,i640-213,G105,I083,e19
```

## A hard quarter

Thirty maps with tariffs, five of real streets, and G103, alut2625, fnl4461fst, i640-321 and lin37, submitted at once. The peers are real, with one
thread and one core each, behind the same links, and four are killed and wiped in the first 8 s. Gridwise was tuned on these files.

```sh
scripts/bench-quarter TABLE.csv [BINARY [SITESxPEERS [SECONDS]]]
```

| Taking turns on a quiet 32-core machine | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `round-1`, unverified, 3x3: proved in 95 s | 8 of 40 | 8 of 40 | 5 of 40 |
| 13553d4, verified, 3x3: seconds to prove all | 80.9 | 84.5 | 65.5 |
| The same, 3x17 on those 32 cores | 39 of 40 in 80 s | 39 of 40 in 80 s | 59.5 |
| One thread for each file, no faults: the slowest | 59.5 | 46.0 | 43.1 |
| And their sum, over nine | 38.9 | 33.7 | 31.1 |
| 3x3 against the slowest file. The target is 1.5 | 1.36 | **1.84** | **1.52** |

The last to end is lin37 or cg-reach200. Each is [one long LP](../chain.md#racing-or-sharing), which more peers do not shorten.

## A quarter's 40 real files

The seconds from submitting 40 files at once until the last is proved, before and after [the work on batches](../batches.md).
Real, on the same fleet and kind of machine, with each peer held to one core and the same four kills. The commits took turns.

| Files, in the table's order, which is by name | bf72dd8 | 8f3b122 | Factor, of the medians |
|---|---|---|---|
| The first 40 of `fibre` | 12.54, 13.05, 15.89 | 10.89, 9.11, 10.47 | 1.25 |
| The first 32 of `fibre`, and every fourth of `branching` from its first | 16.86, 15.42, 17.78 | 14.72, 14.03, 16.92 | 1.15, **but the ranges overlap** |

```sh
gridwise bench TABLE.csv --local-fleet 3x3 --shaped --threads 1 --together --kills 4 --kill-every 2 --wipe \
  --time-limit 120 --binary WRAPPER
```

The harness was 8f3b122's for both. `WRAPPER` runs the build under `taskset`: the peer whose `--data` ends in N on core N, and the client on four others.

These ran on nine separate one-core virtual machines, with the same links and an MTU of 1500. The client was in the first site, and each
pair of runs had its own random 40 of `fibre`.

| Faults | bf72dd8 | 7d94f29 |
|---|---|---|
| Four kills that wipe the disk | 16.94, 16.89, 15.94 | 11.14, 13.25, 11.51 |
| None | 13.82 | 10.72 |

Every cost in both tables was right. The gain is modest: 40 `fibre` files are about 5 s of work for nine cores, and still take twice that.

## The solver beside `round-1`

Real, on one thread and unverified. The commits took turns on a 32-core machine, with up to 32 files at a time. Each cell has runs 1, 2 and 3.
A mean is geometric and shifted by 1 s, with an unproved run counted as the limit. No answer was wrong. Verifying adds 0 to 35% to a suite.

| Suite, and limit | `round-1`: proved | Mean, s | a2025d7: proved | Mean, s | Times as fast |
|---|---|---|---|---|---|
| `tariffs`, 60 s | 16, 17, 16 of 30 | 28.1, 27.4, 28.7 | 30 | 1.41, 1.43, 1.39 | 19 to 21 |
| `frontier`, 300 s | 23 of 29 | 31.7, 28.7, 33.6 | 29 | 5.19, 5.86, 5.49 | 4.9 to 6.1 |
| `streets`, 120 s | 1 of 5 | 112, 109, 114 | 5 | 6.40, 6.94, 6.88 | 16 to 18 |
| `fibre`, 120 s | 49 | 0.65, 0.77, 0.68 | 49 | 0.68, 0.75, 0.79 | 0.96, 1.03, **0.87** |
| `pace`, 60 s | 201 | 0.111, 0.114, 0.110 | 201 | 0.085, 0.095, 0.095 | 1.2 to 1.3 |
| `branching`, 300 s | 31 | 1.67, 1.72, 1.66 | 31 | 1.04, 1.10, 1.09 | 1.5 to 1.6 |
| Maps of 11 kinds that were kept back, 60 s | 13 of 22 | 23.1, 23.8, 24.1 | 21 | 2.23, 2.38, 2.33 | 10 |

The solver was tuned on all but the last row. Those maps are from `scripts/districts.py` with seed 1: `annuity` 318 and 419, `brownfield` 585 and 672,
`downtown` 200 and 600, `giants` 585 and 1000, `hotels` 30 and 45, `landlords` 172 and 226, `ports` 83 and 125, `rivals` 360 and 700, `satellite` 243 and 279,
`splitters` 97 and 165, and `villages` 189 and 249. `ports` 125 was unproved, and `ports` 83 is a sixth slower than before.

```sh
gridwise bench TABLE.csv --suite tariffs --time-limit 60 --threads 1 --parallel 10 --no-verify
```

**One file was far behind SCIP-Jack.** It now takes a second, but track2-124 then took 182 to 196 s, against its 12 s in an earlier run on another machine. It needed a dynamic program
that only just finished, and that shared the thread with a search that could not. The other ten files that SCIP-Jack has a time for take under half of it.

**Steadiness**, at a5da9ec, on `tariffs`, `frontier`, `streets` and `branching`. One run each, limited to 150 s. The most memory was 510 MB.

| Aim | Found |
|---|---|
| No seed is 3 times faster than the default | Held on the 48 files that take over a second, with two other seeds |
| No `--without` switch is | **Missed on towers-750**, whose default run took 60 s. Six unrelated switches took 12 to 20 s, as most relabellings do. Not all were tried on track2-124 |
| Five relabellings stay within a factor of 3 | **Missed on 7 of 51 files:** towers-750 9.2, w13c29 7.3, fnl4461fst over 6, lin36 4.7, blocks-340 4.0, i320-313 3.3, blocks-260 3.1. And four of track2-124's were unproved |

## Sixteen threads against one

Real, at commit fd62381, on the same kind of machine: `gridwise solve FILE --threads N --json`, with every technique on.
The target was a factor of 12. Each one-thread solve ran once, while the others ran in turn on other cores.

| Instance | Cost, in every run | One thread | Nodes | 16 threads | Nodes | Factor, of the median |
|---|---|---|---|---|---|---|
| cc6-3p | 20,270 | 122.2 s | 13,220 | 9.20, 8.90, 9.20 s | 13,838 to 14,375 | **13.3** |
| hc8p | 15,322 | 267.8 s | 10.53 million | 20.16, 20.55, 20.03 s | 10.54 to 10.63 million | **13.3** |

Both costs are the published optima. The cores waited 0.2 s for their host.

## The rivals, on one core

Real, at commit 85771e6. Times are in seconds. A mean is geometric and shifted by 1 s, with an unproved run counted as
the limit.

| Suite | Limit | Solver | Proved | Mean CPU | Mean wall | Slowest, CPU |
|---|---|---|---|---|---|---|
| `branching`: 31 of SteinLib's I320, I640 and PUC | 300 | **Gridwise** | 31 | 1.57 | 1.57 | 26.0 |
| | | PUW | 28 | 11.0 | 11.1 | the limit |
| `fibre`: 49 telecom networks from Vienna (DIMACS 11) | 120 | **Gridwise** | 49 | 0.68 | 0.67 | 3.2 |
| | | SCIP-Jack | 49 | 3.98 | 3.99 | 117.6 |
| `pace`: 200 of PACE 2018, tracks 1 and 2 | 60 | **Gridwise** | 200 | 0.11 | 0.11 | 8.9 |
| | | SCIP-Jack | 191 | 0.65 | 0.66 | the limit |

Every cost that any solver proved equals the published optimum, and each of Gridwise's trees passed `gridwise check`.

**Where Gridwise loses.** It took more CPU than its rival on 7 of the 280, all in `pace`.
On track1-197 it took 0.65 s against 0.35, and on the others at most 0.03 s more.

An earlier run, at 3b80ef1 and under three times the load, gave mean CPU times of 1.49 against 10.8, 0.71 against 3.88
and 0.11 against 0.63. There Gridwise also lost track1-019, by 0.25 s to 0.03.

**The method.** One run of each solver on each file, one straight after the other, taking turns to go first. Six files
ran at a time on a 32-core Xeon that other work shared (a load of 16 to 36).
The limit was on CPU time. Times are those of the whole process, reading the file included.

| Solver | Version | Command |
|---|---|---|
| Gridwise | A release build | `gridwise solve FILE --threads 1 --json` |
| PUW, by Pajor, Uchoa and Werneck | `Luftschlange/ms-steiner-puw`, of 12 June 2017 | `steiner FILE -bb 1 -msit 16` |
| SCIP-Jack 2.0 | SCIP 8.0.2 with SoPlex 6.0.2, a release build | `scipstp -f FILE` |

The instances are not in this repository. Given a table of them, `gridwise bench TABLE.csv --suite NAME --threads 1`
repeats Gridwise's side ([how](../../crates/lab/README.md#the-benchmark)).

**What this does not show.**

- **Gridwise was tuned on these very files**, and the rivals ran untuned. Expect a smaller lead on others.
- SCIP-Jack's published times use CPLEX and are better than these. Its later versions are not timed here.
- Each suite has one rival, of the kind that suits it.

## 900 peers on one machine

`tessera-900`, which is described below, one run each. The first two took turns on one machine. The third had another, whose cores waited longer for their host.

| | Round 1 | 36ac454, with [dear handshakes](../overload.md#dear-handshakes) | 997af8a | Target |
|---|---|---|---|---|
| Seconds to the proof | 301 | 306 | 299 | |
| `busy_fraction` | 0.980 | **0.965** | 0.986 | at least 0.97 |
| `repeated_fraction` | 0.0002 | 0.0001 | 0.0002 | at most 0.002 |
| `cross_site_steal_fraction` | 0.025 | **0.0304** | 0.023 | at most 0.03 |
| `bound_spread_ms`, and its median | 66, 46 | **1,149**, 47 | **112**, 51 | at most 100 |
| `recovery_seconds_max`, `tail_seconds` | 6.5, 8.5 | 8.1, 9.5 | 6.6, 4.2 | at most 15 |
| The mean peer's CPU, and its MiB | 1.55%, 15 | 1.71%, 20 | 1.98%, 20 | under 2% |

No promise broke. `-batch` and `-bulk` still [miss the 100 ms by far](../overload.md). The rest of this section is from round 1.

Paced: 900 real processes on 32 cores and shaped links, searching the synthetic tree at 3 ms a node. That tests the
protocol and says nothing of the solver. All three runs of `gridwise lab run scenarios/tessera-900.toml` at commit 7d94f29, each with
a fresh seed: 300 s, 87 million nodes, 300 solutions of 6 KB and 45 deaths.

| | Run 1 | Run 2 | Run 3 | Target |
|---|---|---|---|---|
| Seconds that the virtual cores waited for their host | 13 | 2,511 | 134 | |
| Seconds to the proof | 298 | 309 | 300 | |
| `promises_broken` | none | none | none | none |
| `busy_fraction` | 0.988 | **0.964, a miss** | 0.983 | at least 0.97 |
| `repeated_fraction` | 0.0001 | 0.0002 | 0.0001 | at most 0.002 |
| `cross_site_steal_fraction` | 0.016 | 0.017 | 0.020 | at most 0.03 |
| `bound_spread_ms` | 59 | **207, a miss** | 59 | at most 100 |
| `ledger_bytes_max`, KiB | 77 | 78 | 75 | at most 512 |
| `link_mbit_mean`, `link_mbit_peak` | 0.71, 0.94 | 0.68, 0.88 | 0.71, 0.98 | at most 1 and 5 |
| `recovery_seconds_max` | 6.5 | 6.6 | 6.6 | at most 15 |
| `tail_seconds` | 4.0 | 13.3 | 6.7 | at most 15 |
| The mean peer's CPU, its sleeping worker included | 1.5% | 1.9% | 1.5% | under 2% |

The busiest second of any peer took 39, 55 and 43% of a core. At 1a08b2e the tails were shorter, 4.3 to 4.5 s, and more steals crossed sites, 0.025.

Its variants, one run each. No promise broke in any.

| Variant | Commit | Host's wait | Met | Missed |
|---|---|---|---|---|
| `-calm` | 7d94f29 | 30 s | Busy 0.983. Bound spread 53 ms | A tail of **7.0 s** (target 5). It was 4.75 s at 1a08b2e |
| `-site-lost` | 7d94f29 | 184 s | Recovery in 9.1 s (target 30). Bound spread 62 ms. Tail 3.5 s | Not its target, but 0.43% repeated |
| `-bulk`: a 20 MB file crosses | 7d94f29 | 172 s | Once the file was submitted, the other job's solutions spread in 82 ms at worst | `bound_spread_ms` is **2.8 s** (target 0.1): the large job's own solution. Three of the other job's took **0.5 to 0.7 s**, in the run's first 2 s. Busy 0.93 |
| `-batch`: 40 jobs, 45 deaths, 228 s | 7d94f29 | 390 s | Busy 0.957 (target 0.9). The easy job in 2.2 s (target 5) | Not its targets, but **bound spread 17 s, with a median of 2.9 s**; **2.6%** repeated; recovery in **20.9 s** |
| `-idle` | 1a08b2e | | The busiest peer takes 0.46% of a core over 15 s, by the kernel's own count, and the largest 28 MiB (targets 0.5% and 30) | |
| `-short`, 63 s, with counters of messages added | 1a08b2e | | | Bound spread **222 ms**, which is the slowest of 60. Steals abroad 0.033. Busy 0.91 |

**`-site-lost`'s recovery stops at the claim.** A silent site's work is [claimed at once but searched last](../silent-sites.md), so
read the total too: 309 s, where the workers that lived would need 300 s if they never idled or repeated a node.

**`-batch` was worse than in its last run**, at 5c1baff: a spread of 12 s with a median of 0.4 s, 0.8% repeated, and recovery in 13.1 s.
One run of each cannot say whether the code, the seed or the host did that. The report also named two peers whose traces fell silent with
no logged fault, and its figures leave them out. This scenario and `-bulk` [overload the one machine](../overload.md).
Both were run while leaves still [spared that machine](../rescue.md#fitted-to-one-machine), and would do worse on it now.

An earlier `-batch`, whose trees had no fixed optimum, reported `optimal` and `lower_bounds` broken. That was
[a false alarm](../planted-optimum.md).

### With more peers stealing abroad

Commit 7b8968f lets [60 peers of a site steal abroad, not 32](../silent-sites.md#steals-abroad-were-41), to shorten the tail. These are all
four of its runs, each with a fresh seed. The targets are `tessera-900`'s, except that `-calm`'s tail should be at most 5 s, and `-batch` has only its own two.

| At 7b8968f | `tessera-900` | `-calm`, run 1 | `-calm`, run 2 | `-batch` |
|---|---|---|---|---|
| Seed | 471117224 | 4132221660 | 2603209893 | 1942603349 |
| Seconds that the virtual cores waited for their host | 306 | 47 | 37 | 641 |
| Seconds to the last proof | 300 | 295 | 294 | 227 |
| `promises_broken` | none | none | none | none |
| `busy_fraction` | 0.986 | 0.984 | 0.989 | 0.97 |
| `repeated_fraction` | 0.0002 | 0 | 0 | **0.017** |
| `cross_site_steal_fraction` | 0.028 | 0.025 | 0.025 | **0.046** |
| `bound_spread_ms` | **118, a miss** | 61 | 59 | **8,221**, with a median of **583** |
| `ledger_bytes_max`, KiB | 76 | 76 | 77 | 39 |
| `link_mbit_mean`, `link_mbit_peak` | 0.72, 0.94 | 0.66, 0.92 | 0.66, 0.94 | **1.6, 9.7** |
| `recovery_seconds_max` | 6.4 | | | **18.8** |
| `tail_seconds` | 5.0 | **6.0, a miss** | 3.7 | 5.0 |
| The mean peer's CPU | 1.5% | 1.5% | 1.4% | **2.1%** |

**The calm tail met its target in only one run of two.** Leaving out `-batch`, tails were 3.7 to 6.0 s, against 4.0 to 13.3 at 7d94f29. That suggests a gain, but
the ranges overlap, and the 13.3 came from a starved host. More steals cross sites, still within the target.

`-batch` met its two targets, with the easy job in 2.7 s. Its bold figures would miss `tessera-900`'s. Its slowest solution was found 1 s into the run,
but its slowest recovery was from a death at 183 s, which the opening overload does not explain. That was not traced. Its report named three
peers whose traces fell silent with no logged fault, and its figures leave them out. The other three reports had no `troubles`.

The journal has the designs that lost, for [stealing](../stealing.md) and [gossip](../gossip.md). Its
[simulated 30-hour run](cost-against-size.md) stays flat, and misses one target: **6.4%** of steals cross sites. Fleets of
9,000 workers or more put 3 to 4 Mbit a beat on a link.

## Separate machines

**304 cores on 6,000-town maps**, in three sites and with a death every 10 s. Real, at about 997af8a, one run a job: 90% of the workers were busy 0.45 to 0.62 s after the
plan. Searching took 90% of the live cores' time on a job of 32 s, and 96% on one of 345 s. Against one core's rate that was about **69% and 93%** efficient, where the
targets are 85% and 95%. That rate [is uncertain](three-hundred-cores.md): the first figure was measured as 64%, and then corrected from another machine.

**It has not been run on 900 machines.** 900 one-thread peers ran on 111 machines of 8 cores, in three sites
60 ms and 50 Mbit/s apart. Real, at commit 1a08b2e, one run: they proved hc8p, made harder by switching off two bounds, in **536 s** and
1.1 billion nodes, while 36 machines lost power and a site was cut off for a minute. No promise broke, and workers were 99.2% busy.
It [missed the targets](full-scale.md) for repeated work (0.29%), steals across sites (4.1%), recovery (15.6 s) and bound
spread (162 ms, of only two solutions).

A later commit with another scheduler, 7b8968f, ran as 51 peers
on six machines, and proved i640-312 in 406 s through 40 power cuts and a minute's partition. No promise broke. It repeated 3.2% of its nodes.

At the earlier commit c485377, a like fleet proved i640-311, 312, 314 and 315 together in 97 s, and in 127 s under like faults.

Efficiency is against the same solver on one core, and the target is 85%. The journal has
[every run](real-machines.md), and [lab.md](../../crates/lab/README.md) says how to repeat them.

| Real fleet, on shaped links | Commit | Jobs | Efficiency |
|---|---|---|---|
| 9 peers on separate machines | c485377 | 9 to 161 s | **83** to 97% |
| 36 peers on 18 machines | c485377 | 4 to 64 s | **58** to 98% |
| 90 peers on 18 machines | c485377 | 2 to 28 s | **33 to 81%** |
| 9 peers on one machine | 1a08b2e | 11 to 169 s | 89 to 96% |
| | | under 5 s | **57 to 78%** |
| 27 peers on one machine of 32 cores | 1a08b2e | 14 to 63 s | **68** to 91% |
| | | under 8 s | **29 to 52%** |

At 1a08b2e, on one machine, killing 2 of 9 or 3 of 27 peers cost at most 2.7% beyond their own share, in ten alternating
pairs of runs. The target is 5%.

## At release 0.3

These figures are real, and of commit 35d2ce3d unless another is named. Gridwise's runs are verified. They ran on virtual machines with EPYC processors, whose speeds differed by up to a factor of two,
so each comparison took turns on the same machines. Fleets had three sites, 60 ms and 50 Mbit/s apart.

### The quarter on 24 peers

A quarter of 40 files is submitted at once. Twenty are `country` maps of 6,000 towns, on a seed that the solver had not seen. Their generator is [not published](../README.md).
Twenty are `cities`: requests on real roads, with reach and revenue, on which it was tuned. The target is all 40 in 90 s, and **it is missed by three files**.

The fleet here is 24 one-thread peers on three machines. Every 10 s one is killed and loses its disk. Each cell has runs 1, 2 and 3.

| Build | Proved in 90 s | Proved in 133 s | Seconds until 20 were proved |
|---|---|---|---|
| [`baseline`](baseline.md), unverified | 10, 11, 9 | 11, 12, 12 | |
| `round-2` | 16, 15, 16 | 17, 17, 17 | |
| **0.3** | **37, 37, 37** | 38, 37, 37 | 21.9, 24.3, 18.7 |

The older builds were given the cities as `round-2` imports them. Requests with a reach [have since become other instances](../import-optima.md#drops-that-serve-their-neighbours). `scripts/bench quarter` plays such a job on one machine.

**On 912 peers and 114 machines**, in [one run](quarter-912.md) with 24 power cuts and a site cut off, 37 files were proved in 42 s, and all 40 in **118 s**.
At most 25 threads were busy, since each of the last three files is one LP that peers do not share. That run's recording did not end cleanly, so two of its twelve checks failed.

### The solver beside `round-2`

Each file was solved on one thread, three times by each build in turn, with seven files at a time on 8 cores. A mean is of seconds on the clock. It is geometric and shifted by 1 s, with an unproved run counted as the limit.
The solver was tuned on all these files, but for the seed of `country`.

| Suite | Limit, s | `round-2`: proved | Mean | 0.3: proved | Mean |
|---|---|---|---|---|---|
| `country`, demanding | 120 | 4 of 10 | 59.9 to 62.2 | 8, 9, 9 | 16.4 to 19.3 |
| `country`, moderate | 120 | 10 of 10 | 2.65 to 2.75 | 10 | 1.35 to 1.45 |
| `cities` | 120 | 18 of 30 | 27.5 to 28.8 | 29 | 7.84 to 8.34 |
| `stalls` | 60 | 0 of 4 | 60 | 4 | 0.84 to 0.97 |
| `frontier` | 60 | 28 of 29 | 4.87 to 5.04 | 29 | 2.78 to 2.83 |
| `pace` | 60 | 201 of 201 | 0.100 to 0.102 | 201 | 0.088 to 0.091 |
| `streets` | 60 | 5 of 5 | 5.32 to 5.97 | 5 | 4.93 to 5.24 |
| `branching` | 60 | 31 of 31 | 1.03 to 1.05 | 31 | 0.97 to 1.00 |
| `fibre` | 60 | 49 of 49 | 1.02 to 1.04 | 49 | **1.11 to 1.14** |
| `tariffs` | 60 | 29 of 30 | 1.29 to 1.31 | 29 | **1.42 to 1.49** |

No cost or bound contradicted another run or a known optimum. Each build imported the cities itself, and the three `points` requests are different instances in the two.
`gridwise bench TABLE.csv --suite NAME --threads 1` [repeats a row](../../crates/lab/README.md#the-benchmark).

### The misses

- `drops-demanding` and `aachen-reach200` are unproved after 120 s on one thread, with gaps of 0.0002% and 0.5%. `optional-demanding` takes 103 s or more.
- `fibre` and `tariffs` are a tenth slower than in `round-2`. `blocks-420` took 35 s and is now unproved at 60 s, and `w13c29` went from 0.8 to 5.8 s.
- A large map's root is [3 to 4.4 times faster](../windows.md) on 16 threads or 24 peers than on one thread, at a slightly earlier commit. The targets are 8 and 6.
- Tiles [can lose](../windows.md#where-tiles-lose). On four threads one invented map took 25 s with them and 7 s without, and another showed no bound in 70 s.
- A better tree took 216 ms to reach 912 peers, in a job's first moment. The target is 100 ms.
- In the long run 35% of steals crossed sites, where the target is 3%. Its forecast of the time left was often wrong by a factor of three or more.
- It has not been run on 900 separate machines, or for 30 hours.
