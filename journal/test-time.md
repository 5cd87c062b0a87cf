# The tests' time and disk

**Problem.** From a fresh clone on two cores, the tests of 0.2 took 35 minutes and left 8 GB. On 32 cores CI had grown to 29 minutes. The aim was half of each,
with no check lost, and no fault test changed. All figures are real, from single runs on a machine with other heavy work.

## Where it goes

| | Processor, minutes |
|---|---:|
| Compiling the program and its dependencies | 23 |
| Compiling the other tests. Each crate is compiled a second time, for the tests inside it | about 12 |
| The simulator's tests | 18 |
| The tests of the solver, the checker, `maps` and the model | 9 |
| Real peers: the lab, end to end and Python | 15 |

So two cores are bound by work. On 32, most of the time went to waiting: Cargo runs one program of tests at a time, and CI ran its steps in turn.

## Compiling less

The unit tests of `proof`, in seconds of processor:

| | Compiling | Running |
|---|---:|---:|
| The `dev` profile: optimised, incremental, with line tables | 74 | 6.8 |
| Neither incremental nor with line tables | 56 | 7.0 |
| **That, and one unit of code generation** | **47** | **6.2** |
| Four units, and no optimisation across them | 43 | 10.1 |
| One unit, at level 1 | 43 | 6.3 |
| Not optimised | 12 | 90 |

The row in bold is the profile `suite`, which `scripts/test` uses. Plain `cargo test` stays incremental, for work on one crate.

**Level 1 for the peer was a mistake.** A first profile had that, and no optimisation for the commands. A scenario then took 17% more of the processor. The lab's nine
scenarios already fill two cores, and [three of them failed](bugs-found.md). With the peer optimised as before, they passed in the one run that followed. They still
fill both cores for four minutes, so that margin is thin.

## Side by side

`scripts/suite.py` starts the tests with real peers as soon as they are built. The rest are built and run at the lowest priority meanwhile. On a small machine the lab's
scenarios run alone. `.ci/run` runs the lints and the release beside the tests, each in a profile of its own. `cargo nextest` was not tried: it would be one more
thing to build, and it too waits for the whole build.

## A quicker tier, in 0.6

At 0.5 the README said "an hour or two". Timed program by program on a loaded machine, compiling took 32 processor minutes, and running took over 70, beside Python's 7.
Over half of that was in the simulator's own tests, one test of probing, three modules of `maps` and the lab. Those, and the modules of real peers that mostly wait for timeouts, now run only
in CI and under `scripts/test --all`. So do most of the page's tests. From a fresh clone of 80ce878d, on two cores of a busy Xeon, the quicker tier passed in **45 minutes**, of which its two builds took 33. It used 85 processor minutes and left 2.4 GB. The crates had already been downloaded.

The tests of `steiner`, `proof` and `search` are one program each, where they were 27. Two of the solver's stay apart, since they measure their process.
The profile `quick` has no link-time optimisation. CI's critical path turned out to be Python's tests, one after another: 19 of 25 minutes. They now run four files at a time.

## The demo, in 0.6

**Dropping the link-time optimisation had gained almost nothing from a fresh clone.** It helps after an edit, but the work of optimising only moves to the compiler's earlier passes, and the code had grown. On two cores of a busy Xeon the demo of 80ce878d took 20 minutes, where the README said 15.

The demo runs for seconds, so little of it needs optimising. The profile `trial` optimises only `steiner`, `proof`, the hash and the allocator. An idle 32-core EPYC ran `scripts/demo` with no `target`, for 0.5 and this in turn:

| | Processor seconds | With the build done, on two cores |
|---|---|---|
| 0.5, in `release` | 2,224, 2,218, 2,317 | 4.6 to 5.1 s |
| `quick`, the build alone, once | 2,142 | |
| **`trial`** | **753, 877, 819** | 6.9 to 7.9 s |

From a fresh clone, on those two cores of the Xeon, the demo of 596bb23b took **6.0 minutes**, where the aim was 10. With an instance of your own it still builds `quick`.

Those runs also showed that in three of nine, with either release, Kotka was proved before the demo had killed its peer. The script had waited for a lower bound, and a fast machine is done in 0.4 s. It now kills as soon as the job is acknowledged.

## The outcome of 0.3

| On two cores, from a fresh clone | 0.2 | With the first profile | Aim |
|---|---:|---:|---:|
| Minutes | 35 | 44 | 17 |
| GB left in `target` | 8 | 1.9 | 4 |

**The time is missed.** There is a sixth more code than in 0.2, and the simulator has more tests. Of the 44 minutes, 3 were a needless build that has since been mended, and the
final profile compiles somewhat longer. It has not been timed whole. The next steps would be to make the simulator's peers cheaper, since each event advances all of a peer's jobs,
and to move unit tests out of the large crates, so that those are compiled once.
