# Real instances on fleets

The target is 85% efficiency on 90 separate machines, and at most 5% lost to deaths. **It was missed at 90 peers when last
measured there, and later code's efficiency could not be measured there**: machines were to be had only for [one run](full-scale.md).
So it was measured on one machine, which holds 27 peers at most.

## Later code, on one machine

Real, at commit 1a08b2e, by `gridwise lab run`: one-thread peers in three sites, 60 ms and 50 Mbit/s apart, on a Xeon with 32
virtual cores. Six clients recorded, with a side job every 5 s. All 50 runs proved the published optimum and broke no promise.

Seconds from submission until a client held the proof, in every run. Efficiency is the time of `gridwise solve --threads 1`
over peers times mean seconds.

| Instance | One core | 9 peers | 27 peers | Busy, of 27 | Nodes against one core's |
|---|---|---|---|---|---|
| hc8u | 1,467 | 169.2 (96%) | 58.9, 56.9, 62.6, 60.8 (91%) | 0.98 | 1.01 to 1.02 |
| i640-345 | 1,166 | 136.4 (95%) | 56.5, 58.1 (**75%**) | 0.96 | 0.99 to 1.06 |
| i640-313 | 550 | 65.4, 62.6 (95%) | 32.8, 28.1, 29.0 (**68%**) | 0.97 | 0.99 |
| hc8p | 276 | six, 32.4 to 34.2 (93%) | 14.9, 14.8, 14.2 (**70%**) | 0.92 | 1.00 to 1.01 |
| cc6-3p | 88 | 11.1, 10.8 (89%) | 7.7, 5.6, 5.4 (**52%**) | 0.86 | 0.91 to 1.42 |
| i320-341 | 26 | 3.7, 4.2 (**72%**) | 2.0, 2.3 (**43%**) | 0.49 | 0.86 to 0.90 |
| hc7p | 18 | 2.4, 2.6 (**78%**) | 1.3, 1.4 (**49%**) | 0.45 | 0.95 to 1.01 |
| bip42p | 13 | 2.6, 2.5 (**57%**) | 1.8, 1.5 (**29%**) | 0.56 | 1.16 to 1.57 |
| i640-343 | not run | not run | 86.6 | 0.97 | |

- Nine peers meet the target on every job of ten seconds or more. Shorter ones lose a second or so to their start and tail.
- **27 peers meet it only on hc8u.** On the other long jobs they are busy and repeat nothing, but each core is slower: they
  nearly fill the machine, and a compiler ran beside some of the runs. One machine cannot tell that from the cost of jumps.
- Each one-core run was made once, while the fleets ran beside it. That may have slowed it, which would flatter the fleets.

**Deaths.** Runs with and without took turns. Random peers were killed for good, at random moments spread over the job.
The loss beyond their own share is the growth in live core-seconds. **It is within the 5% in all ten pairs.**

| | Pairs | Mean seconds, without and with | Live core-seconds | The worst pair | Nodes | Busy, without and with |
|---|---|---|---|---|---|---|
| hc8p, 2 of 9 peers die | 6 | 33.0, 37.9 | −1.1% | +1.9% | +0.9% | 0.972, 0.971 |
| hc8u, 3 of 27 die | 4 | 59.8, 63.9 | −0.4% | +2.7% | +0.0% | 0.985, 0.983 |

A loss below zero is noise, or survivors' cores running faster on an emptier machine. The last two columns depend on
neither, and put the loss at 1% or less. A [partition](full-scale.md) costs far more.

## Earlier code, on separate machines

