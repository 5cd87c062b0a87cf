# An unknown yes under `source`, beside blanks or a no, marked no exchange

Class 1. Fixed. Found by the outside test of clients.

**Seen.** With `checked` and blanks there, the plan had no exchange. The reverse happened too: data whose origin is `SIM` was all exchanges, since that is yes in Portuguese. The origins `01` and `02` were refused.

**Cause.** Many layers say under `source` where their data is from, and only lists of words told the two apart.

**Fix.** The column's shape decides where its words do not (`read/exchanges.rs`). Two words, or words on a few sites and blanks on the rest, may be marks, and are refused unless the file's publisher defines the column.
`--column source=none` settles that. A column that the user names holds marks. `sim` is a yes only beside a no.
Three or more words, and exports of OpenStreetMap, [were mended later](a-mark-passed-for-an-origin.md).

**Test.** `an_unknown_mark_loses_no_exchange` and `an_origin_marks_no_exchange` in `crates/maps/tests/imports/spellings.rs`.

**Cost.** A file with just two origins, or with `Bing` on a few sites and no ids of OpenStreetMap, needs that flag.
