# Ways of an extract were left out with no finding, and deleted ones were used

Class 1. Fixed.

**Seen.** A way with `highway=abandoned` was neither used nor reported, although a tariff priced it. Its twin is `osm-history-uses-deleted-roads`: in a file with history, the plan ran along a deleted road. Buildings that are points had been mended already.

**Cause.** The reader filtered five values itself, passed over ways with under two nodes, and skipped the file's header.

**Fix.** The reader hands on every way. An unbuilt one is used if a tariff names it, and is otherwise a finding. A file that requires any feature beyond the plain two is refused.

**Test.** `a_way_that_is_not_built_is_counted_or_used_and_history_is_refused` in `crates/maps/tests/imports/formats.rs`.

**Cost.** None.
