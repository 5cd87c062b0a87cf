# The table in a placemark's description was hidden, or lost letters

Class 1. Fixed. Found by the outside test of files.

**Seen.** One item of `ExtendedData` hid a table with `status` `planned`. `M&uuml;hle` became `M hle`. While mending that, a table on its side, and the rows after a bare `<`, were found to be lost too.

**Cause.** The table was only a fallback, and an unknown entity became a space.

**Fix.** Both are read, and data wins. The XML library resolves HTML's entities, and an unknown one stays as written. See [the design](../reading-files.md).

**Test.** `a_descriptions_table_is_read_whole_and_beside_other_data` in `crates/maps/tests/imports/accounts.rs`, and `a_descriptions_table_may_lie_on_its_side_or_hold_any_sign` in `crates/maps/tests/imports/accounts.rs`.

**Cost.** None.
