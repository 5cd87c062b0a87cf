//! A Shapefile's table of attributes. Its cells are text of a fixed width, and are read as that: the `dbase` crate takes some
//! numbers through an `f32`, and hands over the next row for one that was deleted.

use super::attributes::Fields;
use super::code_page::CodePage;
use super::dataset::UNREADABLE;
use serde_json::value::RawValue;
use std::ops::Range;
use std::slice::ChunksExact;

/// Of the header, and of each column's description after it.
const BLOCK_BYTES: usize = 32;
const LANGUAGE_AT: usize = 29;
const END_OF_COLUMNS: u8 = b'\r';
const DELETED: u8 = b'*';

/// The extension of a file beside our own tables, with the whole heading of each that was cut.
pub const HEADINGS: &str = "headings";
pub type Headings = std::collections::BTreeMap<String, String>;

pub struct Dbf<'a> {
    /// Those that were deleted too.
    rows: ChunksExact<'a, u8>,
    /// Each one's name, type and bytes in a row.
    columns: Vec<(String, u8, Range<usize>)>,
    code_page: CodePage,
    is_guessed: bool,
}

impl<'a> Dbf<'a> {
    pub fn open(bytes: &'a [u8], cpg: Option<&str>) -> Result<Self, String> {
        let damaged = "its .dbf is damaged, or cut short";
        let head: &[u8; BLOCK_BYTES] = bytes.first_chunk().ok_or(damaged)?;
        let count = u32::from_le_bytes([head[4], head[5], head[6], head[7]]) as usize;
        let [start, width] = [8, 10].map(|at| usize::from(u16::from_le_bytes([head[at], head[at + 1]])));
        let blocks = bytes.get(BLOCK_BYTES..start).ok_or(damaged)?.chunks_exact(BLOCK_BYTES);
        let (mut columns, mut end) = (Vec::new(), 1);
        for block in blocks.take_while(|block| block[0] != END_OF_COLUMNS) {
            columns.push((trimmed(&block[..11]), block[11], end..end + usize::from(block[16])));
            end += usize::from(block[16]);
        }
        let rows = bytes[start..].get(..count * width).ok_or(damaged)?.chunks_exact(width.max(1));
        if end > width || columns.iter().any(|column| column.2.is_empty()) {
            Err(damaged)?;
        }
        let texts = columns.iter().filter(|column| column.1 == b'C');
        let texts = texts.flat_map(|column| rows.clone().map(|row| trimmed(&row[column.2.clone()])));
        let is_utf_8 =
            texts.chain(columns.iter().map(|column| column.0)).all(|text| str::from_utf8(text).is_ok());
        let (code_page, is_guessed) = CodePage::of(cpg, head[LANGUAGE_AT], is_utf_8)?;
        let columns = columns.into_iter().map(|(name, kind, bytes)| (code_page.decode(name), kind, bytes));
        Ok(Self { rows, columns: columns.collect(), code_page, is_guessed })
    }

    pub fn restore(&mut self, headings: &Headings) {
        for (name, ..) in &mut self.columns {
            *name = headings.get(name).unwrap_or(name).clone();
        }
    }

    pub fn headings(&self) -> impl Iterator<Item = String> {
        self.columns.iter().map(|own| own.0.clone())
    }

    /// With those that were deleted.
    pub fn row_count(&self) -> usize {
        self.rows.len()
    }

    /// What was assumed of its text, or lost.
    pub fn note(&self) -> Option<&'static str> {
        let is_garbled = |row: &[u8]| {
            let mut texts = self.columns.iter().filter(|column| column.1 == b'C');
            texts.any(|column| {
                self.code_page.decode(&row[column.2.clone()]).contains(char::REPLACEMENT_CHARACTER)
            })
        };
        match self.is_guessed {
            true => Some("names no code page, and was read as Windows-1252"),
            false => self
                .rows
                .clone()
                .any(is_garbled)
                .then_some("has letters that are not in its code page, and are lost"),
        }
    }

    /// `None` if it was deleted. What is not of its column's type stays text, so that it cannot pass for a blank.
    pub fn row(&self, index: usize) -> Option<Fields> {
        let (row, mut fields) =
            (self.rows.clone().nth(index).filter(|row| row[0] != DELETED)?, Fields::default());
        for (name, kind, bytes) in &self.columns {
            let (cell, text) = (&row[bytes.clone()], self.code_page.decode(trimmed(&row[bytes.clone()])));
            // Names are cut to ten letters, so two may be the same.
            let name = &if fields.get(name).is_some() { format!("{name} ") } else { name.clone() };
            match (kind, cell.len(), &*text) {
                (b'I', 4, _) => fields.set(name, cell.first_chunk().map(|bytes| i32::from_le_bytes(*bytes))),
                (b'B' | b'O', 8, _) => {
                    fields.set(name, cell.first_chunk().map(|bytes| f64::from_le_bytes(*bytes)))
                }
                (b'Y', 8, _) => {
                    fields.set(name, cell.first_chunk().map(|bytes| i64::from_le_bytes(*bytes) as f64 / 1e4))
                }
                (.., "") | (b'L', _, "?") | (b'D', _, "00000000") => {}
                // GDAL writes a null so.
                (b'N' | b'F', ..) if text.bytes().all(|letter| letter == b'*') => {}
                (b'N' | b'F', ..) => match number(&text) {
                    Some(number) => fields.set(name, number),
                    None => fields.set(name, text),
                },
                (b'L', _, "T" | "t" | "Y" | "y" | "1") => fields.set(name, true),
                (b'L', _, "F" | "f" | "N" | "n" | "0") => fields.set(name, false),
                (b'C' | b'L' | b'D', ..) => fields.set(name, text),
                _ => fields.set(name, UNREADABLE),
            }
        }
        Some(fields)
    }
}

/// A cell is padded with spaces, or ends at a zero.
fn trimmed(cell: &[u8]) -> &[u8] {
    cell.split(|&byte| byte == 0).next().unwrap_or_default().trim_ascii()
}

/// A whole number keeps all its digits. Any other was a float, and GDAL writes more digits of that than mean anything.
fn number(text: &str) -> Option<Box<RawValue>> {
    let whole = text
        .split_once('.')
        .filter(|parts| parts.1.bytes().all(|digit| digit == b'0'))
        .map_or(text, |parts| parts.0);
    let float = || text.parse::<f64>().ok().map(|number| number.to_string());
    RawValue::from_string(whole.parse::<i128>().ok().map(|whole| whole.to_string()).or_else(float)?).ok()
}
