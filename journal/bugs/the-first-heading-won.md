# The first heading that matched won, whatever it held

Class 1. Fixed. Found by the outside test of files.

**Seen.** Row numbers under `X` were paired with `northing`. A `TOWN` beat a `UPRN` as the id. A blank `serve` hid `bsl_flag`.

**Cause.** Each cell looked its column up by itself, in a list of headings.

**Fix.** Columns are bound once for each file, and printed. Axes count in pairs, a `town` that repeats is no id, and two places that differ are refused. See [the design](../reading-files.md).

**Test.** `axes_count_in_pairs_and_two_places_are_refused` in `crates/maps/tests/imports/bindings.rs`, and `where_sites_lie_is_not_their_id` in `crates/maps/tests/imports/bindings.rs`, and `a_blank_column_hides_no_other` in `crates/maps/tests/imports/bindings.rs`.

**Cost.** A sheet with two different places needs `--column`. Sites whose `town` repeats now go by their rows' numbers.
