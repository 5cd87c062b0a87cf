//! Rows as they are saved. An LP, its endgame and their zero-half cuts share most of theirs, so each is written once.

use super::row::{Kind, Row};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

/// A row comes after its parts.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct RowTable {
    /// With how many plus arcs, minus arcs and parts each has.
    heads: Vec<(Kind, [u32; 3])>,
    /// Those arcs and parts, each as the step from the number before, which is mostly short.
    steps: Vec<i32>,
    /// One for each row, if they are kept.
    names: Option<Vec<u64>>,
    #[serde(skip)]
    last: u32,
    /// Equal rounded rows may have parts that hold in different cases, so the address of those counts.
    #[serde(skip)]
    places: FxHashMap<(u64, Kind, usize, Option<u64>), u32>,
}

/// For each row, the step to its place in the table, its idle rounds and any dual.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct RowList(Vec<(i32, u8, Option<f64>)>);

impl RowTable {
    /// For the rows of a place, whose names say which of the whole's they are.
    pub fn with_names() -> Self {
        Self { names: Some(vec![]), ..Self::default() }
    }

    pub fn list<'a>(&mut self, rows: impl IntoIterator<Item = &'a Row>) -> RowList {
        let mut last = 0;
        let entry =
            |row: &Row| (step_to(self.place(row), &mut last), row.idle, (row.dual > 0.0).then_some(row.dual));
        RowList(rows.into_iter().map(entry).collect())
    }

    fn place(&mut self, row: &Row) -> u32 {
        let key = (
            row.fingerprint,
            row.kind,
            row.parts.as_ref().map_or(0, |parts| parts.as_ptr().addr()),
            self.names.as_ref().map(|_| row.name),
        );
        if let Some(&place) = self.places.get(&key) {
            return place;
        }
        let parts = Vec::from_iter(row.parts().iter().map(|part| self.place(part)));
        let place = self.heads.len() as u32;
        self.heads.push((row.kind, [row.plus(), row.minus(), &parts].map(|list| list.len() as u32)));
        self.steps.extend(row.arcs().iter().chain(&parts).map(|&number| step_to(number, &mut self.last)));
        self.names.iter_mut().for_each(|names| names.push(row.name));
        self.places.insert(key, place);
        place
    }

    pub fn into_rows(self) -> Vec<Row> {
        let (mut rows, mut last) = (Vec::<Row>::with_capacity(self.heads.len()), 0);
        let mut numbers = self.steps.into_iter().map(|step| take_step(step, &mut last));
        for (kind, counts) in self.heads {
            let [plus, minus, parts] =
                counts.map(|count| Vec::from_iter(numbers.by_ref().take(count as usize)));
            let mut row = Row::new(kind, plus, minus);
            row.parts =
                (!parts.is_empty()).then(|| parts.iter().map(|&at| rows[at as usize].clone()).collect());
            row.name = self.names.as_ref().map_or(row.name, |names| names[rows.len()]);
            rows.push(row);
        }
        rows
    }
}

impl RowList {
    /// Given [all the rows](RowTable::into_rows) of its table.
    pub fn rows(&self, table: &[Row]) -> Vec<Row> {
        let mut last = 0;
        let row = |&(step, idle, dual): &(i32, u8, Option<f64>)| {
            let mut row = table[take_step(step, &mut last) as usize].clone();
            (row.idle, row.dual) = (idle, dual.unwrap_or(0.0));
            row
        };
        self.0.iter().map(row).collect()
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
    assert_eq!(Vec::from_iter(list.rows(&table.into_rows()).iter().map(|row| row.name)), [3, 4, 3]);
}
