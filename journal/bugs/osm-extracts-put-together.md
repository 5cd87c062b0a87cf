# Two extracts in one file had each shared building twice, and a way in both its versions

Class 1. Fixed.

**Seen.** Extracts that were put together gave two sites and two drops for a building that both had. A deleted road was used if the file had history and did not require that feature. So were ways that are `demolished`, `dismantled` or `removed`.

**Cause.** Nothing looked for an id that came twice.

**Fix.** An element that comes again as it was counts once. A way or a node that comes again otherwise fails the import. Those three words need a tariff, as `razed` does.

**Test.** `extracts_that_were_put_together_have_each_building_once_and_no_way_in_two_versions` in `crates/maps/tests/imports/formats.rs`.

**Cost.** 16 bytes and a hash for each way that is read.
