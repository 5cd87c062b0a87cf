# Published schemas were misread, with no finding

Class 1. Fixed. Found by an outside test with national formats.

**Seen.** Each of these plans was `optimal`.

| File | Misreading | Cost, and the right one |
|---|---|---|
| GraceTHD | A route that is yet to be built was free | 20 for 1,020 |
| TIGER/Line, BD TOPO | Streams, railways, boundaries and ferries were dug | 2,020 for 4,020 |
| OS Open Roads | A forbidden motorway was dug, and a drop led into a tunnel | 2,020 for 4,020 |
| OS Highways | A flyover was joined to the road below | 700 for 2,500 |
| The BAG | Buildings that are gone were served | 2,030 for 120 |
| G-NAF | An alias paid a second fee, and a retired address was dug to | 4,030 for 1,120 |
| GDAL's `multipolygons` | Forests were sites | 1,770 for 120 |
| Open Buildings | Drops ran to the middles | 2,040 for 1,940 |

osmium's buildings, each written as a line and as an area, were refused.

**Cause.** A column that no list named was passed over.

**Fix.** These schemas are described, and [any other layer is asked about](../asking-once.md). Ends are joined by their levels or nodes where a file has them (`roads/junctions.rs`).

**Test.** `crates/maps/tests/imports/published.rs` and `questions.rs`.
