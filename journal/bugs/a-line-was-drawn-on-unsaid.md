# A line was drawn on to its town without a word

Class 5. Fixed. Found by the outside test of clients and connectors.

**Seen.** An existing cable from town 1 to town 2 ended 3.2 km short. The rest was free, and no note said so.

**Cause.** That join was not counted.

**Fix.** The answer's notes count such lines, with their gaps.

**Test.** `a_line_that_is_drawn_on_to_its_town_is_counted` in `crates/maps/tests/imports/pasted.rs`.

**Cost.** None.
