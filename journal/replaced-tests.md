# Replacing a fault test that was wrong

**Problem.** When a fault test fails, the easy cure is to change the test. Sometimes it really is wrong, and its author is then the worst
judge of whether the new one is as strict.

**Choice.** A failing test keeps its limits, timing, workload and seed. If it is wrong it is replaced, and a separate review, by someone
who did not write the change, asks two questions: was the old test wrong, and is the new one as strict?

## Replacements that were looser

Each looked right to its author.

| The change | What it would have passed | Now |
|---|---|---|
| The simulator excused a job's reads once its keepers had lost enough disks | Every later read, for ever | Only answers that were asked for before the loss may go back |
| Two damaged keepers, one with an old disk, were an excuse | Runs in which the others were in reach | The others must have been out of reach for 5 s, as the promise says |
| A job counted as destroyed if any two sites had ever lost a disk or a peer | Lost jobs whose holders were well | Each machine that stored it must have died or been damaged since. That is about 4% of jobs |
| After a torn disk or a death, repeats counted from the calm on | A fleet that threw its ledgers away | What a live peer has finished when the calm begins still counts |
| With a deadline by the ledger's nodes, the client cancelled any job past 3,000 nodes and ten times its expected size | A search that never converged. Seed 49281 itself passed that way | The cancel is gone, and a synthetic tree's ledger earns it no time |
| The client gave up past 100,000 nodes if `dual-ascent` was off (f810d47) | A tree that blew up under another bound, with no report counting it | All node bounds must be off (9760f3b), and reports count `jobs_given_up` |
| A miss of `throughput` was excused if the workers were busy (63c858c) | A fleet at half its speed | [Work is counted](weighing-nodes.md) |
| With a bug on every peer, a run of the receipts' tests may end in a job that is set aside | A fleet that gave up at the first refusal | Fewer than half of the runs that catch the bug may end so. It is 31 of 125 at most |
| `real-small`, `real-large` and `limits` switch the cut LP off, to keep their faults in the search (d970ad4) | Any fault of the default presolve, which no scenario then had on a real graph | `real-presolve` has every technique on |
| `rounded-and-resumed` rounds a graph that is full of ties (adc330e) | A rounded graph that cannot be resumed: all four are now proved in 1.4 s, before their limit and the first fault | `real-presolve` stops and resumes one |

The first three tightenings found no new bug in 33,000 seeds, and the next two none in 245,000.

**One tightening went too far.** With no cancel at all, seed 761595443 could neither fail nor end. Its job has 42 vertices and no bound, the fleet
held the optimum after 6 s, and the deadline grew with the ledger. `solve` alone is not done with it after a million nodes. The largest tree
that did end in those seeds had 34,361, hence the 100,000.

