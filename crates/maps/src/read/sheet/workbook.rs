//! One sheet of an .xlsx file.

use super::cells::{NOT_WORKED_OUT, Value};
use super::hidden;
use super::rows::Sheet;
use crate::error::first_few;
use crate::read::choice;
use crate::{Budget, ImportError};
use calamine::{DataRef, Dimensions, Reader, Xlsx};
use std::io::{Cursor, Read};
use std::panic::{AssertUnwindSafe, catch_unwind};

/// What the library takes for each byte of the archive's list, and of its members.
const GROWTH: usize = 16;
/// Real workbooks unpack to about ten times their size.
const MOST_GROWTH: u64 = 200;
const BYTES_PER_CELL: usize = 100;
const BYTES_PER_ROW: usize = 500;
/// Up to here a float holds every whole number.
const MOST_WHOLE: f64 = (1u64 << f64::MANTISSA_DIGITS) as f64;
const PLACEHOLDERS: &[&str] = &["", "0", "false"];

type Workbook<'a> = Xlsx<Cursor<&'a [u8]>>;

type Fault = Box<dyn std::error::Error>;

pub fn is_one(bytes: &[u8], budget: &Budget) -> Result<bool, ImportError> {
    budget.borrow(GROWTH * bytes.len())?;
    Ok(zip::ZipArchive::new(Cursor::new(bytes)).is_ok_and(|mut all| all.by_name("xl/workbook.xml").is_ok()))
}

pub fn read(
    bytes: &[u8],
    asked: Option<&str>,
    table: &mut Sheet,
    budget: &Budget,
) -> Result<(), ImportError> {
    let file = table.file;
    let read = || {
        budget.spend(GROWTH * (bytes.len() + unpacked_size(bytes)?))?;
        let mut workbook = Xlsx::new(Cursor::new(bytes))?;
        let sheet = choose(&mut workbook, asked, table)?;
        table.name = Some(sheet.clone());
        let awaits = match awaits_calculation(bytes)? {
            Some(awaits) => awaits,
            None => !has_a_result(&mut workbook, &sheet, budget)?,
        };
        fill(&mut workbook, &sheet, awaits, table, budget)?;
        table.take_headings()?;
        name_hidden_rows(bytes, &sheet, table);
        workbook
            .merge_cells_by_sheet_name(&sheet)?
            .into_iter()
            .try_for_each(|range| spread(range, table, budget))
    };
    let outcome = catch_unwind(AssertUnwindSafe(read)).unwrap_or_else(|_| Err("the file is damaged".into()));
    outcome.map_err(|fault| ImportError::in_file(file, fault))
}

/// A filter may be a choice of rows, or only a view that was left on. They count, as in a CSV that is saved from it.
fn name_hidden_rows(bytes: &[u8], sheet: &str, table: &Sheet) {
    let Ok(hidden) = hidden::rows(bytes, sheet) else {
        return table.account.say("all its rows are read, even if it hides some");
    };
    let rows = table.rows.iter().filter(|row| hidden.binary_search(&row.number).is_ok());
    let rows = first_few(rows.map(|row| row.number.to_string()));
    if !rows.is_empty() {
        table.account.warn(format!("these rows are hidden, and are read too: {rows}"));
    }
}

/// Measured, since an archive may lie about it.
fn unpacked_size(bytes: &[u8]) -> Result<usize, Fault> {
    let (mut archive, most) = (zip::ZipArchive::new(Cursor::new(bytes))?, MOST_GROWTH * bytes.len() as u64);
    let mut size = 0;
    for index in 0..archive.len() {
        size += std::io::copy(&mut archive.by_index(index)?.take(most), &mut std::io::sink())?;
        if size >= most {
            Err("the workbook unpacks to too much; save it as CSV")?;
        }
    }
    Ok(size as usize)
}

/// Of those that are not known to be empty.
fn choose(workbook: &mut Workbook, asked: Option<&str>, table: &Sheet) -> Result<String, Fault> {
    let tables =
        workbook.sheets_metadata().iter().filter(|sheet| sheet.typ != calamine::SheetType::ChartSheet);
    let mut sheets = Vec::from_iter(tables.map(|sheet| sheet.name.clone()));
    sheets.retain(|sheet| {
        !workbook.worksheet_cells_reader(sheet).is_ok_and(|mut cells| matches!(cells.next_cell(), Ok(None)))
    });
    if sheets.is_empty() {
        Err("its sheets are empty")?;
    }
    let usual = choice::usual(&sheets, table.expected.flag, table.expected.form.name);
    let chosen = choice::choose("sheet", &sheets, asked, usual).map_err(|fault| {
        table.account.advise(fault, format!("call the sheet that counts `{usual}`, and no other like that"))
    })?;
    table.account.pick(&sheets, &sheets[chosen]);
    Ok(sheets.swap_remove(chosen))
}

