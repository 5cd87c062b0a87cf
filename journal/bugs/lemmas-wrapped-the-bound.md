# Uses of a lemma wrapped the checker's bound

Class 1. Fixed.

**Seen.** The outside test of the new rule for [lemmas](../lemmas.md) forged a certificate for 17,391 where the optimum is 16,392, within half an hour of the rule. It was never released.
Another of 6.6 KB made the checker hold 2 GB.

**Cause.** Each lemma could double the last, up to a limit of 2^90. We had counted the uses of a lemma, but not that the tolls then add up what it takes over all vertices.
So 2^23 uses on 2^14 vertices passed 2^127. And each of 64 lemmas could hold a copy of every reduced cost.

**Fix.** The limit is 2^70, which is less than one price can take from an arc. So the old argument holds again: an overflow would take 2^47 steps.
All lemmas together change at most eight reduced costs for each arc, and cases lie 24 deep, not 32 (`proof/src/search/cases.rs`).

**Cost.** None measured. A piece's searches are merged only until their lemmas have four times its arcs.

**Test.** `lemmas_are_few_and_small_and_hold_for_the_whole_node`, in `proof/src/search/tests.rs`.