## Every replacement

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| Only a planted optimum counts as known, and each scenario gains a planted tree at half the pace | Yes. A tree with `improvements` reaches 1,000,000 only by luck | Yes, and stricter: a lost optimum now shows. The work in seconds, the faults and the timeouts are the same. The other tree is still held to its node count and to the best cost that anyone saw |
| `stop` waits for `/healthz` before SIGTERM | Yes. No program can catch a signal before it runs | Yes. The handler is in place before the first answer, and a clean exit is still demanded. The short time before that is now a stated limit |
| Half of the side jobs skip presolve | Weak, not wrong: presolve left nothing to search | Stricter. A quarter still run with everything on, and a quarter without heuristics |
| A paced tree replaces hc7p in the power-cut run | Yes. The traces show workers 98 to 100% busy from 10 to 100 s, while the rate swung between 200 and 755 with the share of them on hc7p | For throughput, yes: same seed, and 138 fault events in both. It no longer branches on a real graph, so keep the first run's record for that: its other checks all held |
| `four-wiped` switches the flow bound off | Yes. The search had become too short to be hit | Yes. `expect running` proves that the kills come in mid-search |
| The simulator's four corrected checks, its client's cancels, and the 35 s before recovery counts | Yes | Yes. No deadline moved, and the last is stricter. `forgotten` may go back to the final answer, as the promises say |
| After lost disks or deaths, repeats count from the calm on | Yes. Work that no disk or peer remembers must be done again | **No**, see above |
| After `forgotten`, a peer may still show the final answer | Yes. A deletion is promised to arrive, but not everywhere at once | Yes. No unfinished status may follow it, and `forgotten` still needs a client's request |
| The disk queue is bounded at 8 for each key, not 200 for each peer | Yes. The queue may grow with the jobs, and the fuzzer forges jobs | Stricter. A seeded run has at most 13 keys, so at most 104 operations |
| In a tree with `improvements`, the last leaf to be visited holds the optimum | Yes. The floor was reached only by luck | Yes. Any early end is a wrong cost, and `coverage` still finds a finished leaf that nobody visited |
| The client cancels with every other call (seed 133492) | Yes. It left the fleet 2 s for an answer that may take 30 | Yes. The deadline is the same, and only an unacknowledged job that is due to be cancelled is retried less |
| The deadline counts the ledger's nodes (seed 49281) | Yes. One thread needs 36 nodes, and the fleet's order of search 9,857, of 9,866 expanded | **No**, see above |
| "A job is listed that nobody submitted" is no longer part of the host's contract | Yes. The fuzzer's forged jobs are such jobs | Yes. A seeded run fails on any promise, and the fuzzer's inputs are the same |
| The command-line check waits past `queued` before it kills | Yes. A first solution may be acknowledged while presolve still runs | Yes. It demands `running` with a cost, within the same 40 s |
| It waits for each peer's answer before SIGTERM | Yes. It signalled peers that had only just been started | Stricter. Each peer must now serve the optimum too, and the handler is in place before its first answer |
| A rescue is blamed on a boot, not an address, in the lab and the simulator | Yes. A peer's second life counted against its first death | Stricter: no cut-off is left. The simulator still ignores a rescue that names nobody |
| A find is no discovery if a live peer held one as good | Yes. Long-beaten trees counted | Yes, once mended. At first it also skipped a tree that only the dead had beaten |
| `lab record` marks its jobs' names, and gives its last reads 30 s | Yes. A second recording tripped `one_job` | Yes, and the deadline is shorter |
| One simulator seed in 25 has large sites, not one in 150 | Weak, not wrong | Yes. No check changed |
| The simulator's presolve hears of an abort only at its start | Yes. A seed did not replay | No check changed, but an abort halfway is now left to real peers |
| The 900-peer batch has `decoys` in place of `improvements` | Yes. It had no fixed optimum | Stricter on the answer. Its solutions come earlier, so its bound spread is not comparable. So it was lighter, and gave way to [a planted optimum](planted-optimum.md) |
| `throughput` [weighs a graph's nodes by a control](weighing-nodes.md) | Yes. A run with no fault, on a steady 13 cores, fell from 889 to 603 nodes a CPU second. A crash of nobody, logged at 16 times in turn, failed it at 10 | Only after [two more tightenings](weighing-nodes.md) |
| A graph's scenario has the machine to itself | No, but a run and its control need the same cores | Yes. The clients' load, the faults, the seeds and the deadlines are the same |
| The 900-peer batch has a planted optimum and `lures` | Yes. In all six jobs that raised the alarm, the better solution came from a second visit to a leaf | Stricter on the answer, with more solutions expected in every tenth of a search. A job's last solution falls in its last tenth less often: 10% against 18% |
| The simulator counts a job as given up only once its cancel is sent | It is a count, not a check | Yes |
| A stall is excused while every open job first reached a live disk under 45 s ago (482b709) | Yes. In seed 356786318 a job was sent again at 40.07 s and proved in presolve. The rule of the time allowed no answer before 70.17 s, and the limit ran out at 69.14 | Yes, for every job that a live disk held when the calm began. A peer that took a late job, and put off writing it for under a minute, would gain that time |

## Since the first release

A separate review read every change to a scenario or a check since the tag `round-1`.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| `lone-survivor`, `one-leaf-survives` and `keepers-gone` expect a refusal, and then `recover` or the keepers' return (41b441f) | Yes, once the promise changed. They expected an answer without a quorum, which could go back | Stricter on answers, with the same timeouts. They ask less of liveness, as the promise now does. `recover` fails the run unless it was needed |
| The history checker loses both gaps of promise 4, and `awaiting_second_site` is a refusal | Yes | Stricter. Nothing that goes back is excused, and a refusal that calls a search over is held to the earliest time of its proof |
| The simulator's one limit of promise 4 follows the disks that the keepers relied on | Yes | Only since 96cca0d. Before it, a recovery excused every job. Its operator may still recover a fleet after any loss, so that the keepers mend themselves rests on `tests::keepers` |
| `one-leaf-survives` picks its victims before the job begins (6c82371) | Yes. The search could end while they were picked | Yes. The kill comes at the same moment, and `expect running` stays |
| Throughput's recovery lasts until it stays back (2a847e4) | The figure was | Yes. The verdict's rule is the same, and no longer allows 30 s for keepers |
| Three real graphs switch the cut LP off (d970ad4) | Weak, not wrong | For the search, yes. **No** for presolve, see above |
| The tests of proof fragments switch presolve and four bounds off (2c7b0b9), and the command line's check has hc11u for hc9u, and hc8u without counting | Yes. Nothing was left to search | Yes. No assertion or limit changed |
| `presolve_does_not_begin_again_when_its_peer_dies` has 80 steps for one (469d8d2) | Yes. Backups are gone | Yes. It has the same second to spare, and takes 8.2 s of 9.1 at five moments between two drafts. A racer carries on in both, so neither shows that drafts arrive |
| An easy job waits behind presolves of 400 steps, and has the larger file (469d8d2) | Yes. The rule by size is gone | Stricter on the file, and it waits 1.1 s, not 41. It presumes short steps, so the check at bf0fcaf timed 186 easy jobs behind real ones, at 0.8 s or less |
| The simulator groups a real presolve's steps to fit the length that it drew (seed 730012225) | Yes. Its limit on stalls counts nodes, and a healthy presolve of 85 s has none | Yes. No limit moved and the seed is kept, though its workload is now shorter. No seed has a presolve of over a minute; `real-presolve` has |
| The receipts' tests accept a job that is set aside for the planted bug (609b4c3) | Yes. A job that fails everywhere must be set aside | **No**, see above |
| `coverage` compares the cutoff with the optimum (7bdb536) | Yes, for a job with a gap | Stricter. Without a gap the cutoff must be the best cost, and a job that stops at a gap must be within it |
| `never_early` counts no nodes in a tree that `prunes` | Such trees are new | Yes. Every older tree is counted as before |
| Two planted flaws that 2,000 seeds missed are caught by directed tests | They were never on main | Yes, but the seeds do not reach a lift that claims its aim, or a checkpoint that outlives its plan |
| The simulator's scenarios are in the lab's format (f560a3b) | No | Yes: the same limits and number of deaths. Restarts take 15 beats, not 0 to 30, which the seeds still draw |
| A new fleet passes `/readyz` eventually, not at once (77c9a09) | Yes. Ready now means caught up | Yes, and two new tests demand that it fails |
| Repeats are excused if the last live peer stopped with a full disk (29f205d) | Yes. In seed 31063852 no disk could have held that work | Yes. What a live peer holds is still owed, no limit moved, and the seed is kept |
| A job of very low priority gets up to 16 times its work in time (75f77c6) | Yes. The deadline allowed for a quarter of another's weight, and a planner may ask for far less | Only since 83e843d. Before it the heaviest job got that time too. Runs without such priorities keep their deadline, and the limit on stalls is the same |
| A node that was finished only within a gap is new to a job that has none (4b6d129) | Yes. Such a job must search it again | Yes. Jobs with a gap keep the old count, and a new test shows that lost work still counts as repeated |
| A search is hopeless only if the bound by parents is off too (1832055) | Weak, not wrong | Stricter |
| At a lone site the deadline reads the ledger's nodes from the peers, and a client submits after eight cancels in a row (4242e7b) | Yes, both. A lone site gives no replies, and no fleet can answer for a job that it was never sent | Yes. The time for each node and the limit on stalls are the same, and both seeds are kept |
| A Python test makes its copy of `fleet.toml` private (d3a74e2) | Yes. It read the new warning for the line that it awaited | Yes. Nothing else changed |

That review also changed two tests of its own, and another found both old ones wrong and both new ones as strict:

- `scripts/check-promises` counts `optimal_rounded` as an end. It had called four proved jobs of `rounded-and-resumed` unfinished (seed 2141433314). The history checker still demands that rounding was asked for.
- The recording clients stop making side jobs before they wait for the last. In `roles-churn` (seed 621037333) they had announced one and never sent it. No check, limit or load changed.

## With the detector

Probes and pulses changed the order of the simulator's random draws, and three tests that rested on one draw failed. A fourth was wrong about tiles.

| Test | Why it was wrong | Now |
|---|---|---|
| `jobs_share_the_fleet_by_their_weights` (050f766) | Each of three runs had to be within 0.08, and a run strays by 0.04. Of 16 seeds one failed on round 2, and two now | The old test is back. Twelve runs with a limit on bias and spread were looser, and with a cap of 0.12 for each they fail: one is off by 0.127 |
| `of_rival_changes_across_a_partition_the_later_wins` (6fd4e52) | A share of 0.12 to 0.28 over 40 s. Ten seeds gave 0.128 to 0.200 before, and 0.107 to 0.194 after | 0.13 to 0.27 over 120 s, the old limit on the near side over the first 40, and every peer has the priority within 5 s of the heal, where it had 50 |
| `a_fleet_shares_a_round` (3b4ddea) | It was not. Its limit went from 4.0 to 4.5 s, which is looser: four seeds in ten had always waited a beat for no good reason | 4.0 s again (32fefd0). A new round hurries its holder's claim down to the leaves, and takes 2.2 s |
| The simulator's stall of 60 s | It counted searched nodes, and not tiles. In seed 1359 the only peer with the memory ran tiles for over a minute | A tile counts as a node does. The job's deadline is as before |
| `sites_may_be_wiped_half_a_minute_apart_on_lossy_links_and_under_load` | It demanded `running` of a job that nobody had read, and so had no acknowledged tree. A wiped peer rightly says `queued` | It reads the job before the faults too, so that tree must also survive them |

## The check of lower bounds

`gap_never_grows` was new, and failed `rolling-upgrade` with release 0.2 (seed 3479645138): an old peer showed 0 after another had shown 17,798. That release stores no bound, and the promise
leaves it out. The check now ignores bounds that were shown while an old peer was alive, or within 10 s after. For a fleet of one version it is unchanged.

## The review for 0.3

A separate review read every change to a scenario or a check since the tag `round-2`, up to 53815d9.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| `throughput` counts work (20a08bc) | Yes. It failed runs with no fault | Stricter on cuts, on presolve and on what a control may waive. **Looser in one way**: a crash that made nodes dearer passed. The count is also the solver's own |
| `real-lasting` has a larger graph (d6af8d7) | Yes. It could not fail | Stricter. The job must still run at the deadline |
| Twelve runs for the jobs' shares (050f766) | It can fail by chance | **No.** One run could be off by 0.18. The old test is back (526f9c8), and other seeds still miss its limit |
| The share after a heal (6fd4e52) | Yes. Its lower limit was within chance | Only since 526f9c8. Before it, the old share could last 43 s, where 21 had failed |
| A round of tiles may take 4.5 s (3b4ddea) | No | **No.** It is 4.0 again (32fefd0) |
| The test of wiped sites lost four of its five cases (431a862) | No | **No.** They are back (526f9c8) |
| That test reads the job first (bc00b7c) | Yes | Stricter |
| `sites-wiped-in-turn` has 20 peers a site, not 6 (452f3a7) | No, and it was new | Yes, with the same faults and timeout. Small sites are left to the simulator |
| A tile counts as progress (a631dad) | Yes | Yes. A run with no tiles is judged as before |
| `majority` waits for a new disk to join, and for an old ticket to be taken over (09b64dd, ad11f52) | Yes, and it was new | A blow in which a new founding appears goes unjudged. Otherwise yes |
| Clients rest for two beats at most in the calm (ad11f52) | Yes, for the new runs with long rests | Yes. The older kinds of run rested no longer |
| `gap_never_grows` leaves out mixed fleets (43fd28e) | Yes. Release 0.2 stores no bound | Yes for one version. What it leaves out is not counted as excused, and the simulator checks no bound at all in a run that mixes versions |
| `long-cut` kills its small peer before the closing reads (4836c72) | Yes. That peer is not promised to list edges | For the job's end, yes. It lost `expect readable` after the heal, so the 15 s are not checked there (that step asks for edges, which the small peer refuses, so it needs a form without them) |
| A stop in the lab waits for the one before it (3cc959f) | Yes. It started two peers on one disk | Yes. No limit or fault changed |
| The test of priorities beside an older peer is gone (fb80d6a) | Its version is no longer spoken | Nothing is left for it to test |
| A file with prizes is no longer a bad one (83c8236) | Yes, now that they are read | Yes. Three other bad files take its place |

Four of those were looser in one respect. The next review read their mending, and every other change to a test, a scenario or a check since cc5add4.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| A graph's nodes count for [no more than they cost the control](weighing-nodes.md#nodes-that-a-crash-makes-dearer) (65c84800) | It mends 20a08bc | Yes where there is a control, as for every graph of `scripts/check-promises`. The price is that of the control's dearest window at that stage, so a smaller rise passes. Without a control any rise does |
| `long-cut` expects a status within 15 s of its heal, at the small peer too, and later the edges at the others (fb7a905d) | It mends 4836c72 | Yes |
| `gap_never_grows` counts what it excuses, and the simulator checks bounds where versions mix (32d77cfa) | It mends 43fd28e | Yes. A bound is void only if it was asked for before the previous version was last spoken |
| A bound with which that version stopped a job does not bind its successor (5b090b2a) | Yes, in seed 5004749. Nobody checked that bound, so the successor must not take it | Yes but for that case, which the promise now names. The history checker has no such exception |
| `majority` judges a blow in which a new founding appears by the foundings before it (78cd0aab) | It mends 09b64dd and ad11f52 | Yes |
| The simulator's `recovery` counts a tile as it does a node (3ac18d7d) | Yes. In seed 40214263 it failed a fleet that was busy with tiles | Only since b4a41a9e. Before it, a fleet could run again every tile whose result it held |
| Beside the previous version, the 60 s begin when the tiles end (b4a41a9e) | Yes. In seed 2012783 no tile could be shared, and the promise leaves presolve out | Only since ace8a147. Before it, a whole presolve's time was added even if no tile was left |
| The planted flaws of tiles are sought in 240 seeds, not 24, and an assertion may catch them (68b5dc76) | It rested on the order of draws | Only since 53ac16a8. The test without flaws played 24 seeds, which no longer caught one. Both now play 64 |
| With `solve` as a lone peer, 300 tiles may be run up to ten more times for each further thread (8864a958) | Yes, once threads took tiles from both ends | For a stop, only since 1cf6bfc8: no tile that was finished before it may run again. Until then half of them could be lost. The change was not announced |
| A stopped presolve goes on from its last draft, and no longer from a plan that it makes at the stop (8864a958) | No. That plan [is no longer saved](fleet-of-one.md) | **No**, it asks less, as [the documents](../docs/guide/saved-runs.md) now promise less. Its check of the saved tree was dropped too, and is back (1cf6bfc8) |
| A save whose solution is invalid gives no finished nodes, where it gave an error (8864a958) | The behaviour changed | Yes |
| The history checker reads prizes, roots and groups (bea36732) | Yes. It called right answers broken | Yes. A plain file is judged as before, and no plan may pass through a group |
| A false local reduction is left out, where it failed the presolve (5ea27a16) | The behaviour changed | Yes. Any rejection that was not planted still fails a test |
| The test of a restart on a hung disk also covers a pause (5165c38c) | No, and it was new | Yes, with the same times. The peer is now away for the first 25 s, where its disk had hung |
| The tests of sides, of the check of leaves, of added edges and of a listing on several threads are gone (1dd7f902, 91bd916e, 4d250ae6, d6a484f0) | Their mechanisms are gone too | The tests of windows now add edges. Nothing is left for the others to test |
| `a_doctored_or_damaged_export_proves_nothing` makes the digests fit each doctored export | Exports have digests, so each would be refused before the checks that it tests | The same cases with the same expectations, and one more that is left damaged |
| `of_rival_changes_across_a_partition_the_later_wins` makes its rival changes at one moment, with a quorum | Yes. It had a peer without a quorum change a job | The same winners and shares. It also shows that the peer that is cut off changes nothing |
| The test of peers that cannot start a job keeps each slow until its cancel is made | A cancel now takes a round trip | Yes, with the same limits |
| The tests of a survivor that is out of reach end with a retry, where they read | They needed a refused submission to leave its file behind | The same answers are expected |
| In a lone site the simulator's clients also ask `without_quorum`, and take that answer | A peer that has heard no quorum since its boot now shows a final answer only so | Yes. The search must still end there, and the same checks judge the answer |
| `a_site_that_is_cut_off_serves_reads_for_as_long_as_its_operator_allows` asks `without_quorum` after the restart | Yes. It required a peer that had been down to vouch for a job that may have been forgotten | The same allowances and codes |
| `a_client_that_hangs_up_is_logged_all_the_same` hangs up on `recover` | It waited for a cancel to take effect without a quorum | Yes. The request is under way, and is logged |
| Four tests that looked at a lone peer's jobs ask for its own list, and two expect `revoke` to name the quorum | The behaviour changed | Yes |
| `a_site_that_is_cut_off_serves_reads_for_as_long_as_its_operator_allows` sets the 24 h that were the default | The default is now 0 | The same cases, and one for the new default |
| The two tests of setting records aside no longer wait for it. The thief's cancel is forged on its disk, and the last copy must keep its proof with no `recover` | The mechanism lost data, and is gone | Yes, and the second asks more |
| Three tests of `round_trip.rs` measure on the ellipsoid, and one's triangle is equilateral there | Yes. They held lengths between towns [to a sphere](bugs/town-lengths-on-a-sphere.md) | Yes, with the same tolerances |
| `a_variant_is_what_an_import_of_changed_files_would_be` compares the two instances, their costs and the bills' totals, and not each row of the bills | Yes. Two optimal plans may use different lengths of free cable | Stricter: every edge, terminal and place must be the same |
| `a_lost_site_loses_its_weight_so_that_three_more_keepers_may_die` waits 15 s between its steps, where it waited 10 s in sites of 20 and 20 s in sites of 5 | The behaviour changed: [there is one grace](bugs/majority-returns-into-a-loss.md), and 10 s was never promised | It holds both to the promised 15 s |
| `keepers_may_be_lost_one_by_one_until_two_sites_have_one_each` waits 15 s, and not 4, once at most six machines are left and the next loss would make half of the weight within 12 s | Yes. [No fleet can follow that](bugs/majority-returns-into-a-loss.md) and outlive their return | Every other step keeps its 4 s |
| That test no longer expects a reach and its removal to cancel, where the reach took in a site that has no drop | Yes. It expected the site [to drop out of the cost](bugs/what-if-forbidding-a-road-saves-money.md) | Yes. The site's revenue must be forgone, or there must be no plan. Otherwise the costs are equal as before |
| `damage_costs_only_the_records_that_it_touches` expects an empty record where a folder, a loop or a huge file stands | It expected them to be left out, which is how a lost record passed for one that never was | Stricter. The same damage and seeds |
| `a_failed_write_leaves_the_old_value` uses the keepers' record | A job's record now gets a second try on a full disk, with the spare room, and the test's fault lasts for one | Yes. The same fault and expectations |
| Old disks must be refused, where `old_disks_can_take_a_read_back_...` demanded that a read go back | Yes. It held a bug in place | Stricter |
| Of `five_of_nine_answer_...`, the cases in which the two had restarted demand a refusal, and service once one more keeper is back | Yes. [No fleet can](bugs/old-disk-takes-a-read-back.md) answer there and never go back | Pauses are as before. After a restart the five must answer if the two have been back for 3 s, where it was 0 to 0.5 s |
| In `sick_peers_that_lost_their_rosters_...` an operator founds the fleet | Its two wiped peers now wait for their seed | Yes. The check is the same |
| `a_verdict_that_outlives_every_copy_of_its_file_...` cuts the power only once the keeper that is to remember has stored the verdict | Yes. On one draw in five the other two were the quorum, so the test destroyed every copy | Yes, and it is no longer expected to fail |

No scenario that existed at cc5add4 has another timeout, workload or fault, and `long-cut` has only gained checks.

New kinds of run and the detector changed what a simulator seed plays, so a seed that was kept for an old bug may no longer meet it.

## Tests that rested on their draws

[Their page](bugs/tests-rest-on-their-own-draws.md) has the traces.

| Test | Was | Is |
|---|---|---|
| `jobs_share_the_fleet_by_their_weights` | Each of three first minutes on nine peers within 0.08 | Each of three runs on 14 peers within 0.08, over two minutes once settled. Nine of the old runs, the old three among them, within 0.04 on average, and each within 0.16 |
| `a_merge_that_collapses_half_a_node` | No disk's ledgers ever hold less | The same, but for the job and the machine where that planted bug has collapsed a node. That is **looser** by work which the bug has destroyed. The run goes on, and must still reach its proof |
| `a_challenger_that_never_wins_costs_little` | One run within 250 s | The mean of eight, the old one first, within 250 s, and each within 300. That is **looser** for one run, and as strict for a challenger that costs more |
| `a_cut_that_heals_before_work_runs_short_wastes_little` | The mean of 12 runs under 63.5 s | The mean of 60, those 12 among them, under 63.5 s, and a third of them under 62.5 |
| `old_disks_do_not_bring_a_replaced_plan_back` | One site is down. The plan is replaced in 35 s, and is the same 10 s after the site returns | Each site in turn. It is replaced in 15 s, or in 50 where the challenger died. No survivor goes back at any moment of those 10 s |
| `an_idle_fleet_rescues_a_dead_thiefs_work_…` | Each run under 2.5 s | The same, but 3 s where no gateway had seen the work claimed. The mean is under 2 s |
| The two tests of a job that fails everywhere | One submission | It is sent again if its peer dies before it has stored it. No assertion changed |
| The receipts' tests | Any job that was set aside for the planted bug was excused, in up to half of the runs that caught it | Only if the machines really had failed at it as often as rule 11 asks, and still in under half |

A separate review of these:

| Test | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| The shares | Yes. Nine peers cannot come nearer to sevenths than 0.05, of the 0.08 allowed | **No**, at first: within 0.16 of a seventh, the lightest job could starve in one run of nine. It must now have the old 0.063 in each. The other two are looser in a single first minute, and stricter on average |
| The cut that heals | Yes. Twelve runs did not measure the mean well enough | Stricter: the same limit, and one on the best third |
| The old disks | Yes. Its 35 s raced a challenger's successor, which is not what it is about | Stricter on old disks, which it now watches throughout. Only one site of three may take over 15 s, and `a_dead_challenger_has_a_successor` still holds that case to 40 |
| The rescue | Yes. It did not allow for `first_claim` | Looser by 0.5 s where nobody saw a claim, which is still half a lease. The new mean fails a fleet in which that is the rule |
| A job that fails everywhere | Yes. It demanded a job that was never acknowledged | Yes. Only such a job is sent again, for 30 s at most |
| The receipts | Weak, not wrong | Stricter |

## The checks that were looser at cc5add4

| Check | Now |
|---|---|
| `throughput` passed a crash that made nodes dearer | Mended where there is a control, and `nodes_that_only_a_crash_made_dearer_are_a_failure_to_recover` shows it. One good window in the last 20 s is still enough, as it was in 0.2 |
| `long-cut` had lost its check of the 15 s | Mended: `expect status` follows the heal |
| No bound was checked where versions mix | Mended: the simulator checks every bound that was asked for after the previous version was last spoken, and the history's check counts what it excuses |
| The receipts' tests excused a job that was set aside | Mended, above |
| No seed reaches two planted flaws | They were never reached, so nothing got looser. `crates/search/tests/outlook.rs` and `crates/local/tests/all/challenge.rs` aim at them. Changes of sites, QUIC and HTTP are left to the tests with real peers |

## The second reading of the changes after a2d687eb

By a reviewer who wrote none of them, and who read each diff against the old test.

| Change | Verdict |
|---|---|
| The resumed job waits until the disks agree | Agreed. The old test wiped a peer with no wait at all, and the documents excepted the last few seconds already at cc5add4. It is **looser** by that wait alone, and the simulator bounds the loss without it. What the old test asked could be given, but is not promised |
| `Fleet::of` waits for the founding | Agreed, with the same demands. `wiped_peers_are_not_ready_while_one_that_may_hold_jobs_is_down` now starts its peers itself, so that it stays unfounded as it was |
| The list of the previous version, with a torn file | Agreed. It demands the same refusal, in the one case where a list would still lack the job. The test beside it now demands the job at all three peers |
| Four expected failures about lists became plain tests | Stricter. Three of them go on through wipes. The fourth, with torn files at the other peers, now has records of version 9, as 0.2 would leave them |
| `every_bound_counts_about_as_much_work_in_a_second` gave way to `peer/units.rs` | Agreed: it mends the measure. Work under the first bound is counted as before, so a slowdown there shows as it did. Under a later bound the measure is close to CPU time, and is **looser**: it cannot see a slowdown that comes with the change. The old one could not either |
| The three scenes of `turns.rs` | Stricter. The waits of 200 s and 20 s and the 700 nodes on two threads are those of cd1e927a. The easy job in the middle of a batch is still an expected failure, under another name |
| Six planted flaws have scenes | Agreed. Each names the promises that it named before, and each run must pass without the flaw. It is **looser** in that nothing now shows that the random seeds reach those six |
| Transcripts are compared only on the usual draws | Agreed. CI plays only those, so nothing in it changed |
| `a_peer_that_was_down_shows_no_job_that_was_forgotten_meanwhile` first reads the answer at that peer | Stricter. The peer now always has an answer to show wrongly |
| A solution's second copy is timed for every find | Agreed. No find may be later than the old 20 ms, the old scene is among the three, and at least as many must take just 20 ms |
| The tests' certificates [leave out a replaced plan's fragments](bugs/a-test-kept-the-fragments-of-a-replaced-plan.md) (1b53d631) | Agreed. The old test made a certificate that neither `solve` nor a peer would, since both copy from `Archive::start`. The seeds and the demands are the same, and where no plan is replaced so are the bytes |
| The simulator's list may have a forgotten job whose deletion is on no disk (a2c3863e) | Agreed. No peer could know of that deletion. It is **looser** by just that case: only damage takes a disk out of the count, and a deletion that was never stored is not excused |
| `a_job_that_a_small_peer_cannot_read_costs_its_page_no_other_job` first demands the true cost (3886d6fd) | Stricter. The old test demanded a refusal that was the bug. Its assertion stays, once the larger peer is dead |
| `a_challenger_that_never_wins_costs_little` takes the mean of eight (12cb90af) | Agreed. `SHARE_SO_FAR` lets a challenger have half of the search's effort, which makes 300 s. It is **looser** for one run. The mean keeps the old limit, and is within 10 s of it |
| Five expected failures became plain tests: many threads' memory, a small peer's edges, long votes, a turn of the LP, and a stream of jobs | Stricter. Each keeps its scene and its limit, but the stream's must now finish 140 jobs, not 80 |
| Two tests of the LP's cuts and shards also pause (70ddaa84) | Agreed, with the same assertions. A third of the first one's seeds do not pause |
| `saved` lets a ledger shrink where `HalfFinishes` has collapsed a node (4201d61b) | Agreed. It is **looser** only while that flaw is planted, and only for the job and the machine that it hit |
| `an_easy_job_passes_a_fresh_batch_…` allowed 3.3 s in one case, and not 3 (b513c498) | **Not agreed.** The system was late, and the test was not wrong. The old test is back, and [the bug has a page](bugs/the-smallest-job-pays-for-anothers-turn.md) |
| `a_line_may_end_on_itself` expects 14.992 | Agreed. Lengths are now on the ellipsoid. The map is the same, and the figure is still exact |
| The scenes of `a_large_site_that_looks_small_…` (e6aa24ad) and `a_stream_that_outruns_…` (0a245fd1) moved into helpers, which expected failures share | The same. Each old test calls its helper with no delay and no restart, so it plays the same steps on the same draws, and has the same assertions |
| `a_drop_round_a_rivers_end_takes_no_straight_one_away` became a plain test (f5e47462) | Stricter. It keeps its map, and adds a case with one drop |