Real, at commit c485377, one run a figure. Eighteen virtual machines of 8 cores (AMD EPYC), six a site. Between sites:
a 60 ms round trip, 50 Mbit/s for the whole site, and an MTU of 1,500. Six clients recorded from another machine, as in
[docs/internals/lab.md](../../crates/lab/README.md#separate-machines).

Machines were to be had for only a quarter of an hour, so three fleets of one-thread peers **ran at once on them**:
3×3 (one peer on each of nine machines), 3×12 (two on each) and 3×30 (five on each). That is at most a peer a core, but
they shared caches, memory and links, and the network's tunnels used the same cores. The one-core runs are
`gridwise solve --threads 1`, six at a time on one more such machine. Its speed may differ from the others'.

### Time to proof

Seconds from submission until a client held the proof, and efficiency: one core's time over peers times seconds.
The target is 85%.

| Instance | One core | 9 peers | 36 peers | 90 peers | Nodes against one core's |
|---|---|---|---|---|---|
| cc6-3p | 73 | 9.4 (87%) | 3.5 (58%) | 2.4 (33%) | 1.27, 1.15, 2.47 |
| hc8p | 264 | 34.6 (85%) | 10.8 (68%) | 5.5 (53%) | 1.00, 1.01, 1.00 |
| i640-313 | 392 | 52.7 (83%) | 14.9, 13.3 (73, 82%) | 7.9, 6.9 (55, 63%) | 0.98, 1.13 and 1.02, 1.04 and 1.49 |
| cc9-2p | over 814 | 89.0 (over 100%) | 30.0 (over 75%) | 13.0 (over 70%) | |
| hc8u | about 1,400† | 160.6 (97%) | 44.3, 39.8 (88, 98%) | 20.0, 19.2 (78, 81%) | within 1.3% of each other |
| i640-343 | about 1,450† | | 63.5 (64%) | 27.7 (58%) | within 1% of each other |
| i640-345 | | | | 20.5 | |
| i640-341 | | | | 51.7 | |

† Stopped after 814 s, and extrapolated from its rate to the fleet's node count.

Every cost was right. **The target is missed at 90 peers**, met at 36 only by hc8u, and about met at 9. The causes:

- **Two to three seconds go to the start and the tail** of any job, and the solver has become so fast that the `long`
  suite gives 90 peers under a minute. On [a job of 97 s](full-scale.md), 900 peers were 97% busy.
- **The dense i640-34x have tails of 7 to 11 s** (below). Their nodes take 30 to 40 ms, and a subtree must reach a
  certain age before it is given away. That was our guess; the cause was [the shape of their trees](../spines.md).
- **A busy core was slower in the fleets**, by 11 to 29% on i640-313 and 28% on i640-343, but by at most 11% on hc8u, whose
  state is small. Shared memory bandwidth would explain it, and so would the cost of a jump. They were not told apart.
- **Node counts hardly grow.** A few short runs seemed to repeat up to half of their nodes, but the gauge was wrong: it
  also counted other jobs on the same fleet. The three worst traces hold no yield and no rescue, and on nine peers the counters grew
  by exactly the ledger's 12,439 nodes. The table's last column came from that gauge. By the ledgers, cc6-3p's 1.27 and 2.47 are
  0.84 and 1.21, and i640-313's 1.49 is 0.99.

![Busy workers on i640-341, with 90 peers](plots/real-machines-busy.svg)

### Deaths

Two machines lost power for good, 10 and 23 s into each job: a ninth of the peers. The time lost beyond their own share
is the growth in live core-seconds. The target is at most 5%.

| | Seconds without deaths | With | Live core-seconds | Nodes |
|---|---|---|---|---|
| i640-341, 90 peers | 51.7 | 54.7 | −2% | −0.3% |
| hc8u, 36 peers | 44.3 and 39.8 | 49.2 | +3% and +15% | within 0.3% |

Next to no work was repeated, but two runs without deaths differ by 11%, so these runs cannot settle 5%.

### The verdicts

The 19 first recordings of an instance on a fleet broke no promise. Two faults of `lab record`, since fixed (8547ab5), spoilt the rest:

- The four repeats reported `one_job`, and nothing else. The checker knows jobs by name, and the fleet still listed the
  earlier recording's job of that name.
- The two runs with deaths have right answers but **no verdict**. The closing reads wait for dead peers until the
  scenario's timeout, and the fleets were stopped first.
