# Origins or kinds of cable that are all unknown words needed a flag

Class 5. Fixed. Found by the outside test of the readers' fixes.

**Seen.** Buildings whose `source` is `Vertrieb` or `Begehung` are refused without `--column source=none`, and so are `SIM`, `OSM` and `IBGE`. Cables that are `ilmassa` or `vedessä` under `asennus` are refused without `--column status=none`. 0.4 read them.

**Fix.** Under `source` only a yes marks an exchange, so origins need no flag in any language, and a 1 among them is read. Kinds of cable are [asked about once](../asking-once.md), in English as in any other language.

**Test.** `an_origin_marks_no_exchange_and_needs_no_flag` and `a_yes_marks_an_exchange_whatever_else_is_under_source` in `crates/maps/tests/imports/spellings.rs`.
