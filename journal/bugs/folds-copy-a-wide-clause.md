# A forged certificate can make the checker copy a wide clause at each edit

Class 4. Open.

**Seen.** By the outside test of the fixes to growth. On a file in which one site has drops to 20,000 dead ends, a certificate of 227 bytes takes `check` 9 s, and one of 827 was ended after 15 s. 0.4 has the same rule. No false claim passes.

**Cause.** `fold` may split a clause in two, and moves every clause of its dead end. So memory grows with the edits times the drops, and time with the square of the edits times the drops.

**Fix.** None yet. A limit on the members would refuse honest certificates, since [the solver of 0.4 folds so too](a-site-with-many-drops-stood-still.md). Nested clauses would have to share their members.

**Test.** `dead_ends_that_are_folded_leave_no_copies_of_a_wide_clause`, an expected failure.
