# A variant of a variant said what was no longer so

Class 5. Fixed.

**Seen.** An optimal answer had the note "No plan can exist". After a change along roads, a rounded revenue stayed rounded, and the note of it was gone.

**Cause.** Only a variant's first note was replaced, and the legend had only the rounded revenue.

**Fix.** All that a variant says of itself is taken out and worked out anew (`variant/notes.rs`). The legend keeps a rounded revenue as it was stated, and a variant starts from that. An import's note on towns with `serve` 0 now speaks of the import, and so stays true.

**Test.** The chains of random changes in `crates/maps/tests/imports/chains.rs` check the note at each step. `a_variant_keeps_a_revenue_as_it_was_stated` is in `crates/maps/tests/imports/variants.rs`. The first case had a revenue of `50.004` in a CSV, which was for a while [refused as unsure](../reading-sheets.md). `a_revenue_has_three_decimals_where_the_whole_sheet_speaks_for_the_point` in `crates/maps/tests/imports/sheets.rs` shows that it is read.

**Cost.** None.
