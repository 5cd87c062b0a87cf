# A long leg of a file in metres was taken to be straight in degrees

Class 1. Fixed.

**Seen.** The outside test of proofs drew a reserve of 40 by 10 km in EPSG:3067, and a road 20 m inside it was dug. A side road that ended on a straight of 2.4 km was not joined to it.

**Cause.** Only vertices were reprojected. A line that is straight in degrees lies L² tan(latitude) / 8R beside the drawn one: 27 cm for 2.4 km in Lapland, and 75 m for 40 km.

**Fix.** `read/gis/edges.rs` splits each leg of each layer in its own system, until it strays by under a centimetre. The great circles of a GeoParquet are followed in the same way. The new vertices do not count where copies of a road are compared, as they did at first.

**Not chosen.** Halving. Two straights that cross at their middles would each get a vertex there, and a bridge would become a junction. Legs are split at the golden section, from their lesser end.

**Cost.** Two more projections for each leg of over 90 m, and a vertex about every 500 m of a straight. A file that would gain over two million vertices, and one for each that it has, is refused.

**Test.** `crates/maps/tests/imports/long_legs.rs`.
