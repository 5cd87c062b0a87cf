//! What pandas adds to a sheet that it has read and written, taken out again.

use super::cells::Value;

use super::rows::Sheet;
use crate::parallel::retain;
use rayon::prelude::*;

/// How it writes a blank, if it is not left so. `NA` and `None` may be names, or mean nought.
const BLANKS: [&str; 4] = ["NaN", "nan", "<NA>", "NaT"];

fn is_whole(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|digit| digit.is_ascii_digit())
}

/// One blank in a column of whole numbers makes floats of them all.
pub fn without_zero(id: &str) -> Option<&str> {
    id.strip_suffix(".0").or(id.strip_suffix(",0")).filter(|whole| is_whole(whole.trim_start_matches('-')))
}

pub fn undo(sheet: &mut Sheet) {
    for heading in sheet.headings.iter_mut().filter(|heading| heading.starts_with("unnamed: ")) {
        heading.clear();
    }
    let cells = sheet.rows.par_iter_mut().flat_map_iter(|row| &mut row.cells);
    cells.filter(|cell| BLANKS.contains(&cell.text.trim())).for_each(|cell| *cell = Value::default());

    // Each pass puts the rows' numbers in front. Under a title, that of the headings is among them.
    let is_index = |&column: &usize| {
        let heading = &sheet.headings[column];
        (heading.is_empty() || (is_whole(heading) && sheet.heading_row > 1))
            && sheet.rows.iter().map(|row| row.text(column)).all(|text| text.is_empty() || is_whole(text))
    };
    for column in 0..(0..sheet.headings.len()).take_while(is_index).count() {
        sheet.headings[column].clear();
        sheet
            .rows
            .iter_mut()
            .filter_map(|row| row.cells.get_mut(column))
            .for_each(|cell| *cell = Value::default());
    }
    retain(&mut sheet.rows, |row| row.filled() > 0);
}
