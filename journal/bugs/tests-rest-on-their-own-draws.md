# Simulator tests passed only on their own random draws

Class 5. Fixed.

**Seen.** Any change to the protocol changes the order of the simulator's draws. With ten other sets, nine runs of its tests had a failure, so every fix tripped a test that had nothing to do with it.

**Cause.** Each was traced on 24 to 250 sets of draws. Those that other pages do not have:

| Test | Failed | Why |
|---|---|---|
| `what_was_finished_within_a_gap_…` | 1 of 120 | The system's fault: [a tree that is found at the stop](a-tree-found-at-the-stop-is-dropped.md) |
| `jobs_share_the_fleet_by_their_weights` | 1 of 24 | It held each first minute on nine peers to 0.08. The nearest that nine come to sevenths is off by 0.05, the first job keeps too much for up to 20 s, and chance adds 0.03 |
| `a_cut_that_heals_before_work_runs_short_…` | 2 of 24 | Runs take 61.5 s, or up to 70 if a side does run short. The true mean is 63.0 s, and the mean of twelve strays by 0.45, against a limit of 63.5 |
| `old_disks_do_not_bring_a_replaced_plan_back` | 4 of 24 | No plan came back. One time in three it killed the challenger, whose successor needs 30 to 40 s, and it waited 35 |
| `a_dead_challenger_has_a_successor` | 0 of 250 | It takes 23 to 35 s of its 40. It is unchanged |
| `an_idle_fleet_rescues_a_dead_thiefs_work_…` | 2 of 21 | Work that nobody saw claimed is rescued only after the 1.5 s that a first claim is given. Such a run takes up to 2.55 s, against a limit of 2.5 |
| `a_ticket_that_reaches_two_peers_at_once_…` | 23 of 100 | The system's fault. A first claim overtook the news of its job, and when it was repeated nobody told the rival to yield |
| Two tests of a job that fails everywhere | 1 of 24 | The peer died of loading the file before it had stored it. The job was never acknowledged, and no client sent it again |
| `what_was_finished_within_a_gap_…` again | 1 of 120 | The system's fault: [a roll call took a fresh gift for an orphan](a-roll-call-rescues-a-fresh-gift.md) |
| `a_long_presolve_gets_racers_…` | 2 of 40 | The system's fault: [racers were drawn among peers that never race](racers-drawn-among-relays.md) |
| `a_blackout_within_a_round_…` | 6 of 40 | Its blackout took no time, so messages from before it arrived after it. They called tiles finished whose results were on no disk, and the holder ran those alone. With a second of darkness, 100 runs took 35 to 39 s of the 45 |
| `a_challenger_that_never_wins_…` | 6 of 201 | Runs take 244 s, against a limit of 250. The challenger's share follows the high end of a forecast, and where that was too high they took up to 270. The design allows 300. The mean of eight was 240 to 247 on 100 sets |
| `a_merge_that_collapses_half_a_node` | Draws 210 and 224 | The planted bug collapsed the root, the ledger refused that, and the job was searched again, as the test means it to be. A checkpoint in between held less than the one before, which `saved` took for a fault of the disk's |
| `an_easy_job_passes_a_fresh_batch_…` | 6 of 100 | The system's fault, and still open: [the smallest job pays for another's turn](the-smallest-job-pays-for-anothers-turn.md) |
| `peers_of_many_threads_steal_…` | 1 of 100 | The mean of six runs is 6.5 s, but strays from 6.1 to 7.6, against a limit of 7.5 |

**Fix.** [The replacements](../replaced-tests.md#tests-that-rested-on-their-draws). `GRIDWISE_TEST_DRAWS=N` plays the tests on the Nth other set of draws.

**Test.** Those, on other draws.

**Later.** Draws 101 to 110 were chosen beforehand. They found [a peer that is left alone at the start](a-gateway-is-left-alone-at-the-start.md), which had also failed draws 42, and [an easy job that waits](an-easy-job-waits-two-seconds.md).
The test of a solution's second copy was wrong, and so were [those of the rarer flaws](rare-flaws-rested-on-lucky-seeds.md). Draws 103 failed one more, over [a keeper's long votes](a-keeper-sends-long-votes-after-a-blackout.md). On other draws the five races must end as usual, and are not held to their transcripts.

**Cost.** About 20 s more of one core in the simulator's tests.

**Tried.** For the shares, the old limit on 14 peers, which do divide into sevenths: the lightest job then has 0.26 of the first minute if it comes first. A single minute after 20 s of settling still failed 1 of 48.
On the product code of e34d2d61, nine of the ten pass. Draws 103 failed one test, for [a bug that has since been fixed](a-keeper-sends-long-votes-after-a-blackout.md).

**The last count.** Ten sets in a row do **not** pass. These are the simulator's unit tests, and for 301 to 310 also `tests/flaws.rs`. Every set that was played to its end is here.

| Product code | Pass | Fail, each one test |
|---|---|---|
| 6c85a7a4 | 201, 202, 204, 205 | 203: the long votes, since fixed |
| f9940ccc | | 206: [a new leaf](a-new-leaf-waits-for-a-checkpoint.md), fixed. 207: the challenger's test, replaced |
| 4ffe5e8c | 208, 209, 221 | 210: the collapsed node's test, replaced. 220, 222: [the smallest job](the-smallest-job-pays-for-anothers-turn.md), open |
| c684b9de | 211, 223, 225 to 228 | 224: as 210 |
| 68ab4473 | 301, 303 to 306, 308 | 302: [a gateway as keeper](a-gateway-stands-in-for-a-keeper.md). 307: [many small peers](many-small-peers-try-a-large-job.md). 309, 310: [a stream](a-stream-falls-just-short-of-its-share.md). All three are open |
