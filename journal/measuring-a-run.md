# Measuring a run from outside

**The problem.** The report has to describe peers that get SIGKILL, and has to be the same for a fleet on real
machines. Polling `/metrics` would miss each dead peer's last moments, load 900 peers, and time nothing finer than the poll.

**The choice.** A run leaves files, and the report is a function of them alone: the clients' history, each peer's trace,
and the lab's samples. `lab run` ends by calling `lab report`, so there is one code path for both kinds of fleet, and an
old run can be measured again. That paid off within minutes, since two of the figures were wrong at first.

**A dead peer's last nodes.** Workers report their nodes once a second, and traces show the count up to half a second
later. So a killed peer's last nodes are never counted, and they are the very ones that get repeated. Leaving them out
would flatter the fleet, and counting them would need a write for each node. They are estimated from busy time, and
reported as `nodes_estimated_at_deaths`: 100 to 150 for each death, at 200 nodes a second.

**Repeated work came out negative**, at -0.0017 in `site-wiped`. We first blamed that estimate, and were wrong: a run with
no deaths was negative too. A job that presolve settles is said to have one node, which no worker expands, and the run
had about 40 such side jobs. The estimate did have a fault of its own: a peer killed before its first count had a rate
of 0 (`four-wiped`, -0.0013). It now uses the fleet's rate.

**Recovery looked too good.** A death is recovered at the last rescue that names the dead peer. But a peer that restarts
at once has a new incarnation, and its old claims then name nobody. `old-disk` reported 0.5 s, which was only the
restart. Now a nameless rescue counts for the latest death, and that scenario reports 10 s. The rule errs high, and that
found a bug: see the paused gateway in [bugs-found.md](bugs-found.md).

**Side jobs find what the main job cannot.** The first broken promise was a submission acknowledged by one site. It needs
a job that is submitted during a partition and solved within 3 s. No scenario's own job does that; the clients' stream of
tiny jobs did it in three scenarios out of eight, on the first try.

**A fault that comes too late tests nothing.** The solver proved `i320-315` in 162 s of one core, and in 2 s once it had the
flow bound. A script that kills "in mid-search" would have gone on passing. So scripts say `expect running`, and a trigger that
never fires fails the run.

**What the report could not see flattered it.** A peer with no trace, or one that hung or died with no line in the fault log,
counted as neither live nor dead, and nothing said so. A logged fault with a mistyped site or peer, or a time in seconds, was
passed over, and the verdict was still that no promise broke. Reading the code found these, not a run. The report now names such
peers under `troubles`, and refuses such lines. It does not fail the run for a missing trace, since a machine that is gone for good
takes its trace along. The records of both runs of 900 peers give the same report as before, with no peer named.

## Throughput has to stay back

`throughput_recovery_seconds_max` was the end of the first good 5 s after a crash. Survivors work on for a while, so that is nearly
always the very first window: with every count frozen from 10 to 70 s after a kill, it read 5.7 s. Each fault's
`seconds_to_90_percent` had the same flaw. Both now wait for the window from which throughput stays at 90% for a minute, or until the
next fault (`history/src/recovery.rs`). A dip that is under way at the next fault goes on counting. Whether a run passes is judged as before.

| Record | Before | Now |
|---|---|---|
| Scripted: frozen from 10 to 70 s after a kill | 5.9 | 75 |
| `wide-sites`, seed 1952290247: 192 real peers of commit 1143ff6, paced, on 3 cores, with 65 deaths | 6.0 | 6.0 |
| The same record with every count frozen for 60 s, while peers still die and restart | 57.5 | 68.3 |
| The longest `seconds_to_90_percent` in that frozen record | 5.0 | 68.0 |

**Three figures are withdrawn:** the 6.0, 10.7 and 6.0 s of [the runs on separate machines](runs/full-scale.md). They say only that some window
was good by then. Their records are not at hand, and the runs have not been repeated.
