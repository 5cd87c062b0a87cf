# On slow disks, a wiped site refused for just over 15 s

Class 5. Fixed.

**Seen.** In `slow-disks` of the check of the promises, at 68ab4473 with seed 485748212 (P20). Each sync took 0.8 s. A site of three was wiped and restarted, and one of its peers refused a client for 16.1 s. Another client was served there after 13 s. Nothing was lost.
On the same seed e34d2d61 held, but its keepers changed just as late, so it is probably not new.

**Cause.** A chain of syncs, as far as the record shows. That peer took 5 s to open its empty disk. The first change of keepers ended at 9 s, with two of the three still missing, and a second at 13.6 s. A read then took 4 s. The fleet used a third of a core, on cores that other fleets kept busy.

**Fix.** An empty disk is opened with two syncs, where it took five. And [a poll that has read goes on through a change of keepers](../asking-a-quorum.md).
These are the seconds from the restart until every client that the check times was served, on that seed, and at the worse of its two wipes. Each run shared its core with a build.

| Release 0.3 | 68ab4473 | Now |
|---|---|---|
| 9.2, 9.0 | 16.1 | 7.0, 7.2, 7.0 |

Of those seven, three go to opening the disk. The keepers still change twice, and are done after 11 s, but no client waits for that.

**Test.** `a_read_that_is_over_outlasts_any_change_of_keepers_but_a_recovery` holds the second fix. `a_site_that_is_wiped_on_slow_disks_soon_answers_beside_other_clients` plays the scene in the simulator, and demands the 15 s.
It was not run on the code from before the fixes.

**Cost.** None.
