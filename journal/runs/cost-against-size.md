# The 30-hour run, and cost against size

**Every figure here is simulated**, on the synthetic tree, at commit 1a08b2e, with one seed a run.
[The simulator's guide](../../crates/sim/README.md#scenarios) says what its two shortcuts bend. No promise broke in any of these runs, but
they do not check every ledger at every step, as the random seeds do.

## 20 billion nodes on 900 peers, with 60 deaths

A beat of 900 peers takes the simulator over a second, and nearly all of that is the protocol's own work, most of it on ledgers.
108,000 beats would take a day and a half. **So the beat was stretched to 44 s**, and `scenarios/tessera-30h.toml` took 52 minutes.

| | Measured | Target |
|---|---|---|
| `seconds` | 106,586, or 29.6 hours | |
| `busy_fraction` | 0.997 | at least 0.97 |
| `repeated_fraction` | 0.00003 | at most 0.002 |
| `cross_site_steal_fraction` | **0.064, a miss** | at most 0.03 |
| `bound_spread_ms` | 31, with no time for the protocol's own work | at most 100 |
| `ledger_bytes_max` | 71 KiB, less the levels that workers skip | at most 512 KiB |
| Busiest link | 0.48 Mbit a beat; 2.4 over the worst ten beats | at most 1 and 5 Mbit/s |
| Recovery, and the tail | 5.9 and 5.4 beats | at most 15 s each |

| Mean of each fifth of the run | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Largest ledger, KiB ([plot](plots/30h-ledger.svg)) | 63 | 69 | 70 | 68 | 58 |
| Fullest disk, MiB, of which the file is 2.19 ([plot](plots/30h-disk.svg)) | 2.27 | 2.27 | 2.27 | 2.27 | 2.27 |
| Each beat's busiest link, Mbit ([plot](plots/30h-links.svg)) | 0.81 | 0.53 | 0.53 | 0.52 | 0.55 |
| The simulator's memory over its peers, MiB ([plot](plots/30h-memory.svg)) | 3.14 | 3.14 | 3.14 | 3.14 | 3.14 |

![Busy workers](plots/30h-busy.svg)

## Every beat, on 57 peers

A stretched run cannot show a leak that needs 100,000 beats. `scenarios/every-beat.toml` played 110,882 beats of one second,
with relays and 8 deaths. Workers were 99.99% busy, recovery took 6.0 s and the tail 8.0 s.

| Mean of each fifth of the run | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Largest ledger, KiB ([plot](plots/every-beat-ledger.svg)) | 10.8 | 11.2 | 11.4 | 11.2 | 10.6 |
| Fullest disk, KiB | 26.3 | 26.7 | 26.8 | 26.8 | 26.8 |
| Each beat's busiest link, Mbit | 0.10 | 0.10 | 0.10 | 0.10 | 0.10 |
| The simulator's memory over its peers, KiB, as first measured | 320 | 326 | 330 | 334 | 348 |
| The same with the gauge mended, at 9842d84 ([plot](plots/every-beat-memory.svg)) | 315 | 323 | 323 | 323 | 332 |
| What a live peer itself holds on the heap, KiB | 95 | 98 | 99 | 98 | 97 |

**The peers do not leak.** At first the process seemed to gain 28 KiB a peer in a day. To trace that we replayed the run with a counting
allocator, forked it every 2,000 beats, and dropped the copy piece by piece. That gave the last row. Over half of it is ledgers, and the rest does not move.

- **The steady rise was the gauge.** Each sample owned a small list of the links' bytes. The allocator's overhead of 8 bytes on each was not
  subtracted, and the blocks kept the space between them from being reused. A sample now owns nothing on the heap.
- **The last fifth has one step.** Near beat 99,000 the heap grows by 1.4 MiB, and most of that is free again at the next look. The
  allocator keeps it. We did not trace what needed it for that moment.

## Against size

`scenarios/cost-against-size.toml`, with 6 deaths a run. A hundred times the nodes cost about the same ledger and the same traffic.
Both follow the workers. The runs are short: about 100 beats, but 41 to 70 for 900 × 16 and about 50 for 9,000. So ramp-up and the
tail weigh on the busy figure. In the middle fifth of each run at least 96% of the workers are busy.

| Peers × workers | Billion nodes | Beat, s | Ledger, KiB | Link, Mbit a beat | Busy, % | Repeated, % | Steals abroad, % | Recovery, beats | Tail, beats |
|---|---|---|---|---|---|---|---|---|---|
| 90 × 1 | 0.2 | 105 | 10 | 0.32 | 96.6 | 0.06 | 14.2 | 6.3 | 3.5 |
| 90 × 1 | 2.0 | 1,045 | 9 | 0.35 | 95.5 | 0.06 | 15.4 | 7.3 | 4.2 |
| 90 × 1 | 20.0 | 10,445 | 9 | 0.34 | 96.5 | 0.07 | 15.2 | 10.3 | 3.2 |
| 900 × 1 | 0.2 | 11 | 41 | 0.47 | 93.6 | 0.01 | 5.6 | 8.5 | 6.7 |
| 900 × 1 | 2.0 | 105 | 44 | 0.46 | 93.9 | 0.01 | 5.0 | 7.3 | 7.2 |
| 900 × 1 | 20.0 | 1,045 | 41 | 0.44 | 94.3 | 0.01 | 5.3 | 7.3 | 6.3 |
| 9,000 × 1 | 0.2 | 3 | 240 | 3.01 | 76.8 | 0.00 | 2.6 | 5.6 | 13.4 |
| 9,000 × 1 | 2.0 | 27 | 262 | 3.23 | 79.7 | 0.01 | 2.7 | 10.8 | 10.6 |
| 9,000 × 1 | 20.0 | 262 | 270 | 3.15 | 76.8 | 0.00 | 2.9 | 5.8 | 11.9 |
| 90 × 16 | 0.2 | 7 | 66 | 0.50 | 95.1 | 1.25 | 18.7 | 11.5 | 6.7 |
| 90 × 16 | 2.0 | 66 | 67 | 0.50 | 95.7 | 0.06 | 17.0 | 10.3 | 5.9 |
| 90 × 16 | 20.0 | 653 | 69 | 0.48 | 95.8 | 0.05 | 17.4 | 10.3 | 5.9 |
| 900 × 16 | 0.2 | 2 | 426 | 3.90 | 79.3 | 0.17 | 12.2 | 12.9 | 9.3 |
| 900 × 16 | 2.0 | 11 | **522** | 3.51 | 85.3 | 0.01 | 13.9 | 12.9 | 12.7 |
| 900 × 16 | 20.0 | 109 | **535** | 3.78 | 90.5 | 0.01 | 12.3 | 11.4 | 5.4 |

![Ledger against size](plots/size-ledger.svg)
![Traffic against size](plots/size-links.svg)

Also [busy workers](plots/size-busy.svg) and [repeated nodes](plots/size-repeated.svg).

## What misses, and what does not scale

- **Steals abroad** miss 3% in every fleet but the largest, and are 12 to 19% in small fleets and with 16 workers a peer.
  At 900 × 1 they are under 1% of the traffic between sites.
- **Gateways and relays hold the whole ledger**, and gateways exchange it whole. At 14,400 workers it passes 512 KiB, and from 9,000
  workers a link carries 3 to 4 Mbit a beat against the target of 1. At 9,000 peers a quarter of that is the roster.
- **A death costs all of a peer's workers their last beats.** That is the likely cause of the 1.25% repeated by 90 × 16 on the smallest tree.
- **A solution can be a fiftieth of a beat late**, which is how long a leaf's second parent holds it back. With stretched beats that
  shows as seconds in four of these runs. Two runs of 900 × 16 took 71 and 251 ms, which we did not trace.

## What these runs found

| Seen | Cause | Cure |
|---|---|---|
| 9,000 peers filled the slow links | Whole rosters, sent to strangers | [Membership](../membership.md) |
| The simulator's cost grew with the square of the fleet, so the largest fleets ran with no ledgers at their leaves | Every leaf held the whole ledger | [Excerpts](../excerpts.md). That shortcut is gone |
| 900 × 16 repeated 12.5% of its nodes, with two deaths | A gateway's table of 100,000 leases filled up, and refused new claims, so live work was rescued | It holds 400,000, and drops the oldest. The same run repeated 0.5% |
| One recovery of 54 beats, which never came again | Probably the gauge, which blamed a death for a later rescue that named the restarted peer | Rescues name the boot |