## The review of the tests that the fixes changed

By a reviewer who wrote none of those changes.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| The page's what-if test waits for the old popup to go, and for the route to be under the pointer | Yes. It clicked a button that was fading out | Stricter. Every assertion stays, and it now demands that a route shows under the pointer and that a click opens its question |
| A test's signal waits until the peer has stopped, and each peer has its own process group | Yes. `kill` returns before a process has stopped | Yes. No assertion or limit changed |
| A doctored export is given digests that fit | Yes, once exports had digests: it would have been refused before it was read | Stricter. The same forgeries must prove nothing, and one with the old digests must be refused |
| A reach of 40 m and back need not cost as the original | Yes. It expected a site to vanish from a variant unsaid | Yes. The difference must be just that site's revenue, and none where there is no such site |
| Three tests of lengths expect the ellipsoid, not a sphere | The behaviour changed | Yes, with the same tolerances. The test of the spanning tree now takes its lengths from the library that `import` uses, so the two fixed lengths are the only outside check |
| A variant and a fresh import have the same instance and totals, where every row of their bills had to match | Yes. Free cable makes ties | Stricter on the problem. The rows of a variant's bill are no longer compared there |
| A lost site's weight has moved in 15 s, where it was 10 s on 20 peers a site and 20 s on five | Yes. Moving it within 12 s breaks [P21](runs/promise-list.md#where-the-promises-conflict) | Stricter on small sites, and **looser** on large ones by 5 s. That is the cost of the fix |
| Keepers that are lost one by one get 15 s, not 4, once six machines are left and the margin is 0 | Yes, by the same conflict | **No**, and it cannot be. It goes by the fleet's own margin, which other tests hold to the truth |
| The store hands back a folder, a loop or a huge file as a damaged record, where it left it out | The behaviour changed | Yes |
| The test of a failed write uses the keepers' record, not a job's | Yes. A job's record now gets a second try, in the spare room | Yes |
| The tests of a survivor that is out of reach end with a retry, not a read | Yes. A refused submission no longer leaves its file | Yes. A retry is held to the same answers |
| Rival changes of priority are made with a quorum, and a peer stays slow until its cancel is made | Yes. A peer without a quorum now changes nothing | Yes, with the same winners, shares and limits |
| In a lone site the simulator's clients take an answer `without_quorum` | Yes, for a peer that has heard no quorum since its boot | **Looser** in that a lone peer which did hear one may pass so too. Its answer is still held to the optimum |
| A cut-off site's reads ask `without_quorum`, and set the 24 h that were the default | The behaviour changed | Stricter. The default must now refuse |
| A client hangs up on `recover`, not on a cancel | Yes. It needed a cancel to act without a quorum | Yes. No test now hangs up on a cancel |
| Lone peers are asked for their own lists, and the thief's cancel is forged on its disk | The behaviour changed | Yes, and stricter: the last copy keeps its proof with no `recover` |
| A job that most keepers cannot store is read once more before the blackout | It relied on a handover that stalled | Stricter |
| Old disks must be refused, in the simulator and the model, and the simulator's checks excuse less | Yes. They demanded the bug | Stricter. `majority` asks the peers' own rule which disks suffice, so it would not see one that asks too much of copies |
| Five of nine must refuse if two of them have only just restarted | Yes, by the conflict of P21 with P2 | **No.** It is the cost of that fix. Pauses are as before, and so is a return 3 s earlier. A return 0.5 s earlier is no longer played |
| Sick peers that lost their rosters are founded by `recover` | The behaviour changed | Yes |
| The audit's tests pass over the lines that say a request has begun | The behaviour changed | Yes. The outcomes are the same |
| The test of a verdict without its file waits until the spared disk has that verdict | Yes. On some draws it destroyed every copy | Yes |
| A probe of readiness that gets no reply counts as not ready, in the tests of sites | Yes. A peer starts again when its sites change | Yes, with the same deadline |
| The audit tests of `access.rs` pass over the new `begun` lines | The behaviour changed | Yes. They expect the same outcomes, and a new test reads those lines |
| `rule_7_records_without_checksums` flips each bit of a peer's ledgers in turn, where it played 2,000 seeds | Yes. [About one seed in a thousand caught the flaw](bugs/a-missing-checksum-went-unnoticed.md) | The same flaw must break one of the same three promises, and the same runs must pass without it. It no longer shows that random faults find it. Its reviewer agrees |
| The warning for a column of tariffs that no road has is tested on a row that has a twin without it | Yes. It demanded only a warning where a remark turned its row off, so a road was priced at 1 where the sheet meant 5 | Stricter. The same warning is demanded, and `no_row_is_turned_off_by_what_may_be_a_remark` demands that the old sheet is refused. A second reviewer imported both sheets: the code before the fixes took the old one, and 67170f4f refuses it and warns of the new one |
| The blackout within a round lasts a second, and the rest must take 42 s, not 45 | Yes. [No message outlives a real blackout](bugs/tests-rest-on-their-own-draws.md) | Stricter: 43 s with the darkness, on the same seeds. A real restart ends every connection, so no such message arrives. Its reviewer agrees |
| Peers of many threads are timed on twelve seeds, not six, against the same limit | Yes. The mean of six strayed over it by chance | Yes. The first six are among them, and a slower fleet is now caught more surely. Its reviewer agrees |
| `the_size_of_a_plan_alone_fails_no_job`, an expected failure, is now `a_proof_that_is_too_large_to_travel_fails_no_job_and_goes_on_the_shelf` | Yes. Its plan was 256 MiB of zeros for a synthetic tree, which has no proof to leave out | The plan is as large. It must be sent, and the whole must reach the shelf. A plan that is too large without its proof still fails. Its reviewer agrees |
| `certificates_that_were_asked_for_hold_few_descriptors` demands that no thread is left for finished certificates, where it demanded one | The behaviour changed: a task of the API looks after them | Stricter than one thread. The limit on descriptors is the same. Its reviewer agrees |
| Three tests of `access.rs` and `a_peer_of_another_fleet` saw what a peer that is cut off holds through the list that it gave `shared`. Three now look at its disk, and `the_last_machine_keeps_its_jobs_when_the_only_other_is_revoked` allows stale revocations | The behaviour changed: [that list was a hole](bugs/revoked-shared-token-reads-at-a-cut-off-peer.md) | Yes. The same jobs must be there, or not be. A record on the disk counts even a job that no list would show, and the foreign peer must now refuse too. Its reviewer agrees |
| `a_revoked_machine_submits_nothing_through_a_peer_that_is_cut_off_with_it` was an expected failure, and now does the host's part when the peer rejoins | The simulator has no host, where [the fix](bugs/revoked-machine-submits-through-one-peer.md) begins | Stricter: it also tries a priority and a resumption. `end_to_end/late.rs` has the real host. The old assertion is kept, at two peers, in a fleet of nine for six. Its reviewer agrees |
| The brute force of reach and revenue lets a drop serve the sites that it passes | The behaviour changed. It demanded [the bug](bugs/a-neighbours-drop-serves-nobody.md) | As strict, says its reviewer. The seeds and the slack are the same, it still bounds the cost from both sides, and it finds the passed sites by its own geometry. A second brute force, over every set of drops, agreed with the solver on 250 other maps |
| `a_failed_write_leaves_the_old_value` writes a plan, where it wrote the record of the keepers | The behaviour changed: [that record may now borrow the spare room](bugs/full-disks-could-not-restart.md), so its write succeeds | Yes. All keys are written by the same code, the assertions are the same, and the test of the spare room now has that record. Its reviewer agrees |
| In `turns.rs`, two scenes wait longer before the easy job comes, and the light batch meets one thread and must leave half of it | They were written for a head start of 3 s, and never passed with the 6 s that it is. With more jobs than threads a heavy job keeps only one thread, as before | Each fails on the code before the fix. Its reviewer finds them **looser**, and the old ones not wrong: no promise names the head start. An easy job among jobs that are still new is held only to 3 s, by another test. The heavy job's share went from 58% to 50%, and only in the first 30 s. `a_heavy_job_has_its_share_…` now covers several threads, and [the rest is open](bugs/a-heavy-job-gets-half-of-a-small-peer.md) |
| Those three scenes are as they first were: the easy job comes after 200 s and after 20 s, and the light batch must leave 58% of two threads, and now of one too. The test of a batch's middle also has a bound | The looser ones were not wrong, but the system [now meets](bugs/an-easy-job-waits-two-seconds.md) [the first ones](bugs/a-heavy-job-gets-half-of-a-small-peer.md) | Stricter. They run on the simulator's clock, so load cannot touch them |
| `a_plan_stays_within_the_memory`, an expected failure, is now `a_large_plan_is_written_within_the_memory` | The behaviour changed: a child process writes the plan | Stricter. It has as many terminals and the same limit, counts the children, and takes no refusal. Its reviewer agrees |
| The simulator's solutions have 8, 300 or 3,000 bytes, where two in three had 8 | No. Long ones are now named in votes, which no run would have met | Yes. Both old sizes are still drawn, with the same checks. Its reviewer agrees |
| `a_small_job_is_not_failed_for_the_plans_of_others` has searches of 201 nodes for 1,001, and waits for their proofs | No. The old ones take 150 s to end | It adds the proofs and the limit on memory. The plans are as many and as large. Its reviewer played the old workload too: all were proved in 165 s within 75 MiB, and none was blamed |
| `return-into-a-loss` demands a refusal, and service within 15 s of a sixth peer's return. `wake-into-a-loss` is the old scenario with a pause for the restart | Yes. It demanded [what one old disk could mislead](bugs/old-disk-takes-a-read-back.md), and failed at 0574dbd4 | The same faults and limits. The old demand stands wherever it is safe. Its reviewer agrees, and notes that it is **looser** by just the recorded cost: the five need not answer. The two now return after the deaths, not a moment before. A second reviewer played both, and agrees: the dead and one restarted disk are a quorum. `until no_quorum` is met by any one refusal, so that they refuse *throughout* rests on `answers/seal.rs` and `tests::old_disks` |
| In `flapping` the dead return after 10 s, and die again once all are ready | Yes, for the same reason: four of the five that were left had restarted since the last handover | The same faults come first. The bare quorum must now also take a job and show one within 15 s. Its reviewer agrees, and notes that it is **looser** by the same cost: nothing is demanded of the bare quorum straight after the flapping. A second reviewer played it, and agrees: the same four die again, and the bare quorum then serves to the end |
| The local run that is stopped within a round has slow tiles, is stopped without patience, and must have been stopped | Yes. [It was never stopped](bugs/a-test-of-a-stop-never-stopped.md) | Stricter, says its reviewer. The old first run did all 300 tiles. With a checkpoint that drops its round's results, the old test passes and the new one fails |
| The scenes of a torn file keep their job queued by having no threads, not by killing each peer that begins it | Yes. On other draws the peer died while it was asked, and the test waited for ever | As strict, says its reviewer. The demands are the same, and each scene fails without its half of the fix. The old peer died unanswered on 11 of 40 draws, and the new scenes pass on all |
| The simulator's `changes` lets a peer show a forgotten job's final answer once damage has taken the deletion from every disk | Yes. [It demanded what no peer could know](bugs/a-check-demanded-a-deletion-that-no-disk-held.md) | **Looser** by just that case. It still catches `SettledAtBoot`, at seed 1112. Two others found the check wrong, and a third has read the change and agrees |
| It lets a list have a forgotten job in that same case | Yes, [for the same reason](bugs/a-check-demanded-a-deletion-that-no-disk-held.md) | **Looser** by just that case. It still catches `ListsOwnCopy` |
| The end-to-end test of a resumed job waits until the disks agree before its first wipe. A new scene in the simulator wipes at once | Yes. It demanded [work that only the wiped machine had](bugs/a-resumed-job-repeats-some-nodes.md) | It demands the same count, which had been an expected failure |
| `Fleet::of` waits for the founding, and two tests give their client only the first peer | Yes. [Their job could go to another](bugs/a-tests-job-went-to-the-next-peer.md) | The demands are the same |
| `a_list_in_the_previous_version_is_refused_if_it_would_lack_a_job_whose_file_is_torn` has three peers, of which two cannot tell that they had the file | Yes. Its one peer [now lists the job](bugs/a-torn-file-takes-a-queued-job-off-the-list.md), so there is nothing to refuse | The demands are the same, where a list would still lack the job |
| `every_bound_counts_about_as_much_work_in_a_second`, an expected failure, gave way to the tests of `peer/units.rs` and one that a search names its bound | Yes. It demanded one rate of the solver's own counts, [which no constant can give](bugs/work-has-no-one-unit.md) | It demanded nothing, since it was allowed to fail. The new ones demand an even pace through a change of bound, and that a slowdown shows |
| Six planted flaws are sought in scenes that provoke them, and not in 2,000 random seeds | Yes. [They passed or failed with the draws](bugs/rare-flaws-rested-on-lucky-seeds.md) | The same checks must report the same promises, and the same runs must pass without the flaw. It no longer shows that random faults find them |
| On other draws than the usual, the five races are not held to their transcripts | Yes. A transcript has the times of one set of draws | On the usual draws they are unchanged. On others the outcome of each race is still demanded |
| A solution's second copy is timed for every find after three deaths, and not for the first three finds after one | Yes. On 6 of 60 sets of draws there were only two finds, or one went with the copy of another that was found under 1 ms before it, and took 19 ms | Each find must reach every leaf in 20 ms. Only one that follows another within those may be sooner, and at least three must be no such. The first scene is the old one |
| A small peer's page must show a rounded job's true cost while a larger peer lives, and say that it lacks the memory only once that is killed | Yes. It demanded [the refusal that is now mended](bugs/a-small-peer-lists-no-edges.md) | The page must still be served, and say why, when the job cannot be read |
| `a_line_may_end_on_itself` expects 14.992 for a part of a route, and not 15 | Yes. 15 was [its share on a sphere](bugs/town-lengths-on-a-sphere.md). On the ellipsoid it is 1,498.33 m of 3,997.77, as PROJ measures too | The same map, and still one exact figure |
| `forgotten_jobs_take_no_memory` compares its peaks in KiB, and not in whole MiB | In part. [Rounding put its limit anywhere from 1 to 2 MiB](bugs/a-busy-peer-grows-by-a-mebibyte.md). But the run that failed grew by at least 1,025 KiB, more than any of 16 replays (520 to 984), and that is not explained | **Looser**, says its reviewer, who does not accept it as a replacement. 2,048 KiB is the most that the old one ever allowed: from the first peaks of four replays it failed at 1,300 to 1,580. The old leak, of 3,908 KiB, would still fail. A limit of 1,024 KiB would be as strict. So the bug is open, and the old assertion stays beside the new one, as an expected failure |

