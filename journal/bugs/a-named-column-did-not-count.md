# A column that the user named did not count

Class 1. Fixed. Found by the outside test of files.

**Seen.** With `--column cost=length_m`, edges still cost their `reverse_cost`. A named tag of OpenStreetMap's buildings did nothing. Under a title, named columns were not found, and named ids kept pandas' `.0`.

**Cause.** Naming was a renaming, which ran after some readers and before others.

**Fix.** The names are part of the binding, and of the search for the headings. A named cost has only its own `reverse_` column. See [the design](../reading-files.md).

**Test.** `a_named_cost_has_only_its_own_way_back` in `crates/maps/tests/imports/bindings.rs`, and `a_tag_of_buildings_counts_only_if_it_is_named` in `crates/maps/tests/imports/bindings.rs`, and `a_named_column_is_read_as_the_usual_one_is` in `crates/maps/tests/imports/bindings.rs`.

**Cost.** None.
