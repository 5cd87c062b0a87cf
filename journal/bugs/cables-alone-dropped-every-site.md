# Beside a plan's cables alone, `compare` said that every site was dropped

Class 1. Fixed. Found by the outside test of clients and connectors.

**Seen.** Against its own `cables.geojson`, a plan had dropped all its sites, and its fees and its forgone revenue had fallen to 0.

**Cause.** The comparison took sites that were not known for sites that were not served.

**Fix.** If either file has no sites, only cables are compared, and it says so. A cost that is only that of cables is no spend, and is not subtracted from one with fees or revenues.

**Test.** `cables_alone_drop_no_site_and_save_no_fee` in `crates/maps/tests/imports/handed_back.rs`.

**Cost.** None.