/// Whether it says that its formulas are still to be worked out. A program that writes one stores a 0 for each.
/// `None` if it has no word of calculation, which a spreadsheet would have left.
fn awaits_calculation(bytes: &[u8]) -> Result<Option<bool>, Fault> {
    let mut text = Vec::new();
    zip::ZipArchive::new(Cursor::new(bytes))?.by_name("xl/workbook.xml")?.read_to_end(&mut text)?;
    let text = String::from_utf8_lossy(&text)
        .replace(['"', '\'', ' '], "")
        .replace("=true", "=1")
        .replace("=false", "=0");
    let awaits =
        ["fullCalcOnLoad=1", "calcOnSave=0", "calcCompleted=0"].iter().any(|sign| text.contains(sign));
    Ok(text.contains("calcPr").then_some(awaits))
}

/// Whether some formula has more than a placeholder, so that the sheet has been worked out.
fn has_a_result(workbook: &mut Workbook, sheet: &str, budget: &Budget) -> Result<bool, Fault> {
    let mut cells = workbook.worksheet_cells_reader(sheet)?;
    while let Some(cell) = cells.next_cell_with_formula()? {
        budget.go_on()?;
        if cell.formula.is_some() && !PLACEHOLDERS.contains(&&*value(cell.value).text) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// A merged cell stands for all of its rows, and a number for all of its columns too. Whatever it covers is not seen.
fn spread(Dimensions { start, end }: Dimensions, table: &mut Sheet, budget: &Budget) -> Result<(), Fault> {
    let [top, bottom] = [start.0, end.0].map(|line| line as usize + 1);
    let (left, right) = (start.1 as usize, table.headings.len().min(end.1 as usize + 1));
    let first = table.rows.partition_point(|row| row.number < top);
    let own = table.rows.get(first).filter(|row| row.number == top).and_then(|row| row.cells.get(left));
    let value = own.cloned().unwrap_or_default();
    for row in table.rows[first..].iter_mut().take_while(|row| row.number <= bottom) {
        budget.spend(BYTES_PER_CELL + right * (BYTES_PER_CELL + value.text.len()))?;
        row.cells.resize(row.cells.len().max(right), Value::default());
        for column in left..right {
            row.cells[column] =
                if column == left || value.is_number { value.clone() } else { Value::default() };
        }
    }
    Ok(())
}

fn fill(
    workbook: &mut Workbook,
    sheet: &str,
    awaits_calculation: bool,
    table: &mut Sheet,
    budget: &Budget,
) -> Result<(), Fault> {
    let (mut cells, mut number, mut row) = (workbook.worksheet_cells_reader(sheet)?, 0, Vec::new());
    while let Some(cell) = cells.next_cell_with_formula()? {
        let is_blank = cell.value == DataRef::Empty;
        let mut value = value(cell.value);
        let is_placeholder = awaits_calculation && PLACEHOLDERS.contains(&&*value.text);
        if cell.formula.is_some() && (is_blank || is_placeholder) {
            value = Value { text: NOT_WORKED_OUT.into(), is_number: false };
        }
        let (line, column) = (cell.pos.0 as usize + 1, cell.pos.1 as usize);
        if value.text.is_empty() {
            continue;
        }
        if line != number {
            budget.spend(BYTES_PER_ROW)?;
            table.add_row(std::mem::replace(&mut number, line), std::mem::take(&mut row));
        }
        budget.spend(BYTES_PER_CELL * (column + 1).saturating_sub(row.len()) + 6 * value.text.len())?;
        row.resize(row.len().max(column + 1), Value::default());
        row[column] = value;
    }
    table.add_row(number, row);
    Ok(())
}

/// What is no number must not pass for one, or for a blank.
fn value(data: DataRef) -> Value {
    let is_number = matches!(data, DataRef::Int(_) | DataRef::Float(_));
    let text = match data {
        DataRef::Int(number) => number.to_string(),
        // A program may have written an id of 16 digits.
        DataRef::Float(number) if number.fract() == 0.0 && number.abs() <= MOST_WHOLE => number.to_string(),
        // A spreadsheet has 15 digits. Any beyond them are left over from its sums.
        DataRef::Float(number) => format!("{number:.14e}").parse().unwrap_or(number).to_string(),
        DataRef::String(text) | DataRef::DateTimeIso(text) | DataRef::DurationIso(text) => text,
        DataRef::SharedString(text) => text.into(),
        DataRef::Bool(flag) => flag.to_string(),
        DataRef::DateTime(date) => {
            let (year, month, day, ..) = date.to_ymd_hms_milli();
            format!("{year}-{month:02}-{day:02}")
        }
        DataRef::Error(error) => error.to_string(),
        DataRef::Empty => String::new(),
    };
    Value { text, is_number }
}
