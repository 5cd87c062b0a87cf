# numpy's first heading was lost

Class 1. Fixed. Found by the outside test of clients.

**Seen.** Under `# revenue,lat,lon`, no revenue was read.

**Cause.** `savetxt` writes the headings as a comment.

**Fix.** The mark is dropped if what follows is a column that is read, and that the sheet lacks.

**Test.** `numpys_mark_is_no_part_of_the_first_heading` in `crates/maps/tests/imports/spellings.rs`.

**Cost.** None.
