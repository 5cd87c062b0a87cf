# A later spelling of yes beat the first row

Class 1. Fixed. Found by the outside test of the clients' fixes.

**Seen.** For a road with `true`, a row for `true` beat one for `yes` above it. 0.4 was right.

**Cause.** [The rule for 1.1 and 1.10](code-1-10-got-the-price-of-1-1.md) took in words too.

**Fix.** It is only for numbers, and a last `.0` makes no other code.

**Test.** `only_a_codes_spelling_changes_which_row_holds` in `crates/maps/tests/imports/spellings.rs`.

**Cost.** None.
