# Real instances on separate machines

Real, at commit c485377, one run a figure. Eighteen virtual machines of 8 cores (AMD EPYC), six a site. Between sites:
a 60 ms round trip, 50 Mbit/s for the whole site, and an MTU of 1,500. Six clients recorded from another machine, as in
[docs/lab.md](../docs/lab.md#separate-machines).

Machines were to be had for only a quarter of an hour, so three fleets of one-thread peers **ran at once on them**:
3×3 (one peer on each of nine machines), 3×12 (two on each) and 3×30 (five on each). That is at most a peer a core, but
they shared caches, memory and links, and the network's tunnels used the same cores. The one-core runs are
`gridwise solve --threads 1`, six at a time on one more such machine. Its speed may differ from the others'.

## Time to proof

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
  certain age before it is given away. That was our guess; the cause was [the shape of their trees](spines.md).
- **A busy core was slower in the fleets**, by 11 to 29% on i640-313 and 28% on i640-343, but by at most 11% on hc8u, whose
  state is small. Shared memory bandwidth would explain it, and so would the cost of a jump. They were not told apart.
- **Node counts hardly grow.** A few short runs seemed to repeat up to half of their nodes, but the gauge was wrong: it
  also counted other jobs on the same fleet. The three worst traces hold no yield and no rescue, and on nine peers the counters grew
  by exactly the ledger's 12,439 nodes. The table's last column came from that gauge. By the ledgers, cc6-3p's 1.27 and 2.47 are
  0.84 and 1.21, and i640-313's 1.49 is 0.99.

![Busy workers on i640-341, with 90 peers](plots/real-machines-busy.svg)

## Deaths

Two machines lost power for good, 10 and 23 s into each job: a ninth of the peers. The time lost beyond their own share
is the growth in live core-seconds. The target is at most 5%.

| | Seconds without deaths | With | Live core-seconds | Nodes |
|---|---|---|---|---|
| i640-341, 90 peers | 51.7 | 54.7 | −2% | −0.3% |
| hc8u, 36 peers | 44.3 and 39.8 | 49.2 | +3% and +15% | within 0.3% |

Next to no work was repeated, but two runs without deaths differ by 11%, so these runs cannot settle 5%.

## The verdicts

The 19 first recordings of an instance on a fleet broke no promise. Two mistakes in using `lab record` spoilt the rest:

- The four repeats reported `one_job`, and nothing else. The checker knows jobs by name, and the fleet still listed the
  earlier recording's job of that name.
- The two runs with deaths have right answers but **no verdict**. The closing reads wait for dead peers until the
  scenario's timeout, and the fleets were stopped first.
