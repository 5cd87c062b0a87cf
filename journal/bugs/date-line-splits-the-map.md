# The date line split a map

Class 1. Fixed.

**Seen.** On Taveuni a road that was cut at 180 degrees was two islands, an area to avoid was ignored, and a plan added 10 km to itself.

**Cause.** Longitudes were subtracted as plain numbers, and the index left out what crossed.

**Fix.** `earth.rs` takes every difference the short way round, and the index searches both sides. Positions stay from -180 to 180, so no file changes, and roads need no longer be cut there.

**Test.** `roads_that_are_cut_at_the_date_line_are_joined` in `crates/maps/tests/imports/places.rs`. `a_map_costs_the_same_at_each_place_on_earth` in `crates/maps/tests/imports/properties.rs`.

**Cost.** A GIS may draw a cable that crosses the line the long way round.
