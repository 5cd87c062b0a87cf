# The promise of throughput left out presolve, which is all of a real map's solve

Class 5. Fixed.

**Seen.** By the listing of the promises. Release 0.4 had added the exception.

**Cause.** A planner's successor [began the root's LP and its endgame again](deaths-keep-a-map-from-ending.md), so it was busy, but with no new work.

**Fix.** [A draft carries the root](../paused-roots.md), and the exception is gone. These are single runs of three one-thread peers on a busy machine, whose planner was killed after 30 s and started again.

| Millions of units of work a second | Before | After the death |
|---|---|---|
| Aachen with duct, revenues and a reach of 120 m, on two cores | 994, from 10 s on | 1,058, from 10 to 30 s. The root was resumed after 1 s |
| Utrecht with a reach of 50 m, on one core | 313, from 10 s on | 463, from 30 to 70 s. The first turn ended after 10 to 20 s |

Work is counted as a turn ends, and one of Utrecht's took about half a minute, so that row is rough. An earlier run of it, beside a build, was too uneven to judge.

A later single run of Utrecht, with a test build on two cores, tells new work from repeated work. The planner was killed for good after 80 s, in a search for trees after the LP's seventh round. Its last draft was 27 s old.

| Seconds from the death | | Millions of units a second |
|---|---|---|
| -62 to -13 | Rounds 1 to 7 | 172 |
| 0 to 7 | Another peer rescues the job and resumes the root | |
| 7 to 45 | It repeats rounds 5 to 7, and ends that search | |
| 45 to 61 | New work, from round 8 on | 178 |
| 61 to 77 | New work, through round 10 | 316 |

**Test.** steiner: `a_root_that_is_taken_over_halfway_keeps_nine_tenths_of_its_pace`, for the work being new. sim: `a_planners_death_or_pause_costs_a_draft_and_a_second_however_long_it_has_run`, for the wait.
The lab still does not judge a real map's root.
