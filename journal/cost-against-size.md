# The 30-hour run, and cost against size

**Every figure here is simulated**, on the synthetic tree, with the protocol as of commit c1cd28e (the long run) and 0346905
(the rest). [The simulator's guide](../docs/simulator.md#scenarios) says what its three shortcuts bend.

## 20 billion nodes on 900 peers, with 60 deaths

A beat of 900 peers takes the simulator 3 to 6 s, so 108,000 beats of one second would take days. **The beat was stretched
to 209 s**, and the run took 54 minutes. It shows what grows with the nodes searched. It cannot show a leak that needs
100,000 beats to appear.

| | Measured | Target |
|---|---|---|
| `seconds` | 107,878, or 30.0 hours | |
| `promises_broken` | none; ledgers are too large to check at every step here | none |
| `busy_fraction` | 0.986 | at least 0.97 |
| `repeated_fraction` | 0.00014 | at most 0.002 |
| `cross_site_steal_fraction` | **0.051** | at most 0.03 |
| `bound_spread_ms` | 31, with no time for the protocol's own work | at most 100 |
| `ledger_bytes_max` | 58 KiB, less the levels that workers skip | at most 512 KiB |
| Busiest link | 0.60 Mbit a beat | at most 1 Mbit/s |
| Recovery, and the tail | 7.9 and 6.2 beats | at most 15 s each |

| Mean of each fifth of the run | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Largest ledger, KiB ([plot](plots/30h-ledger.svg)) | 48 | 57 | 58 | 55 | 47 |
| Fullest disk, MiB, of which the file is 2.19 ([plot](plots/30h-disk.svg)) | 2.23 | 2.26 | 2.26 | 2.26 | 2.26 |
| Each beat's busiest link, Mbit ([plot](plots/30h-links.svg)) | 1.03 | 0.94 | 0.90 | 0.90 | 0.88 |
| The simulator's memory over its peers, MiB ([plot](plots/30h-memory.svg)) | 3.9 | 4.3 | 4.5 | 4.5 | 4.6 |

Memory levels off rather than being flat. It is the whole process's, which the allocator never hands back.

![Busy workers](plots/30h-busy.svg)

## Against size

`scenarios/cost-against-size.toml`, with 6 deaths a run. A hundred times the nodes cost the same ledger and the same traffic.
Both follow the workers. The runs are about 100 beats, so ramp-up and the tail take about 7% of each that is not deaf.

| Peers × workers | Billion nodes | Beat, s | Ledger, KiB | Link, Mbit a beat | Busy, % | Repeated, % | Steals abroad, % | Recovery, beats | Tail, beats |
|---|---|---|---|---|---|---|---|---|---|
| 90 × 1 | 0.2 | 105 | 9 | 0.37 | 94.3 | 0.06 | 7.7 | 54.3 | 8.2 |
| 90 × 1 | 2.0 | 1,045 | 9 | 0.39 | 94.5 | 0.05 | 6.6 | 5.7 | 4.5 |
| 90 × 1 | 20.0 | 10,445 | 9 | 0.36 | 94.4 | 0.06 | 7.7 | 6.3 | 8.6 |
| 900 × 1 | 0.2 | 11 | 40 | 0.54 | 92.5 | 0.01 | 4.3 | 7.8 | 7.9 |
| 900 × 1 | 2.0 | 105 | 44 | 0.54 | 92.2 | 0.01 | 4.2 | 7.6 | 8.1 |
| 900 × 1 | 20.0 | 1,045 | 43 | 0.54 | 92.2 | 0.01 | 4.8 | 7.3 | 7.6 |
| 90 × 16 | 0.2 | 7 | 54 | 0.44 | 93.1 | 1.13 | 16.1 | 13.6 | 7.9 |
| 90 × 16 | 2.0 | 66 | 54 | 0.44 | 91.1 | 0.05 | 17.0 | 8.3 | 12.3 |
| 90 × 16 | 20.0 | 653 | 55 | 0.44 | 91.7 | 0.05 | 15.2 | 7.3 | 8.8 |
| 9,000 × 1, deaf | 0.2 | 4 | 160 | 40.20 | 66.5 | 61.91 | 1.4 | 3.1 | 54.2 |
| 9,000 × 1, deaf | 2.0 | 35 | 156 | 22.43 | 65.2 | 55.82 | 1.1 | 3.1 | 61.6 |
| 9,000 × 1, deaf | 20.0 | 349 | 169 | 26.05 | 65.3 | 43.95 | 1.3 | 3.1 |  |
| 900 × 16, deaf | 0.2 | 3 | 198 | 1.40 | 45.0 | 21.67 | 8.1 | 4.1 |  |
| 900 × 16, deaf | 2.0 | 22 | 253 | 1.60 | 54.1 | 23.03 | 8.1 | 7.6 |  |
| 900 × 16, deaf | 20.0 | 218 | 234 | 1.77 | 63.3 | 27.63 | 9.4 | 9.7 | 21.5 |

The recovery of 54 beats did not recur in four later seeds. The gauge can blame a death for a later rescue that names the
restarted peer, which is the likely cause.

![Ledger against size](plots/size-ledger.svg)
![Traffic against size](plots/size-links.svg)

Also [busy workers](plots/size-busy.svg) and [repeated nodes](plots/size-repeated.svg).

## What does not scale

- **Every peer holds the whole ledger.** At 900 peers most of the protocol's CPU is leaves decoding, merging and dropping it,
  and a third of all is `malloc`. A peer's cost grows with the fleet's workers, so the simulator's grows with their square.
  That is why the two largest fleets are *deaf*: their leaves get no ledgers. They cannot see that another peer holds their
  subtree, so their busy and repeated figures say nothing about a real fleet. The cure would be to send a leaf only the part
  of the ledger around its relay's claims. It is not built.
- **Every peer holds the whole roster.** Merging it was 90% of the CPU at 9,000 peers. It now takes one pass instead of two
  searches an entry, with the same fingerprint on 600 seeds.
- **9,000 peers would fill half a slow link or more.** The ledger explains under a tenth of that traffic. We did not find what the rest
  is, nor whether deafness or booting all peers at once causes it.
