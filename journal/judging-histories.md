# Judging a run from outside

**The problem.** The promises are about what clients see, so the check has to rest on what they saw, and not on the
system's account of itself. But the promises have limits, and a limit that is recognised loosely excuses every bug
that happens under a fault, which is where the bugs are. The choices below are reasoning; none rests on a measurement.

**No general linearizability search.** The best-so-far is a minimum register whose writes come from inside the fleet, and
clients never see them. What remains is that a read must be no worse than every read that returned before it began. That
is a prefix minimum and a binary search, with none of the exponential cases of a search like Knossos or Porcupine.

**Limits are recognised narrowly, and counted.** The easy rule, to excuse anything near a fault, was rejected. An answer
that goes back is never excused. It once was, in two stated gaps, until [the keepers changed](keepers.md). The verdict counts what it
excused, so a run that passes on excuses shows it.

**Two sites, without seeing a disk.** Counting the live sites at the moment of an acknowledgement is wrong both ways: it
blames a retry whose first attempt was stored before the fault, and it misses a one-way cut. Instead a fact spreads
from where it can have arisen, as fast as the faults allow, and the acknowledging peer must be able to have heard of two
sites. A job arises at its submission. A solution or a proof has no visible birth, so two lower limits stand in: the peer's
own previous answer, and for a synthetic tree the time by which the fleet can have expanded all its nodes.

**Throughput has to hold late, not early.** The first good window after a crash is nearly always the very next one, since the
survivors still have their own work. A fleet that never rescues or steals again would pass. So the check asks for a good
window in the last 20 s of the 60, and compares with the time before the *first* crash, so that a slow decline cannot lower
its own standard.

**A hole in the keepers' rule, found on paper.** Let a value be on keepers A1, A2, B1 and B2, and wipe site A: three
keepers of nine, which is not the stated gap. If a booting keeper may count empty disks towards its quorum, A1 can catch up
from A2, A3, C1 and C2, and A2 likewise. A read from sites A and C then misses the value, unless gossip has brought it first.
The checker does not excuse this.

## An outside review of the changes to fault tests

Whoever replaces a fault test has it checked by someone who did not write the change.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| Only a planted optimum counts as known, and each scenario gains a planted tree at half the pace | Yes. A tree with `improvements` reaches 1,000,000 only by luck | Yes, and stricter: a lost optimum now shows. The work in seconds, the faults and the timeouts are the same. The other tree is still held to its node count and to the best cost that anyone saw |
| `stop` waits for `/healthz` before SIGTERM | Yes. No program can catch a signal before it runs | Yes. The handler is in place before the first answer, and a clean exit is still demanded. The short time before that is now a stated limit |
| Half of the side jobs skip presolve | Weak, not wrong: presolve left nothing to search | Stricter. A quarter still run with everything on, and a quarter without heuristics |
| A paced tree replaces hc7p in the power-cut run | Yes. The traces show workers 98 to 100% busy from 10 to 100 s, while the rate swung between 200 and 755 with the share of them on hc7p | For throughput, yes: same seed, and 138 fault events in both. It no longer branches on a real graph, so keep the first run's record for that: its other checks all held |
| `four-wiped` switches the flow bound off | Yes. The search had become too short to be hit | Yes. `expect running` proves that the kills come in mid-search |
| The simulator's four corrected checks, its client's cancels, and the 35 s before recovery counts | Yes | Yes. No deadline moved, and the last is stricter. `forgotten` may go back to the final answer, as the promises say |
| The simulator's excuses | | **No**, see below |

**The simulator excused more than the promises do**, in three ways. All are now narrowed.

- Once a job's keepers had lost enough disks, every later read of it was excused for ever. Now only answers that
  were asked for before the loss may go back.
- Two damaged keepers, one with an old disk, were enough. The promise also needs the others to be out of reach for
  5 s, so now one of the two must have been catching up for that long.
- A job counted as destroyed if any two sites had ever lost a disk or a peer. Now each machine that stored it must
  have died or been damaged since.

The narrower checks found no new bug in 33,000 seeds. About 4% of their jobs lose every disk that held them.

**The history checker assumed three keepers a site, and there are five.** That excused too much in sites of over
three peers, and is corrected. Its gap 2 is otherwise narrower than the promise, which can only raise a false alarm.

One weakness is left. `stays_ended` and `sim: reads` let a read go back after an answer `without_quorum`; the simulator does
so at any peer, and not only at one that is cut off. Its calm phase still demands the final answer at several peers.

**Slow, but within the promises.** Real peers, on a loaded machine:

