# Bugs found by the fault tests

| Bug | Found by | Fix |
|---|---|---|
| A proved job's plan stayed on a disk for good if a power cut undid its deletion, since a boot took a settled job for tidied | Reading the code; sim: `a_proved_jobs_plan_goes_though_a_power_cut_undid_its_deletion` | Each boot repeats the deletions, of proof fragments too |
| A cut-off site that solved a small job within the request's 3 s answered the *submission* with `awaiting_second_site`. That acknowledged a job that only one site had stored | lab: `three-way-partition`, `broken-links` and `lone-survivor`, on their first runs, through the side jobs (history: `two_sites`); and an end-to-end test with a full disk | A submitter that times out is told `unavailable` |
| A test was wrong: the checker took every synthetic tree's optimum to be 1,000,000. With `improvements` that floor is reached only by luck, so a slow run that ended at 1,000,020 was called wrong, and such a tree could not have shown a lost optimum either | lab: `tessera-900-short`, seed 2388821851, on an overloaded machine | Only a planted optimum counts as known, and each fault scenario now runs a planted tree beside the other |
| A gateway that woke from a pause saw every lease as expired, and at once rescued the whole fleet's work, up to 62 subtrees. It cost time, not answers | lab: `random-kills`, whose `recovery_seconds_max` was 22 and 24 s, since these rescues named peers long dead | After a gap of half a lease, a gateway watches for a whole lease before it rescues |
| A test was wrong: it sent SIGTERM a millisecond after starting a peer, before any program can catch it, and demanded a clean exit | lab: `random-kills`, seed 472160180 | `stop` waits until the peer answers `/healthz`, and then demands the same |
| A peer whose job record was torn never looked at the intact file beside it. With the other copies of the file torn, the job hung for ever though a whole copy existed | sim: seeds 1070, 2528 and 4784 of the first 20,000 | A peer looks at its disk once for every job that it learns of |
| That fix looked only if the job was running, so a cancelled job hung the same way | sim: seed 1870, at f44e5f5 | It looks whatever the job's state |
| Rule 9's second gap is wider than our first sketch said. Two of four keepers came back with old disks while the others were down, and a job that was `optimal` read `queued` | sim: seed 16118 of the first 20,000 | None is possible while a blackout may not deadlock: see [the simulator](../crates/sim/README.md). The gap is now stated exactly |
| A wiped keeper wrote the job to its disk before it had caught up. One more boot made it look like a keeper with an old disk, which others may rely on | Reading the code for the model | The record says whether its keeper has its votes |
| After a double rescue, two workers of one peer searched the same subtree in step, for a minute. Claims do not tell a peer's own workers apart, and neither was ever ahead | sim: seed 13587, with 87% of the time on new nodes | A peer drops a subtree that one of its workers covers |
| A worker that had been written off as wedged was never told to abort, and went on after its job had ended | sim: seeds 2333 and 14271 | It is aborted like any other |
| A damaged plan could be disconnected or overflow its costs, and opening it panicked. Only a lying peer or a collision of hashes could deliver one | Fuzzing plans, sessions 4 and 14 | `open` refuses it |
| Four checks of the simulator were wrong, each before it was first committed or run at size. (1) `recovery` counted work as repeated that every disk had forgotten. (2) `reads` took `forgotten` for an end that no peer may go back on, which is not promised. (3) The bound on queued disk operations was for a peer, but is for a key. (4) A tree with `improvements` was taken to reach its floor | sim: seeds 15250 and 17392; 4211 and 7921; fuzzing messages; a 900-peer scenario | (1) After lost disks or deaths, repeats count from the calm on. (2) After `forgotten`, only the final answer may still be shown. (3) Eight for each key. (4) The last leaf to be visited holds the optimum, so any early end is a wrong cost |
| A test was wrong: a real instance ran beside paced trees, so the rate to recover to mixed nodes of very different cost, and was out of reach once that job had ended | Separate machines: [power cuts](runs/power-cuts.md), seed 2251972591 (history: `throughput`) | A paced tree takes its place, with the same seed, faults and limits |
| With too few keepers left, every peer waited its own 30 s before it showed a cancelled job, from the first time that it was asked. A client that moves between 54 peers was hardly ever answered | sim: seed 8654, once whole fleets of large sites were drawn | A vote says that its sender has already given up on the quorum |
| A test was wrong: the simulator's client spent nine calls in ten on retrying a submission whose keepers had died, and sent its cancel only 2 s before the deadline for that cancel's answer | sim: seed 133492 | It cancels with every other call. The deadline is unchanged. That such a submission stays `unavailable` until the job ends is now a stated limit |
| A peer with an empty disk took seconds for each old job. A file that was not in memory was read, but the request for it was dropped, so each cost a timeout. Meanwhile it treated hundreds of ended jobs as running, and caught up as a keeper on each. A wiped site said `unavailable` for over five minutes | A separate check. lab: `wiped-while-catching-up`, seed 859705980, and a one-site fleet (history: `survives`) | Requests wait for the disk. A job that is only being copied is not scheduled, and needs no votes once it is known to be settled. The same seed now serves everything within 10 s of the repair |
| `sim --runs N --json` lacked most keys of a run's report | A separate check of the command line | They are null |
| The simulator's excuses were wider than the stated limits, and the history checker assumed three keepers a site | [A separate review](replaced-tests.md) | Both are narrowed |
| A test was wrong: the fuzzer forges new jobs, and then failed when a peer listed one, since that check was filed under the host's contract | sim: `fuzz::messages::briefly` | It is filed with "a retry made a second job". Seeded runs still fail on it |
| Peers that were stopping at the same time handed their work to each other without end. Duplicated messages multiplied it to gigabytes | sim: seed 68851, at 7ca5bc1, on which the first campaign of 100,000 hung | A peer that is leaving takes no gifts. The simulator now counts a beat's steps as they happen, and stops whole fleets more often |
| A test was wrong: the deadline took a fleet's tree to be as small as the one that a single thread had searched. With no heuristics it was 8 times larger, and only 3% of its nodes were repeats | sim: seed 49281, at 7ca5bc1 | The same deadline for each node, counted from the ledger if that holds more. Repeats and stalls earn no time |
| Two replaced checks of the simulator were weaker than the old: any damage excused all repeats, and the client cancelled a job whose tree grew large | [A second review](replaced-tests.md) | What a live peer holds still counts, and such a job must reach its proof |
| A test was wrong: that tightened check waited without end for a search that had been given no bound | sim: seed 761595443, at 32595c6 | Only such a job is cancelled, past 100,000 nodes |
| Files were fetched smallest first, so a wiped site copied every smaller ended job before it could work on the running one. With a year's jobs that would pass promise 5's minute | A separate check. lab: 36 MB of ended jobs behind 20 Mbit/s, seed 1155391537 | The files of ended jobs come last, unless someone asks for them. The peer joins the search after 1.0 s, not 17.2 |
| Traffic between sites grows with the number of jobs held. It costs bandwidth, not answers | Separate machines: [power cuts](runs/power-cuts.md), with 1,700 jobs | Not measured again since that run |
| `lab record` does not know of deaths, so its closing reads wait for dead peers until the timeout. And a second recording on one fleet breaks `one_job`, because the checker knows jobs by name | Separate machines: [real instances](runs/real-machines.md) | Closing reads get 30 s, and each recording's names end in a suffix of their own (8547ab5) |
| `bound_spread_ms` counted a restarted peer's beaten trees as discoveries, and `recovery_seconds_max` blamed a first death for a second life's claims | Separate machines: [900 peers](runs/full-scale.md#two-gauges-were-wrong) | Both gauges are corrected |
| Retried polls filled the gateways' queues on long, lossy links, and the queues outlasted their cause. Reads were `unavailable` for minutes, and a job read `optimal` and then `awaiting_second_site` | A separate check. lab: `thin-links`, seed 762179364 (history: `stays_ended`) | [Polls cross once, and lanes drop what is stale](overload.md) |
| A solution waited for any ledger or chunk that had begun | `an_urgent_message_overtakes_a_file`, which failed now and then | [A priority for each message](transport.md) |
| A test was wrong: the batch's trees had no fixed optimum, so a second visit to a leaf could beat a sound proof. The first record was lost; [four more show it](planted-optimum.md) | lab: `tessera-900-batch` (history: `optimal`, `lower_bounds`) | Its trees have a planted optimum, which the checker knows, and `lures` that bring more solutions than before |
| A peer that knew the proof said `awaiting_second_site` whenever its poll of the keepers took over 3 s, even with no link cut. Five did so 11 to 13 s after another had said `optimal`. No cost was wrong | lab: a batch on 150 peers and 3 shared cores, seed 643944575, where peers stood still for up to 7 s and solutions took 56 s to spread; one such run of 17 (history: `stays_ended`) | A peer that still hears another site, or has just stood still itself, says `unavailable`. sim: `a_second_site_is_awaited_only_once_the_others_are_silent`, until 41b441f made every answer wait for a quorum |
| An easy job waited 21 s, because ten long presolves had taken every worker of its peer. No answer was wrong | A separate check: 3x1 peers, seed 641456938 | A peer keeps its last worker for a search, or for a much smaller file. sim: `an_easy_job_gets_a_worker_behind_any_number_of_long_presolves` |
| A test was wrong: its one client, busy with another job, first handed a job over 33 s into the calm. All its keepers were dead, so rule 9 allowed no answer before the limit on stalls ran out | sim: seed 356786318 at 8f3b122 (`no_subtree_lost`) | A job gets 45 s from when it first reaches a live disk. Every other job keeps the old limit |
| At 900 peers a backup of presolve probably began a second root, and 1% of the nodes were repeated | lab: `tessera-900-short` | Behind relays a backup waits four times as long. It has not recurred |
| The solver ignored its time limit and Ctrl-C for minutes: in the degree tests beside a terminal with very many edges, and under `--verify` on dense graphs and hubs | [Generated shapes](odd-shapes.md) | The cheap tests look at the stop, hubs share an allowance, and the checker adds noise in one pass |
| The search by dual ascent kept a whole graph for each ancestor, so a large hard file took gigabytes a thread within a minute | [Generated shapes](odd-shapes.md) | It keeps about 200 MB, and rebuilds the rest from the code |
| A few remote terminals stalled the star and flow bounds, so that easy files went unproved. It cost time, not answers | [Generated shapes](odd-shapes.md) | Their tolls start high, and a part beyond single precision gets another bound |
| `import` joined lines only at their ends, so the optimum was that of a poorer network than the planner's | Real roads | [Lines are joined where they meet](joining-lines.md), and the plan says what was and was not |
| `throughput_recovery_seconds_max` was the first good window after a crash, and read 5.7 s for a fleet that then stood still for a minute | Freezing the counts in a record | [It waits until throughput stays back](measuring-a-run.md#throughput-has-to-stay-back) |
| A certificate of 2 KB aborted the checker, and [others](small-certificates.md) took it much memory or time. Without a certificate, `check` called a false `optimal` valid | Trying it as a user would | A record must be long enough for what it holds. `check` says what it has not checked. proof: `bombs` |
| Python rounded floats to 15 digits of the sum of all weights, and still said `optimal`. One penalty of 1e15 turned 2.6 into 2.8 | Trying it as a user would | [Only the solver rounds, only if a tree does not fit, and the answer says so](large-costs.md) |
| The cut LP's duals can run away, to 1e24. The bound used them all, but its witness held only 64 bits for each sink, so the checker rejected a right answer | `proofs/dear.rs`, seed 1, on two threads | The bound uses no more than the witness can hold |
| `/readyz` passed before a wiped peer held anything, so wiping peers in turn lost finished jobs | Real peers: 50 of 80 lost | Ready means [caught up](catching-up.md) |
| A gateway rescued a live peer's root if the plan arrived during a roll call: it had dropped the answers about a plan that it lacked. It cost time, not answers | sim: `a_long_node_is_not_taken_from_a_live_peer`, 19 seeds in 400 | A call counts only for the stage at which it began. That left 3 seeds in 400 |
| A test was wrong: it killed the peer that a job was submitted to, and expected a rescue, but another had stolen the presolve | sim: `an_idle_fleet_rescues_a_dead_peers_presolve_within_a_beat` | It kills the one peer that is presolving, at the same moment and with the same limit |
| A job too large for memory killed every peer in turn, and a 15 KB upload took each to 1.8 GB | Trying it as a user would | [A budget](memory.md). End to end and sim: `memory` |
| A roll call rescued a subtree from a live peer that was given it just after answering | `a_long_node_is_not_taken_from_a_live_peer`, when a change reshuffled its runs | Only leases of a generation that the caller knew at the start can be found overdue |
| One peer's error or panic failed the job for the whole fleet, and a job that aborted its peers went round them for ever | Real peers, short of address space | [The work is tried elsewhere](sick-peers.md) |
| Sick peers that had lost their rosters set a valid job aside while the healthy peer was away | sim: seeds 4765, 5435, 5896, 8905, 9375 and 10479, at 3227de7 | Configured sites and seeds count as absent peers |
| A peer never became ready if every copy of an ended job's file was lost, if only leaves' disks had been filled, or if the record of that was torn | sim: seeds 1147, 770 and 684, on the first run of the `readiness` check | A verdict that nobody can verify is not owed, relays pass a filled disk's word up, and the record counts by its name |
| A wrong bound, and a wrong optimum that the last check of the parts' sum caught: the tests that follow a reduction contracted an edge while a race went on with the old graph. It was never released | `differential`, grids, seed 19; `pace/track2-191` | They wait for the race's end, and each turn asserts that the graph is the race's |
| After `--round`, a job's `cost` could rise from one read to the next | Reading the code. One seed in eight now has rounded jobs | [The verdict holds two trees](large-costs.md#rounding) |
| One partition through the sites showed a client `optimal` and then a worse `running`, and `awaiting_second_site` could follow `optimal`. The tests expected both, and the checkers excused them | Real peers | [No timeout stands in for a quorum](keepers.md). `lone-survivor`, `one-leaf-survives`, `keepers-gone` and their like now expect a refusal, and then `recover` or the keepers' return |
| A healthy fleet refused a running job for good, once its first keepers had moved or died | Real peers | [The keepers follow the fleet](keepers.md) |
| A lone keeper polled the dead for ever, and the roster forgot no address | Reading the code | No poll without a client unless a quorum looks alive. An address goes when its peer has moved, or after 10 minutes, but for 8 a site |
| A submission that reached two peers at once was presolved at both, and searched from two roots | sim: `a_ticket_that_reaches_two_peers_at_once_is_searched_from_one_root` | A dispute over the presolve is passed on at once, and the loser stops if it has only just begun |
| Pings to the keepers kept alive a link that one end had dropped, so a peer never became ready | sim: seed 1441 | They are no sign of a link's life |
| A sick peer that moved counted twice towards setting a job aside, and once for the healthy peer that took its address | sim: seed 1681, on the first run with moves | Reports of setbacks go by identity |
| A keeper was dropped during a short restart, and a site and one more machine died before it was back in. Five of nine peers ran, and refused for good | lab: `flapping`, seed 1791342438 | An absent keeper [keeps its weight for a while](absent-keepers.md). The first fix covered one absent keeper, and not two |
| A wiped peer never became ready if a stopped job had lost every copy of its file, but not of its ledgers. It could not verify the job's end, and so never took them up | sim: seed 180 (`readiness`) | A stopped job's progress is owed only once the job has ended at this peer
| After a pass over the sides that left the race running, the short-links test changed the network under it. The race's tree then named the wrong edges: a panic, or a tree that failed its check | `frontier/alut2625` and `tariffs/towers-750`, at ef36595; `a_race_that_goes_on_keeps_its_network` | Nothing is tidied while a race goes on, and each turn asserts that |
| A join of two regions with ten non-terminals on their boundaries took a minute that was neither forecast nor interruptible, so a solve ignored its time limit | `fuzz_solver.py` with coupled shapes, 4 of 1,464 instances, at b24f900; `a_wide_join_is_forecast_and_can_be_interrupted` | The forecast counts the pairs, and a join looks for an interruption |
| A peer that held a stopped job's ledgers without their plan, of which every copy was lost, threw away the ledgers of a lesser plan that the others kept, and asked for them again for ever | sim: seeds 10018644 and 10223977 (`progress_kept`) | A greater plan is waited for only while a neighbour offers it |
| Two jobs that had to run apart after a death used one thread of that peer between them, for as long as both ran. The waiting job's queued work counted as enough for the free threads, and blocked the running job too | sim: seeds 10111742 and 10417950 (`recovery`) | The job whose turn it is fills the peer, and its workers stop together |
| `gridwise recover` never ended in a fleet with one founding lost and another well. The gateway answered its proposal with a rival for the second alone, and installed that first, which made the recovery begin again: 63 times | sim: seed 10318968 (`no_subtree_lost`) | A recovery goes on when a rival leaves it fewer epochs to take over from |
| Peers whose identities were not yet on their disks were made founders. A restart gave them new ones, so the quorum was gone with no disk lost. The first fix covered only disks that were known to be full, and its test passed without it | sim: seed 10417066 at 4015327, then 21027204, 21243078, 21252636, 21266155, 21512809, 21596776 and 21919957 (`no_subtree_lost`) | [Founders are those that answer a ping](keepers.md). sim: `a_peer_whose_identity_never_reached_its_disk_is_not_missed_after_a_blackout` |
| Five tests of proof fragments were wrong once presolve proved their hypercube: three failed, and two passed without a fragment to lose | End to end: `certificates`, `saves` | The same graph, with presolve and the stronger bounds off, so that it is searched as before: 757 nodes against 834 |
| The checker rejected a right answer. The LP drops an edge between two leaves at once, and presolve deleted it, but the checker applied leaves only with a dual, and none had been noted | The solver's fuzzer: seed 753214, 1 run in 102,000 | Leaves are noted with an empty dual that names the root |
| Only the founding peer's tickets carried the first keepers. After a blackout that came before any disk had the founding, a job with another peer's ticket was refused for good | sim: seeds 21297767 and 21575012 (`no_subtree_lost`) | A peer's tickets carry them until its own disk has the founding. sim: `a_ticket_from_any_peer_outlives_a_blackout_that_comes_before_the_founding_is_on_a_disk` |
| A restarted peer that got a neighbour's plan before it had read its own ledgers wrote a blank checkpoint over them. If the job stopped just then, it took the old read for what its disk held, and never mended it | sim: seeds 21654731 and 21776684 (`progress_kept`) | No checkpoint until the read is back. sim: `a_restarted_peer_reads_its_ledgers_before_it_writes_over_them` |
| A job's first claim was dropped if it overtook the news of the job, so one ticket at two peers still made two roots: in 3%, 6% and 44% of about 190 simulated trials each, with 3, 6 and 20 peers a site | sim: `a_ticket_that_reaches_two_peers_at_once_is_searched_from_one_root`, when a change reshuffled its runs | The claim is asked for again, and whoever sees a dispute tells the loser. That leaves 0%, 1% and 9%, which repeat a few nodes |
| A wiped site's second gateway fetched the history from abroad until the first had said that it was refilling, so a third of it crossed twice | sim: `catching_up_costs_what_is_missing`, when a change reshuffled its runs | It gives the first time to say so |
| The lab recorded a kill once the process had gone, which on a busy disk is up to 10 s after the signal. The peer seemed to fall silent, and its recovery seemed shorter | lab: `tessera-900-batch`, in every run | [It records the signal](overload.md#traces-that-fell-silent) |
| A presolve that killed every peer that loaded it was rescued in the dead peer's site again and again. It went through whole sites of 20, and was not set aside in 150 s for want of a third site's word | sim: `a_job_that_fails_everywhere_is_set_aside_and_the_others_go_on`, when a change reshuffled its runs | A peer whose site has failed at a presolve passes it to a site that has not |
| Two racers that were both pausing passed the presolve to and fro, thousands of times a second | sim: seed 730013747 | It stays with a peer whose racer is pausing. Two like cases were closed with it: peers with no memory left for it, and two challengers |
| A test was wrong: the solver's own presolve ignored the number of steps that was drawn for it, and 85 steps of a second passed for a stall | sim: seed 730012225 | It takes several of its steps at a time. The limits are unchanged |
| A draft outlived every copy of its file. A wiped peer fetches no plan without the file, so it never became ready | sim: seed 731041874 | A draft is offered only with its file |
| A later slice of presolve reused the number of a piece that had needed no proof, and the checker refused the certificate | `a_chain_of_rival_drafts_ends_in_a_certificate`, seed 74 | Every piece is in the outline |
| A job that old disks had set running again kept its better trees from its successor, which showed a dearer one until the first job ended | sim: `a_successor_gets_the_trees_of_a_job_that_old_disks_have_set_running_again` | Trees are handed on from a running job too |
| Under `--verify` a restart held the witnesses of its whole search, and a vertex cover took 2.2 GB in 30 s | `scripts/districts.py pairs 862 1` | A restart that outgrows its notes has lost. On a like map that took 1.5 GB to 0.27 |
| An altered export came back as a false `optimal`: its settings named it a search of a proof's gaps, so the workers took the plan that came with its file. Its owner could be any text | outside: `altered_exports`; end to end: `a_doctored_or_damaged_export_proves_nothing` | A restore takes only listed settings, and refuses such a record |
| A revoked machine's file could still seal an export, which came back as a false `optimal` | An attack by hand; end to end: `rounded_infeasible_and_certified_jobs_come_back_too` | [No export is believed](exports.md) unless an admin vouches for it |
| A test was wrong: the clients made one more side job just as the run ended, never sent it, and then missed its acknowledgement | lab: `roles-churn`, seed 621037333 (history: `jobs_end`) | The load has stopped before the wait for its jobs begins |
| A cursor that searched less than its task had its closed nodes refused, but its bounds still reached the ledger, and one was above the optimum | sim: `receipts`, seed 237 with that bug planted | A walk takes a bound only as far as there is a receipt for the node that it means |
| An altered export could name itself the gaps of a proof, and so bring a forged plan that ended in a false `optimal` | An attack from outside | Only a collector sets that mark |
| A test was wrong. A fleet's only peer searched for 50 s with a full disk and then lost power, and the 50 s that it did again counted against its recovery | sim: seed 31063852 (`recovery`) | As after a lost disk, only what a live peer holds at the calm counts as repeated, if the last live peer stopped with a full disk |
| Jobs' shares of the fleet swung with a period of 15 s, and a light job got too little | sim: `shares_follow_each_change_even_from_a_leaf_whose_clock_is_behind` | [Less of the gap is closed](priorities.md#who-moves) as a job nears its share |
| A revoked machine cancelled anyone's job through a wiped peer that heard it before the fleet | outside: `a_revoked_machine_waits_for_a_wipe`; end to end: `what_a_revoked_machine_tells_an_empty_disk_goes_no_further` | [Nobody listens to that peer, and it starts again](revocations.md#when-the-revoked-machine-speaks-first) |
| That fix closed the peer's API for the moment of its restart | end to end: `a_revoked_machine_gets_no_more_jobs_while_the_rest_run_on`, before it was merged | The socket is passed on, and clients wait in its backlog |
| A peer that woke from a pause still took itself for in touch, and served a user who had been revoked meanwhile | outside: `a_revoked_user_waits_at_a_frozen_peer`; end to end: `a_peer_that_wakes_serves_nobody_until_it_has_asked_the_fleet` | After a pause it first asks another site |
| A reader's unread downloads held all memory, even once the reader was revoked, so every new job failed | outside: `a_reader_that_does_not_read`; end to end: `unread_downloads_leave_room_for_jobs_and_other_users_and_end_with_their_credential` | Unsent replies have a share of the memory, and a connection ends with its credential |
| Strangers' unfinished requests took a peer to 83 MiB under `--memory 64M` | outside: `strangers_and_slow_uploads`; end to end: `strangers_with_unfinished_heads_leave_room_for_a_job` | The number of connections follows from the memory |
| An import of 100,000 towns at one place took over 40 s, and went on after its client had gone | An attack by hand; maps: `proposing_routes_stops_when_its_grant_is_withdrawn` | Twins stay out of the triangulation, which stops when nobody waits for it |
| A leaf that outlived all others kept its relay's last count of a job's holders, and spent a third of its time on forecasts and bounds for a fleet of 40 | sim: seed 32066721 at a5da9ec (`recovery`) | Only a leaf goes by that count. sim: `a_leaf_that_is_left_alone_stops_counting_the_dead_as_a_jobs_holders` |
| A test was wrong. Once seeds set priorities from -8 to 8, a job that had been given a 64th of the fleet missed a deadline that allows for a quarter | sim: 33377443 and ten more in 270,000 (`no_subtree_lost`). All end right, given the time | The deadline grows with the gap between the running jobs' priorities, past a gap of two, and at most 16 times |
| A test was wrong. A job that had pruned at a gap was resumed to its proof, and had to [search those nodes again](lower-bound.md#pruning-at-a-gap). They counted as repeated work | sim: seeds 33004429, 33637445, 33648250 and 33890442 at a2025d7 (`recovery`) | For a job with no gap, only an earlier visit at no gap makes a node a repeat. sim: `what_was_finished_within_a_gap_is_searched_again_only_for_a_proof` |
| A job with a gap dropped its workers' last reports when it stopped, so its successor repeated up to a beat of each | sim: `what_was_finished_within_a_gap_is_searched_again_only_for_a_proof` | They are stored as bounds, like the rest of its codes |
| A peer that had heard only a machine which was then revoked set all its records aside, the last copy of an acknowledged job among them | A separate check, on two and on three peers | It keeps jobs and trees, and forgets only their ends. End to end: `a_peer_that_doubts_all_that_it_heard_still_keeps_the_last_copy_of_a_job` |
| A test was wrong. The deadline goes by the ledger's nodes, but took them from replies, which a lone site refuses. The ledger held 5,653 of the 5,668 nodes expanded, and the deadline allowed for 250 | sim: seed 41199339 (`no_subtree_lost`) | At a lone site they are read from the peers |
| A test was wrong. By chance a client sent 14 cancels in a row for a job that it had never submitted, which took all of the minute | sim: seed 41457183 (`no_subtree_lost`) | It submits after eight |
| A disk's error lasted until a write succeeded. If the write that failed was no longer wanted, none came, so the peer was never again ready or fit to be a keeper, and a small fleet had no quorum for good | sim: seed 41727018 (`no_subtree_lost`) | After an error the roster is written once a beat |
| Torn disks lost every copy of a file, and two of three verdicts. When a retried submission brought the file back, a poll dropped the third keeper's `optimal`, which it could not yet verify, and showed `queued` | sim: seed 817902717 (`never_worse`) | The poll waits for the parse, and begins again. That helps only a peer that has heard from that keeper. sim: `a_verdict_that_outlives_every_copy_of_its_file_is_shown_when_the_file_returns` |
| A peer that was too small for a job, and was cut off for 630 s, set the job aside for the whole fleet | A trial by hand; sim: `small_peers_that_are_cut_off_for_long_do_not_end_a_job_that_others_work_on` | [Only a quorum sets a job aside](sick-peers.md#who-decides) |
| The lab counted 990 of 1,001 nodes. It read each peer's last counter, which is traced twice a second, and on a slow machine the job had ended just before the traces were copied. Submitted late on purpose, 2 runs of 5 showed it, and the workers' own lines added up to 1,001 in all | `a_fleet_that_the_lab_did_not_start_is_judged_by_its_fault_log`, seed 3596447782 | The report counts those lines too. lab: `nodes_after_a_traces_last_counter_are_counted` |
| A disk from one site started in another, so two machines of one site could acknowledge as two sites | An outside review | [The disk and the credential name their site](credentials.md#a-site-is-not-a-flag). End to end: `a_disk_and_a_machines_credential_stay_in_their_site` |
| Hung disks, and peers that could not be reached, stayed keepers and counted towards the margin | A trial by hand; sim: `tests::health` | [One detector, which counts completed writes](detector.md) |
| A lost site of five keepers kept its weight, so three more deaths stopped 37 machines of 60 | A trial by hand; sim: `majority`, `tests::health` | [Its weight moves](absent-keepers.md) |
| Under load on lossy links a handover did not end in half a minute | A trial by hand; sim: `sites_may_be_wiped_half_a_minute_apart_on_lossy_links_and_under_load` | [Any quorum will do for each job](keepers.md#wrong-guesses) |
| Two torn disks outvoted the one keeper with a verdict, while it was out of reach | sim: `damaged_disks_do_not_take_a_read_back_while_the_one_keeper_that_knows_better_is_out_of_reach` | A damaged disk is a lost one |
| For one beat after a restart a peer spoke the previous version, and so dropped a lower bound | sim: seeds 2969 and 4745, before the detector was merged (`never_worse`) | It leaves its own remembered entry out |
| Two halves of a fleet never met. Only a first gateway looked for lost members, and a new one had never heard of them | sim: `promises_hold_under_faults_when_peers_differ_in_memory`, seed 23 | Any peer calls a seed that it has lost |
| A test was wrong. The only peer with the memory ran a round's tiles for over a minute, and that counted as a stall | sim: seed 1359 (`no_subtree_lost`) | A tile counts as a node does. The deadline for the whole job is as before |
| A gateway that stopped hearing in the middle of a round of probes, or had just been cut off, dropped keepers that were well. The next blow left a majority and no quorum | sim: seeds 1326272, 1280816, 1282674 and 1125880 at cf45c5a (`majority`) | An absence counts only while the gateway hears a quorum. sim: `a_gateway_that_stops_hearing_in_the_middle_of_a_round_drops_nobody` |
| The new check of majorities was wrong. It blamed a calm fleet when a client came with a ticket of an earlier one, whose disks were all lost | sim: seed 1000494 and 17 more at cf45c5a (`majority`) | A fleet has a quorum only if it could answer for every ticket |
| A new run was wrong. Clients that rested 8 s through a long cut went on doing so, and missed a deadline that allows for 2 | sim: seed 1006736 at cf45c5a (`no_subtree_lost`) | They rest as usual once it is calm |
| Once a peer that is cut off served reads, one that woke from a pause took itself for cut off after 3 s, and served a user whom it had not yet asked about | end to end: `a_peer_that_wakes_serves_nobody_until_it_has_asked_the_fleet`, before it was merged | After a start or a pause it looks for the fleet for 7 s first |
| A refill took both peers far beyond `--memory`, and an idle fleet said "not now" for ever to a file that it could never take | An outside review | [Idle files have a share of the memory](memory.md#files-that-no-work-needs). End to end: `a_refill_keeps_both_peers_within_their_memory`, `an_idle_fleet_takes_a_file_or_refuses_it_for_good` |
| The new check of lower bounds was wrong. It also bound a fleet with peers of release 0.2, which the promise leaves out | lab: `rolling-upgrade` with that release, seed 3479645138 (`gap_never_grows`) | A history says which peers are old, and a bound binds from 10 s after the last |
| A queued presolve hopped from one idle peer to the next, and never began. It was never in a landed commit | sim: `a_job_that_fails_everywhere_is_set_aside_and_the_others_go_on` | A peer chooses what it will begin before it serves thieves |
| After 128 drafts a newer one won only by its hash, so a long root was no longer saved | Reading the code; sim: `the_three_hundredth_round_is_shared_like_the_first` | Drafts have a serial number |
| A test was wrong. The graph of `real-lasting` was proved before any crash's deadline, so the scenario could not fail | A slowdown that was planted in its record | [It is four times as large](weighing-nodes.md), and must still be running then |
| A revoked user cancelled a job at a peer that had just started. A wiped peer had queued a beat for it before learning the revocation, and that beat made it take itself for in touch | end to end: `a_revocation_survives_a_blackout_a_wipe_and_a_peer_that_missed_it`, once, on a loaded machine | A message that has waited since before a revocation is dropped. peer: `a_message_that_has_waited_since_before_a_revocation_is_no_news`, which fails without that. With 24 clients cancelling as the peer started, the job was cancelled in 14 of 30 trials without the fix, and in 0 of 30 with it |
| A test was wrong. `long-cut` asked a peer that is too small for the job to list its edges, which it never could | lab: `long-cut`, seed 2860650601 | That peer is killed before the closing reads. 0.2 fails `never_early` before then |
| The checker rejected a bound that was to be shown, which lost only that bound. A root that was taken up again was explained by the notes of its first run | `steiner/tests/differential.rs`: `streets_that_many_rims_cut`, seed 28, once, on three threads | Such a root is explained by its present notes. The cause was found by reading, and has no test of its own |


| A submission retried at a peer of another release made two jobs, since an id hashes the packed file and zstd's level had changed | lab: `upgrade-in-faults` with release 0.2, seed 685868490 (`one_job`) | The level is 3 again, and a test pins the packed bytes |
| The lab was wrong. Of two overlapping restarts, the second started a peer on a disk that the first had yet to leave | lab: `flapping`, seed 2101223169, on a loaded machine | A stop waits for the one before it |
| A resumed job showed a lower bound below the one that its predecessor had shown. A keeper that had yet to store the new job voted without the bound that it had inherited | sim: `never_worse`, seed 40726533 | Until it has stored a job, a keeper sends a higher bound with its verdict |
| The same, because a forgotten job showed a bound that no quorum had | sim: `never_worse`, seeds 40360563 and 40661047 | A forgotten job shows no bound |
| On two saturated cores, with a peer that was [built 17% slower](test-time.md), the keepers were not replaced in the 145 s after a site was wiped, and a second wipe took the quorum. Another scenario came back to 84%, and a third raised [the known false alarm](planted-optimum.md) | lab: `site-wiped` (1138302700), `old-disk` (2787516034) and `paused-site` (970037708) | The tests' peers are optimised as before. That does not mend [the late handover](absent-keepers.md) |
| With a gap, a merge that finished a node for one of its children passed the checker, and showed a false bound. The open child's receipt was blank, like that of a stored bound | sim: `a_merge_that_collapses_half_a_node`, seed 108, with the bug planted | An open node's receipt is for no node at all |
| Two peers with a free thread, and workers that had yet to stop, passed a presolve to and fro. Repeated messages multiplied that, and so did their answers to each other's old claims | sim: seed 40737295 | A peer that gives with a thread free waits 0.1 s to steal. What a loser is told provokes no answer |
| A peer that had moved never found the fleet. Its seed was one of some thirty remembered addresses, of which it called two at random | sim: seed 14603241 | A first gateway calls every silent seed |
| The keepers' weight moved late, a handover never ended under heavy loss, and slow disks refused every read | sim: `majority`; lab: `large-turnover`, `sites-wiped-in-turn`, `site-wiped` | [Absent keepers](absent-keepers.md#whose-clock-it-is), and [slow disks](store.md#slow-disks) |
