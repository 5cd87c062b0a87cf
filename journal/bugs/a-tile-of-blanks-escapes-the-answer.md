# A tile of blanks escapes an answer

Class 1. Open.

**Seen.** In an outside test of imports, a file whose `zone` was blank throughout was served whole under `--serve zone=North`, with no question: 3,030 for 1,020. `--built` does the same. In one file, those rows are left out.

**Cause.** A column with no value is in no census, so the answer is not held against that file. Nothing has been built yet. The readers drop blank cells and nulls, so each must first hand its headings to the sieve. Such a file should be asked about, as one with only other values is.

**Remedy.** Leave that file out, or merge the files.

**Test.** `a_tile_whose_column_is_blank_does_not_escape_the_answer` in `crates/maps/tests/imports/splits.rs`.
