//! CSV as spreadsheets write it: in UTF-8, UTF-16 or Windows-1252, with commas, semicolons or tabs, and any line ending.

use super::cells::{Line, Value, is_number};
use super::columns::{COST, LATITUDE, LONGITUDE, PRICE, REVENUE, X, Y};
use super::headings;
use super::rows::{Sheet, tidy_row};
use crate::error::all_or_faults;
use crate::parallel::{batch_size, in_order};
use crate::read::encoding::{length_of_text, utf_16};
use crate::{Budget, ImportError};
use csv::ReaderBuilder;
use encoding_rs::{Encoding, UTF_8, WINDOWS_1252};
use rayon::prelude::*;

const OLD_WORKBOOK: &[u8] = b"\xD0\xCF\x11\xE0";
const SURPLUS: &str = "the row has more cells than there are headings; put quotes round a cell with a comma";
const SPACES: [char; 2] = [' ', '\t'];
const LATE_QUOTE: &str =
    "a space stands before its quote, so the quotes do not hold it together; remove the space";
const OPEN_QUOTE: &str = "a quote is not closed, so this cell holds the rows after it";

pub fn read(bytes: &[u8], sheet: &mut Sheet, budget: &Budget) -> Result<(), ImportError> {
    if bytes.starts_with(OLD_WORKBOOK) {
        return Err(ImportError::in_file(
            sheet.file,
            "this is an .xls, or has a password; save it as a plain .xlsx",
        ));
    }
    let count = |marks: &[u8]| {
        bytes
            .par_chunks(1 << 20)
            .map(|some| marks.iter().map(|&mark| memchr::memchr_iter(mark, some).count()).sum::<usize>())
            .sum::<usize>()
    };
    budget.spend(12 * bytes.len() + 80 * count(b",;\t") + 500 * count(b"\n").max(count(b"\r")))?;
    let encoding = encoding(bytes);
    let (text, is_damaged) = encoding.decode_with_bom_removal(bytes);
    if encoding == WINDOWS_1252 {
        sheet.account.note("is not Unicode, and was read as Windows-1252");
    }
    let (delimiter, text) = delimiter(&text[..length_of_text(text.as_bytes())], sheet.expected);
    sheet.has_commas = delimiter == b',';
    let mut reader = reader(text, delimiter);
    let mut number = 0;
    // One thread finds the records, and all make their cells.
    let mut records = Vec::<(usize, csv::StringRecord)>::new();
    let mut count = 0;
    loop {
        records.resize_with(records.len().max(count + 1), Default::default);
        let (own, record) = &mut records[count];
        if !reader.read_record(record).map_err(|error| ImportError::in_file(sheet.file, error))? {
            break;
        }
        let start = record.position().map_or(0, |start| start.byte() as usize);
        number += 1 + blank_lines_at(text.as_bytes(), start);
        *own = number;
        let raw = text.get(start..reader.position().byte() as usize).unwrap_or_default();
        if let Some(column) = raw.contains('"').then(|| open_quote(raw, delimiter)).flatten() {
            add_rows(sheet, &records[..count]);
            sheet.take_headings().map_err(|fault| ImportError::in_file(sheet.file, fault))?;
            let heading = sheet.headings.get(column).cloned().unwrap_or_else(|| (column + 1).to_string());
            return Err(sheet.fault(number, &heading, OPEN_QUOTE));
        }
        count += 1;
        if count == batch_size() {
            add_rows(sheet, &records[..std::mem::take(&mut count)]);
        }
    }
    add_rows(sheet, &records[..count]);
    sheet.take_headings().map_err(|fault| ImportError::in_file(sheet.file, fault))?;
    let mut checker = Checker { sheet, delimiter: delimiter.into(), is_damaged, sure_width: usize::MAX };
    checker.sure_width = checker.sure_width();
    if let Some(heading) = sheet.headings.iter().find(|heading| checker.holds_rows(heading)) {
        return Err(sheet.fault(sheet.heading_row, heading, OPEN_QUOTE));
    }
    // Some programs end every row with a delimiter, and not the headings.
    let width = sheet.rows.iter().map(|row| row.cells.len()).min().unwrap_or(0).max(sheet.headings.len());
    if sheet.rows.par_iter().any(|row| checker.check(row, width).is_err()) {
        all_or_faults(in_order(&sheet.rows, |row| checker.check(row, width)))?;
    }
    let fullest = sheet.rows.iter().map(|row| row.cells.len()).max().unwrap_or(0).min(sheet.headings.len());
    let is_short =
        |row: &&Line| row.number == number && row.cells.len() < fullest && !text.ends_with(['\r', '\n']);
    sheet.may_be_cut_short = sheet.rows.last().filter(is_short).is_some();
    Ok(())
}

