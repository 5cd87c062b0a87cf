# A northing under `X` moves the towns

Class 1. Fixed. Found by the outside test of the readers' fixes.

**Seen.** Surveyors in Poland and Germany call the northing `X`. Two such towns in EPSG:25832, 100 km apart, land in the Indian Ocean, 75 km apart. `import` prints the first one's place. `--column x=Y --column y=X` gives the right plan.

**Cause.** `x` is always to the east, and with no layer beside the towns nothing shows that they are misplaced.

**Fix.** A grid is used only where it is true to scale, and within the region of its datum (`read/gis/crs/axes.rs`). That needs no table of areas, which `proj-core` lacks.
Towns that fit only when swapped are refused, with both places and the flags for each. So are towns that fit both ways, if EPSG puts that grid's north first, as in Poland.
Where both fit and the grid puts east first, as in Britain, or is given with no code, `x` is the easting. Drawn routes, an `easting` or a named column leave no doubt.

**Cost.** A sheet of towns with `x,y` in Poland's EPSG:2180 needs `--column x=x` even if `x` is to the east. So do most in the grids of Austria, Romania, Latvia and Singapore, and in some of Japan, Korea and Colombia.

**Test.** `a_northing_under_x_does_not_move_the_towns`, for seven grids, and `an_easting_under_x_is_not_asked_about`, in `crates/maps/tests/imports/doubts.rs`.

**Tried.** With half a per cent as the limit for a tie, Frankfurt in EPSG:3035 was asked about. It is a tenth.
