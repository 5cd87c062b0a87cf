# A decimal mark was taken against the evidence, or with none

Class 1. Fixed. Found by the outside test of files.

**Seen.** `--decimal-mark comma` made 7071 of `7.071` beside `9.5`. The text `41.200` in a layer was 41.2.

**Cause.** The flag came before the column, and every layer was taken to have points.

**Fix.** The column comes first. A layer's text suggests nothing. A flag that one file needs, where another suggests the other mark, is refused unless it names its file. See [the design](../reading-files.md).

**Test.** `a_columns_own_decimal_mark_beats_the_flag` in `crates/maps/tests/imports/conventions.rs`, and `a_layers_text_shows_no_decimal_mark` in `crates/maps/tests/imports/conventions.rs`.

**Cost.** A layer whose amounts are text, with three decimals and no others, needs the flag.