fn reader(text: &str, delimiter: u8) -> csv::Reader<&[u8]> {
    ReaderBuilder::new().has_headers(false).flexible(true).delimiter(delimiter).from_reader(text.as_bytes())
}

fn add_rows(sheet: &mut Sheet, records: &[(usize, csv::StringRecord)]) {
    sheet.rows.extend(in_order(records, |(number, record)| tidy_row(*number, cells(record))).flatten());
}

fn cells(record: &csv::StringRecord) -> Vec<Value> {
    record.iter().map(|text| Value { text: unquoted(text), is_number: false }).collect()
}

/// The reader takes quotes for text if a space stands before them.
fn unquoted(cell: &str) -> String {
    let inner = cell.strip_prefix(SPACES).and_then(|rest| rest.trim().strip_prefix('"')?.strip_suffix('"'));
    inner.map_or_else(|| cell.into(), |inner| inner.replace("\"\"", "\""))
}

/// Whether the first of these cells was cut off at a delimiter within such quotes.
fn is_torn(cells: &[Value]) -> bool {
    let is_half = |cell: &&Value| cell.text.trim() != "\"" && cell.text.matches('"').count() % 2 == 1;
    let [first, rest @ ..] = cells else { return false };
    first.text.starts_with(SPACES)
        && first.text.trim_start().starts_with('"')
        && is_half(&first)
        && rest.iter().find(is_half).is_some_and(|last| last.text.trim_end().ends_with('"'))
}

/// The first cell of a record's own text whose quote is never closed, or only by one that opens a cell of a later row.
fn open_quote(raw: &str, delimiter: u8) -> Option<usize> {
    let (mut rest, ends) = (raw.trim_start_matches(['\r', '\n']), [char::from(delimiter), '\r', '\n']);
    for column in 0.. {
        if let Some(quoted) = rest.strip_prefix('"') {
            // Within quotes, two stand for one.
            let mut quotes = quoted.match_indices('"').map(|(at, _)| at).peekable();
            let last = loop {
                let Some(at) = quotes.next() else { return Some(column) };
                if quotes.next_if_eq(&(at + 1)).is_none() {
                    break at;
                }
            };
            rest = quoted[last + 1..].trim_start_matches(' ');
            if quoted[..last].contains(['\r', '\n']) && !rest.is_empty() && !rest.starts_with(ends) {
                return Some(column);
            }
        }
        rest = rest.split_once(char::from(delimiter))?.1;
    }
    None
}

fn encoding(bytes: &[u8]) -> &'static Encoding {
    let is_utf_8 = || Encoding::for_bom(bytes).is_some() || str::from_utf8(bytes).is_ok();
    utf_16(bytes).unwrap_or_else(|| if is_utf_8() { UTF_8 } else { WINDOWS_1252 })
}

/// The one that Excel's first line names, or that gives the most headings, or else the commonest in the first line that has any. The rest of the text follows it.
fn delimiter<'a>(text: &'a str, expected: headings::Expected) -> (u8, &'a str) {
    if let [b's', b'e', b'p', b'=', named @ (b',' | b';' | b'\t'), b'\r' | b'\n', ..] = text.as_bytes() {
        return (*named, text[5..].trim_start_matches(['\r', '\n']));
    }
    let width = |delimiter: u8| {
        let records = reader(text, delimiter).into_records().take(headings::MOST_ROWS).map_while(Result::ok);
        let lines = Vec::from_iter(records.map(|record| Line { number: 0, cells: cells(&record) }));
        expected.find(&lines).map(|place| lines[place].cells.len())
    };
    let first = text
        .trim_start()
        .split(['\r', '\n'])
        .find(|line| line.contains([',', ';', '\t']))
        .unwrap_or_default();
    let unquoted = || first.split('"').step_by(2).flat_map(str::bytes);
    let merit = |&delimiter: &u8| (width(delimiter), unquoted().filter(|&byte| byte == delimiter).count());
    ([b'\t', b';', b','].into_iter().max_by_key(merit).unwrap_or(b','), text)
}

/// The reader skips blank lines, but a spreadsheet numbers them.
fn blank_lines_at(bytes: &[u8], start: usize) -> usize {
    let gap = (start..bytes.len()).take_while(|&at| b"\r\n".contains(&bytes[at]));
    gap.filter(|&at| !bytes[..=at].ends_with(b"\r\n")).count()
}

