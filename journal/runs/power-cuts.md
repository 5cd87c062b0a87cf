# Power cuts on separate machines

A killed process keeps its unsynced writes, because the kernel lives on. So the lab cannot show that what is
acknowledged was really fsynced. This run can: its faults drop whatever a machine has not synced.

## The run

Real, at commit f347728. Nine peers in three sites of three, on five virtual machines (two, two and one a site), and a sixth for the clients. Between sites: 50 Mbit/s, an MTU of 1,500, and a measured
round trip of 62 to 70 ms. It was recorded as [docs/internals/lab.md](../../crates/lab/README.md#separate-machines) describes, with
[`scenarios/recorded/power-cuts.toml`](../../scenarios/recorded/power-cuts.toml) and seed 2251972591: 12 clients,
three paced trees, and 8 small side jobs a second.

| Seconds | Power is cut to | Back after |
|---|---|---|
| 15, 23, 31, 39 | One machine | 3 s |
| 50, 65, 80 | One site, each in turn | 6 s |
| 97 | Everything | 3 s |
| 117, 140, 163 | Everything | 3 s, but one site stays dark, each in turn, so the other two must have it all |
| 186, and 190 in mid-recovery | Everything | 2 s |
| 215 | Everything | 3 s |

The load makes every blackout come straight after acknowledgements. In the second before each, clients were told
of 6 to 17 new jobs, costs or ends, the last within about 0.1 s of the peers' last sign of life. A death is
logged half a second after the peer's last trace line, which is the latest that it can have happened.

## The verdict

**No promise was broken** in 69 deaths. All 1,717 jobs were there at the end, with the right answers.

| | |
|---|---|
| Calls recorded | 37,779 |
| Cases judged | `survives` 1,717, `never_worse` 31,465, `stays_ended` 19,599, `two_sites` 48,282, `throughput` 306 (and 18 excused) |
| From a blackout to the next new acknowledgement | 2.4 to 5.8 s, of which the power was off for 2 or 3 |
| Nodes expanded twice | 9.6%, over seven blackouts in 253 s |

**The test can fail.** With `fsync` and `fdatasync` replaced by functions that do nothing (`LD_PRELOAD`), one
blackout after 15 s of the same load lost all 116 jobs that had been acknowledged: none was ever served again, and
the checker reported `survives` broken. (That fleet was stopped while its clients were still retrying their last reads.)

## What went wrong

- **The first run's test was wrong.** Its third job was hc7p, which expands 3,000 nodes a second beside the paced
  trees' 200. The checker took the mix, 492, as the rate to recover to, and hc7p ended at 89 s, so it reported
  `throughput` broken although workers were 98 to 100% busy. Nothing was lost in that run either (69 deaths, 1,725
  jobs). The run above has the same seed, faults and limits, with a third paced tree in hc7p's place.
- **Traffic between sites grows with the number of jobs held.** Summed over the six directions it was 5.6 Mbit/s
  at first, 10 with 1,700 jobs, and 51 for a few seconds after a blackout. The likely cause is that a difference in
  one of the catalog's 8 buckets resends an eighth of all summaries. [Passes](../catching-up.md) have since replaced the buckets.
