//! Where a piece's vertices are.

use crate::column::{Column, Columns, unzigzag, zigzag};
use crate::error::{Error, Result, ensure};

/// Nearly every coordinate is a whole number of these. Any other is kept with all its bits.
const STEPS_PER_UNIT: f64 = 1e7;

/// A vertex, and its coordinates.
pub type Place = (u32, [f64; 2]);

/// The vertices rise.
pub fn pack(places: &[Place]) -> Result<Vec<u8>> {
    let ([xs, ys, mut odd], mut last) = (<[Column; 3]>::default(), [0; 2]);
    let mut axes = [xs, ys];
    for (_, at) in places {
        for ((&coordinate, column), last) in at.iter().zip(&mut axes).zip(&mut last) {
            let steps = (coordinate * STEPS_PER_UNIT).round() as i32;
            if (f64::from(steps) / STEPS_PER_UNIT).to_bits() == coordinate.to_bits() {
                column.push(1 + zigzag(i64::from(steps) - i64::from(std::mem::replace(last, steps))));
            } else {
                column.push(0);
                odd.push(coordinate.to_bits());
            }
        }
    }
    Column::pack(Column::runs(places.iter().map(|place| place.0)).into_iter().chain(axes).chain([odd]))
}

/// The file has so many `vertices`.
pub fn unpack(block: &[u8], vertices: u32) -> Result<Vec<Place>> {
    let mut columns = Columns::of(block)?;
    let own = columns.runs(vertices as usize, vertices.into())?;
    let axes = [columns.exactly(own.len())?, columns.exactly(own.len())?];
    let (mut odd, mut last) = (columns.at_most(2 * own.len())?.into_iter(), [0i32; 2]);
    let mut places = Vec::with_capacity(own.len());
    for (place, vertex) in own.into_iter().enumerate() {
        let mut coordinate = |axis: usize| match axes[axis][place] {
            0 => odd.next().map(f64::from_bits).filter(|own| own.is_finite()).ok_or(Error::Damaged),
            step => {
                last[axis] = last[axis].wrapping_add(unzigzag(step - 1) as i32);
                Ok(f64::from(last[axis]) / STEPS_PER_UNIT)
            }
        };
        places.push((vertex, [coordinate(0)?, coordinate(1)?]));
    }
    ensure(columns.unread.is_empty()).map(|()| places)
}

pub(crate) fn bounds(places: &[Place]) -> Option<[f64; 4]> {
    let around = |[west, south, east, north]: [f64; 4], other: [f64; 4]| {
        [west.min(other[0]), south.min(other[1]), east.max(other[2]), north.max(other[3])]
    };
    places.iter().map(|&(_, [x, y])| [x, y, x, y]).reduce(around)
}
