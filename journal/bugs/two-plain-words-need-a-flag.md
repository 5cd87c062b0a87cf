# Two origins, or two kinds of cable, need a flag

Class 5. Open. Found by the outside test of the readers' fixes.

**Seen.** Buildings whose `source` is `google` or `microsoft` are refused without `--column source=none`. Named cables that are `aérien` or `souterrain` are refused without `--column status=none`. 0.4 read both. Origins are refused too if one is a yes in some language, as in `SIM`, `OSM` and `IBGE`.

**Cause.** They have the shape of [an unknown yes and no](an-unknown-mark-loses-an-exchange.md), and of [an unknown status](a-status-in-an-unknown-language-is-built.md).

**Fix.** None yet. To read them would bring those wrong plans back.

**Test.** `two_origins_or_two_kinds_of_cable_need_no_flag` in `crates/maps/tests/imports/spellings.rs`, an expected failure.
