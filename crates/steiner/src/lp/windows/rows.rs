//! Rows on their way to a window and back, in its numbers.

use crate::lp::digraph::Arc;
use crate::lp::row::{Kind, Row};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Rows {
    heads: Vec<Head>,
    arcs: Vec<Arc>,
}

#[derive(Serialize, Deserialize)]
struct Head {
    kind: Kind,
    counts: [u32; 2],
    dual: f64,
}

/// What a window has made of the rows that it was given.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Changes {
    /// For each of those, its dual, unless it has been dropped.
    pub duals: Vec<Option<f64>>,
    /// They are numbered after those.
    new: Rows,
    /// For each new one, its parts, which come before it.
    parts: Vec<Vec<u32>>,
    /// The new ones that are not merely parts, with their duals.
    kept: Vec<(u32, f64)>,
}

impl Rows {
    pub fn push(&mut self, kind: Kind, dual: f64, sides: [impl Iterator<Item = Arc>; 2]) {
        let counts = sides.map(|side| {
            let before = self.arcs.len();
            self.arcs.extend(side);
            (self.arcs.len() - before) as u32
        });
        self.heads.push(Head { kind, counts, dual });
    }

    pub fn size(&self) -> usize {
        self.arcs.len()
    }

    fn iter(&self) -> impl Iterator<Item = (&Head, [&[Arc]; 2])> {
        let mut left = &self.arcs[..];
        let mut take = move |count: u32| left.split_off(..count as usize).unwrap_or_default();
        self.heads.iter().map(move |head| (head, head.counts.map(&mut take)))
    }

    /// Each is named by its place.
    pub fn build(&self) -> Vec<Row> {
        let row = |(name, (head, [plus, minus])): (u64, (&Head, [&[Arc]; 2]))| {
            let mut row =
                Row::new(head.kind, plus.iter().copied(), minus.iter().copied()).with_dual(head.dual);
            row.name = name;
            // Shares of different rows must not be merged.
            if matches!(head.kind, Kind::Share(..)) {
                row.fingerprint = search::mix(!name);
            }
            row
        };
        (0..).zip(self.iter()).map(row).collect()
    }

    pub fn changes<'a>(
        &self,
        rows: impl Iterator<Item = &'a Row>,
        is_worth: impl Fn(&Row) -> bool,
    ) -> Changes {
        let mut changes = Changes { duals: vec![None; self.heads.len()], ..Changes::default() };
        let mut places = FxHashMap::default();
        for row in rows {
            if let Some(dual) = changes.duals.get_mut(row.name as usize) {
                *dual = Some(row.dual);
            } else if is_worth(row) {
                let place = changes.list(row, &mut places);
                changes.kept.push((place, row.dual));
            }
        }
        changes
    }
}

impl Changes {
    fn list(&mut self, row: &Row, places: &mut FxHashMap<u64, u32>) -> u32 {
        if row.name < self.duals.len() as u64 {
            return row.name as u32;
        } else if let Some(&place) = places.get(&row.name) {
            return place;
        }
        let parts = row.parts().iter().map(|part| self.list(part, places)).collect();
        let place = (self.duals.len() + self.parts.len()) as u32;
        self.new.push(row.kind, 0.0, [row.plus(), row.minus()].map(|side| side.iter().copied()));
        self.parts.push(parts);
        places.insert(row.name, place);
        place
    }

    /// The new rows, as `make` has them in the whole LP's numbers. `given` finds a row that the window was given.
    pub fn new_rows<'a>(
        &self,
        given: impl Fn(usize) -> &'a Row,
        make: impl Fn(Kind, [&[Arc]; 2]) -> Row,
    ) -> Vec<Row> {
        let mut new: Vec<Row> = Vec::with_capacity(self.parts.len());
        let find = |new: &[Row], place: u32| match (place as usize).checked_sub(self.duals.len()) {
            Some(place) => new[place].clone(),
            None => given(place as usize).clone(),
        };
        for ((head, sides), parts) in self.new.iter().zip(&self.parts) {
            let mut row = make(head.kind, sides);
            row.parts = (!parts.is_empty()).then(|| parts.iter().map(|&part| find(&new, part)).collect());
            new.push(row);
        }
        self.kept.iter().map(|&(place, dual)| find(&new, place).with_dual(dual)).collect()
    }
}
