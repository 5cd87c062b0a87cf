//! Rows as they are saved. An LP, its endgame and their zero-half cuts share most of theirs, so each is written once.

use super::row::{Kind, Row};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize, Serializer};
use std::ops::Range;

/// It only shares its rows' arcs. All the work waits until it is serialised, which another thread can do.
#[derive(Clone, Default, Deserialize)]
#[serde(from = "Written")]
pub(super) struct RowTable {
    rows: Vec<Row>,
    keeps_names: bool,
}

/// Where some rows are in their table.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct RowList(Range<usize>);

/// A row comes after its parts.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Written {
    /// With how many plus arcs, minus arcs and parts each has.
    heads: Vec<(Kind, [u32; 3])>,
    /// Those arcs and parts, each as the step from the number before, which is mostly short.
    steps: Vec<i32>,
    /// One for each row, if they are kept.
    names: Option<Vec<u64>>,
    /// For each time that a row is listed, the step to its place, its idle rounds and any dual.
    listed: Vec<(i32, u8, Option<f64>)>,
    #[serde(skip)]
    last: u32,
    /// Equal rounded rows may have parts that hold in different cases, so the address of those counts.
    #[serde(skip)]
    places: FxHashMap<(u64, Kind, usize, Option<u64>), u32>,
    /// The rows that the reader has already, by name. They come before all others.
    #[serde(skip)]
    known: FxHashMap<u64, u32>,
    #[serde(skip)]
    first: u32,
    #[serde(skip)]
    omits_parts: bool,
}

impl RowTable {
    /// For the rows of a place, whose names say which of the whole's they are.
    pub fn with_names() -> Self {
        Self { keeps_names: true, ..Self::default() }
    }

    pub fn list<'a>(&mut self, rows: impl IntoIterator<Item = &'a Row>) -> RowList {
        self.keep(rows.into_iter().cloned())
    }

    pub fn keep(&mut self, rows: impl Iterator<Item = Row>) -> RowList {
        let start = self.rows.len();
        self.rows.extend(rows);
        RowList(start..self.rows.len())
    }

    pub fn into_rows(self) -> Vec<Row> {
        self.rows
    }

    /// For a reader that has the `known` rows. One that will prove no row needs no parts.
    pub fn write(&self, known: &[Row], omits_parts: bool) -> Written {
        let (names, first) = (self.keeps_names.then(Vec::new), known.len() as u32);
        let known = known.iter().map(|row| row.name).zip(0..).collect();
        let (mut written, mut last) = (Written { names, known, first, omits_parts, ..Written::default() }, 0);
        written.places.reserve(self.rows.len().saturating_sub(first as usize));
        for row in &self.rows {
            let step = step_to(written.place(row), &mut last);
            written.listed.push((step, row.idle, (row.dual > 0.0).then_some(row.dual)));
        }
        written
    }
}

impl Serialize for RowTable {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.write(&[], false).serialize(serializer)
    }
}

impl Written {
    fn place(&mut self, row: &Row) -> u32 {
        if let Some(&place) = self.known.get(&row.name) {
            return place;
        }
        let key = (
            row.fingerprint,
            row.kind,
            row.parts.as_ref().map_or(0, |parts| parts.as_ptr().addr()),
            self.names.as_ref().map(|_| row.name),
        );
        if let Some(&place) = self.places.get(&key) {
            return place;
        }
        let parts = if self.omits_parts { &[] } else { row.parts() };
        let parts = Vec::from_iter(parts.iter().map(|part| self.place(part)));
        let place = self.first + self.heads.len() as u32;
        self.heads.push((row.kind, [row.plus(), row.minus(), &parts].map(|list| list.len() as u32)));
        self.steps.extend(row.arcs().iter().chain(&parts).map(|&number| step_to(number, &mut self.last)));
        self.names.iter_mut().for_each(|names| names.push(row.name));
        self.places.insert(key, place);
        place
    }

    /// Given the rows that its writer took to be `known`.
    pub fn read(self, known: &[Row]) -> RowTable {
        let Self { heads, steps, names, listed, .. } = self;
        let (mut rows, mut last) = (known.to_vec(), 0);
        rows.reserve(heads.len());
        let mut numbers = steps.into_iter().map(|step| take_step(step, &mut last));
        for (kind, counts) in heads {
            let [plus, minus, parts] =
                counts.map(|count| Vec::from_iter(numbers.by_ref().take(count as usize)));
            let mut row = Row::new(kind, plus, minus);
            row.parts =
                (!parts.is_empty()).then(|| parts.iter().map(|&at| rows[at as usize].clone()).collect());
            row.name = names.as_ref().map_or(row.name, |names| names[rows.len() - known.len()]);
            rows.push(row);
        }
        let mut last = 0;
        let row = |(step, idle, dual): (i32, u8, Option<f64>)| {
            let mut row = rows[take_step(step, &mut last) as usize].clone();
            (row.idle, row.dual) = (idle, dual.unwrap_or(0.0));
            row
        };
        RowTable { rows: listed.into_iter().map(row).collect(), keeps_names: names.is_some() }
    }
}

impl From<Written> for RowTable {
    fn from(written: Written) -> Self {
        written.read(&[])
    }
}

impl RowList {
    /// Given [all the rows](RowTable::into_rows) of its table.
    pub fn rows(&self, table: &[Row]) -> Vec<Row> {
        table[self.0.clone()].to_vec()
    }
}

fn step_to(number: u32, last: &mut u32) -> i32 {
    number.wrapping_sub(std::mem::replace(last, number)) as i32
}

fn take_step(step: i32, last: &mut u32) -> u32 {
    *last = last.wrapping_add_signed(step);
    *last
}

#[test]
fn equal_rows_of_a_place_keep_their_own_names() {
    let rows = [3, 4, 3].map(|name| {
        let mut row = Row::new(Kind::Cut(1), [2, 5], []);
        row.name = name;
        row
    });
    let mut table = RowTable::with_names();
    let list = table.list(&rows);
    let table: RowTable = postcard::from_bytes(&postcard::to_stdvec(&table).unwrap()).unwrap();
    assert_eq!(Vec::from_iter(list.rows(&table.into_rows()).iter().map(|row| row.name)), [3, 4, 3]);
}
