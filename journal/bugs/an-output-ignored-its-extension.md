# An output ignored its extension

Class 5. Fixed.

**Seen.** `--bill x.xlsx` wrote CSV, and `--gpkg x.shp` a GeoPackage.

**Fix.** Each flag for a table writes .xlsx too. A name with the ending of any other format is refused as the flags are parsed (`cli/formats.rs`). An unknown ending, or none, promises nothing and passes.

**Test.** `an_output_is_what_its_name_says` in `crates/cli/tests/end_to_end/writing.rs`.
