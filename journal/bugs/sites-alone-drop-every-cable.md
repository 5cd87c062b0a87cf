# Beside a plan's sites alone, `compare` says that every cable is dropped

Class 1. Open. Found by the outside test of clients and connectors.

**Seen.** Against its own `sites.geojson`, a plan has dropped all its metres. The difference is called unproved.

**Cause.** The table takes cables that are not known for cables that are not laid, as it [did sites](cables-alone-dropped-every-site.md).

**Fix.** None was tried. `Drawing::is_one_layer` tells such a file from a plan with no cable, so its amounts could be left blank.

**Test.** `sites_alone_drop_no_cable` in `crates/maps/tests/imports/handed_back.rs`, as an expected failure.

**Cost.** None.
