# Unread columns travelled with the job

Class 3. Fixed. It is a leak.

**Seen.** A sheet's `email` was in the instance, which every peer stores and every reader may fetch, and in the plan, which goes to contractors. Every column of the roads was in the instance too, and every column of existing cable in both.

**Cause.** `import` copied what it did not read, so that a plan could be joined to its sources.

**Fix.** One sieve, `maps/import/kept.rs`, which runs before anything is written. A site keeps the columns that were read. A road or a cable keeps those that were read, that a tariff asks for or that name it, and OpenStreetMap's words for what it is like, such as `surface`. `--keep` adds others. Roads from an .osm.pbf are public, and keep all. Towns and routes never had other columns.

**What else had to change.** `what-if --tariff paved:no=5` would have held for every road once `paved` was gone, since a blank is a no. It is refused, and names `--keep`.

**Not chosen.** Keeping any column with few values. A single contractor's address is such a column.

**Test.** `crates/maps/tests/imports/kept.rs`.
