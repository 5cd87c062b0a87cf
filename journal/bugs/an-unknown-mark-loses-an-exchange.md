# An unknown word under `source` marks no exchange

Class 1. Open. Found by the outside test of clients.

**Seen.** With `checked` and blanks there, the plan has no exchange. `import` and the answer say so. The reverse happens too: data whose origin is `SIM` is all exchanges, since that is yes in Portuguese.

**Cause.** Many layers say under `source` where their data is from.

**Fix.** None yet. To refuse a column of one word and blanks would refuse ordinary exports of OpenStreetMap, which have `Bing` and blanks.

**Test.** `an_unknown_mark_loses_no_exchange` and `an_origin_called_sim_marks_no_exchange` in `crates/maps/tests/imports/spellings.rs`, both expected failures.
