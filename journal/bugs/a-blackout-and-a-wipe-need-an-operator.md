# A blackout that also costs one disk of three, or one site's disks of two, needs an operator

Class 4. Cannot be fixed.

**Seen.** By three fault tests of the simulator, and then by an outside test on real peers. All machines lose their power, and one of three comes back empty. The fleet refuses until an operator runs `recover`, which keeps all that the other disks hold. Release 0.4 answered by itself.
By the same rule a fleet of any size waits if it is restored from copies but for one empty keeper.

It is the keepers that count, and not the machines. The promises' check met it on nine peers, in `upgrade-in-faults` with seed 504227931. They were upgraded a few at a time, so those of 0.4 took the others for dead, and made the sites' keepers 1, 3 and 2.
Site a's was wiped, and the upgrade left the rest no heirs. They refused for 75 s, until its old disk came back, and lost nothing.
Those six keepers could be sealed. But by the logs a change to 1, 3 and 1 was pending, and any pending epoch may have been installed. Played by themselves on real peers, 1, 3 and 2 answer, and 1, 3 and 1 need `recover`.

**Cause.** It is the price of [not taking an empty machine for a keeper](a-stranger-at-a-moved-keepers-address.md) where one old disk could then decide.

**Why no fix exists.** c1 loses its power first, and a snapshot is made of b1. a1 and b1 acknowledge a cancel, and lose theirs. a1's disk goes into a machine that is cut off, a1 gets an empty one, and b1 is rolled back.
The three see just what they see after a blackout and a wipe. On real peers 0.4 showed that job as running again. Now they refuse, and show it as cancelled once the cut heals, with no operator. An answer that goes back is worse than a need for an operator.

With keepers 1, 3 and 1 the scene is the same. The two sole keepers are a quorum, so the whole of site b may have missed the cancel, and the machines that are no keepers know nothing.

**Tried.** Without the rule for empty disks the nine answer by themselves, and take that cancel back. On paper, four narrower rules. That scene gets past each: to answer if all have rebooted, if the two disks agree, if the empty disk is in the same machine as the old one, or after a wait.

**Test.** These are expected to fail, with their faults as they always were: `a_stopped_job_whose_file_is_lost_everywhere_still_has_its_progress_stored`, `a_lost_job_is_still_named_after_the_records_that_have_its_floors_are_torn_too` and `a_machine_that_has_searched_on_alone_goes_only_once_another_disk_has_that_work`.
`three_machines_that_lose_their_power_and_a_disk_ask_for_a_recovery_which_loses_nothing` passes.
Beside it in `sim/src/tests/recoveries.rs` are the nine: `nor_if_one_of_them_has_only_one` is expected to fail, and `two_sole_keepers_may_have_acknowledged_what_a_whole_site_has_missed` shows why.
`a_blackout_may_cost_a_site_if_each_of_the_others_has_two_keepers`, in `answers/seal.rs`, holds the limit for all 125 shapes.
