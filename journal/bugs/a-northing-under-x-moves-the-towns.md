# A northing under `X` moves the towns

Class 1. Open. Found by the outside test of the readers' fixes.

**Seen.** Surveyors in Poland and Germany call the northing `X`. Two such towns in EPSG:25832, 100 km apart, land in the Indian Ocean, 75 km apart. `import` prints the first one's place. `--column x=Y --column y=X` gives the right plan.

**Cause.** `x` is always to the east, and with no layer beside the towns nothing shows that they are misplaced.

**Why it is open.** In Poland's EPSG:2180 both readings lie within the country, so no rule finds every case. Holding the places against the system's area of use would find this one, but `proj-core` gives such areas only for operations and grids. No fix was built.

**Test.** `a_northing_under_x_does_not_move_the_towns` in `crates/maps/tests/imports/doubts.rs`, an expected failure.