/// What the reader lets pass, though it may have lost a row or moved a number to another column.
struct Checker<'a> {
    sheet: &'a Sheet<'a>,
    delimiter: char,
    is_damaged: bool,
    /// Where rows leave out their last cells, one that is longer than this may be so only because a number was split.
    sure_width: usize,
}

impl Checker<'_> {
    fn check(&self, row: &Line, width: usize) -> Result<(), ImportError> {
        for (index, Value { text, .. }) in row.cells.iter().enumerate() {
            let heading = self.sheet.headings.get(index);
            let fault = if index >= width || (heading.is_none() && !text.trim().is_empty()) {
                SURPLUS
            } else if is_torn(&row.cells[index..]) {
                LATE_QUOTE
            } else if row.cells.len() <= width && self.splits_a_number(row, index) {
                "this may be the rest of the number before it; put quotes round a number with a comma, or give each column a heading and each row all its cells"
            } else if self.holds_rows(text) {
                OPEN_QUOTE
            } else if self.is_damaged && text.contains(char::REPLACEMENT_CHARACTER) {
                "this is not in the encoding that the file says it has"
            } else {
                continue;
            };
            return Err(self.sheet.fault(row.number, heading.unwrap_or(&(index + 1).to_string()), fault));
        }
        Ok(())
    }

    fn is_amount(&self, index: usize) -> bool {
        let columns = [COST, REVENUE, PRICE, LATITUDE, LONGITUDE, X, Y].into_iter();
        let mut names =
            columns.flat_map(|own| self.sheet.expected.renames.all(own[0]).chain(own.iter().copied()));
        self.sheet.headings.get(index).is_some_and(|heading| names.any(|name| name == heading))
    }

    /// If a cell begins with digits and follows a whole amount: whether the two read as thousands, as `1,200` does.
    fn joins_as_thousands(&self, row: &Line, index: usize) -> Option<bool> {
        let [before, own] = [index.checked_sub(1)?, index].map(|index| row.cells[index].text.as_str());
        let digits = own.bytes().take_while(u8::is_ascii_digit).count();
        let is_whole = before.ends_with(|last: char| last.is_ascii_digit()) && !before.contains(['.', ',']);
        (self.delimiter == ',' && digits > 0 && is_whole && self.is_amount(index - 1))
            .then(|| digits == 3 && before.matches(char::is_numeric).count() <= 3 && !self.is_amount(index))
    }

    /// That of the shortest row, or of the longest that ends in a number and cannot have been split.
    fn sure_width(&self) -> usize {
        let is_sure = |row: &&Line| {
            row.cells.last().is_some_and(|last| is_number(&last.text))
                && (0..row.cells.len()).all(|index| self.joins_as_thousands(row, index) != Some(true))
        };
        let (rows, width) = (self.sheet.rows.par_iter(), |row: &Line| row.cells.len());
        rows.clone().map(width).min().max(rows.filter(is_sure).map(width).max()).unwrap_or(0)
    }

    /// Whether this cell may be the end of an amount such as `1,200`, where a blank heading, a blank cell or one that other
    /// rows leave out makes room for that.
    fn splits_a_number(&self, row: &Line, index: usize) -> bool {
        let Some(is_thousands) = self.joins_as_thousands(row, index) else { return false };
        let (headings, last) = (&self.sheet.headings, row.cells.len() - 1);
        let is_unnamed =
            headings.get(last).is_none_or(|heading| heading.is_empty() && !row.cells[last].text.is_empty());
        let is_longer =
            last >= self.sure_width && is_number(&row.cells[index].text) && is_number(&row.cells[last].text);
        headings.get(index).is_some_and(String::is_empty)
            || (is_thousands && ((last > index && is_unnamed) || is_longer))
    }

    /// A quote that is not closed takes in the rows after it, up to the next one. A row may leave out its last cells, so
    /// two numbers are enough, or one among three cells.
    fn holds_rows(&self, cell: &str) -> bool {
        let is_row = |line: &str| {
            let cells: Vec<_> = line.split(self.delimiter).collect();
            cells.iter().filter(|cell| is_number(cell)).count() >= if cells.len() > 2 { 1 } else { 2 }
        };
        let mut later = cell.split(['\r', '\n']).skip(1).peekable();
        later.peek().is_some()
            && (cell.split(self.delimiter).count() >= self.sheet.headings.len() || later.any(is_row))
    }
}
