# A tile of blanks escaped an answer

Class 1. Fixed. Found by an outside test of imports.

**Seen.** A file whose `zone` was blank throughout was served whole under `--serve zone=North`, with no question: 3,030 for 1,020. `--built` and `--dig` did the same. In one file, those rows are left out.
So it was with no answer: a tile with a blank `built` or `serve` counted whole, beside one with only yeses.

**Cause.** A census has only the cells that are filled in, so nothing was held against that file.

**Fix.** Each reader tells the ledger which headings its layer declares. One that has no value is a column of blanks (`read/kinds/blanks.rs`), and is asked about as a tile with only other values is.
A blank `built` is asked about if another file's tells its cables apart, and `serve` is judged over all files. A blank status of a line is ordinary, as in one file.

A file that does not have the heading at all is still another list, and the answer is not for it.

**Test.** `a_tile_whose_column_is_blank_does_not_escape_the_answer`, in seven forms, and `nor_does_a_tile_of_cable_or_of_marks`, in `crates/maps/tests/imports/splits.rs`.

**Cost.** One more question, and a pass over a layer that lacks a column which an answer names.
