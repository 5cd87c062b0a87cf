//! A plan or a draft as bytes: the best solution, and the root's LP as it stands.

use crate::layout::Layout;
use crate::lp::{Lp, Program, Row};
use proof::format::RingRow;
use search::{Failure, Solution};
use serde::{Deserialize, Serialize};

const FORMAT: u8 = 1;

#[derive(Serialize, Deserialize)]
struct Blueprint {
    format: u8,
    best: Solution,
    rounds: u32,
    balance: f64,
    /// Those that are not 0, by column.
    values: Vec<(u32, f32)>,
    rows: Vec<(RingRow, f64)>,
}

pub fn encode(best: &Layout, lp: &Lp, rounds: u32) -> Result<Vec<u8>, Failure> {
    let values = (0..).zip(&lp.values).filter(|(_, value)| **value > 0.0);
    let rows = lp.rows.iter().filter(|row| row.dual > 0.0);
    let blueprint = Blueprint {
        format: FORMAT,
        best: best.solution(),
        rounds,
        balance: lp.balance,
        values: values.map(|(column, &value)| (column, value as f32)).collect(),
        rows: rows.map(|row| (row.passed.row().clone(), row.dual)).collect(),
    };
    postcard::to_stdvec(&blueprint).map_err(|error| Failure(error.to_string()))
}

pub fn decode(program: &Program, bytes: &[u8]) -> Result<(Layout, Lp, u32), Failure> {
    let read = || {
        let Blueprint { format: FORMAT, best, rounds, balance, values, rows } =
            postcard::from_bytes(bytes).ok()?
        else {
            return None;
        };
        let mut all = vec![0.0; program.column_count()];
        for (column, value) in values {
            *all.get_mut(column as usize)? = Some(value.into()).filter(|own| (0.0..=1.0).contains(own))?;
        }
        let is_positive = |number: f64| number.is_finite() && number > 0.0;
        let row = |(row, dual)| {
            Some(Row::new(proof::rings::pass(&program.map, row).ok().filter(|_| is_positive(dual))?, dual))
        };
        let rows = rows.into_iter().map(row).collect::<Option<_>>().filter(|_| is_positive(balance))?;
        Some((Layout::decode(&program.map, &best.bytes)?, Lp::resumed(program, rows, all, balance), rounds))
    };
    read().ok_or_else(|| Failure("the plan is not for this file".into()))
}
