# `POP Mairie` under `source` passed for an origin

Class 1. Fixed. Found by the outside test of the readers' fixes.

**Seen.** The plan had no exchange with `POP Mairie` or `County hub` on one site, or with `keskus` where all others have `manual`.

**Cause.** [Any known origin](a-mark-passed-for-an-origin.md) passed the whole column over, and a town hall was one.

**Fix.** An authority is an origin only on many sites, or in a publisher's file, and never beside a word such as `POP` (`read/exchanges.rs`). One rare word beside a single origin is refused, unless the file is a publisher's.
[Among several origins it still passes](a-mark-passes-for-an-origin.md).

**Test.** `a_mark_beside_one_origin_or_at_a_town_hall_loses_no_exchange` in `crates/maps/tests/imports/spellings.rs`.

**Cost.** Two origins need `--column source=none` if the rarer is unknown.
