# An empty machine at a moved keeper's address was taken for that keeper, wiped

Class 2. Fixed.

**Seen.** In the simulator. a1 and b1 acknowledge a cancel that c1 misses. a1 restarts at another address, cut off from the rest, and a new machine takes its old one. A snapshot rolls b1 back. The new machine, b1 and c1 then show the job as running. A backup that was copied back did the same.

**Cause.** A seal holds if every keeper is heard, or an empty disk has its place. So it passed over a1, the one holder that was left.

**Fix.** An empty disk stands for a keeper only if the disks that are heard outvote any one snapshot without it (`may_pass_over_a_move` in `answers/seal.rs`). So one wiped disk and one old one take nothing back either, with no move at all.

We had held this to be impossible, since the three see the same bytes if a1 was wiped and b1 merely restarted. But that only makes it a choice, and an answer that goes back is worse than a need for an operator. [Heirs](../heirs.md) spare the operator where b1's machine has stayed up.

**Test.** `an_empty_machine_at_the_address_of_a_holder_that_has_moved_does_not_stand_for_it`, with a snapshot and with a copy. `three_machines_that_lose_their_power_and_a_disk_ask_for_a_recovery_which_loses_nothing` holds the cost. Three tests that demand an answer in that scene are [expected to fail](a-blackout-and-a-wipe-need-an-operator.md).

**Cost.** A fleet needs `recover` if disks are wiped while the rest, with no keeper to spare, reboot or are restored. That is so for one disk of two or three machines, and for a whole site of two. Three sites of two or more still outlive a blackout and a wiped site by themselves.
