# In sites of 3, 3 and 1, four machines of seven may be no quorum

Class 4. Cannot be fixed.

**Seen.** Two machines of site B and the one of site C die at once. Site A and B1 are most machines, in two sites, and refuse.

**Cause.** Sites weigh the same, and these have four ninths of the weight.

**Fix.** There is none that keeps promise 4, which also says that a step that leaves over half of the weight needs no operator. B2, B3 and C1 have five ninths, so they must answer if the other four die.
Cut those three off from the four. Each side sees just what it would see if the other had died. If both answered, neither would hear of the other's trees, and an answer could go back.
So one side must refuse, and the promise of a majority is made only for sites of one size.

If the three go one at a time, 15 s apart, the fleet follows. The lone keeper of a small site even loses its weight at once, since [that costs no majority anything](majority-returns-into-a-loss.md).

**Tried.** On paper: let a quorum be any majority of the machines that spans two sites, or all but one site. Any two of those meet, and these four would answer. But the fleet would then refuse if site A and one machine of B died together, which it outlives today.

**Test.** `four_machines_of_seven_answer_in_sites_of_three_three_and_one`, in `sim/src/tests/majorities.rs`, is expected to fail. `quorums_meet_and_span_two_sites_however_uneven_the_sites_are`, in `protocol/src/base/epoch.rs`, shows that no two quorums are apart.

**Cost.** None.
