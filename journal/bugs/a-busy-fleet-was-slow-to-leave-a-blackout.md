# A busy fleet took twice as long as 0.4 to leave a blackout

Class 5. Fixed. Found by the control of the reproducer `a-remembered-seed-is-not-dialled`, which no longer formed on a busy machine.

**Seen.** 30 peers on one core lose power, and a client at each submits until it is served. In some blackouts nobody was served for 20 to 45 s.

**Cause.** There were two.

- A submission that waited for a quorum put its refusal into words at every event. Since 8c095e2c, which advises `recover` only once no quorum lives, that means trying a whole seal.
  It took over a quarter of the core during the very handover that the submission waited for, and grows with the fleet.
- A gateway proposed the next keepers as soon as a quorum of the disks had booted. The seal then waited for the others, but the proposal still named their dead boots.
  So the new keepers were a bare quorum, and a second handover had to compete with all the submissions. 0.4 does that too. We think that it shows more now because peers take longer to boot.

**Fix.** A ticket waits as other requests do, and its refusal is worded once. And 3 of the 5 s that a seal gives to late keepers now pass before the proposal, unless all have come (`answers/upkeep.rs`).

These are seconds until the last client was served, in release builds that ran side by side on a busy machine.

| Build | Blackouts | Least | Median | Most |
|---|---|---|---|---|
| 0.4 | 6 | 15 | 17 | 29 |
| Neither mend | 6 | 27 | 32 | 49 |
| The first alone, in an earlier run | 9 | 23 | 34 | 50 |
| Both | 9 | 21 | 23 | 26 |

Our first guess was wrong: three changes after bb87ea8d, to readiness, shares and recovery. That build is as slow.
What is left over 0.4 is spread thinly, with the most in the disk's thread and the boot. [A starved fleet can still take over 15 s](starved-peers-refuse-for-too-long.md).

The first form of the wait began again after each round that found nothing to propose. Eight of 20,000 fresh seeds then had no handover at all: a quorum's word of a moved keeper lapsed every 2.5 s. The wait now runs on through such rounds.

**Test.** Seeds 9400101168, 9400108977 and 9400109508 in `sim/tests/seeds.rs`, and `a_submission_that_waits_for_a_quorum_costs_little_until_it_is_refused` and the test after it, in `sim/src/tests/starved.rs`.
Twenty waiting submissions added 74% to the fleet's allocations, and now add 16%. The test allows a third. Its first draft allowed a tenth, which was a guess from before the mend.

**Cost.** While a keeper stays away after a blackout, the seal has 1 to 2 s to hear the others before it may pass over that one, where it had 5. It needs the same disks as before.
