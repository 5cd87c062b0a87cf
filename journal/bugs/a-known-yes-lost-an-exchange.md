# A known yes under `source` marked no exchange

Class 1. Fixed. Found by the outside test of the readers' fixes.

**Seen.** `VERDADEIRO` or `sim` beside blanks gave no exchange in a file with `osm_id`, and nor did `sim`, `nao` and `talvez` in any file. Elsewhere Excel's `PRAWDA` beside blanks was refused.

**Cause.** [The rule for unknown marks](an-unknown-mark-loses-an-exchange.md) took nine words for yes as unknown, because one of them is also an origin.

**Fix.** The other eight mark exchanges again. `sim` on some sites, with no word for no, is refused in every file.

**Test.** `a_known_yes_loses_no_exchange` in `crates/maps/tests/imports/spellings.rs`.

**Cost.** A file with `SIM` among its origins needs `--column source=none`.