## Replacements for 0.4

A reviewer who wrote none of them read each test that lost a line after 0abf8cb8.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| The simulator's `durability` wants the verdict in two sites and the file in two sites, and no longer both on the same disks | No. [The promise changed](copies.md), since answers waited for files | **Looser** by one case: once two sites have had the file, a later tree may be shown while it is in fewer. If the last copy then goes, the cost stays and the edges cannot be listed, though only one site was lost since that answer. `promises.md` states the limit. No job is lost that was not before, and a first acknowledgement still needs record and file together on disks of two sites. With the vote let go at `Upload::Abroad`, the new check fails 1,361 times in 2,000 seeds |
| `reads`, `recovery`, and the histories' `gap_never_grows` and `lists`, lose their excuses for 0.2's peers | No. Those peers are gone | Stricter |
| Two tests in `bounds.rs` and two in `quorum.rs` start from records of format 9, and not beside a peer of that version | No | The same demands of the disks. The one that went, that a running 0.2 peer's bound is not taken, has no scene left |
| `a_list_in_the_previous_version_is_refused_if_it_would_lack_a_job_whose_file_is_torn` was deleted | No | **It should not have gone**, since disks of format 9 can still make its scene. It is back, as `a_list_from_records_of_format_9_lacks_no_job_whose_only_file_is_torn`, which lets the list have the job as well as be refused |
| The other tests of two versions in one fleet, `upgrade-in-faults`, `test_old_peers.py`, and mixed versions in one seed of four, were deleted | No. Two releases now refuse each other, and `upgrades` and `network.rs` demand that in both directions | Right for the wire. **Looser for the disks:** no random campaign or lab scenario meets a record of an older format now, so an old disk that returns after an upgrade is tested by nothing but those few scenes |
| `rolling-upgrade` became `rolling-replacement` | No | The same steps, timing and load, without `upgrade` |
| `upgrades` opens disks that 0.2 and 0.3 really wrote, and not ones that this build wrote in their format | Weak | Stricter: eight fields at each peer, the certificate, and that no finished subtree is begun again. The retry is of one stored job for each release, where it was of a named, an unnamed and a synthetic one |
| `saves` no longer wants another build's save to be passed over | Yes. It demanded that a stored run be lost | `stored` demands more, of real saves. A plan that does not open still gives only its tree, and damaged and foreign saves are still passed over |
| `local`'s `tiles` became `tasks`, and three planted flaws of rounds became three of tasks | No. The mechanism went | The same counts and stops. Its planner is the test's own, and `proofs/tiles.rs` no longer demands that a follower states the same round again. So that the real presolve finds its saved outputs again is not shown there |
| A divided map must have more tasks run by helpers than there are seeds, and not more steals | No. Tiles are no longer stolen | The same threshold, seeds and checks |
| `no_rooting_that_passes_raises_the_optimum` switches `Clauses` off | No, but it follows only the steps before probing | The same demands, of rootings of the file's own graph |
| Two imports expect 140 and 1,085, not 142 and 1,090 | Yes. Drops ran to a building's middle | Exact figures still. Each falls by the way from wall to middle |
| Four imports and a test of the page expect `from` and `to` the other way round, one finds a site by `name`, and one wants `--all-attributes` for an attribute | No. The changelog names these | The same values |
| Mixed and nested collections are read, not refused | Yes. Their roads were skipped | Stricter: each must give the exact cost, and deep nesting is refused |
| `chains` wants the bill to keep the revenue of a site that is made required | Yes. It demanded the loss | Stricter |
| In `peers_that_cannot_start_a_job_do_not_pass_it_to_and_fro_…` the last job's file is larger | No, but a small job now has a worker kept for it | The same demands, of a job that still cannot start |

