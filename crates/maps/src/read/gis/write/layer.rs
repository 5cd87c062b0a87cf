//! What is written.

use super::types::Types;
use crate::earth::Position;
use crate::read::gis::attributes::Fields;
use crate::read::gis::geometry::Shape;
use rayon::prelude::*;
use std::io;

pub struct Layer {
    pub name: &'static str,
    /// Points or lines. `None` for a plain table.
    pub shape: Option<Shape>,
    /// It has these even with no rows.
    pub columns: &'static [&'static str],
    pub rows: Vec<Row>,
}

#[derive(Clone)]
pub struct Row {
    /// Empty if it has no place.
    pub polyline: Vec<Position>,
    pub fields: Fields,
}

/// Some rows of a layer. Their keys rise, and give their order among all.
#[derive(Clone, Copy)]
pub struct Keyed<'a> {
    pub keys: &'a [u32],
    pub rows: &'a [Row],
}

impl<'a> Keyed<'a> {
    pub fn par_iter(self) -> impl IndexedParallelIterator<Item = (u32, &'a Row)> {
        self.keys.par_iter().copied().zip(self.rows)
    }
}

/// A layer whose rows need not all be in memory. They come in slabs, each large enough for all threads.
pub trait Table: Sync {
    /// Its name, shape and columns. Its rows are not to be read there.
    fn outline(&self) -> &Layer;

    fn count(&self) -> usize;

    /// Its south-west corner, and its north-east one.
    fn bounds(&self) -> Option<[Position; 2]>;

    fn types(&self) -> Types;

    /// In order.
    fn try_each(&self, work: &mut dyn FnMut(&[Row]) -> io::Result<()>) -> io::Result<()>;

    fn each(&self, work: &mut dyn FnMut(&[Row])) {
        _ = self.try_each(&mut |rows| {
            work(rows);
            Ok(())
        });
    }
}

impl Table for Layer {
    fn outline(&self) -> &Layer {
        self
    }

    fn count(&self) -> usize {
        self.rows.len()
    }

    fn bounds(&self) -> Option<[Position; 2]> {
        self.rows.par_iter().filter_map(Row::bounds).reduce_with(around_both)
    }

    fn types(&self) -> Types {
        Types::of(self.rows.par_iter().enumerate().map(|(key, row)| (key as u32, &row.fields)))
    }

    fn try_each(&self, work: &mut dyn FnMut(&[Row]) -> io::Result<()>) -> io::Result<()> {
        work(&self.rows)
    }
}

impl Row {
    pub fn plain(fields: Fields) -> Self {
        Self { polyline: Vec::new(), fields }
    }

    /// Appends its shape as well-known binary. It must have a place.
    pub(super) fn add_wkb(&self, shape: Shape, out: &mut Vec<u8>) {
        let is_line = shape == Shape::Line;
        out.extend([1, 1 + u8::from(is_line), 0, 0, 0]);
        if is_line {
            out.extend((self.polyline.len() as u32).to_le_bytes());
        }
        let positions = if is_line { &self.polyline[..] } else { &self.polyline[..1] };
        positions.as_flattened().iter().for_each(|number| out.extend(number.to_le_bytes()));
    }

    /// Its south-west corner, and its north-east one.
    pub(super) fn bounds(&self) -> Option<[Position; 2]> {
        self.polyline.iter().map(|&at| [at; 2]).reduce(around_both)
    }
}

pub fn around_both([low, high]: [Position; 2], other: [Position; 2]) -> [Position; 2] {
    [[0, 1].map(|axis| low[axis].min(other[0][axis])), [0, 1].map(|axis| high[axis].max(other[1][axis]))]
}
