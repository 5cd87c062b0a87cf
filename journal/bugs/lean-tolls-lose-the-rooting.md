# A map with no exchange was not rooted once its tolls were lean, and its proof stalled

Class 5. Fixed.

**Seen.** `lauf-revenue` is proved in 7 s on one thread. One stray edge of 10^12, which no plan can use, made its tolls lean. It then had a gap of 1.8% after 150 s, as it has after 15 s with `--without rooting`. No bound was false, and no release had lean tolls.

**Cause.** Rooting needs a witness that the hub has one edge to its places: between any two, a way round that is cheaper than the hub's toll. The lean toll was `D`, and the way between two islands costs `2D`. The solver found no witness, and went on without a word.

**Fix.** The hub keeps its ample toll of `4(F + D)`, and the sites' lean one is `5(F + D)`.

**Test.** `lean_tolls_leave_a_plan_with_no_root_its_witness_for_rooting`.

**Cost.** With no exchange, lean tolls only halve the offset, so [fewer premises fit](a-million-revenues-were-refused.md). To have both, the checker would have to know from the file that the hub hangs once, as it knows the leaves.
