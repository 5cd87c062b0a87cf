# A site in two files lost its terms, or counted twice

Class 1. Fixed.

**Seen.** The outside test of formats found four forms. `protect` was lost if only the second file had it, and so was an exchange's `required`. Sites with the ids 1, 2 and so on counted twice. An exchange that was among the sites by name also paid a fee. A later test found that such a site lost its `capacity`.

**Cause.** Sites were matched and merged by a list of terms that was kept by hand. An id that equalled its row's number was taken for no id.

**Fix.** `import/gathered.rs` matches by id, then by place, name and terms, and then by name, and knows whether an id was read. The merge names every field of a site, so a new term cannot be forgotten. Two stated values are refused. Features that two files number from 1 are also matched by place. Where those numbers are in a column, such a match is refused: merging them was built, and an outside test lost the shops of a second list.

**Not chosen.** Refusing nameless sites at one place with other terms. Homes and shops are often two such lists, so they stay two, with a warning.

**Cost.** Named sites with no id that differ in their terms are now refused, and were counted twice.

**Test.** `crates/maps/tests/imports/splits.rs` holds random splits against the whole.