- With 5% loss, 10 Mbit/s and solutions of 20 KB that keep improving, one connection between two sites stayed backed up. With
  only a bare quorum alive, its two peers said `unavailable` to over nine reads in ten, while the other three answered in 0.1 s.
  The likely cause is that votes share a lane with solutions, which are sent again while they are still on their way.
- Two sites of three were wiped, and one keeper of the third never returned. The running jobs were `unavailable` until they
  ended, and then `awaiting_second_site` for 30 s although three sites were up. All answers were right.

## A second review

A different reviewer checked the later changes, the first reviewer's own, and the simulator's four corrected checks one by one.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| After lost disks or deaths, repeats count from the calm on | Yes. Work that no disk or peer remembers must be done again | **No**, see below |
| After `forgotten`, a peer may still show the final answer | Yes. A deletion is promised to arrive, but not everywhere at once | Yes. No unfinished status may follow it, and `forgotten` still needs a client's request |
| The disk queue is bounded at 8 for each key, not 200 for each peer | Yes. The queue may grow with the jobs, and the fuzzer forges jobs | Stricter. A seeded run has at most 13 keys, so at most 104 operations |
| In a tree with `improvements`, the last leaf to be visited holds the optimum | Yes. The floor was reached only by luck | Yes. Any early end is a wrong cost, and `coverage` still finds a finished leaf that nobody visited |
| The client cancels with every other call (seed 133492) | Yes. It left the fleet 2 s for an answer that may take 30 | Yes. The deadline is the same, and only an unacknowledged job that is due to be cancelled is retried less |
| The deadline counts the ledger's nodes (seed 49281) | Yes. One thread needs 36 nodes, and the fleet's order of search 9,857, of 9,866 expanded | **No**, see below |
| "A job is listed that nobody submitted" is no longer part of the host's contract | Yes. The fuzzer's forged jobs are such jobs | Yes. A seeded run fails on any promise, and the fuzzer's inputs are the same |
| The command-line check waits past `queued` before it kills | Yes. A first solution may be acknowledged while presolve still runs | Yes. It demands `running` with a cost, within the same 40 s |
| It waits for each peer's answer before SIGTERM | Yes. It signalled peers that had only just been started | Stricter. Each peer must now serve the optimum too, and the handler is in place before its first answer |

Both weaker checks are now tightened.

- **Repeats.** One torn disk or one death excused repeating *all* earlier work, so a fleet that threw its ledgers away
  would have passed. Now whatever a live peer has finished when the calm begins still counts as repeated.
- **Large trees.** Along with the new deadline, the client began to cancel any job whose ledger passed 3,000 nodes and ten
  times its expected size. A search that never converged would have passed as `cancelled`, and seed 49281 itself passed that
  way. The cancel is gone, and that seed ends `optimal`. A synthetic tree's size is known, so its ledger earns it no time.

The tightened checks found no new bug in 245,000 seeds.

**Removing the cancel altogether went too far.** In the next campaign, at 32595c6, seed 761595443 had not ended after five
minutes. Its job has 42 vertices and no bound at all, since the seed switches `dual-ascent` off. The fleet held the optimum
after 6 s, and was trying every set of vertices. The fleet is not the cause: with the same techniques `solve` needs 33 nodes on one
thread, by luck, and is not done after a million on eight. With `dual-ascent` on it needs one. So the client gives up again, but
only on a Steiner job with that bound off, and only past 100,000 nodes. The largest tree that ended in those seeds had 34,361.

A third reviewer checked this last change, f810d47.

- **The old test was wrong.** Its deadline grew with the ledger, so on this seed it could not fail, and could not end in any useful
  time. With every technique off, `solve` on that instance still has a bound of 0 after 1.9 million nodes, with no fleet at all.
  Replayed, the seed passes 100,000 nodes in the ledger with 100,021 expanded, so the fleet was neither stalled nor repeating work.
- **The new one hides no stall, lost subtree or wrong answer.** A stall adds no nodes, and the limit on stalls is the same.
  `coverage` and `optimum` still run at every step, and the cancelled job must still end at several peers in time.
- **It is as strict but for one case.** Such a job need not reach its proof past 100,000 nodes, and the condition is wider than "no
  bound". It asks only whether `dual-ascent` is off, as it is in about two draws of five, though `flow-bound`, `star-bound` or the LP may
  still bound the search. With `flow-bound` alone, this instance takes one node. A bug that blew up only such a tree used to hang the
  campaign, and would now pass as `cancelled`, which no report counts. The condition was then narrowed (9760f3b) to all four node
  bounds being off, which an outside review confirmed. The 100,000 seeds from 761593089 pass on it. Reports now count these cancels, as `jobs_given_up`.

