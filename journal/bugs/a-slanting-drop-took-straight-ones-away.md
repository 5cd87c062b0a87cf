# A drop round the end of a river took a site's straight drops away

Class 1. Fixed.

**Seen.** On a random map the "optimal" plan cost 5,768, where a brute-force model found 2,469, as an earlier build had. A drop of 19 m slanted round the end of a forbidden river, and a straight one of 131 m was not offered.
So a shorter river could raise the optimum.

**Cause.** Slanting drops came with [another fix](dense-far-bank-hides-the-road.md). Such a drop counted as the site's shortest, and none may be 100 m longer than that. It also took one of the site's three places.

**Fix.** If one of a site's drops slants round a barrier, `roads/drops.rs` searches again without such drops, and the site gets both sets. Imports and variants share that code.
A drop that passes an avoided area still counts as any other does.

**Test.** `a_drop_round_a_rivers_end_takes_no_straight_one_away` in `crates/maps/tests/imports/more.rs`.

**Cost.** A second search for such a site, and up to twice as many drops.
