# A blank `serve` beside ones was a yes

Class 1. Fixed. Found by the outside test of files.

**Seen.** All sites were served, though only some were marked.

**Cause.** Each row was judged alone.

**Fix.** A column with a yes, blanks and no no is refused. See [the design](../reading-files.md).

**Test.** `a_blank_beside_ones_is_no_yes` in `crates/maps/tests/imports/statuses.rs`.

**Cost.** The blanks must be filled in.
