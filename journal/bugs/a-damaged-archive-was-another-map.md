# A zipped Shapefile with a flipped bit was imported as another map

Class 1. Fixed.

**Seen.** Of 700 single flips in one archive, 8 gave another optimum, such as 554 or 800 for 700, with no word. A GeoPackage that was cut short in its last page had features with no shape, which among roads are only findings.

**Cause.** The reader took just as many bytes as a member says that it has. The library compares the checksum in the read after that, which never came. SQLite fills up a short last page with zeros.

**Fix.** The reader asks for one byte more. A GeoPackage must be as long as its pages.

**Test.** `no_flipped_bit_of_a_zipped_shapefile_makes_another_plan` and `a_geopackage_that_is_cut_short_in_its_last_page_is_refused`, in `crates/maps/tests/imports/readers.rs`.

**Cost.** None.