## Aiming at the overlay

Once leaves held only excerpts of the ledger, random victims were not enough: they seldom take every peer that holds the whole.
So a scenario can now pick gateways, relays or leaves, and confine its clients to them. The lab learns the roles from the
order of `GET /v1/fleet`, and so still knows nothing of the peer's insides. `scripts/check-promises` plays these scenarios.

**What excerpts cost when every whole ledger is lost** (paced, one run each, on a loaded machine). With all gateways and relays of
3x36 peers wiped at once, 1.4% of nodes were repeated, against 0.6% with whole ledgers everywhere. After a blackout from which
only the leaves of two sites kept their disks, 16% against 6%. No promise was broken.

**A run that measured its host.** At 7ff2202, with a load of 120 on 32 cores, two scenarios on real graphs failed `throughput`
(seeds 756236340 and 2059198459), and two one-thread peers of the command-line check, which ran under `nice`, missed their deadlines.
In `real-large` every worker stayed busy, and nodes for each CPU second stayed between 790 and 890, while the fleet's share of the
machine fell from 15 cores to 5. One of the late peers, restarted from its disk, had under a CPU second of work left.
We could have excused real graphs from `throughput`, or judged them by busy time, but both are weaker. The checker, workloads and
deadlines are unchanged. The script now runs one search that needs cores at a time, and without `nice`.
A reviewer accepted that. Both seeds then held on the same binary, as did the command line.

**That diagnosis was only half right.** With SteinLib's pieces both scenarios failed again under a load of 225 (seeds 971562566 and
2069573739), and replayed with a steady 22 cores the first still did: 270 nodes a second for each worker against 311, with all of them busy.
A control with the same file and no fault drifts from 845 to 577 nodes for each CPU second, as the search moves between parts. So on a graph
the node rate cannot tell a fault from none. Now, while a graph under test is searched, a miss is excused and counted if the workers were 90%
busy in one of the same windows. Idle workers still fail, and scenarios of paced trees alone are judged as before. What is lost: a crash
that left a graph's workers busy but up to half as fast would pass. That floor is a reviewer's: our first version had none, and also let a
graph that began later excuse a paced job. All five failed records held under it.
**It was looser, so it was taken out again** (it is in 63c858c). The check now [weighs nodes by a run without faults](weighing-nodes.md).

**Random schedules found what the written ones missed.** A throwaway generator drew links, solution sizes and faults for sites
of 17 to 30. One of its first twelve runs broke `stays_ended`, with no link cut: at 200 ms and 1% loss, gateways offered 2.5 MB/s to links
that carried about 1 MB/s in all, and their queues never expired. Each site searched the whole tree alone. Without any fault the same
set-up left jobs unacknowledged, and did so before the excerpts too. The simulator cannot see it, since it has no QUIC. The first
review had met the same thing, and filed it under "slow, but within the promises". With bounded lanes (e63c35b) and the same seeds,
`thin-links` took 65 s for 183 and repeated 3% of its nodes for 34%, and `lossy-links` took 85 s for 166.

That run also failed `lower_bounds`, wrongly: a tree with `improvements` has no fixed optimum, so sites that each finish it alone
prove different ones. The check stays as it is. A scenario in which sites should finish apart needs a planted tree.

The other 49 random schedules, on commits from 3cbb43f to 1a08b2e, broke nothing.

## A fourth review

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| A rescue is blamed on a boot, not an address, in the lab and the simulator | Yes. A peer's second life counted against its first death | Stricter: no cut-off is left. The simulator still ignores a rescue that names nobody |
| A find is no discovery if a live peer held one as good | Yes. Long-beaten trees counted | Yes, once mended. At first it also skipped a tree that only the dead had beaten |
| `lab record` marks its jobs' names, and gives its last reads 30 s | Yes. A second recording tripped `one_job` | Yes, and the deadline is shorter |
| One simulator seed in 25 has large sites, not one in 150 | Weak, not wrong | Yes. No check changed |
| The simulator's presolve hears of an abort only at its start | Yes. A seed did not replay | No check changed, but an abort halfway is now left to real peers |
| The 900-peer batch has `decoys` in place of `improvements` | Yes. It had no fixed optimum | Stricter on the answer. Its solutions come earlier, so its bound spread is not comparable. So it was lighter, and gave way to the next section's |

## The batch's false alarm

