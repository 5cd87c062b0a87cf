# A plan as a Shapefile was taken for one from 0.3

Class 5. Fixed. Found by the outside test of the fixes to plans, before any release had it.

**Seen.** A new plan's cables, saved as a Shapefile, were refused where the tariffs had a rent or a fee. As a GeoPackage they were read.

**Cause.** A plan from 0.3 is known by its lack of `premises_beyond`, and a Shapefile keeps ten letters of a heading.

**Fix.** `premises_b` counts too.

**Test.** `a_plan_with_a_shapefiles_short_headings_is_not_taken_for_one_from_0_3` in `crates/maps/tests/imports/laws/quarters.rs`.

**Cost.** None.