Another reviewer read one change that came beside that review, and those after it.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| `a_focused_run_moves_only_the_duals_in_doubt_and_raises_the_bound` failed at 415e3a01. It now forces a vertex with no used neighbour, and sets its own step sizes (0794fb47) | Yes. One run of gradient steps need not raise the bound, and the solver keeps its best one, so a fall costs no answer. At 9c06b0c5 the old scene passes on its own seed, and fails on 2 of seeds 0 to 11. The failing commit was not replayed | The same assertions, but **not accepted as a mend**: it is as much a matter of luck, and fails on 3 of those 12 seeds. Its steps (200 and 0.5) are not the solver's (about 30 and 0.3), and do worse. With the solver's own, the new vertex fails on 1. It should use those, and demand a rise in the sum over several seeds. That the other duals stay, and that the vertex gets its flow, is still shown |
| `no_kernel_that_passes_costs_more_than_its_graph` wants over 200 exact kernels, not 500, and gives a kernel no more sites than the graph has leaves (a12df582) | No. The checker now refuses kernels that grow | The same demand of each kernel that passes. **Looser** in how many must: the count only keeps the test from being empty, and more seeds would have kept it |
| `peers_that_cannot_start_a_job_do_not_pass_it_to_and_fro_at_the_speed_of_the_network` pads its last job to 20,000 bytes (1d98e245) | Yes, since [a small job has a worker of its own](bugs/small-jobs-waited-for-lingering-workers.md), and so could start | The same tree, network and limits, and it still demands a steal. A small job that finds that worker taken too is not played |
| The page's test expects a cable's ends the other way round (47ccb5ba) | No. Cables now run outward, as the changelog says | The same exact row |
| `cuts_and_the_links_delay_hold_solutions_up` wants a mean wait of over 5 s in eight seeds, and not in one (07b658c7) | Yes. By [its author's figures](bugs/a-cuts-longest-wait-was-one-draw.md), which were not repeated, 0.3 fails it on 2 of 16 seeds. It tests a gauge, and a shorter wait breaks no promise | Accepted. The scene and the old seed stay, and all eight runs must keep every promise. One run may now wait as little as 1 s |

The test of a focused run now does as its second reader asked: it takes the solver's own steps, and judges seeds 0 to 5. The bound must rise in sum and on most of them, and the other assertions hold on each. Nobody else has read that version.

## With racers and challengers

[They were deleted](standby.md), and these went or changed with them. The table is their author's view, and a second reader's follows.

| Change | Is what is left as strict? |
|---|---|
| Gone: `a_long_presolve_gets_racers_…`, `searches_that_take_turns_are_still_ended_by_their_challengers`, `a_challengers_plan_ends_in_a_certificate`, the two in `local`'s `challenge.rs`, and four in `replanning.rs` | Each needed a racer or a challenger. No test now has one machine replace its plan |
| `the_sides_of_a_partition_…` and `old_disks_do_not_bring_a_replaced_plan_back` get their rival plans from a partition during presolve | The same demands, and one change of plan fewer |
| The three planted flaws of crossing plans have a scene of their own | The usual seeds still caught them, but only at the 402nd and the 1,263rd. So random runs change plans far less often than before |
| `imports_go_only_downward` lets `Job`'s methods lie in `truth/job/`, and not only in one file | **Looser** by that folder, since the file was split |
| `a_heavy_job_does_not_wait_out_the_turns_of_light_ones` has plain endless searches | The same limit |

`a_job_of_which_only_the_floor_is_left_is_named_apart_until_a_holder_returns` now waits 0.1 s between its crashes and its boots. The job that it means to lose was sometimes listed, most likely by a message still in flight.
It demands the same, and holds on 31 sets of draws.

`no_promise_is_broken` demanded 1,000 changes of plan in its 2,000 seeds, nearly all of which challengers made. Without them it had 138. One seed in ten now parts its fleet during a presolve,
and `nor_in_a_thousand_changes_of_plan` plays such seeds until it has as many.

### A second reading, up to 990d6875

By a reviewer who wrote none of these changes.

| Change | As strict? |
|---|---|
| The deleted tests of racers and challengers | Their subjects are gone, with one exception. `challenge.rs` also held that a resumed run which is within its gap at once keeps its nodes, and passes its archive's length on. That needs no challenger, and is back in `local`'s `checkpoint.rs` |
| `the_sides_of_a_partition_…` | Yes. It has the same times, and allows two changes of plan where it allowed three |
| `old_disks_do_not_bring_a_replaced_plan_back` | **Narrower.** The demand is the same, but one site's return is played, where each of three was |
| The three flaws of crossing plans | Yes. Each must be caught in 500 runs and not 2,000, and each of those runs must hold without the flaw |
| `nor_in_a_thousand_changes_of_plan` | Yes. It has as many changes, under every check |
| `imports_go_only_downward` | **Looser**, as its author says. It guards no promise |
| `a_heavy_job_does_not_wait_out_the_turns_of_light_ones` | The same limit in **an easier scene**, since no challenger makes the turns grow |
| The wait of 0.1 s in `a_job_of_which_only_the_floor_is_left_…` | Yes. It only sets the scene, which is that the job is lost, and every assertion stays. A message that brings the job back would break no promise. That this was the cause was not traced |
| The page's counts of pixels, now of a screenshot and not of a canvas | Yes. With the lines' colours made transparent the nine counts are 0 to 2, against limits of 200 and 5,000. As drawn they are 684 to 1,554, and 10,069. The cables' colour is matched more closely, but that count may now take 60 s to come true, where it was read once |
| The forest against Kruskal's | Stricter. It now demands the order too |

Several expected failures became plain assertions with the same limits. `forgotten_jobs_take_no_memory` was one of them for a while, and is back as it was. One expected failure is new: [an easy job that meets a shortage](bugs/an-easy-job-meets-a-shortage.md).

Two tests that were allowed to fail now and then were replaced later. The table is their author's, and [the review](#from-58f3f422-to-b17eabd2) follows.

| Replaced | Was it wrong? | As strict? |
|---|---|---|
| `forgotten_jobs_take_no_memory` allows 2,048 KiB for 1,400 jobs, and not 1,024 to 2,048 for 700 | Yes. [Over half of the growth does not depend on the jobs](bugs/a-busy-peer-grows-by-a-mebibyte.md) | Its rate is the old one's tightest. Beside 600 KiB of such growth it always fails at 1.03 KiB a job. The old one always failed at 2.07, and now and then from 0.61 |
| `it_does_so_within_15_seconds` is expected to fail every time, over 20 draws | Yes. [No system that keeps the grace of 12 s can always pass it](bugs/starved-peers-refuse-for-too-long.md) | The scene, the limit and the first draw are the same. A new test that must pass limits the rounds beyond those 15 s |

## From 58f3f422 to b17eabd2

By a reviewer who wrote none of these changes, and who read each test that lost a line. No flaws were planted to try them. **One is looser.**

| Test | As strict? |
|---|---|
| `forgotten_jobs_take_no_memory` (94ebcc74) | Stricter. The limit that could fail the run is the same 2,048 KiB, over twice the jobs, and a peak never falls. What went is an assertion that was allowed to fail, and whose limit lay anywhere from 1 to 2 MiB by rounding. So 1 to 2 MiB that are taken only once now always pass |
| `it_does_so_within_15_seconds` (94ebcc74) | Stricter. The scene, the limit and the first draw are the same. Neither form fails if the fleet gets slower, but the new test of rounds does: it allows ten where eight are seen, and none with stalls of 0.1 s. Before, the only limit was 150 s. The 15 s are still missed |
| `so_it_does_on_any_draws_if_it_comes_as_memory_first_runs_short` | Stricter. An expected failure became an assertion, with the same limit |
| `every_grown_or_mended_cut_parts_its_sink_from_the_root_and_is_violated`, now `every_cut_parts_its_sink_from_the_root_while_arcs_die_and_vertices_are_decided` (67d9f64e) | **Looser.** A cut must still part its sink from the root, and now also after vertices are decided. But no cut need be violated, and mending need yield none, where each of three generations had to yield over 50. It reads every third row of 12 seeds, and not every cut of 40. What is no longer demanded guards speed, and no answer. To restore it: hold each new cut against the values that it was sought for, and count the mended ones |
| `the_gains_of_places_add_up_to_a_bound_that_the_checker_passes` (b1c1c2bf) | Stricter in its result: a twentieth of the gap may be left, and not half. It has as many passes as it likes for that. A second kind of map was added later, and the LP's rounds before it fell from 20 to 12, so the gap that it starts from may be wider |
| `bad_advice_costs_only_rounds` | Its 40 seeds are the same, and 60 larger ones follow. The counts of widened and repriced rounds keep their limits over all 100, so they are easier to meet. Every check of a result stays |
| `a_request_whose_tolls_are_about_to_overflow_is_solved_and_any_dearer_is_refused` (02879adc) | The assertions are the same, at the new and higher limit. The test steps over a band of requests that are refused though dearer ones fit. It no longer solves one at the limit of the ample tolls, if lean ones go further |
| `a_quarter_is_acknowledged_at_the_pace_of_the_slow_links` | The limits, files and fleets are the same |
| `cases_within_cases_and_side_by_side` (6e063650) | Yes. The checker's limit on depth rose from 8 to 16, and the test follows it, within the same memory |
| The tests against circles of imports | Stricter. No folder is excused |

What the test of cuts had lost is demanded again by the test in `lp/mesh/tests.rs`, with the same seeds and counts. A second reader found it **still looser**: no arc dies between generations, and the test itself drops the mended cuts that are not violated, so the solver's own choice and filter are not tried. One that is as strict passes, but came too late for 0.4 (87a5e3b7).

## From 7baa9f5d to de9550d4

By a reviewer who wrote none of these changes, and who read each test that lost a line. No flaws were planted to try them. **The simulator's deadline is looser, though the old one was wrong. So, a little, is the lab's check of throughput. One test dropped a file that is now refused.**

| Test | As strict? |
|---|---|
| The simulator's deadline for a light job (43001c5a) | **Looser, and the old one was wrong.** It asked for one turn in 64, where the documents say that each step of priority halves a share. Up to six steps nothing changes. Beyond them the time doubles with each step, so the slack over the promised share stays the same. At 16 steps that is 1,024 times as long. The limit on stalls counts any job's search, so such a job would have to starve for very long to be noticed |
| `throughput`, in the lab's checker (e4612c0e) | The limits are the same, and so is all that is asked of a graph or an untiled tree. A tiled tree's crashes are now judged by tasks, which is new, and by nodes only after the last task. **A little looser:** that is the last task of any job, so another job's late task would keep its nodes unjudged until then |
| `the_tasks_of_a_root_must_recover_too` (de9550d4) | Yes. Its scripted job ended without having searched its node. It must still hold at 92% and break at 88% |
| `a_fleet_that_was_founded_while_candidates_stalled_outlives_two_deaths_in_each_site` | Stricter. Both old scenes stay, the expected failure must pass, and seven are added. Where spares are short, the new ones stall for 3.5 s, which is within the founder's 5 s. A longer stall there is not tried |
| `presolves_that_fit_alone_end_though_idle_files_are_freed_at_each_shortage` | Stricter. The same 40 jobs have 150 s and not 400, the expected failure must pass, and shortages have a limit |
| `lean_tolls_leave_a_plan_with_no_root_its_witness_for_rooting` (c739ce0a) | The assertion is the same. A stray edge of 2^55 became a star of 16 edges of 2^51, with the same sum, since tolls now go by the longest way. **That hides a small loss.** The old file was solved before this change, and `solve` now refuses it as a cost overflow, as 0.3 does. The old test was not wrong. Neither form asserts that its tolls are lean |
| `a_request_whose_tolls_are_about_to_overflow_is_solved_and_any_dearer_is_refused` | Yes. Its 400 seeds and every check of a result stay, and 200 follow. Over 400 of 600 must be at the limit, where it was 250 of 400 |
| `the_graph_has_the_optimum_of_the_plans_and_no_optimum_passes_a_leaf` | Its 600 seeds and every check of a result stay. Forty follow, which makes its counts slightly easier to meet |
| The test in `lp/mesh/tests.rs` | Unchanged, and **still looser**, for both reasons above. They guard speed. Every cut must still part its sink from the root |
| The rest of `sim/src/tests/turns.rs`, and the unit tests of `protocol` and `expense.rs` | Yes. They were moved, or build their scenes in another way, and lost no assertion |

315e1240 has the second reader's stricter form of `lp/mesh/tests.rs`.

## When polls began to count the files

[That change](holding-now.md) took back the loosening of the simulator's `durability`, and added a check of submissions. These tests changed with it:

| Test | Why |
|---|---|
| `keepers_that_are_too_small_for_a_file_take_over_and_vote` cancels its job before it demands a refusal | With the file in one site, the tree that was already shown is now shown again. The cancel is new, and both it and the next read must be refused |
| `small_peers_count_as_no_copies_of_a_large_file_even_after_a_restart` passes over the new hazard of searches, when all three large peers go | They may hold the only search too. Every other hazard is held to the same list |
| In the model of uploads a small keeper can hear that two disks have the file | It no longer votes before that. The properties are the same |

## A second reading after 0.4: copies

| Test | As strict? |
|---|---|
| `keepers_that_are_too_small_for_a_file_take_over_and_vote` | Yes for ends, and the old one was wrong: it demanded the refusal of an answer that was already acknowledged. It no longer asserts anything of a running job's read with the file in one site. A new tree there is left to `durability` |
| `small_peers_count_as_no_copies_of_a_large_file_even_after_a_restart` | Yes. It passes over only a hazard that did not exist, and only when all three go. `a_search_that_only_one_site_can_work_on_is_kept_by_another_before_that_may_go` demands that one |
| The model of uploads | Yes for safety: the properties, fleets and planted flaws are the same. `ALL_VOTE` now assumes that a small keeper hears of two disks, which the model grants and only the simulator shows |
| The simulator's `durability` | Stricter. A verdict counts only on a disk that held the file with it, and a submission is held to copies that existed when it was sent |
| `stored.rs`, `upgrades.rs`, `refilling.rs`, `transcripts/end.txt` | Yes. The first two gain cases, the third follows a new argument, and the transcript gains four votes |
| `a_peer_that_has_yet_to_meet_the_fleet_denies_no_machine` (b8f182a1) | Yes. It is new, and by its author its first form passed on 0.4. It keeps both assertions |

## A second reading after 0.4: disks

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| Once damage has left no disk with a deletion, only a new acknowledgement binds (`checks/changes.rs`) | Yes. It already excused a deletion that was on no disk, and then held a read to the first acknowledgement as soon as a second, unacknowledged `forget` reached one | Yes wherever a disk has held it throughout, and a unit test shows both sides. Only damage empties the set |
| A sole keeper's copy is excused only if no seed could know better (`checks/lost_disks.rs`) | Too loose: it hid a real bug | Stricter. It ignores the roster, which the product asks too |
| Two tests of a record that is gone beside its ledgers or file became three of witnesses | No, but they tested a sticky bit and times that are no longer written | Yes. A deletion is noticed until it is noted, a record that was never stored is no damage, and 0.4's signs are still read |
| `damage_to_the_disk_costs_one_line` is given its text | No. The store now owns the file | Not by itself: it no longer saves and reopens. `a_revocation_survives_a_blackout_a_wipe_and_a_peer_that_missed_it` and the store's tests do |
| In the seal's unit tests, a final job is a forgotten one | Yes, for a proved job: a deletion beats a proof | Yes. The assertions are the same, and the proved case is in the simulator's `spoilt_disks` |

## A second reading after 0.4: reading files

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| schemas.rs `only_cable_that_is_built_is_free` | Yes: it required cable with the unknown status `B7` to be free | Yes: it requires a refusal that names the cable |
| saved.rs `routes_that_name_their_towns_do_without_shapes_that_cannot_be_placed`, now `…do_not_lose_shapes…` | Yes: it required shapes to be dropped, which makes routes straight | Yes: it requires a refusal that names `--crs`. flags.rs has the same sheet for `shape=none` |
| statuses.rs `what_is_no_status_takes_no_cable_away` (06b24059): `owner_status` went from `leased` to `third party` | No, but `leased` became a known word, so the case needed another | As strict. It missed that the two values together were now refused. That is fixed, and doubts.rs tests it |

## A second reading after 0.4: figures

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `Solved::variant` in `crates/maps/tests/imports/town.rs` now passes the plan's edges | No, but it was not what `--start`, `--solve` and the page do | The same assertions hold. Forcing twins with no plan lost its cover, and now has an expected failure |
| The outside fuzzer's `whose drop` (not edited) | In part. It is wrong where a customer's drop leaves the very spot of the plan's root, and is cut before the customer. It was right about three bugs: two drops as one cable or one site's, a built drop cut short, and a site in reach that named a neighbour's drop | Not replaced. `crates/maps/tests/imports/laws/drops.rs` has the right owners |
| The outside fuzzer's `variant`, after `primary=never` (not edited) | Yes, there. A last-resort drop has no tariff, and what has none keeps its price. Otherwise forbidding the dearest class would make unrelated cable cheaper | Not replaced. The manual now names such drops |

## A second reading after 0.4: scheduling and transport

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `a_data_directory_has_one_peer` expects exit code 4, not 2 | Yes. The lock's holder may be a process that is still dying, and no supervisor restarts after 2 | Yes. The scene and the message are the same, and one exact code is expected |
| `a_lighter_job_gets_on_at_two_peers_that_beat_in_step_and_both_hold_a_heavier` | No. It was an expected failure | Stricter. Its body is unchanged, and must pass |
| `one_peers_word_rules_out_itself_and_a_second_all_that_are_no_larger` | No. Only the type that names a peer changed | Yes. Its values and assertions are the same |
| The outside script `python-denies-a-cancelled-jobs-tree`, for which `test_a_cancelled_job_is_not_said_to_have_no_tree` stands | In part. "Gave no tree" was false, and is mended. But `cancel` promises the tree "for `solve(resume=job)`", not from `collect`, which raised in 0.4 too | For the false message, yes. It does not ask for the tree, so the script still shows |

## A second reading after 0.4: the command and the page

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `a_proof_that_outgrows_its_limit_does_not_cost_the_answer` | Yes. It wanted exit code 0 with no certificate | Yes. It wants 2, and still checks the answer and that no file is left |
| `save_a_certified_search` and `a_proof_after_rounding_does_not_cost_a_saved_run_its_cheaper_tree` in `saves.rs` | Yes. They wanted 0 for a certificate on a full disk | Yes. They want exactly 2 there, and 0 elsewhere |
| `assert_old_or_new` in `writing.rs` | Yes. It excused an old certificate with exit code 0 | Stricter |
| `test_all_of_the_cable_that_is_named_is_banned_and_forced` | Yes. It pressed a button that could only fail | Yes. It wants the words, no button, and the same refusal from the API |
| `test_a_failed_job_gives_exit_code_1`, now `a_failed_job_gives_exit_code_1_in_result_and_curve` | It was new, and was moved | Nearly. It checks `result --wait` in place of `submit --wait`, which shares `Exit::showing` |
| `a_plan_is_written_again_for_a_tree_that_is_cheaper_only_in_the_files_own_numbers` | No. It was moved | The same |

## When the page began to keep a rounded job's price

`a_job_that_a_small_peer_cannot_read_costs_its_page_no_other_job` demanded that a page lose a price which it had shown, once the larger peer died. It now demands the reason from a third peer, which never had the price, and that the first keep it.
A second reader, who ran nothing, found the old test wrong and the new one stricter. Neither submits a second job, so "no other job" rests on the reply's 200.
The same reader accepted the seeded costs of `write_cube` in `tests/test_callers.py`: with equal costs that cube is proved at its root, so its tests raced its end.

## A second reading after 0.4: saved roots

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `a_draft_keeps_the_work_of_a_long_root` | Outdated: a root is now paused before its draft, and needs the draft's tree | Yes. The same graph and limit on work |
| `a_map_gives_the_same_with_a_fleet_and_without` | Yes. It required that nothing be posted without helpers, so no output was saved | Not quite. It counts 50 finished outputs, but no longer asserts a `Posted` notice when there are helpers |
| `a_plan_with_no_proof_to_leave_out_may_be_larger_than_a_draft` | Yes. It required that a draft of over 256 MiB be dropped | For what is sent, yes. It no longer tests the refusal above the limit |

The assertion of a `Posted` notice has since been put back.

## Two tests made as strict again

| Test | What it asserts again |
|---|---|
| `keepers_that_are_too_small_for_a_file_take_over_and_vote` | With its file in one site, a running job is read, at exactly the cost that was acknowledged. `nor_does_a_peer_that_fetches_its_answer_bring_a_newer_one_in` demands that while the search holds a better tree |
| `but_none_is_sent_that_is_larger_than_a_peer_can_read_back` | A draft of one byte over the limit is not sent |

## An empty disk beside two rebooted ones

Three tests cut the power of three machines, wipe one, and demand service with no operator. They were for a time given a milder fault, or a `recover`. A second reader found that they were not wrong: what they demand gives way to a higher promise.
So each has its own faults and assertions again, as [an expected failure](bugs/a-blackout-and-a-wipe-need-an-operator.md). The milder scenes stay beside them, and guard the bugs that they were written for.

| Expected to fail | Passes |
|---|---|
| `a_stopped_job_whose_file_is_lost_everywhere_still_has_its_progress_stored` | `it_has_if_the_machines_beside_the_wiped_one_stay_up` |
| `a_lost_job_is_still_named_after_the_records_that_have_its_floors_are_torn_too` | `it_is_if_the_machines_beside_the_wiped_one_stay_up` |
| `a_machine_that_has_searched_on_alone_goes_only_once_another_disk_has_that_work` | `a_recovery_finds_that_work` |

Four rows of the unit tests in `answers/seal.rs` demanded seals by which one old disk takes an answer back. They give way to rows that forbid those, and the second reader agrees.

## The simulator's check that useless progress is deleted

Seed 9800056945 broke it at ac4cf93c: of a line of four stopped jobs the third was forgotten, and the first kept its progress. That is as it should be, since late progress must still reach the fourth.
The check took any forgotten job of a line for its end. It now asks for the deletion where the job itself or the line's last is forgotten, or any is proved. Otherwise it asks that all disks hold the same.

## A second reading after 0.4: variants and later quarters

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `to_force_a_cable_of_the_best_plan_costs_nothing_without_that_plan` | Yes. It asked `maps`, which cannot solve, for the best plan | It was not: it passed if every cable asked for the plan. Over 150 of the 418 must now need none, and 171 do. Another test forces each with its plan, and a pytest holds the command to the cost |
| `a_plans_cables_alone_pay_the_fee_of_a_site_in_reach` | Yes. Cables do not say which site in reach was served | Yes. It demands a refusal, and no fee once the sites are given. 150 random maps cost what the whole plan does or are refused, and over 50 must be read |
| `a_second_phase_of_0_3_is_rented_unless_the_first_is_given_too` | Yes. That file may cost 300 or 450, and its mock kept a column that 0.3 lacked | Yes. The old passing cases stay, and both readings are priced |
| `a_status_in_any_language_is_not_free` | No | Yes. Its old values are a plain test, and it fails as before on others |
| `a_northing_under_x_does_not_move_the_towns` | No | Stricter: a refusal, and the distance, in seven grids |
| `two_bridges_that_fork_where_two_roads_meet_are_joined_to_them` | No | Stricter. The finding is asserted in the case that stays open |
| `a_plan_whose_sites_are_all_served_at_one_spot_stands_for_those_before_it` | No | Stricter than the expected failure. Its case of rented duct passed at ac4cf93c, and is an expected failure since e0c2ff84 undid that part. Its page says so |
| A free plan, a name like an id, a variant's rounding | No | Only the marks of failure went |

## A second reading after 0.4: read-backs and broken uploads

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `a_file_that_has_rotted_without_a_trace_is_no_copy`, now `what_has_rotted_without_a_trace_is_no_copy_until_it_is_mended` | Yes. It asked for a plain inventory, on which no yes rests any more, and forbade a yes after mending | Nearly. It adds records and ledgers, but took a deleted copy for a mended one. It now demands a sound one |
| `a_machine_that_is_down_may_hold_the_last_search`, moved to `wiping.rs` | No. It was an expected failure | Stricter. It keeps the scene, names the hazard, and adds a cancelled job and two controls |
| `an_upload_that_broke_off_leaves_no_record_for_good` | No. It was an expected failure | Stricter. It keeps the assertion, and adds a disk that returns, and a retry |
| `keepers_that_are_too_small_for_a_file_take_over_and_vote`, `a_peer_with_the_old_file_keeps_an_added_site_when_its_revocations_are_torn` | No | Yes. They only gain steps and assertions |
| The stand-in for `srun` in `end_to_end/slurm.rs` | No | Yes. It locks only a directory that no earlier test makes |

## A second reading after 0.4: limits on memory

| Test | What was wrong | What replaces it |
|---|---|---|
| `a_peer_under_a_limit_on_data_outlives_a_file_that_it_has_no_room_for` | It set the limit after the start, and raced the peer's reading of it | The same limit, set before the start, and the peer must also serve. As strict, but for a limit that is lowered later, which a peer does not notice |
| `a_curve_that_outgrows_its_memory_is_not_aborted` | Once solves were announced later, it no longer saw one that was lost while its answer was read | It counts those too, so it is as strict as at first |
| `a_thread_with_room_for_its_stack_and_no_more_is_held` | The harness's end waited for the held thread | The child ends with an exit code of its own. As strict |

## A second reading after 0.4: lines of jobs

| The change | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| The simulator's check that useless progress is deleted passes over a forgotten job in a line's middle (3ca975c2) | Yes. It demanded the deletion of the progress of a job that is neither proved nor forgotten, and whose heir may yet need it | Nearly. Such progress must now be alike on all disks. But `was_done` still takes any forgotten job of the line for an excuse, so a deletion by all disks passes, as it did before |
| `an_export_that_is_ahead_of_the_fleets_job_is_restored_beside_it_once` first restores with the exporting client's state (fd198344) | It cleared that state, which hid the refusal | Every assertion stays. A client with no state now only repeats the restore, and no longer makes the copy; `restore` reads none of that state |

## A second reading after 0.4: saving before showing

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `a_run_that_nobody_planned_to_continue_survives_a_kill` | It took the first save to be 2 s old, and one may now come at 0.9 s | Same assertions, but it kills after a later save. A kill after an early one is left to `a_crash_takes_back_no_tree_or_bound_that_was_shown` |
| `assert_ends_though_it_dies` | Not wrong, only refactored | As strict: same seeds, limits and assertion |

## Second readings after 0.4: readers, memory, shares and disks

Expected failures that became plain tests, with the same assertions, are left out.

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `no_promise_is_broken_in_any_scenario` plays one scenario a core (14a7c963) | On two cores, yes: 462 s of processor in 360 | The same from nine cores up. Each scenario is untouched. On fewer cores they no longer starve each other |
| Three sheets with `NA` must be refused (28389a3b) | Yes, or in part. Each demanded one of two readings | Against a wrong price, yes. The sheet with one attribute is no longer played |
| `SIM, OSM, IBGE` must be refused (5d2363c9) | No. But the same rule lost an exchange for `sim, nao, talvez` | Not on reading a good file, so the case is also [an expected failure](bugs/two-plain-words-need-a-flag.md) |
| `a_peer_of_many_threads_under_a_limit_on_addresses_proves_a_job_that_fits` (895159b7) | Most likely. Its 20 s measured a machine with eight busy threads a core | At first not on time, so it got 20 s of processor. The reader also asked to see the new form fail without the fix, and for a timing under load. Neither was done |
| `a_shared_presolve_gets_about_half_of_the_threads_beside_a_batch` (d382b350) | No. Its first bound of 0.75 failed on [a real shortfall](bugs/a-map-borrows-too-little-of-a-large-machine.md) | Its author's 0.65 was not. It is now 0.9 on equal machines, and 0.7 on unequal ones, beside an expected failure at 0.9 |
| `a_record_that_ends_before_it_is_read` (0a99ed29) | It sealed short records with today's number, and none of format 12 is short | The same assertions, for formats 10 and 11 |
| The test of links before the upgrade (591627ff) | In part: it slept past the unsafe second | Stricter on restores, with 12 cases for 4. The backup is an expected failure again |
| `nor_until_they_have_that_of_a_job_that_still_runs`, `heirs_outvote_a_snapshot`, `an_endgame_that_is_saved_after_each_pass_keeps_its_gap_and_its_proof` | Too weak: each passed with a bug planted | Stricter. Every assertion stays |
| `test_a_field_of_the_other_kind_of_plan_is_not_dropped` | Outdated: its field moved within the form | The same input and assertions |

## Second readings before 0.5: plans, marks, copies and the check of durability

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `new_keys_keep_a_retirement_whose_command_was_interrupted` | Yes. Keys from before the command began are those of an operator whose stolen keys a thief has used, and that retirement must be dropped | Yes. Same assertion, after one and after two more `--rekey`. It kills the command at a silent socket; a command killed after a real peer took it behaves the same (shared and named files) |
| `an_export_without_branches_follows_no_job_of_another_branch` | Its ids were made up and its field is gone | Yes. The property test fails with the guess by places, and with no links; the end-to-end test fails with the guess |
| `copied_disks.rs`, the count awaited | No, it was an expected failure | Slightly looser in time: it waits the same 15 s and then until the count is right, where the old read once. The count and the added steps are as strict |
| `an_export_that_names_branches_is_of_format_2` | Its field is gone | Yes |
| `a_disk_that_has_only_moved_keeps_its_identity` (new) | It could not see a false twin: it looked for words that such a peer never logs | Now it also looks for the twin's line |
| `errors_name_the_row_and_the_column` | Yes, in one row. It demanded that 5000 beside 0.30000000000000004, an ordinary computed sheet, be refused | Yes. With 5e13 it demands the same row, column and words. A new test has the exact optimum of such a sheet |
| `cable_that_is_noted_as_unbuilt_is_still_to_pay_with_its_connections` | Yes: it asserted that cable marked `works=pending` is free | Yes: it needs a refusal that names the column and value. The named case is unchanged, and five cases are added |
| `a_roads_own_flag_is_no_note_of_progress` | No: an expected failure, now mended | Yes: cost 0 for six attributes. It now gives `status=none`, which only settles doubts, and drops the `existing=yes` case; `laws/built.rs` covers flagged roads with no flag |
| `a_note_of_progress_counts_under_a_heading_that_roads_have` | No: an expected failure | Stricter: the exact cost, where it asked for over 1 |
| `the_next_quarter_goes_on_from_half_of_an_exchanges_drop` | No: an expected failure | Stricter: all 15 sets of parts, both ways. It takes parts directly, and no longer from `--phases` |
| `test_a_copy_of_a_plans_layers_keeps_the_duct_that_it_only_taps` | No: only its mark went | The same |
| `checks/durability.rs`, `Durable` for submissions (0876baf1) | Yes: a wipe after damage that spared the job went uncounted | Yes: damage that spares a job excuses nothing now. Its unit test fails with the old code, and with a check that excuses any damage |
| `a_value_for_built_that_nothing_heeds_is_refused` (`tila` to `vaihe`) | No, outdated: it needs a heading that is not known, and `tila` now is | Yes: the same assertions. `tila` has a plain test |
| `a_status_in_any_language_is_not_free` (`tila` to `vaihe`) | No, its case was fixed | Yes, and `vaihe` is still free on the real program |
| `an_unknown_mark_among_known_origins_loses_no_exchange` | No, its cases were fixed | Yes: both old cases are plain tests that also check the message |
| `an_unknown_word_for_anything_turns_no_row_off` | No, its case was fixed | Yes: `any` is a plain test that demands the right cost |
| `two_origins_or_two_kinds_of_cable_need_no_flag` | No, two of three cases were fixed | Yes: both are plain tests, and SIM/OSM/IBGE stays |
| `test_a_study_takes_huge_floats` | No, its case was fixed | Yes: the old case is a plain test that also checks the certificate (read, not run) |
| f9991a1c: the expected failure for a certificate of huge floats | no; it passes now | stricter: it checks the certificate and the name |
| `an_export_that_is_ahead_of_the_fleets_job_is_restored_beside_it_once` | Yes. Its job found a better tree only every 250,000 leaves, so it failed in CI whenever the first cancel saw a tree | Yes. One now comes every 50, the job still cannot end, and no assertion changed |
| The row `TP 1 1e30` of `each_fault_is_named_with_its_line` (f80500b4) | Yes. That file has an optimum of 9 | The same line and word, for a prize that no plan can win |
| The row `["c", "c", "s"]` in `answers/seal.rs` (4396176a) | Yes. It demanded the seal that took a cancel back | Inverted, with more rows. Two restored sites of three now need `recover` |
| `copies_mislead_only_once_no_holder_is_left` (4396176a) | Yes. It required that two copies of three can mislead | Stricter. Its new line for three copies checks only that the scene is reached |
| `what_is_no_status_takes_no_cable_away` (0538ca0a) | Yes. It required that planned cable under `tila` be imported | The same assertion under `vaihe`, and `doubts.rs` has the refusal |

## Second readings of the tests that changed with areas, routes, rings and `import`'s questions

These are the changes from 550fb3df to 0f3d04a4. A model that wrote none of them read each one.

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| The history checker's rule on cycles, for protected sites | Outdated: a ring is a cycle | **No.** That rule had also caught an edge that is listed twice, so one trench passed for two routes. The checker now counts each edge against the file, and its test failed before that |
| `a_sheet_with_some_blanks_respelt_costs_the_same_or_is_refused`, whose floor fell from 100 to 50 | No | **No,** and for no reason: 140 of its 200 sheets are read. The floor is 100 again |
| Four tests that a word such as `OLT` under `source` loses no exchange | No | **No.** They went with the lists of words. `OLT` beside blanks then gave a plan with no exchange and a remark. It is refused again, and tested |
| `the_solver_calls_nothing_of_the_checker`, with two exceptions | Outdated | For `steiner`, yes: it pins both uses. But no such test covers `rings`, which takes its whole integer program from the checker. A mistake in that program would pass both, so only an outside oracle such as `scripts/fuzz-rings.py` can find one |
| `a_shared_block_enters_each_site_once`, with 32 chunks for 16 | Outdated: a chunk is half the size | Yes. Both counts are still exact |
| About 100 fixtures of `maps` that gained `whole()` or `all_roads()` | Outdated: `import` now asks | Yes on the cost, which each still demands. They no longer show that such a file needs no flag, which is the change that was meant |
| Eight tests of statuses in other languages, deleted | Outdated: any column of kinds is now asked about | Yes against free cable, by `questions.rs`. That an owner's name needs no question is tested only under `owner` |
| The property in `unsaid.rs`, which now accepts a question | Outdated | Yes, if the question names the very column that was added |
| Two tests of Python's missing weights | They demanded a guess and a warning | Stricter: they demand an error |
| The page's messages, the simulator's `needs`, the spatial index and the size of a file | Outdated, or moved | Yes. One line of the page is matched in part, and another test has the whole of it |

## After 898ca383

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| Three tests of a retry across an upgrade | Outdated: such a ticket is now refused | Yes against twins. But one also showed that a retry finds its job at an empty peer and once it is forgotten, and that other parameters make another job. `tests/outside/plans.py` now shows that, within one release |
| `a_peer_that_was_away_finds_the_job_of_a_ticket_or_refuses` | Its request is gone | Yes, for the half that is left |
| The eight tests of the seal | Moved | Yes: all are there by name |
| Areas' planners that die in turn, and a successor's names | Outdated: there are no rounds | Stricter: more seeds, and ten deaths must follow a bound. That count rests on attempts that run out of time, so it may vary with the load |
| Districts' sealed cuts, now tallies | Outdated | Yes: it holds the sum against brute force |
| A few `Bing` among blanks under `source` | No | It now wants a refusal, which is safer. Half a column of them still needs no flag |
| Python's Ed25519 and BLAKE3 | Their code is gone | Yes for signatures. The vectors of BLAKE3 went with it |

## After 9fd6a4af

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| A patch may be 16 bytes longer than its tree (843358f1) | Outdated: a dense patch is now a frame of zstd, and noise does not pack | Looser by that frame alone. The round trip and the 8 bytes for four flips stay, and a new test wants a large tree in half a message |
| `test_a_variant_of_pieces_is_attached_in_pieces` | Yes: the page stays with the job that it first showed, so it passed by a race | Yes: every assertion stays, and one is added |
| The expected failures of the rejected bound, the late file and the tapped duct | Their bugs are mended | Stricter: each must now pass, and the duct in more forms |
| The three tests of downloads | Moved | Yes, line for line |
| The forgeries of areas add the file's offset | Outdated: the bound no longer includes it | Yes: the same sum meets the same optimum |
| A plan that is given back, and the manual's links | No | Stricter: the same villages and pages, and more |