At 34f9b0e `tessera-900-batch` told a client that 1,000,006 was optimal and then showed 1,000,005, and the record was lost. A finished
code that outlives its bound would look just so. So a throwaway build logged every visit to every leaf, with the cost that its visitor
held afterwards, and every proof that a peer drew from its own ledger. A proof of cost C is sound if each leaf had by then been
visited by someone who left it holding nothing better than C.

| Runs, with `improvements = 10` | Proofs | Unsound | Jobs whose first proof was beaten | Runs in which a client saw that |
|---|---|---|---|---|
| 900 peers, at 34f9b0e | 139 | 0 | 10 | 0 of 3 |
| 150 peers on 3 cores, with the largest tree a hundredth the size, at 34f9b0e | 288 | 0 | 34 | 1 of 6 |
| The same at 5c1baff | 245 | 0 | 38 | 3 of 5 |

In all six jobs that raised the alarm, every better solution came from a leaf that had been visited before. In one, of 783 nodes, leaf 19
yielded nothing better at 3.8 s, and peer 0 proved 1,000,002 at 7.4 s. Peer 128, which had not heard, came to that leaf at 17.7 s and drew
1,000,001, since a leaf's luck depends on the cutoff. The test was wrong.

A fixed optimum needs a leaf that always yields it, and no solution can follow that one. Its place in the search is uniform, so the
others must come faster to make up for it. New solutions that a job can expect, for each whole search, by calculation:

| Share of the search done | 0 | 0.5 | 0.75 | 0.9 | 0.97 | 0.99 |
|---|---|---|---|---|---|---|
| Before: 10 `improvements` | 13.3 | 11.5 | 6.1 | 3.2 | 2.3 | 2.0 |
| A planted leaf, and 40 improvements that stop short of it (not built) | 54 | 27 | 6.5 | 1.4 | 1.0 | 1.0 |
| **A planted leaf, and 54 `lures`, which do not run out** (5c1baff) | 55 | 28 | 14.5 | 6.4 | 2.6 | 1.5 |

Trees, faults, timing and limits are the same. At 900 peers the new batch had 881 new bests, against 354 to 380 in the three old runs.
It had more in each 20 s up to 200 s, and then none against 1 to 3. Its 246 proofs, there and in five small runs, were all of the optimum.
One of those small runs [broke `stays_ended`](bugs-found.md).

**The other scenarios keep their `improvements`.** Forty jobs even out the planted leaf's luck, and one job does not. With `lures` at four
times the rate and their own seeds, the tree of `lossy-links` had no solutions after 20 s, and that of `thin-links` none after 20 s in one run of four and after 40 s in
another. That is a lighter test, whereas a false alarm hides nothing. An alarm needs a proof above 1,000,000, and repeated work that the
prover has not heard of. Of 13 fault scenarios run once or twice, only those two ever ended above it. Both also run a planted tree.

