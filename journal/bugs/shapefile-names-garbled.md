# A Shapefile's names were read as Windows-1252 without a word

Class 1. Fixed.

**Seen.** Łódź became £ódŸ if the `.dbf` itself named its code page, or the `.cpg` said `ANSI 1250`.

**Cause.** Any name that the library did not know fell back on a guess, and the table's language byte was never read.

**Fix.** `gis/code_page.rs` takes the `.cpg` in the web's spellings and in ESRI's, then UTF-8 if the text is that, and then the language byte. A code page that is not known is refused if the text needs it. A guess, and letters that are lost, are noted in the answer.

**Test.** `a_shapefiles_code_page_is_read_wherever_it_is_named_and_a_guess_is_noted` in `crates/maps/tests/imports/readers.rs`.

**Cost.** One more dependency, `yore`, for the code pages of DOS.
