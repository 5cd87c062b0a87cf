# Cable called `New` beside `Existing` was free

Class 1. Fixed. Found by the outside test of the readers' fixes.

**Seen.** With `Existing` and `New` under `type`, or `en service` and `en étude` under `état`, all cable was free. So was a KML's folder `New build` beside `Existing`, and a path whose whole description was `Planned`.

**Cause.** Outside a column of statuses only the words for unbuilt were looked for, and never in a remark.

**Fix.** Where a column or a folder plainly calls some cable built, the rest is asked about. So is a remark that is a status and nothing else.

**Test.** `cable_that_is_set_apart_from_built_cable_is_asked_about` in `crates/maps/tests/imports/doubts.rs`.

**Cost.** A folder `Backbone` beside `Existing` must be named, as `FILE:Existing,Backbone`.
