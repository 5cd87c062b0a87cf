# An unknown mark under `source` may still pass for an origin

Class 1. Open. Found by the outside test of the readers' fixes.

**Seen.** The plan has no exchange with `OLT` and blanks in a file that has `osm_id`, or with `POP`, `home` and `shop`. `import` and the answer say that there is none.

**Cause.** But for their words, these are the same as `Bing` and blanks in an export of OpenStreetMap, and as three origins.

**Fix.** None yet. [The column's shape](an-unknown-mark-loses-an-exchange.md) cannot tell them apart, and to refuse them refuses those ordinary files too.

**Test.** `a_mark_that_looks_like_an_origin_loses_no_exchange` in `crates/maps/tests/imports/spellings.rs`, an expected failure.
