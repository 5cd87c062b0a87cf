# A forged certificate can make the checker copy a wide clause at each edit

Class 4. Open.

**Seen.** By the outside test of the fixes to growth. On a file in which one site has drops to 20,000 dead ends, a certificate of 227 bytes takes `check` 9 s, and one of 827 was ended after 15 s. 0.4 has the same rule. No false claim passes.

**Cause.** `fold` may split a clause in two, and moves every clause of its dead end. So memory grows with the edits times the drops, and time with the square of the edits times the drops.

**Fix.** None yet. These were weighed, and none was built:

- *A limit on the members* would refuse honest certificates, since [the solver of 0.4 folds so too](a-site-with-many-drops-stood-still.md). It charged every fold the same work, so only its user's patience bounds them.
  Today's solver may copy 4,096 members at an edit, and a limit that allows for that takes only a factor of five from this forgery.
- *Bytes for each copy* can be asked only of a new format, and a forger would write the old one.
- *Clauses that share their members* would stop this forgery. But `Shorten` can take members from some copies and not from others, and every rule that reads a vertex's clauses would have to change.

**Tried.** To find a limit that no certificate of 0.4 reaches. There is none in proportion to the file: on a town of 7,600 edges, where one site has drops to 450 dead ends, 0.4 wrote an honest certificate in 142 s.
`check` passes it in 5.3 s, where with 100 dead ends it takes 0.04 s. So only shared members can mend this.

**Test.** `dead_ends_that_are_folded_leave_no_copies_of_a_wide_clause`, an expected failure.
