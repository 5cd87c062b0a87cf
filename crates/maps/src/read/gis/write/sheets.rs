//! A layer as CSV, or as a workbook.

use super::columns::Columns;
use super::layer::{Row, Table};
use super::types::Type;
use crate::parallel::in_chunks;
use crate::read::gis::attributes::unquoted;
use rust_xlsxwriter::{DocProperties, ExcelDateTime, Format, Workbook, XlsxError};
use std::io::{self, Write};

/// With the headings. Any others go on in a further one.
const MOST_ROWS_OF_WORKSHEET: usize = 1 << 20;
/// A spreadsheet's number holds no more.
const MOST_DIGITS: usize = 15;

pub fn csv(layer: &dyn Table, mut out: impl Write) -> io::Result<()> {
    fn records(all: impl Iterator<Item = impl Iterator<Item = String>>) -> io::Result<Vec<u8>> {
        let mut text = csv::Writer::from_writer(Vec::new());
        all.map(|cells| cells.map(defuse_formula)).try_for_each(|cells| text.write_record(cells))?;
        text.into_inner().map_err(csv::IntoInnerError::into_error)
    }
    let columns = Columns::of(layer);
    out.write_all(&records([columns.headings.iter().cloned()].into_iter())?)?;
    let cells = |row: &Row| {
        Vec::from_iter(
            columns.cells(row).into_iter().map(|cell| unquoted(&cell.unwrap_or_default()).into_owned()),
        )
        .into_iter()
    };
    layer.try_each(&mut |rows| {
        in_chunks(rows, |rows| records(rows.iter().map(cells))).try_for_each(|text| out.write_all(&text?))
    })?;
    out.flush()
}

/// A spreadsheet would run a name that starts like a formula. Where the decimal mark is a comma it splits at semicolons and
/// heeds none of our quotes, so each part of a cell may be one of its own.
pub(crate) fn defuse_formula(cell: String) -> String {
    if cell.parse::<f64>().is_ok() {
        return cell;
    }
    let defuse = |part: &str| {
        let is_formula = part.trim_start_matches([' ', '"']).starts_with(['=', '+', '-', '@']);
        if is_formula { format!("'{part}") } else { part.to_owned() }
    };
    let guard = if cell.starts_with(['\t', '\r']) { "'" } else { "" };
    [guard.to_owned()].into_iter().chain(cell.split_inclusive([';', '\t', '\r', '\n']).map(defuse)).collect()
}

/// Its text is never run as a formula. A whole number that is too long for a spreadsheet is text too.
pub fn xlsx(layer: &dyn Table, out: impl Write) -> io::Result<()> {
    workbook(layer, MOST_ROWS_OF_WORKSHEET - 1, out)
}

fn workbook(layer: &dyn Table, rows_a_sheet: usize, mut out: impl Write) -> io::Result<()> {
    let mut rows = Vec::new();
    layer.each(&mut |some| rows.extend(some.iter().map(|own| Row::plain(own.fields.clone()))));
    let build = || {
        let (columns, mut book) = (Columns::of(layer), Workbook::new());
        // The same plan always gives the same bytes.
        let made = ExcelDateTime::from_ymd(2000, 1, 1)?;
        book.set_properties(&DocProperties::new().set_creation_datetime(&made));
        let mut pages = rows.chunks(rows_a_sheet);
        for (rows, page) in [pages.next().unwrap_or_default()].into_iter().chain(pages).zip(1..) {
            let name = layer.outline().name;
            let name = if page == 1 { name.into() } else { format!("{name} {page}") };
            let sheet = book.add_worksheet().set_name(name)?.set_freeze_panes(1, 0)?;
            sheet.write_row_with_format(0, 0, &columns.headings, &Format::new().set_bold())?;
            for (row, number) in rows.iter().zip(1..) {
                for (json, column) in columns.cells(row).into_iter().zip(0..) {
                    let Some(json) = json else { continue };
                    match (Type::of(&json), json.parse::<f64>()) {
                        (Type::Boolean, _) => sheet.write_boolean(number, column, json == "true")?,
                        (kind, Ok(value)) if kind == Type::Real || json.len() <= MOST_DIGITS => {
                            sheet.write_number(number, column, value)?
                        }
                        _ => sheet.write_string(number, column, unquoted(&json))?,
                    };
                }
            }
            sheet.autofit();
        }
        book.save_to_buffer()
    };
    out.write_all(&build().map_err(|error: XlsxError| io::Error::other(error.to_string()))?)
}

#[test]
fn rows_that_one_worksheet_cannot_hold_go_on_in_another() {
    use calamine::Reader;
    let row = |own: usize| Row::plain(crate::read::gis::Fields::default().with("n", own));
    let (rows, mut file) = (Vec::from_iter((0..5).map(row)), Vec::new());
    workbook(&super::layer::Layer { name: "cables", shape: None, columns: &["n"], rows }, 3, &mut file)
        .unwrap();
    let sheets = calamine::Xlsx::new(io::Cursor::new(file)).unwrap().worksheets();
    let heights = Vec::from_iter(sheets.iter().map(|(name, cells)| (name.as_str(), cells.height())));
    assert_eq!(heights, [("cables", 4), ("cables 2", 3)]);
}
