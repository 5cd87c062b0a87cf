# A ban by line took more than was named

Class 1. Fixed.

**Seen.** Banning a drop also cut 3 cm of its street, and was proved to cost 16,484.55 where 2.18 is right. Bans also took a neighbour's drop on the same line, and a road that left at a sharp angle. Found by the outside test of bills, curves and variants.

**Cause.** Any edge of which half was within 10 cm of the line was taken.

**Fix.** A plan's cable is found by its very points. Another line is taken with it only if it lies on it for longer than a junction explains, and another site's drop is not. `ID@` before a line or a place tells apart two drops with one course, and the page sends it.

**Test.** `a_banned_drop_leaves_its_street_whole` and `a_banned_drop_leaves_the_neighbours_that_lies_on_it` and `two_drops_on_one_line_are_told_apart_by_their_sites` in `crates/maps/tests/imports/laws/changes.rs`. A first version also spared the site's own new drop where a part of its built one was banned, which the fuzzer caught.

**Cost.** None.
