# A stray quote took a site, and a sheet that was cut short was read as whole

Class 1. Fixed.

**Seen.** Where rows left out their last cells, an open quote took in the next row. A file that ended inside a longitude moved that site, and took its revenue.

**Cause.** An open quote was known only by how many cells it seemed to hold. Nothing looked at the end of the file.

**Fix.** Each record's own text is checked: a quote must close, and one that spans lines must close at the end of its cell. A last row that has fewer cells than others and no line ending is refused.

**Test.** `a_sheet_that_splits_a_number_or_hides_a_row_or_is_cut_short_is_refused` in `crates/maps/tests/imports/readers.rs`.

**Cost.** A sheet that was typed with a short last row needs its line ending. A cut inside the last cell of a full row cannot be seen by any reader.