## A fifth review

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| `throughput` [weighs a graph's nodes by a control](weighing-nodes.md) | Yes. A run with no fault, on a steady 13 cores, fell from 889 to 603 nodes a CPU second. A crash of nobody, logged at 16 times in turn, failed it at 10 | Stricter on the whole, but **not in every case**, see below |
| A graph's scenario has the machine to itself | No, but a run and its control need the same cores | Yes. The clients' load, the faults, the seeds and the deadlines are the same |
| The 900-peer batch has a planted optimum and `lures` | Yes. In all six jobs that raised the alarm, the better solution came from a second visit to a leaf | Stricter on the answer, with more solutions expected in every tenth of a search. A job's last solution falls in its last tenth less often: 10% against 18% |
| The simulator counts a job as given up only once its cancel is sent | It is a count, not a check | Yes. No other fault test has changed its limits, timing, workload or seed since bf72dd8 |

Slowdowns planted in real records showed two versions of `throughput` to be weaker than the old check. Both were tightened.

- **A slower control.** While no part could earn more than it cost, a control a quarter slower let dearer nodes pass down to 66% of the
  rate, where the old check failed at 95%. Now that fails at 93%.
- **Workers that keep changing parts.** The 6% allowed for the spread between controls was added after a false alarm, and hid 20 of the 42
  such slowdowns, of 15%, that the old check caught. Now a window whose plain count falls short gets no such allowance. It hides 10, and
  raises 5 alarms in 52 cases with nothing planted, against 3 before and the old check's 7. One of the five is a run with real faults, rescaled to 26 cores.

**What the old check alone still catches.** At most 14 of 312 planted slowdowns, against over 90 that only the new one catches. In four it
also failed with nothing planted. And if a control's CPU slows by a quarter midway, workers that keep changing parts can pass at 76% of their rate.
The run that first failed has no trace by parts, so it cannot be judged again.

**A pass may show nothing.** In a run of `real-small`, and one of `real-large` with generated pieces, no crash was followed by 60 s of search
with every link up. Both checks passed those records at 30% of their rate, and counted nothing as excused.

**The last two tightenings were checked by someone who wrote neither.** Three pairs of a run and a control that were recorded after the design was
chosen were rescaled to 14 and 20 cores, and slowed by 13, 20 or 30% in each of three ways. With nothing planted, all six cases held under every check.

| Check | Of 54 slowdowns, caught | Caught only at bf72dd8 | As strict, wherever that check was right? |
|---|---|---|---|
| bf72dd8 | 38 | | |
| 031cee9, described above | 43 | 4, two of them of 20% | **No** |
| 93be901: the old check binds too, unless the control fails it at the same stage | 47 | 0 | **Yes** |

The yes also follows from the code: the old verdict is waived only where a run with no fault gets the same one. There, the weighing alone
decides, with the weaknesses above. With no control, the check is the old one.

## The last check

At 7b8968f, with seed 1048259092, the whole script held in 1,154 s. [The promises](../docs/promises.md#the-last-check) have the totals.
It was the first time that the script itself played `reserve-lost`, `heals-after-rescue`, `long-history` and `ends-in-silence`.

- **The script hardly reaches what 7b8968f changed**, which is how many peers of a site of 32 or more steal abroad. So `wide-sites` was
  written, with 64 a site, and run once. It held, with 1.2% repeated. Its slowest rescue took 17 s, amid three more waves of deaths, where the target for 900 peers is 15.
- **More was excused than at 8f3b122.** `limits` had 276 cases of `throughput`, against 52: its synthetic jobs stop 20 s after a blackout, before
  their 60 s are up. Its graph job lasts long enough to be judged, and passed. All 35 of `never_worse` are from `leaves-disks`, which wipes every keeper.

### At 8f3b122

With seed 323716133, the script's 21 scenarios held, with 841 deaths and 1,046,179 cases, and so did the command line. **One of 100,000 simulator
seeds from 356692076 failed**, as told below. At 482b709 those seeds held, and 100,000 more from 1311100682. Two seeds that once failed `throughput`
held too, with their controls and without: `real-large` 971562566, on 32 cores and on 22, and `limits` 2069573739.

The check before that, at 1a08b2e with seed 1339083418, broke nothing.
A first run of the script, at ac42f0c with seed 599291334, was stopped for the fix below, after `real-large` had held.

These schedules were aimed at what had changed since. Each ran once or twice before 8f3b122, and once on it, with this seed.

| Schedule | Seed | At 8f3b122 |
|---|---|---|
| `reserve-lost` | 586973069 | Held, with 0.6% repeated |
| `heals-after-rescue` | 13318133 | Held, with 6.8% repeated |
| `long-history`, of 2,433 side jobs | 548699954 | Held |
| `ends-in-silence` | 1010558395 | Held |
| 16 large real files are sent to one peer, which is lost with its disk, and then gateways and its whole site are | 1769182245 | Held |
| 36 short jobs end on 150 peers that share 3 cores, while gateways sleep | 27828321 | Held |
| Easy jobs behind 18 presolves of about 7 s, on three peers | 382688965 | 0.3 s at most. Before, 2.1 s |
| Easy jobs behind 10 presolves of about 35 s | 641456938 | 0.3 s at most. **Before, 21 s** |

Presolves of 3 s had shown nothing: a peer's workers fill up only once each presolve has outlasted its turn. The ten long ones took 137 s
after the fix and 81 s before. A peer now runs two at once and not three, which here had spare cores, and the machine was busier too.

`certificate` (1603445110), `four-wiped` (205708073), `three-way-partition` (1768696579), `site-wiped` (1674168234), `paused-site` (1040693236)
and `broken-links` (1854170396) held as well.

**The simulator's limit on stalls was replaced (482b709), and checked by someone who did not write that.**

- **The old test was wrong.** In seed 356786318 a job's only copy died unacknowledged, and the client sent it again at 40.07 s. The fleet proved it by
  40.2 s, in presolve, so no node counted as searched. With its keepers dead, rule 9 allowed no answer before 70.17 s. The limit ran out at 69.14.
- **The new one is as strict for every job that a live disk held when the calm began.** A stall is excused only while every open job first reached
  a live disk under 45 s ago, and the overall deadline is the same. The 100,000 seeds have the same faults and nodes as before, and 48 more steps.
- **It would miss one thing:** a peer that took a late job, and put off writing it for under a minute, would gain that time.
