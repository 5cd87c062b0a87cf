# `OLT` or `POP` under `source` passed for an origin

Class 1. Fixed. Found by the outside test of the readers' fixes.

**Seen.** The plan had no exchange with `OLT` and blanks in a file that has `osm_id`, or with `POP`, `home` and `shop`. Buildings from `google` or `microsoft` were refused.

**Cause.** A column was taken for origins unless its shape spoke against that, and in a publisher's file whatever its shape.

**Fix.** It now takes a sign to pass the column over (`read/exchanges.rs`): one word on all sites, numbers as codes, no word that is rare, or a word that is a known origin.
So a gap in that list costs a flag, and the exception for publishers is gone. A carrier's word for an exchange is refused even among origins. [An unknown one is not](a-mark-passes-for-an-origin.md).

**Test.** `a_mark_that_looks_like_an_origin_loses_no_exchange` and `known_origins_need_no_flag` in `crates/maps/tests/imports/spellings.rs`.

**Cost.** Three or more origins need `--column source=none` if none is known and one is rare. The buildings of six real extracts, with up to 48 origins, need none.
