# Beside a plan's sites alone, `compare` said that every cable was dropped

Class 1. Fixed. Found by the outside test of clients and connectors.

**Seen.** Against its own `sites.geojson`, a plan had dropped all its metres. If a GIS had saved that layer again, it also cost only its fees.

**Cause.** The table took cables that are not known for cables that are not laid, as it [did sites](cables-alone-dropped-every-site.md).

**Fix.** A file with no cable, where some site has a route or a share of cable, is sites alone. Only sites are then compared, the total is blank, and the JSON says `sites_alone`. Without the plan's head such a file has no cost. A plan that needs no cable still drops them all.

**Test.** `sites_alone_drop_no_cable` in `crates/maps/tests/imports/handed_back.rs`.

**Cost.** None.
