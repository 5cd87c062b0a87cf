# A bare majority refuses if the machine of one of its keepers has just rebooted

Class 4. Cannot be fixed.

**Seen.** It is what remains of [the restarted keeper](a-restarted-keeper-made-no-bare-majority.md). Four machines of nine die within a second or two of another's return from a reboot. The five wait for one more keeper, or for `recover`. Searches go on, and nothing is lost.
A new pod counts as a reboot, and so does the first start after an upgrade from before 0.5. [An empty disk is no help](a-blackout-and-a-wipe-need-an-operator.md): three machines that lose their power and one disk wait too.

**Cause.** A rebooted disk may be a snapshot.

**Why no fix exists.** c1 is cut off, a1 reboots, and b1 falls silent. Either b1 is dead and nothing happened, or a1 and b1 acknowledged something and a snapshot has rolled a1 back.
Nothing of a1 but its disk outlives the reboot, so a1 and c1 see the same bytes in both. To answer in the first is to take an answer back in the second, and that is the worse.
It would not help to record an absence in an epoch, since the second story can come after it. Only hardware that counts, and cannot be rolled back, could tell them apart.

**Test.** `any_minority_may_die_just_as_the_machines_of_another_reboot`, in `sim/src/tests/majorities.rs`, is expected to fail.
