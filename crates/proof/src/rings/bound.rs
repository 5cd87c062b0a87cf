//! The bound that prices give a node: with the priced rows moved into the cost, each column takes its cheaper value.

use super::model::Model;
use super::rows::PassedRow;
use crate::rejection::{ensure, rejection};
use crate::{Checked, Cost, MAX_COST};
use receipt::Receipt;
use std::borrow::Borrow;

/// With 64 bits for a price and 61 for a cost, no sum of fewer than 2^32 terms overflows.
const MOST_SHIFT: u8 = 30;

/// No solution of the integer program that agrees with the code costs less.
pub fn bound(model: &Model, code: &[(u32, bool)], shift: u8, prices: &[(&PassedRow, u64)]) -> Checked<Cost> {
    bound_by(model, code, shift, prices.iter().copied().map(Ok))
}

/// The same, of rows that are passed one at a time. All of them together may be far larger than their record.
pub(crate) fn bound_by(
    model: &Model,
    code: &[(u32, bool)],
    shift: u8,
    prices: impl Iterator<Item = Checked<(impl Borrow<PassedRow>, u64)>>,
) -> Checked<Cost> {
    ensure!(shift <= MOST_SHIFT, "the prices are too fine");
    let scaled = model.columns().iter().map(|own| (i128::from(own.cost) << shift, own.least, own.most));
    let mut columns = Vec::from_iter(scaled);
    let mut total = 0i128;
    for priced in prices {
        let (row, price) = priced?;
        let row = row.borrow();
        ensure!(row.model == model.fingerprint, "a priced row is of another file");
        total += i128::from(price) * i128::from(row.least());
        for &(column, factor) in row.terms() {
            columns[column as usize].0 -= i128::from(price) * i128::from(factor);
        }
    }
    for &(column, is_one) in code {
        let column = columns.get_mut(column as usize);
        let (_, least, most) = column.ok_or_else(|| rejection!("a code's column is out of range"))?;
        if is_one { *least = 1 } else { *most = 0 }
    }
    for (cost, least, most) in columns {
        if least > most {
            return Ok(MAX_COST);
        }
        total += cost * i128::from(if cost < 0 { most } else { least });
    }
    Ok(
        (total.max(0) as u128)
            .div_ceil(1 << shift)
            .next_multiple_of(model.grain().into())
            .min(MAX_COST.into()) as Cost,
    )
}

/// For that bound, at that node.
pub fn receipt(
    model: &Model,
    code: &[(u32, bool)],
    shift: u8,
    prices: &[(&PassedRow, u64)],
) -> Checked<Receipt> {
    let place = code.iter().fold(model.place(), |place, own| place.child(own.0, own.1));
    Ok(Receipt::issue(place, bound(model, code, shift, prices)?))
}
