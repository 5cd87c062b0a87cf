# Parquet's logical types were not read

Class 1. Fixed.

**Seen.** The outside test of formats found that cable due in 2034 was free if its dates were in nanoseconds, that a column's own system was passed over, and that a whole DECIMAL gained a point. UUIDs became `(binary data)`. LZ4, Brotli, native encodings, a column `geom`, PROJJSON with no code and pandas's index were refused (class 5).

**Cause.** The library's rows know only the older, converted types, and only the key `geo` was consulted.

**Fix.** `read/gis/geoparquet/` converts each value by its logical type, within records, lists and maps too. PROJJSON is turned into the well-known text that a `.prj` has. A layer's ids lose a `.0`, as a sheet's do.

**Not chosen.** The library's Arrow reader, which brings six more crates for the five types that the rows lack.

**Cost.** Brotli and a second LZ4 are linked.

**Test.** `crates/maps/tests/imports/parquet.rs`.
