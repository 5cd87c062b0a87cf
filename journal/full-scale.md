# 900 peers on 900 real cores

Real, at commit c485377. **900 peers proved four instances that the public table lists as open in 127 s**, while 36
machines lost power and one site was cut off for a minute. No promise was broken.

## What differs from the run that was planned

- **114 machines, not 900.** No more could be had in time.
  So each site had 300 one-thread peers on 38 virtual machines of 8 cores, at most a peer a core.
  A death therefore took 7 or 8 peers at once.
- **Not one `long` instance for ten minutes.** The solver has outgrown them: this fleet proved i640-313 in 2.6 s and
  i640-341 in 15 s. The job was i640-311, 312, 314 and 315 at once, [estimated](estimates.md) at 21.5 core-hours.

Between sites: a 60 ms round trip, 50 Mbit/s for the whole site, and an MTU of 1,500. Inside a site nothing was shaped;
tunnels, which use the machines' own cores, made its round trip 2 to 6 ms on a smaller such fleet. Eight clients recorded
from a machine outside the sites, with a side job every 5 s ([docs/lab.md](../docs/lab.md#separate-machines), seed 1580313151).

**Faults.** From 15 s to 110 s, 36 machines lost power, 12 a site: 285 deaths of peers. Three stayed dead, and the rest
came back in four waves. Site c was cut off from 38 s to 97 s.

## Figures

The second column is the same four files on the same machines straight afterwards.

| | With faults | Without | Target |
|---|---|---|---|
| `seconds` | **126.7** | **97.4** | |
| `promises_broken` | none | see below | none |
| `nodes` | 11,308,607 | 9,458,603 | |
| `busy_fraction` | 0.959 | 0.972 | 0.97 |
| `repeated_fraction` | 0.144 | 0.000 | 0.002 |
| `cross_site_steal_fraction` | 0.040 | 0.046 | 0.03 |
| `bound_spread_ms` | 64,220 | 562 | 100 |
| `ledger_bytes_max` | 22,547 | 26,421 | 524,288 |
| `recovery_seconds_max` | 50.5 | | 15 |
| `throughput_recovery_seconds_max` | 6.0 | | 60 |
| `tail_seconds` | 4.5 | 3.5 | 15; 5 |
| Mbit/s that a site sent to both others, by its peers' count: usual, and peak over 10 s | 1.4, 11.2 | 1.6, 1.8 | 1 and 5 a link |
| CPU of the median machine, measured outside it, at 105 s | 99% | | |
| A peer's CPU, and its resident MiB: mean and most | 0.96 cores; 98, 177 | | |

The targets are those for deaths alone, with no partition. Traffic was not counted at the links. The costs were 35,766,
35,768, 35,532 and 35,720 in both runs, and in a third under `--verify`, which took 102 s. They equal the best known
trees, which the fleet was not given.

![Busy workers](plots/full-scale-busy.svg)
![Bounds](plots/full-scale-bound.svg)
![The ledger's size](plots/full-scale-ledger.svg)

## What broke

No answer and no peer. But:

- **The faults cost 24% more live core-seconds**, far over the 5% aimed at for deaths. The partition is the main suspect:
  just after the cut the two sides rescued 4,400 of each other's subtrees, as they must if either is to finish alone.
- **`recovery_seconds_max` is 50 s.** Most of the deaths fell inside the cut, where the other side's rescues also name the
  dead. Which death set the figure was not traced. Restarted peers were searching within 3.6 s.
- **`bound_spread_ms` misses.** The nine improvements found after the first 3 s reached 99% of the peers in 63 to 101 ms,
  on clocks that agree only within tens of milliseconds. The report counts 1,143 discoveries, though. Nearly all
  come from restarted peers, which announce trees of their own that were long since beaten. Why some of those count as
  taking 64 s was not traced.
- **Each wave of some 70 restarts** made a burst of traffic between sites, up to 11 Mbit/s from a site.
- **The run without faults reported `one_job`**, and nothing else. Its fleet was started while the last of the old one
  still ran, and so learnt the first run's jobs, whose names were the same.
