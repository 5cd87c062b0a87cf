# A large site's gateway can stand in for a keeper, so that the keepers change once more

Class 5. Fixed.

**Seen.** `a_large_site_that_looks_small_for_a_while_changes_its_keepers_once` fails on draws 302, and on 8 of the draws 400 to 499. A site of 18 loses two keepers, and its keepers change again when those return. No answer is wrong.

**Cause.** On draws 302 the two were replaced half a second apart, and the first by the site's gateway. That gave way once the site was large again. No other newcomer had been asked in that round of pings, since the dead keepers still looked like candidates when it began. A gateway always asks itself.
`choose` in `answers/succession.rs` puts gateways last, but fills every seat from those who have answered. It is what is left of [a site that changed its keepers twice](a-returning-site-changed-its-keepers-twice.md).

**Fix.** A peer of a large site's upper half is a newcomer only if it is among that site's five candidates. It is once too few leaves are well.

**Test.** `so_it_does_whenever_they_are_lost`, in `sim/src/tests/starved.rs`. It loses the two at six other moments, and one of those showed it on each of 25 sets of draws.

**Cost.** Such a seat is filled one round of pings later, as the other sites' gateways would have filled it.
