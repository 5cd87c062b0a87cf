//! CSV as spreadsheets write it: with commas, semicolons or tabs, and any line ending.

use super::table::{Dialect, Row, Table};
use super::{routes, towns};
use crate::ImportError;
use crate::gis::Source;
use csv::{ByteRecord, ReaderBuilder};

pub fn read(Source { name, bytes }: Source<'_>) -> Result<Table<'_>, ImportError> {
    let delimiter = delimiter(bytes);
    let mut reader =
        ReaderBuilder::new().has_headers(false).flexible(true).delimiter(delimiter).from_reader(bytes);
    let mut table = Table { file: name, dialect: Dialect::Csv, headings: Vec::new(), rows: Vec::new() };
    let mut number = 0;
    for record in reader.byte_records() {
        let record = record.map_err(|error| ImportError(format!("{name}: {error}")))?;
        number += 1 + blank_lines_at(bytes, record.position().map_or(0, |start| start.byte() as usize));
        let cells: Vec<_> = record.iter().map(|cell| String::from_utf8_lossy(cell).into_owned()).collect();
        let fault = fault(&table, number, &record);
        if cells.iter().all(|cell| cell.trim().is_empty()) {
            continue;
        }
        if table.headings.is_empty() {
            fault.map_or(Ok(()), Err)?;
            table.headings = cells.iter().map(|heading| heading.trim().to_lowercase()).collect();
        } else {
            table.rows.push(Row { number, cells, line: Vec::new(), fault });
        }
    }
    if delimiter == b';' {
        table.dialect =
            if has_decimal_comma(&table) { Dialect::DecimalCommaCsv } else { Dialect::SemicolonCsv };
    }
    Ok(table)
}

/// Whichever is commonest among the headings.
fn delimiter(bytes: &[u8]) -> u8 {
    let headings = bytes.trim_ascii_start().split(|byte| b"\r\n".contains(byte)).next().unwrap_or_default();
    let uses = |delimiter: &u8| headings.iter().filter(|&byte| byte == delimiter).count();
    [b'\t', b';', b','].into_iter().max_by_key(uses).unwrap_or(b',')
}

/// The reader skips blank lines, but a spreadsheet numbers them.
fn blank_lines_at(bytes: &[u8], start: usize) -> usize {
    let gap = (start..bytes.len()).take_while(|&at| b"\r\n".contains(&bytes[at]));
    gap.filter(|&at| !bytes[..=at].ends_with(b"\r\n")).count()
}

fn fault(table: &Table, row: usize, record: &ByteRecord) -> Option<ImportError> {
    let check = |(index, cell): (usize, &[u8])| {
        let heading = table.headings.get(index);
        let fault = |fault| table.fault(row, heading.unwrap_or(&(index + 1).to_string()), fault);
        if heading.is_none() && !table.headings.is_empty() && !cell.trim_ascii().is_empty() {
            return Some(fault(
                "the row has more cells than there are headings; put quotes round a cell with a comma",
            ));
        }
        str::from_utf8(cell).err().map(|_| fault("this is not UTF-8; save the sheet as \"CSV UTF-8\""))
    };
    record.iter().enumerate().find_map(check)
}

fn has_decimal_comma(table: &Table) -> bool {
    let numeric = [towns::LATITUDE, towns::LONGITUDE, routes::COST, towns::REVENUE, towns::PRICE];
    table.rows.iter().any(|row| numeric.iter().any(|column| table.cell(row, column).text.contains(',')))
}
