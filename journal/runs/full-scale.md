# 900 peers on real machines

Real, at commit 1a08b2e, one run. **900 peers proved hc8p, with two bounds switched off, in 536 s and 1.1 billion nodes**, while 36
machines lost power and one site was cut off for a minute. The cost was the published optimum, 15,322, and no promise was broken.

- **111 machines, not 900.** Each site had 300
  one-thread peers on 37 virtual machines of 8 cores, so a death took 8 or 9 peers at once. The last machine ran the clients.
- **The job was made harder on purpose.** With all its bounds the solver proves hc8p in five minutes on one core. The
  [estimate](#choosing-the-job-and-the-rehearsal) was 1.03 billion nodes and about 8 minutes.

Between sites: a 60 ms round trip, 50 Mbit/s for the whole site, and an MTU of 1,500. Twelve clients recorded throughout, with a side job
every 5 s ([docs/internals/lab.md](../../crates/lab/README.md#separate-machines), seed 205658131).

**Faults.** From 15 s to 405 s, 36 machines lost power: 292 deaths of peers. They included the peer first submitted to, and each site's
first gateway. Six machines stayed dead. The others came back after 15 s, seven with empty disks. Site c was cut off from 163 to 223 s.

| | Measured | Target, for deaths alone |
|---|---|---|
| `promises_broken` | none, in 256,000 cases and 108 side jobs | none |
| `busy_fraction` | 0.992 | at least 0.97 |
| `repeated_fraction` | **0.0029** | at most 0.002 |
| `cross_site_steal_fraction` | **0.041** | at most 0.03 |
| `bound_spread_ms` | **162** | at most 100 |
| `ledger_bytes_max` | 105 KiB | at most 512 KiB |
| `recovery_seconds_max` | **15.6** | at most 15 |
| `throughput_recovery_seconds_max` | [withdrawn](../measuring-a-run.md#throughput-has-to-stay-back) | at most 60 |
| `tail_seconds` | 3.5 | at most 15 |
| Mbit/s that a site sent to both others, by its peers' count: mean, and peak over 10 s | 1.2, 1.9 | 1 and 5 a link |
| CPU of the median machine, measured outside it, at 440 s | 100% | |
| The most memory that a peer had held: mean and largest | 26 and 56 MiB | |

![Busy workers](plots/full-scale-busy.svg)
![Bounds](plots/full-scale-bound.svg)
![The ledger's size](plots/full-scale-ledger.svg)
![What each site sent to the others](plots/full-scale-sites.svg)

**What broke.** Nothing, and no peer logged a warning. Four figures miss:

- **Bound spread** rests on two solutions, both found 0.16 s after the submission, while the job itself was still spreading. The
  machines' clocks agree only within tens of milliseconds. So this run says little about it.
- **Recovery** was 15.6 s for one death. Its machine's work was rescued at home after 5.5 s, and one subtree that named it was rescued
  again from another site. [The cause](../silent-sites.md) has since been fixed. The next worst was 10.6 s.
- **Repeated work** includes the partition, and six times as many deaths as the target was set for.
- **Steals abroad** miss here as in [most long runs](cost-against-size.md).

[These misses were traced](../silent-sites.md), and the scheduler has changed since.

## Later code, on six machines

Real, at commit 7b8968f, one run: 3x17 one-thread peers on six machines of 8 cores, with the same links, clients and side jobs (seed 2475192135).
In the first 270 s there were 40 power cuts, one every 7 s, each of half a site. The machine came back after 4 s, ten times with empty disks. Site c was
cut off from 75 to 135 s. **i640-312 was proved at 35,768 in 406 s, and no promise was broken.**

| | |
|---|---|
| Deaths of peers; cases judged | 339; 151,000, one of them excused |
| `busy_fraction`; the median machine's CPU, measured outside it | 0.987; 85%, dead time included |
| `repeated_fraction`, `cross_site_steal_fraction` | **0.032**, **0.23** |
| `recovery_seconds_max`, `tail_seconds` | 11.3, 1.0 |
| `throughput_recovery_seconds_max` | [withdrawn](../measuring-a-run.md#throughput-has-to-stay-back) |
| `bound_spread_ms` | **619**, for a tree found as the cut healed. The next worst was 206, in the job's first moment |

**The first report said that `two_sites` was broken**, three times within 0.2 s. The fault log was wrong: the cut and its repair had been
timed on another machine, whose clock was 1.4 s ahead. The traces show all three jobs proved in sites a and b, and reaching c 0.8 s before the logged repair.
With those two entries moved by the clocks' difference, the same record holds. A separate review found that it also holds for the longest cut that
the traces allow, 74.7 to 135.6 s, and that site c acknowledged nothing alone. Time a fault on one of the fleet's own machines.

## An earlier run

Real, at commit c485377. **900 peers proved four instances that the public table lists as open in 127 s**, while 36
machines lost power and one site was cut off for a minute. No promise was broken.

### What differs from the run that was planned

- **114 machines, not 900.** Each site had 300 one-thread peers on 38 virtual machines of 8 cores, at most a peer a core.
  A death therefore took 7 or 8 peers at once.
- **Not one `long` instance for ten minutes.** The solver has outgrown them: this fleet proved i640-313 in 2.6 s and
  i640-341 in 15 s. The job was i640-311, 312, 314 and 315 at once, [estimated](../estimates.md) at 21.5 core-hours.

Between sites: a 60 ms round trip, 50 Mbit/s for the whole site, and an MTU of 1,500. Inside a site nothing was shaped;
tunnels, which use the machines' own cores, made its round trip 2 to 6 ms on a smaller such fleet. Eight clients recorded
from a machine outside the sites, with a side job every 5 s ([docs/internals/lab.md](../../crates/lab/README.md#separate-machines), seed 1580313151).

**Faults.** From 15 s to 110 s, 36 machines lost power, 12 a site: 285 deaths of peers. Three stayed dead, and the rest
came back in four waves. Site c was cut off from 38 s to 97 s.

### Figures

The second column is the same four files on the same machines straight afterwards.

| | With faults | Without | Target |
|---|---|---|---|
| `seconds` | **126.7** | **97.4** | |
| `promises_broken` | none | see below | none |
| `nodes` | 11,308,607 | 9,458,603 | |
| `busy_fraction` | 0.959 | 0.972 | 0.97 |
| `repeated_fraction` | 0.144 | 0.000 | 0.002 |
| `cross_site_steal_fraction` | 0.040 | 0.046 | 0.03 |
| `bound_spread_ms` | 298† | 562‡ | 100 |
| `ledger_bytes_max` | 22,547 | 26,421 | 524,288 |
| `recovery_seconds_max` | 11.4†, inferred | | 15 |
| `throughput_recovery_seconds_max` | [withdrawn](../measuring-a-run.md#throughput-has-to-stay-back) | | 60 |
| `tail_seconds` | 4.5 | 3.5 | 15; 5 |
| Mbit/s that a site sent to both others, by its peers' count: usual, and peak over 10 s | 1.4, 11.2 | 1.6, 1.8 | 1 and 5 a link |
| CPU of the median machine, measured outside it, at 105 s | 99% | | |
| A peer's CPU, and its resident MiB: mean and most | 0.96 cores; 98, 177 | | |

† From the same traces, by the [corrected gauges](#two-gauges-were-wrong). They first read 64,220 and 50.5.
‡ By the old gauge.

The targets are those for deaths alone, with no partition. Traffic was not counted at the links. The costs were 35,766,
35,768, 35,532 and 35,720 in both runs, and in a third under `--verify`, which took 102 s. They equal the best known
trees, which the fleet was not given.

![Busy workers](plots/full-scale-earlier-busy.svg)
![Bounds](plots/full-scale-earlier-bound.svg)
![The ledger's size](plots/full-scale-earlier-ledger.svg)
![What each site sent to the others](plots/full-scale-earlier-sites.svg)

### What broke

No answer and no peer. But:

- **The faults cost 24% more live core-seconds**, far over the 5% aimed at for deaths. The partition is the main suspect:
  just after the cut the two sides rescued 4,400 of each other's subtrees, as they must if either is to finish alone.
- **`bound_spread_ms` misses.** The median of 52 solutions was 61 ms. The five slowest were all found in the first 0.3 s,
  while the jobs themselves were still spreading. The clocks agreed only within tens of milliseconds.
- **A restarted peer searched for up to 3 s with a stale bound**, before it heard of the best tree.
- **Each wave of some 70 restarts** made a burst of traffic between sites, up to 11 Mbit/s from a site.
- **The run without faults reported `one_job`**, and nothing else. Its fleet was started while the last of the old one
  still ran, and so learnt the first run's jobs, whose names were the same.

## Two gauges were wrong

The report now names the five worst cases behind each of these figures, which would have shown both faults at once.

- **A bound spread of 64 s.** Restarted peers found over a thousand trees that had long been beaten, and each counted as a
  discovery. The gauge then waited for peers that had restored the optimum from their disks, and so never noted it.
  Now a find counts only if no live peer held one as good (8bf7ddf, 5ee656e).
- **That fix was wrong too, and flattered.** By a slower clock a neighbour notes a solution before its finder does, which
  made it look already known. The gauge kept 8 of the 52 solutions and read 99 ms, just inside the target. The low
  count gave it away. Fixed in 427cf72.
- **A recovery of 50 s.** The peer died at 27 s, its work was rescued 5 s later, and it restarted at 33 s. A rescue at 77 s, of
  a claim from its second life, was blamed on the first death, because rescues named only addresses. They now name the
  life (8bf7ddf). These traces are older, so for the 11.4 s each claim was assigned to the life that ran one lease before
  its rescue. That is an inference, not a measurement.

## Choosing the job, and the rehearsal

**The job** is `long`'s hc8p, whose optimum is 15,322, **with `star-bound` and `flow-bound` switched off**. With them it
takes 0.08 core-hours, and no `long` instance takes two.

| Candidate | Without | Estimated core-hours |
|---|---|---|
| **hc8p** | `star-bound,flow-bound` | **115**, or about 8 minutes on 900 cores |
| hc8u | the same | 87 to 136. But two threads had not found the optimum in 90 s, and the estimate assumes it |
| i640-313 | `flow-bound` | 270 to 580 |
| i640-341 | `reduced-costs` | 16 ± 15 |

Eighteen estimates of four minutes gave (1.03 ± 0.05) × 10⁹ nodes. A fleet of 18 machines found the optimum in its first
seconds and expanded 2,460 nodes a second on each. On hc7p with the same two bounds off, the estimator said 1.4 million
nodes and the proof took 1.5. Since the optimum comes so early, this job says little about `bound_spread_ms`.

**The rehearsal** was real, at 5ee656e, on 3×6 machines of one core. The measured round trip was 61 ms, and each machine, not
each site, was capped at 50 Mbit/s. Twelve clients recorded (seed 2015095503). Nine machines lost power: three for good, and two
came back with empty disks. One site was cut off from 40 to 100 s. The job was hc7p without those bounds or `reduced-costs`.

| | |
|---|---|
| Time to proof, and cost | 90.5 s, before the cut healed; 7,905, the published optimum |
| `promises_broken` | none |
| `busy_fraction`; the median machine's CPU, measured outside it | 0.988; 100% |
| `repeated_fraction` | **0.257**. Each side of a cut takes on all of the other's work |
| `recovery_seconds_max` | 12.6, for a second rescue on the far side of the cut. That death's first came after 6.1 s |
| `cross_site_steal_fraction`, `tail_seconds` | **0.075**, 1.0 |

![Busy workers in the rehearsal](plots/full-scale-rehearsal-busy.svg)
