# `what-if` undid an edit by hand, and counted that in a proved difference

Class 1. Fixed.

**Seen.** A revenue was changed in a variant's file. It still "costs 1610 more than q, and that is proved", though a part of that came from the edit. Along roads a new tariff, reach or site is made from the legend, so it would put back whatever was edited. A site with a `=` in its id could not be moved.

**Cause.** Nothing tied the legend to the graph below it.

**Fix.** An import of roads, and each variant, has a digest of its graph in a `#stamp` line. A variant that no longer fits it has no ancestors. A change that would undo an edit is refused, and bans and forced routes still work. A plan takes its sites' terms from the graph.

**Test.** `an_edit_by_hand_is_not_undone_and_is_no_part_of_a_proved_difference` and `a_site_whose_id_has_an_equals_sign_is_moved` in `crates/maps/tests/imports/variants.rs`.

**Cost.** One more pass over the file for each plan. A file without that line is [imported again to see](a-change-of-rules-was-a-proved-saving.md).
