# The checks of the promises

Each check holds what clients saw against [the promises](../../docs/reference/promises.md), while peers fail under load.
[The index of tests](../../tests/README.md#checking-them-all) says how to repeat one.

## The checks at 8ebede70 and de9550d4

Release builds, by a reviewer who wrote none of the code. Founding, small peers' memory and moved presolves have changed, a variant reuses outputs, and much of the protocol was rearranged. Later commits were not checked.

**No cost, tree or bound was wrong, no job was called proved too soon, and nothing was lost or taken back.** Promises of time or service broke in four runs.

| Check | Commit, seed | Result |
|---|---|---|
| All but the two `pace-graph` runs: 105,789 calls, 921 faults and 709,850 cases | de9550d4, 784945596 | 35 held, with both upgrades from 0.3. Three broke |
| `upgrade` from 0.2 | The same | Held |
| `holders-die`, `region-survivor`, `region-old-disks`, `region-empty-disks`, `region-upgrade`, `gigabyte`, `variants-reuse` and `reuse-counts`, on real maps | The same | All held |
| The 40 kinds of run: 130,419 calls, 973 faults and 827,277 cases | 8ebede70, 866703527 | 39 held, and one broke |
| `small-caches`, `variants-reuse`, `founding-stalled` and `founding-dead` | The same | All held. `small-caches` had proved all 40 maps after 101 s of its 240, with 72 shortages where it had 199 |
| All 222 reproducers of known bugs, with an older test build for a stolen peer | 8ebede70 | 218 held. `easy-job-waits-after-a-shortage` could not set its scene. [The same three](#the-check-at-e6daff12) are stale, and their amended copies held at de9550d4 |

**The reviewer overloaded the check at de9550d4**, by starting five batches at once on eight cores. The machine's load reached 587, on 32 cores.

| Broken | Run | What happened | Cause |
|---|---|---|---|
| P20, P21 and P9's deadline. **Longer than seen before** | `everyone-moves`, at de9550d4 | 54 peers refused nearly every read for about 165 s after the last had moved. `recover` was refused too, since its peer knew of no second site. So were all ten tries to cancel the endless job, which therefore missed its deadline to end | Probably the load. The run's cores were hardly ever idle for 240 s, and the fleet served again by itself once they were. It was not traced further, nor compared with 0.3 |
| P20, P27 and P36 | `hung-disks`, at de9550d4 | Among 24 peers, one with a hung disk was still a keeper after 25 s. Once the disks were back, reads and a change of priority missed their 15 s | Probably the same: 193 of its 198 s had no idle core |
| P21. A known cost | `return-into-a-loss`, at both | Five of nine were left, of which two had just restarted. They refused until `recover` | [P21 gives way to P2](../bugs/old-disk-takes-a-read-back.md) |

To tell the load from the code, the first two were played once more with the same seed and nothing beside them, and both held. That mends nothing: a large fleet that is starved of processors can refuse for as long as that lasts.

| New run | What it plays | Seen |
|---|---|---|
| `gigabyte` | 34 renamed copies of `pei-revenue`, 1.1 GB in all, of which 29 are cancelled. One site returns with old disks, and the others are wiped in turn | Five were proved, and a wiped peer served all 34 files as they were sent. They take 102 MB on a disk |
| `founding-stalled`, `founding-dead` | Two of each site's eight peers stand still or die at the founding. Once jobs are taken, two keepers of each site die | Each fleet had 15 keepers, took its jobs within 2.5 s, and showed them afterwards |
| `variants-reuse` | `lauf-drops` and three variants, by two users under each assurance. Jobs are forgotten before and during a variant, and gateways are wiped or killed | Each optimum is that of 0.3, and each certificate passed. But variants began about as many tasks as the original |
| `reuse-counts` | So this counts the tasks that run to their end, for that map on six peers | The original ran 21, a variant 21, and the same file from another user 20. A first certified one ran 22, and the other user's after it 8. After `forget` it was 22 |

**Reuse is thus only thinly checked.** It showed in one of three jobs that could have had it. The likely reason is that this map's batches have five tasks at most, which find threads before other sites are asked. Larger variants were not played.

Also unchecked: regions over 33 MB, throughput on a graph at de9550d4, and real power cuts. No run aimed at a presolve that moves. No bound above 0 had been shown when the region's old and empty disks returned. The simulator's seeds and `scripts/check-promises` were not run here.

## The checks at 4a47b430 and b17eabd2

Release builds, by a reviewer who wrote none of the code. Large drafts now go only to some peers, one cache holds files, plans and trees, and jobs are placed in a new way.

**No cost, tree or bound was wrong, no job was called proved too soon, and nothing was lost or taken back.** One job failed for want of memory, which was mended. Several promises of time or service broke.

| Check | Commit, seed | Result |
|---|---|---|
| The 40 kinds of run, on 14 cores: 109,172 calls, 993 faults and 734,466 cases | b17eabd2, 415531429 | 36 held, and three broke. `ill-equipped` drew small memories, and so could not be played |
| All but the two `pace-graph` runs, on four cores: 104,063 calls, 987 faults and 699,201 cases | 4a47b430, 988833670 | 33 held, four broke, and one raised a false alarm |
| 14 runs on real maps | Both, with those seeds | All held at 4a47b430. `small-caches` broke at b17eabd2 |
| All 222 reproducers of known bugs | 117 at 2b95cb2e, and 105 at 4a47b430 | 215 held, two showed, and two could not set their scenes. [The same three](#the-check-at-e6daff12) are stale, and their amended copies held |
| The 114 of them on wrong answers, losses and security, for five and a half minutes | b17eabd2 | 61 held, one is stale, and 52 were not reached |
| The 30 city requests, against the bounds that 0.3 proves | 2b95cb2e and b17eabd2 | All were proved, and agree |
| `solve` against oracles and against itself: 655 files and 3,896 runs | b17eabd2, 415531429 | Nothing was found |
| 30 imports, and Python's files for 3,000 odd graphs, against 58f3f422 | 2b95cb2e | The same bytes |
| Eight bad files, most of them over 16 MiB, each submitted alone | b17eabd2 | Each is refused as before, with its line and exit code 2. If the peer refuses it, the message names the job and not the path |

| Broken | Run | What happened | Cause |
|---|---|---|---|
| P9 and P12. **New, and mended in part** | `certified-plan-too-large`, at 4a47b430 | A file of 500 hard pieces was set aside as `failed` by a peer of 5 GiB | [All its pieces raced at once](../bugs/a-piece-waited-and-no-bound-showed.md), since 3cfadff6. Sixty pieces took 1,677 MiB, and 342 with only the order of turns changed. After ae4b6ad7 they take 436, and the script held. With three prizes in each piece they still take 871 in 70 s, and 570 at 58f3f422 |
| P9's deadline. **Open** | `small-caches`, at b17eabd2 | 16 of 40 city maps still ran after 240 s. All were proved a minute later. The run took 630 s of CPU, where the larger map alone takes 3 s and 77 MiB | Peers of 160 MiB ran short of memory "because of requests or other jobs" 199 times, and started their workers again. Which of the two it was has not been traced. It is not new: 58f3f422 left 19 unfinished, and 4a47b430 held with only 15 s to spare |
| P20 and P37. **Open** | `two-foundings-at-once`, at 2b95cb2e | Thirty new peers founded a fleet with 12 keepers. Two keepers of each site died, and all 23 jobs were refused for the 45 s that the script waits | [A founding without stalled peers](../bugs/a-founding-leaves-out-stalled-peers.md), as far as can be told, since the script keeps no record. With a core to themselves, nine of nine such fleets had 15 keepers. Beside ten busy loops, some founding had fewer in 10 of 30 fleets of 0.3, 14 of 27 of 58f3f422, and 19 of 27 of these builds. The machine's load varied, so that rise may be chance |
| P20. Seen before | `everyone-moves` at both, `thin-links` at 4a47b430, and `sites-wiped-in-turn` at b17eabd2 | Fleets of 54 refused for over 15 s. No operator was needed | Other work shared their cores. To find that out, each seed was played again on cores with less of it, and all four held. That mends nothing |
| P21. A known cost | `return-into-a-loss` at both, and `absences` at 4a47b430 | Five of nine were left, of which one or two had restarted 0.1 s before the others died. They refused until `recover` | [P21 gives way to P2](../bugs/old-disk-takes-a-read-back.md) |

**The false alarm** was P16, in `chaos`. The judge dates a solution by the peers' traces, and dated this one 3 s after a client was shown it. All peers had been killed 0.2 s after the solution before it, so its line was evidently never written.
From their restart until the reply, all twelve were up, connected and storing.

**The two scenes.** In `peers-pass-a-presolve-to-and-fro` the planted fault no longer struck a presolve that runs its own tasks. b17eabd2 mends that, and the script held there.
In `easy-job-waits-after-a-shortage` the hard jobs had probably all been proved too soon. A copy that prints them held, with two of six proved.

Seven runs on real maps are new. The others are [those below](#on-real-maps).

| Run | What it plays | Seen |
|---|---|---|
| `draft-holders-wiped` | The planner's site is wiped as it offers a draft of 2.4 MB. For a second job, which is certified, all die and the copies abroad are deleted too | Both begin again, after 3 and 6 s. The bound that was shown stays, and the certificate passes |
| `leaf-survivor` | All of 24 peers are lost but the last of a site of 20, which has no draft | It begins again after 24 s. At 58f3f422 it waited as long, but had the draft, which saved about 8 s |
| `region-blackout` | All lose power 2.5 s after a draft. The second time the planner's site stays dark | Both go on from the draft |
| `stopped-region` | A region is cancelled, and each site is wiped as soon as all are ready. It is resumed, and then forgotten | Its successor goes on from the draft |
| `forget-a-twin` | Of four jobs with one file, two are forgotten, amid a wipe and a blackout | The others are proved, and every peer serves the file |
| `small-caches` | Forty city maps on six peers of 160 MiB. A third are stopped and resumed, a site is wiped, and all restart | No peer took over 124 MiB, and each file and tree that was served was right. While the peers were short of memory, many such requests got a 503 |
| `region-upgrade` | 0.3 has proved a city and is in mid-region, when all restart with this build | Both answers and both files are right |

In a first draft of `small-caches` the client gave up a `resume` after 20 refusals, in under 3 s. It now goes on trying, and the 14 take 7 to 9 s.
Gigabytes of files, and a root that outlasts the 30 s between a leaf's drafts, are still unchecked. The simulator's seeds and `scripts/check-promises` were not run.

## The check at d4e0439e

Commit d4e0439e, as a release build, by a reviewer who wrote none of the code. It has the fair queue, no racers or challengers, one way to ask a quorum, and the new order of fetching files.

**No cost, tree or bound was wrong, no job ended early, and nothing was lost or taken back.** Only P21 broke, by its known cost.

| Check | Commit, seed | Result |
|---|---|---|
| The 40 kinds of run, once each, on ten cores: 116,743 calls, 956 faults and 810,078 cases | d4e0439e, 787669909 | 39 held, and one broke |
| All 222 reproducers of known bugs, on 11 cores | d4e0439e | 219 held. [The same three](#the-check-at-e6daff12) are stale, and copies that are amended as described there held |
| Seven runs on real maps, on three cores: 15,038 calls, 129 faults and 99,673 cases | d4e0439e, 787669909 | All held |
| `planner-dies`, `holders-die` and `cities-in-chaos`, after further changes to the solver and the checker | 990d6875, 176380792 | All held |
| Earlier, 17 of the 40, and 41 reproducers on queues, memory and keepers | a8dbd5bb, 623019006 | One run broke, and all the rest held |
| And six of the runs on real maps | The same | Five held. In `cities-in-chaos` the scenario itself gave `check` answers that it had read without their trees, and nothing else broke. It was mended for the later runs |

| Broken | Run | What happened | Cause |
|---|---|---|---|
| P21. A known cost | `return-into-a-loss`, at d4e0439e | Five of nine were left, of which two had restarted 0.1 s before the others died. They refused until `recover`, and then had every job | [P21 gives way to P2](../bugs/old-disk-takes-a-read-back.md) |
| P21. A known cost | `absences`, at a8dbd5bb | The same, with one that had just restarted | The same |

Builds and other tests shared the cores, so 47% of the 40 runs' seconds had no idle core. No deadline was missed for that.
`thin-links` and `sites-wiped-in-turn`, which have broken P20 before, held with 54 peers each. Their old seeds were not replayed.
`ill-equipped` drew small disks, so small memories were again left to the reproducers. The simulator's seeds, the fuzzers and `scripts/check-promises` were not run.

### On real maps

The usual files are tiny, so these runs were added for the same recorder and judge. The region is `pei-reach50`, of 33 MB. The batches are copies, under other names, of three city maps and `pei-revenue`, of 4 to 32 MB.
Each optimum is the one that 0.3 proves. The judge prices each tree that is read, but a large one is read only every 10 s and at its job's end. The peers' logs show who plans, and who has run a task.

| Run | What it plays |
|---|---|
| `planner-dies` | The region in calm, and three more times with its planner killed |
| `holders-die` | After 20 tasks, the planner, the first gateways and all that have run a task are killed, which was five to eight of nine. They return 3 s later, the planner with an empty disk. `check` must accept the certificate |
| `region-survivor` | After probing, all but one peer are wiped for good, the planner among them |
| `region-old-disks`, `region-empty-disks` | One site is cut off in mid-root. The planner's site then returns with such disks, and meets only that one for 15 s |
| `cities-wiped-in-turn` | Twelve maps at once. Each site is wiped as soon as all peers pass `/readyz` |
| `cities-in-chaos` | Sixteen maps of two users, amid 70 s of every fault, on peers of two threads and 512 MiB |

That is at most 160 MB in a run, so gigabytes of files and the larger regions are still unchecked. No bound above 0 had been shown when the old and the empty disks returned, so those two runs say little of P19.

**What the planner's death costs.** Seconds for the whole job, on six peers of one thread. These are single runs on shared cores.

| | No death | Amid probing's tasks | 2 s after probing | 7 s after it |
|---|---|---|---|---|
| a8dbd5bb | 18.7 | 24.5 | 24.7 | **30.5** |
| d4e0439e | 26.7 | 24.5 | 25.7 | 21.5 |
| 990d6875 | 19.9 | 22.5 | 16.6 | 21.7 |

At a8dbd5bb one death cost 11.8 s, against a target of 10. In the other two rows the machine's load hides the cost, and the logs say more. The presolve was rescued after 0.3 to 0.5 s, and its successor was solving after 0.7 to 1.9 s.
The latest death also lost the LP's 12 rounds since the only draft, which had taken 5 s. That makes about 6 s. A larger root has [longer between its drafts](../saved-roots.md).

## The check at 6796b0d0

Commit 6796b0d0, as a release build, with seed 777134415, by a reviewer who wrote none of the fixes. The recorder and the judge were those of [the earlier checks](#the-checks-during-the-fixes).
Each of the 40 kinds of run was played once, on 16 cores: 116,714 calls, 1,014 faults and 804,638 cases.

**No cost, tree or bound was wrong, no job ended early, and nothing was lost or taken back.** 38 runs held, and two broke a promise. No case of P59 came up.

| Broken | Run | What happened | Cause |
|---|---|---|---|
| P21. A known cost | `absences` | Eight of 15 were left, of which seven had restarted 0.2 s before the others died. The fleet refused until `recover` | [P21 gives way to P2](../bugs/old-disk-takes-a-read-back.md) |
| P21. A known cost | `return-into-a-loss` | Five of nine were left, of which two had restarted 0.1 s before the others died. The fleet refused until `recover` | The same |

`slow-disks` held on this seed, but nothing has mended what broke it below. `scripts/check-promises` was not run on this commit.

## The check at 68ab4473

Commit 68ab4473, as a release build, with seed 485748212, by a reviewer who wrote none of the fixes. The recorder and the judge were those of [the earlier checks](#the-checks-during-the-fixes).
Each of the 40 kinds of run was played once, on ten cores: 111,129 calls, 1,000 faults and 761,209 cases. A few mends to `import` came later.

**No cost, tree or bound was wrong, no job ended early, and nothing was lost or taken back.** 38 runs held, and two broke a promise. No case of P59 came up.

| Broken | Run | What happened | Cause |
|---|---|---|---|
| P20 | `slow-disks` | Each sync took 0.8 s. After a site was wiped, one of its peers refused a client for 16.1 s. No operator was needed | [A slow start, and two changes of keepers](../bugs/a-wiped-site-on-slow-disks-is-late.md) |
| P21. A known cost | `return-into-a-loss` | Five of nine were left, of which two had restarted 0.1 s before the others died. The fleet refused until `recover` | [P21 gives way to P2](../bugs/old-disk-takes-a-read-back.md) |

`thin-links` with seed 522992089, which [had broken with assertions](#a-second-check-at-e34d2d61), held on this build.

`scripts/check-promises` ran meanwhile on ten other cores, with seed 414339405 and up to 200 peers at once.

| Part | Result |
|---|---|
| 46 scenarios on synthetic trees | No promise broke, in 1,124 deaths and 2,221,056 cases. But `large-turnover` (1107322176) **failed**: one of its blows was not played, since no peer listed all the running peers of its site for the lab to find a gateway |
| The command line, and the attacks | Held, 999 and 354 checks |
| `real-presolve`, `rounded-in-faults`, `rounded-and-resumed` and `limits`, each after its control, on three to six cores | Held |
| `real-small`, `real-large`, `real-lasting`, and the simulator's seeds | Not played, for want of time |

## The check at e34d2d61

Commit e34d2d61, as a release build, with seed 755142242, by a reviewer who wrote none of the fixes. The recorder and the judge were those of [the earlier checks](#the-checks-during-the-fixes).
Each of the 40 kinds of run was played once, on 14 cores: 113,477 calls, 993 faults and 774,366 cases.

**No cost, tree or bound was wrong, no job ended early, and nothing was lost or taken back.** 38 runs held, and two broke a promise. No case of P59 came up.

| Broken | Run | What happened | Cause |
|---|---|---|---|
| P20. Seen before | `sites-wiped-in-turn` | 54 peers on three cores. After the second wipe, the wiped site refused nearly every read for 27 s, and some for 35 s. The other sites refused some too. No operator was needed. The third wipe was then not played | [Its peers were starved of CPU](../bugs/starved-peers-refuse-for-too-long.md) |
| P21. A known cost | `return-into-a-loss` | Five of nine were left, of which two had restarted 0.2 s before the others died. The fleet refused until `recover` | [P21 gives way to P2](../bugs/old-disk-takes-a-read-back.md) |

The first was played six more times on its seed, to find the cause. That mends nothing. On 11 cores, one read was refused for want of a quorum in all three wipes.
On three cores it held twice, with refusals for up to 15 s, and a2d687eb broke it in two runs of three. So it is not new.

`pace-graph-large` with seed 915005071, which broke P14 at a2d687eb, held at f61783f8.

All 218 scripts that show the bugs of cc5add4 held at e34d2d61. One of them, `a-remembered-seed-is-not-dialled`, has starved peers too, and has shown or been unplayable in earlier runs, so one pass says little.

## A second check at e34d2d61

The same build, with seed 227990630, on seven cores, by another reviewer: 116,370 calls, 993 faults and 777,916 cases. **Nothing was wrong, lost or taken back.** 38 runs held, and the same two broke.

In `sites-wiped-in-turn` the third wiped site refused nearly every read for 36 s, and the other two for 14 s. For most of that time the keepers were in place, and none was silent. Its three cores were [never idle](../bugs/starved-peers-refuse-for-too-long.md).
In `return-into-a-loss` two of the five that were left had restarted 0.1 s before the others died.

`scripts/check-promises` ran on six cores with seed 627150656, without its seeds of the simulator. Its command line and its attacks held, with 1,022 and 354 checks. So did 51 of its 53 scenarios, which had 1,305 deaths and 2,735,575 cases.

| Failed | Seed | What happened | Cause |
|---|---|---|---|
| `wide-sites` | 271466800 | The fleet refused from its second blow to the end | That blow and the first wiped [8 of the 15 keepers](../bugs/a-blow-takes-most-keepers.md) in 5 s, during a cut. About one draw in 4,000 does that. On this seed cc5add4 refused too, until it was stopped half a minute later |
| `real-large` | 1795526001 | No promise broke, but its hard job was not proved within the scenario's 280 s | Too few cores. Its control, with no fault, took 281 s |

At 76974f19, with assertions, 25 kinds of run were played with seed 853337591: 79,667 calls and 739 faults. None broke. `ill-equipped` could not be played, as at a2d687eb.
At ce4e6e86 the two runs that were added then held (seed 833627709), and so did the command line, the attacks and `rounded-in-faults` (115565433).
But there `real-presolve` **failed promise 5**, at 83% (1470352880). With assertions and four cores for six peers, its search outlasted the deadline. The workers kept their CPU time, but late in that search a second of it counts half as much work. It did so in the control too.

After [the mend of the repeated questions](../bugs/starved-peers-refuse-for-too-long.md), at a6bc48a1 with assertions, `sites-wiped-in-turn` held on three cores with both seeds that had broken it. Five runs that harm the keepers held too (247192004).
`thin-links` with seed 522992089 **broke P20** there: 54 peers on four saturated cores refused for 22 s after the blackout. With assertions and without that mend it broke too, at 18 s. The release build of e34d2d61 held, at 12 s.

## The check at a2d687eb

Commit a2d687eb, as a release build, with seed 915005071, by a reviewer who wrote none of the fixes. The recorder and the judge were those of [the earlier checks](#the-checks-during-the-fixes).
Each of the 40 kinds of run was played once, on seven cores of its own: 112,174 calls, 948 faults and 763,562 cases.

**No cost, tree or bound was wrong, no job ended early, and nothing was lost or taken back.** 35 runs held, four broke a promise, and one could not be played. No case of P59 came up.

| Broken | Run | What happened | Cause |
|---|---|---|---|
| P20 and P21. **New** | `unreachable` | Two peers restarted with an address at which nobody listened. One was still a keeper 31 s later, when another site died, and the fleet refused until `recover` | [It answered at its old address](../bugs/an-answer-from-an-old-address.md). After the mend, that seed and the next two held at a4f247cb |
| P14 | `pace-graph-large` | Work came back to 84%, while CPU time was at 100% and nodes at 108% or more | [Two workers counted in another unit](../bugs/work-has-no-one-unit.md) while the standard was taken. Without them it is 92% |
| P21. A known cost | `absences`, `return-into-a-loss` | Five of nine were left, of which four and two had restarted 0.2 s or less before the others died. Both fleets refused until `recover` | [P21 gives way to P2](../bugs/old-disk-takes-a-read-back.md) |

Not played: `ill-equipped`. It drew small memories, so three of nine peers started first, and waited for the rest of their `--join`.

Two more runs were written for the same judge, and both held with seed 205248469. One is `ill-equipped` with all nine peers at the founding, so peers that are too small for a file are now checked.
In the other, nine peers of cc5add4 were killed under load, and this build started on their disks.

The repository's own checks were run on the same build.

| Check | Seed | Result |
|---|---|---|
| `scripts/check-promises`: 46 scenarios, up to 110 peers at once | 11402105 | All held, with 1,132 deaths and 2,308,529 cases |
| Its seven scenarios on generated graphs, each after its control, on four or six cores | The same | All held, with 172 deaths. `real-large` and `real-small` were proved in time, but work took 246 and 105 s to stay back |
| Its command line, and its attacks | The same | Held, 1,057 and 354 checks |
| `scripts/test-upgrade`: `upgrade-in-faults`, from the real release 0.2 | 371678596 | Held |
| And `rolling-upgrade` | 3065324742 | **Promise 5 failed**, at 81%, and nothing else did |

The script's 100,000 seeds of the simulator were left out.

That upgrade shared its cores with other fleets, which the script forbids. Its workers were 99% busy. A peer of 0.2 reports no work, so the checker counts nodes, and a worker expands ten times as many of that scenario's graph as of its paced tree.
So the rate follows which job has the workers, and how much CPU the graph gets. Alone on six cores the same seed held, after 47 s. That mends nothing: beside 0.2 this measure says little.
Later that seed was played with no fault and no upgrade, on four busy cores. Its workers were always busy, and their nodes a second still swung between 286 and 614 from one 5 s window to another. So the measure was at fault, and not the fleet.

After most of the mends, at 17bb40aa, 217 of the 218 scripts that show the bugs of cc5add4 held, and none showed. `a-remembered-seed-is-not-dialled` could not be played, since [its control took 25 s](../bugs/starved-peers-refuse-for-too-long.md).
There `upgrade`, `upgrade-in-faults`, `blackout`, `old-voters`, `bit-rot` and `broken-upload` held with seed 161748730, and the two added runs with seed 892297199. A first run of `upgrade` was stopped in its closing reads, for want of time, and was not judged. The whole check was not repeated.

[The scenarios that no script plays](scenarios-and-variants.md#the-large-scenarios) have their own page.

## The check at 346479e6

Commit 346479e6, as a release build, with seed 665148055, by a reviewer who wrote none of the fixes. The recorder and the judge were those of [the earlier checks](#the-checks-during-the-fixes).
Each of the 40 kinds of run was played once, on 14 cores: 112,518 calls, 975 faults and 771,222 cases.

**No cost, tree or bound was wrong, no job ended early, and nothing was lost or taken back.** 36 runs held, three broke a promise, and one could not be played. No case of P59 came up.

| Broken | Run | What happened | Cause |
|---|---|---|---|
| P20 and P21. **New** | `blows` | Seven of nine disks hung, in four blows 25 s apart. The keepers changed too slowly, and the fleet refused until `recover` | [Its peers were starved of CPU](../bugs/starved-peers-refuse-for-too-long.md). With a core to itself the schedule held, as it did at 0574dbd4. That mends nothing |
| P21. A known cost | `absences`, `return-into-a-loss` | Five of nine were left, of which one and two had restarted 0.1 s before the others died. Both fleets refused until `recover` | [P21 gives way to P2](../bugs/old-disk-takes-a-read-back.md) |

Not played: `ill-equipped`. It drew small memories, so three of nine peers started first, and waited for the rest of their `--join`. Peers that are too small for a file went unchecked.

Four runs that had broken before were replayed on their seeds, at ca878045, on seven cores.

| Run | Seed | Result |
|---|---|---|
| `thin-links`, `sites-wiped-in-turn` | 522992089 | Held, on 54 peers each |
| `upgrade-in-faults` | 693798060 | Held |
| `pace-graph-large` | 693798060 | **P14 broke**, at 89.8%. The dip of the trials is gone, but [one worker's work counted threefold](../bugs/work-has-no-one-unit.md) while the standard was taken. On the fresh seed it held, as did `pace-graph` |

The scripts that show the 218 bugs of cc5add4 were played at both commits, and 217 held each time. The other is `a-remembered-seed-is-not-dialled`, which has [30 peers on one core](../bugs/starved-peers-refuse-for-too-long.md).
At ca878045 it could not be played, since its control took 24 s. At 346479e6 it showed: one of 29 peers refused for 16 s, where 15 are allowed.
Three passes say little. In `revoking-a-machine-undoes-acknowledged-ends` nothing is acknowledged any more, and `lost-quorum-seeds` and `recovery-check-ignores-tiles` replay seeds that now draw other runs.

## The check at 0574dbd4

Commit 0574dbd4, as a release build, with seed 693798060, by a reviewer who wrote none of the fixes. The recorder and the judge were those of [the earlier checks](#the-checks-during-the-fixes).
Each of the 40 kinds of run was played once, on six cores of a busy machine: 110,519 calls, 976 faults and 763,163 cases.

**No cost, tree or bound was wrong, no job ended early, and nothing was lost.** 37 runs held. No case of P59 came up.

| Broken | Run | What happened | Cause |
|---|---|---|---|
| P14 | `pace-graph-large` | Work came back to 89% | [Every worker tried the other bounds at the same age](../bugs/trials-stall-the-whole-fleet.md). [Runs with no fault](pace-without-faults.md) do the same |
| P19 | `upgrade-in-faults` | A job that 0.2 had stopped at a bound of 950,000 was stopped again by a peer with an old disk, which then showed 0 | [Rival ends](../bugs/rival-ends-show-two-bounds.md), which was known |
| P21 | `return-into-a-loss` | Five of nine were left, of which two had just restarted. They refused until `recover` | A cost. The dead and either of the two are a quorum, so one snapshot could take an answer back, which [must never happen](promise-list.md#where-the-promises-conflict) |

`ill-equipped` drew small disks this time, and held. When it draws small memories it cannot be played, since half of its `--join` is silent and a new fleet waits. The list allows that too.

The same reviewer played [every scenario, and variants of the known bugs](scenarios-and-variants.md). Those found what this check does not try.

After the mends, 16 kinds of run, most of which harm disks, upgrade or revoke, were played at 03ea57f0, with assertions and seed 593574739. All held, in 46,515 calls and 452 faults. The other 24 were not repeated there.

## The check at 67170f4f

Commit 67170f4f, as a release build, with seed 522992089, by another reviewer who wrote none of the fixes. The recorder and the judge were those of [the checks before it](#the-checks-during-the-fixes).
Each of the 40 kinds of run was played once, on 11 cores of a busy machine: 110,844 calls, 954 faults and 743,972 cases.

**No cost, tree or bound was wrong, no job ended early, and nothing was lost or taken back.** 33 runs held, six broke a promise, and one could not be played.

| Broken | Run | What happened | Cause |
|---|---|---|---|
| P40. **New** | `revocations` | A site missed the revocation of `shared`, and started in a cut. That user asked there to forget a job that an admin had forgotten long before, and got 200 with its name and owner. Nothing changed, and its other requests there got 503 | `has_news` in `http/news.rs` excuses `shared`, and a change that is moot needs no quorum (`begin` in `changes.rs`). [The docs](../../docs/operating/access.md) admit such reads, but the promise does not |
| P20. Known after the pause, **new** after the blackout | `thin-links` | 54 peers, on links of 10 Mbit/s with a round trip of 200 ms and 1% loss. Many reads were refused for 25 s after a pause of 18 peers, and nearly all for 20 s after a blackout. No operator was needed | Not traced. The keepers changed twice each time, and reads that did succeed then took 2 to 3 s, where 3 s is a refusal. So the links were likely full. On the same seed cc5add4 broke after the pause too, but held after the blackout, which now needs a seal first |
| P20. Seen before | `sites-wiped-in-turn` | After the second wipe of 54 peers, two did not show a job within 15 s. Refusals ended 26 s after the restart. The third wipe was then not played | Not traced. The new keepers were in place after 5 s, and the run's cores were saturated for nearly all of that time. The refill is the likely cause |
| P21. A known cost | `absences`, `return-into-a-loss` | 8 of 15 and 5 of 9 were left, of which 7 and 2 had restarted 0.1 s before the others died. Both fleets refused until `recover`, and then had every job | [P21 gives way to P2](../bugs/old-disk-takes-a-read-back.md) |
| P32. Seen before | `chaos` | Three times a peer declined to start on a full disk, with exit code 4 | It may decline, but the judge excuses only code 2 |

Not played: `ill-equipped`. Three of its nine peers start first, and waited for the rest of their `--join`, so the fleet took no job. There [P37 gives way to P2](promise-list.md#where-the-promises-conflict).
So peers that are too small for a file went unchecked. No case of P59 came up. No run was repeated on this commit, and later commits were not checked.

After the mends for P25, P32 and P40, their author played `upgrade`, `chaos` and `revocations` once more with the same seed, at 06f37d96. All three held, in 14,706 calls and 228 faults.

## The checks during the fixes

A reviewer who wrote none of the fixes after cc5add4 held recorded histories against [the frozen list](promise-list.md). Each peer was its own process, in three sites 60 ms apart, with disks in memory.
Readers, planners and intruders sent every kind of request. That recorder and its judge share no code with the system, and are not in the repository. A seed fixes a run's faults, and not its timing.

**No cost, tree or bound was wrong in any run, and no job ended early.** All had six cores, and some shared them with the simulator's tests.

| Commit | Seed | Runs, calls, faults | Broken |
|---|---|---|---|
| caa388e, before any fix | 251753543 | 39 of all kinds, 125,974, 989 | P2, P9, P18, P20, P21, P22, P25, P35 and P56, as was known. **New:** P31, a certificate with fragments of a replaced plan; and P20 once after a blackout, at one of 15 peers on one core. One run was lost to a full disk |
| 8b57013, with assertions: the keepers' weight, and storage | 609987298 and the next | 30, 106,761, 620 | P22 and P25 by `cancel` and `forget`, which were yet to be mended. **New:** P35 and P56 in four runs, a peer that never got ready, for it went by a neighbour that had given their link up; and P25, a 409 for a certificate on a full disk |
| 366a77d3: lists and changes through a quorum | 649100039 | 12, 47,009, 341 | None |
| 84e03ce1: floors, seals and foundings | 592592673 | 20, 53,824, 537 | **New:** P20 and P21 in `revocations`. One keeper of six was revoked as two returned as copies, and the other three could not seal. P20 in `sites-wiped-in-turn`: after the third wipe of 54 peers, on lossy links and three saturated cores, many reads were refused for 25 s |
| 8426ce21: access | 356260999 | 22, 66,382, 562 | P21 in `return-into-a-loss`, as below. P32: a peer declined to start on a full disk, as it may, but with exit code 4 where the judge expects 2 |
| f6e2a9d3: readiness | 615972209 and the next | 6, 24,657, 215 | P21 in both runs of `absences`, as below. P25: an export with prizes or groups got 409 while a peer of 0.2 was alive. One run could not be played, since a new fleet waited for six dead peers of its `--join` |
| f7404eea, with assertions: copies in a seal | 592592673 again | 6, 11,478, 91 | None. `revocations` had the same revocation and copies, and held |

The certificate, the readiness, the seal beside copies and the 409 on a full disk were mended. The refusals of `sites-wiped-in-turn` were not traced, and a second run held.

**What the fixes cost shows here.** If a minority restarts, and within a second another dies and leaves a bare majority, the fleet refuses until one more keeper returns or an operator acts.
[One of those disks might be a snapshot](../bugs/old-disk-takes-a-read-back.md), so P21 gives way to P2.

Of these, only the first played every kind of run. Throughput on a real graph was judged only there, once, on 30 peers.

## The check of the scenarios at 35d2ce3d

Run at commit 35d2ce3d, by a reviewer who wrote none of the system. It had 20 to 24 cores of a machine with other work, and one disk for all peers.
**No cost or bound was wrong, and nothing that was acknowledged was lost. But four runs failed, and two of them lost a quorum for good.** A fifth missed its own timing.

There were 87 runs of the lab, 8 of them controls, with 1,676 deaths, 14,439 side jobs and 3,260,766 cases judged. 509 cases of `throughput` went unjudged, against 3,155 that were judged.
In three runs beside release 0.2 a lower bound fell, in 442 answers, which promise 4 allows.

| Check | Result |
|---|---|
| All 52 scenarios of `scripts/check-promises`, and seven more from `scenarios/`, once each on fresh seeds | All but three held. The upgrades were from the real release 0.2, with the two commands of `scripts/test-upgrade` |
| Eleven seeds that had failed before, unchanged | Ten held: those of the keepers and upgrades at 53815d9 below, `site-wiped` (1138302700) and `old-disk` (2787516034). `real-large` failed again |
| Four demanding country maps, ten moderate ones and four cities, in five runs on 6 or 21 peers, with 56 deaths | All were proved, every known optimum matched, and 13 certificates passed. Peers stole tiles from each other in every run. In mid-root, sites died in turn or were cut three ways, all peers died and a site returned with old disks, and release 0.2 was upgraded |
| `solve` on eight such maps, killed or signalled 34 times, and resumed on 1, 2 or 4 threads | Every answer was right, and every certificate passed. No cost or bound went back after a signal, and each stop took 0.7 s at most |
| A crash during a cut of half a minute, three ways or one way | Throughput was back after both heals |
| `certificate-gaps`, with i320-315 for its map | Held |
| The command line, with kills, wipes and blackouts; the attacks | Held, 877 and 356 checks |
| A fleet grows from one site to three, loses the first and retires it, under load and with kills | Held, 281 jobs and 3,554 answers |

The schedules of the real maps, of `solve`, of the heals and of the sites are not in the repository.

| Failure | Load | What happened |
|---|---|---|
| Promise 4: `keepers-site-cut-off`, seed 379867367 | Cores 70% busy, and some task waited for the disk 32% of the time | The fleet was founded during a cut, with keepers in two sites. One of them was wiped 4 s after the heal, before the third site had keepers. Six of nine peers then refused until the run ended. In three replays for diagnosis the handover took 2.5 to 3 s, at cc5add4 too, so a second's delay is enough |
| Promise 4: `real-large`, seed 1850105950 | The disk was calm | The new fleet had two foundings at once. The scenario wiped all the keepers that one had in two sites, within 6 s, while the third was cut off. Five of 170 side jobs were then refused for 270 s, to the end, while all others were served. Both graphs were proved, and throughput held |
| Promise 5: `real-large`, seed 1120595177 | 54 peers on 11 cores, and disk waits of 30% | After one of 48 crashes and restarts, work came back to 85%. The workers were always busy, and did no less than the control's. Work for each CPU second swung between 326 and 452 million, so the machine is the likely cause. The control shared its cores with other work |
| Promise 5: `one-leaf-survives`, seed 1010976695 | Cores 62% busy, and disk waits of 13%, at times 65% | The other 59 peers were wiped 1.2 s after the job was acknowledged, and the leaf's disk did not have its file yet. The leaf idled for 87 s, until a client happened to repeat the submission, and then found the optimum. Without that the job would have been lost, within the limit of promise 2 |
| `certificate`, with terrain-demanding for its map, seed 1684808187 | | No promise was broken, and the certificate passed. But the map was proved before the last kill, so `expect running` failed |

Both losses of a quorum fall under the limit of promise 4, since half of the keepers went at once. But the scenarios expect the fleet to outlive them, and most machines were well. None of these failures has been mended.

Not played: `certificate` and `certificate-gaps` with their own map, whose proof takes 3 GB, and the scenarios for 900 peers or for measurement. The simulator was run apart: 1,003,200 seeds from 70000000 held at this commit.

What is thinly tested:

- **Promise 5 on graphs.** [By work](../weighing-nodes.md) it has held on 6 peers, and in one of two runs on 54. One good window is enough for the check: in the run on 54 that held, work took 128 s to stay back.
- **Real maps in tiles.** No script of the repository plays them on real peers. The simulator has small ones.
- **A certificate after a challenger has replaced the plan.** The one real graph known to do that, track2-124, was not tried again.
- **Large sites.** Of the script's scenarios only `backbone-lost` and `wide-sites` have over 30 peers a site, and the simulator's seeds have at most 45.
- **Users.** The recording clients all share one credential, and neither change priorities nor export.

[Another page](../replaced-tests.md) reviews each test that was replaced.

## Past checks

| Commit | Seed | Result |
|---|---|---|
| 1a08b2e | 1339083418 | Nothing broke |
| 8f3b122 | 323716133 | 21 scenarios held, with 841 deaths and 1,046,179 cases. So did 14 aimed schedules, with 0.6% repeated in `reserve-lost` and 6.8% in `heals-after-rescue`. One of 100,000 simulator seeds from 356692076 failed a [wrong limit on stalls](../replaced-tests.md) |
| 482b709 | | Those seeds held, and 100,000 more from 1311100682 |
| 7b8968f | 1048259092 | The whole script held, in 1,154 s |
| 2c03e1d | 204402865 | The synthetic and rounded scenarios, with 884 deaths and 1,314,834 cases. Two failed by [faults of the tests](../replaced-tests.md) |
| bf0fcaf | 1091906972 | 39 of 42 scenarios held, with 1,110 deaths and 1,600,305 cases, and no answer was wrong. `flapping` lost its quorum (715401154), `real-large` came back to 85% (1120595177), and one fault of `large-turnover` was not played. Simulator seed 817902717 took an answer back, which [is fixed](../bugs-found.md). Earlier that day the attacks found eight holes, and `real-small` came back to 79% (1621094592) |
| 3cc959f, 53815d9 | | 52 runs, and no answer was wrong, but 13 scenarios were not played. With 250 peers on one saturated disk, `sites-wiped-in-turn` (1162280685) and `tiles` (1280292204) lost their quorums, and `rolling-upgrade` came back to 77% (1633637144). A job was not readable in 15 s in `hung-disks` (1305706673), `site-then-keepers` (1328679576), `upgrade-in-faults` (2123490614, 685868490) and, with 100 peers, `large-turnover` (2139953221). `real-large` came back to 80% (1120595177), and its control missed the timeout |

## The reproducers, at bd935941

207 of the 222 scripts that play known bugs on a real binary were run once, on four cores of a busy machine. They were the six that were open at 0.3, all for wrong answers and lost data, and the quicker of the rest. 205 held, and none showed its bug.
Two could not set their scenes, by intended changes:

| Script | Stale since | The same promise |
|---|---|---|
| `config-beats-the-command-line` | `--no-transit` is gone | Its other two cases hold. End to end: `what_is_typed_beats_any_default_that_goes_against_it` |
| `forgotten-job-stays-in-set-aside` | It knows a job's file by zstd's first bytes, and files are now packed | It holds once it goes by the file's name. Peer: `a_forgotten_jobs_file_goes_from_what_an_earlier_build_set_aside` |

## The check at e6daff12

Commit e6daff12, as a release build, by a reviewer who wrote none of 0.4. Later changes to the code were not checked.

**No cost, tree or bound was wrong, no job ended early, and nothing was lost or taken back.** Three promises of time or service broke, one of them in an earlier pass at 9c06b0c5.

| Check | Seed | Result |
|---|---|---|
| The 40 kinds of run, once each, on 12 cores: 109,964 calls, 983 faults and 778,277 cases | 591093538 | 38 held, one broke and one could not be played. No case of P59 came up |
| Ten of them at 9c06b0c5, with assertions, on four cores beside a compiler: 26,161 calls, 269 faults and 174,636 cases | 484843394 | Nine held, and one broke. Both passes had the two upgrades from the real 0.3 |
| All 222 reproducers of known bugs, on 14 cores | | 218 held, one showed, and three are stale |
| The 17 ordinary inputs that 0.3 got wrong | | All are right |
| The simulator, 10,000 seeds | From 562412302 | All held |

| Broken | Run | What happened | Cause |
|---|---|---|---|
| P14. **New** | `gridwise sim --seed 40214263`, one of the four seeds of `recovery-check-ignores-tiles`. It held at bd935941 and broke at 9c06b0c5 | Six of seven peers had lacked memory, and died in the presolve of the only job. In the calm one thread then ran all 447 tasks, for 56 s. The idle peers got offers all that time, and asked for none | The product. A job that may have killed a peer must run alone, and `may_run_tasks` in `schedule/pool/tasks/mod.rs` then bars every helper, even one with no other job to suspect. To try: bar a task only beside another job's worker. Not mended by this check |
| P20. Seen before | `thin-links`, seed 484843394, at 9c06b0c5 | 54 peers, on links of 10 Mbit/s with a round trip of 200 ms and 1% loss. After the blackout nearly all reads were refused for about 27 s, where 15 are allowed. No operator was needed | The product, as [at 67170f4f](#the-check-at-67170f4f), where it was 20 s. The keepers changed 19 s after the start, and again 5 s later. Why they took so long was not traced, and the cores were seldom idle. The later run drew nine peers, so that it held says nothing of this |
| P21. A known cost | `return-into-a-loss`, seed 591093538 | Five of nine were left, of which two had restarted 0.1 s before the others died. They refused until `recover`, and then had every job | [P21 gives way to P2](../bugs/old-disk-takes-a-read-back.md) |

P14's fault [was mended afterwards](../bugs/a-suspects-tasks-had-no-helpers.md). That seed and 4,000 fresh ones then held, but the check on real peers was not repeated.

`ill-equipped` drew small memories, and so could not be played, as before: a new fleet waits for the rest of its `--join`. Peers that are too small for a file were thus left to the reproducers.

Two stale scripts are [those above](#the-reproducers-at-bd935941). The third, `large-batch-stalls-the-fleet`, counts each line of standard error as a refusal, and `submit` now tells its acknowledgements there.
All 760 jobs were acknowledged, with no refusal and no false death. A copy that passes over those lines holds.

## At a7323319, with the first fixes for 0.5

Seed 408006350, each part once, on ten shared cores: 40 runs, 3,370 jobs, 107,474 calls and 906 faults. The upgrades began from 0.3.
P21 broke in `absences` and `return-into-a-loss`, as at the earlier checks, where [it gives way to P2](../bugs/old-disk-takes-a-read-back.md). The other 38 held.

## At dfd2a1e8

Seed 689355170, each part once, on nine cores: 40 runs, 3,584 jobs, 109,293 calls and 952 faults. None broke. The upgrades began from 0.4, and with the next seed from 0.3.
The check's blackouts keep `/dev/shm`, so its peers return as [heirs](../heirs.md), and not as after a reboot.

Of 354 reproducers 352 held. [One showed](../bugs/three-peers-fail-a-job-that-one-proves.md), and `a-short-absence-fails-a-sound-job` could not set its scene: it needs peers that abort at every start under a limit on data, and [they no longer do](../bugs/a-peer-short-of-memory-aborts-at-every-start.md).
Someone who wrote neither set the limit later in a copy, so that they abort again. That copy shows with 0.4 and holds here, in one run each. `crates/sim/src/tests/absences.rs` holds the same promise.

## At 4c7240e1

With seed 504227931, 37 of 40 parts held, over 104,556 calls. No answer was wrong, lost or taken back. `upgrade-in-faults` [waited for a wiped keeper](../bugs/a-blackout-and-a-wipe-need-an-operator.md).
`sites-wiped-in-turn` and `fresh-start-large`, of 54 peers each, refused for too long, and did so again in a replay. Both times they had under three cores, beside other work, so they were [starved](../bugs/starved-peers-refuse-for-too-long.md).
Both had held at dfd2a1e8, on another seed. That peers have since grown dearer is not ruled out.

Of the 354 reproducers none showed, and two could not set their scenes. One is the stale one above. In `a-remembered-seed-is-not-dialled` the control itself took up to 49 s, twice, on a busy machine.
The stolen peer of that run was a build of bb87ea8d, whose messages differ, so the nine scripts that need one may have shown nothing.

## At df80ad91

With seed 876130965, 36 of 40 parts held, over 104,804 calls and 930 faults. The upgrades began from 0.4. No answer was wrong, lost or taken back.
Four parts refused for too long. The machine was busy, and each of them had no idle core for three quarters of its time or more.

| Part | Replayed on three cores that nothing else was given | 0.4, beside such a replay |
|---|---|---|
| `slow-disks` | It held | |
| `thin-links`, 54 peers | P20 broke again | |
| `sites-wiped-in-turn`, 54 peers | P20 and P21 broke. With seed 504227931, 6a70c75d broke P20 once and held once | It broke P20 with that seed |
| `rival-foundings`, 42 peers | P3, P20 and P21 broke, after 17 foundings | The same, after 14 |

The three large fleets used up their cores by themselves, so we count them as [starved](../bugs/starved-peers-refuse-for-too-long.md). One cause of extra work [was mended before](../bugs/a-busy-fleet-was-slow-to-leave-a-blackout.md).

All 354 reproducers were played on 2876b6c2, and none showed. Four could not set their scenes: the stale `a-short-absence-fails-a-sound-job`, `a-remembered-seed-is-not-dialled` (its control took 21 s), `three-peers-fail-a-job-that-one-proves` (it ran out of time),
and `forgotten-job-stays-in-set-aside`, which read a draft as it was renamed. The 191 of classes 1 to 3 were played again on df80ad91, and all but the stale one held.

Of 100,000 fresh seeds of the simulator at 4c7240e1, one broke, by [a fault of the check](../bugs/a-check-lost-sight-of-a-copy.md).
