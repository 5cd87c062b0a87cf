# Two coordinate systems were still misplaced, and those on a sphere were refused

Class 1. Fixed.

**Seen.** Belgrade in EPSG:4805 was 302 m off. Chicago in EPSG:9311, as Esri's text, was 2.5 km off. EPSG:2163, which had imported rightly, was refused.

**Cause.** Outside Austria, EPSG puts the meridian of 4805 14" east of Ferro. The table of PROJ strings has the shift that goes with that, but Ferro itself. Esri's text for 9311 leaves out that it is drawn on a sphere. And a sphere was taken for an old datum whose place is not known.

**Fix.** `gis/crs/definition.rs` gives that shift its meridian, and knows 9311 by its name. Longitudes and latitudes are put on a sphere as they are, as every GIS does.

**Test.** `projected_coordinates_land_within_a_few_metres` in `crates/maps/tests/imports/formats.rs`.

**Cost.** None.

**Tried.** To let the other datums with no known shift pass, where all layers share one. The costs would be right, but the plan is written in WGS 84, and would lie up to hundreds of metres from where the cable must go. They stay refused. `--crs` with a PROJ string imports them, on the user's word.
