//! A plan or a draft as bytes: the best solution, and the root's LP as it stands.

use crate::layout::Layout;
use crate::lp::{Lp, Program, Row, Saved};
use linear::Basis;
use proof::format::RingRow;
use search::{Cost, Failure, Solution};
use serde::{Deserialize, Serialize};

/// Format 2 differs only in that no set is packed and no `Counts` follow, and 3 is that of the trees' drafts.
const FORMAT: u8 = 4;

#[derive(Serialize, Deserialize)]
struct Blueprint {
    format: u8,
    best: Solution,
    rounds: u32,
    /// Those that are not 0, by column.
    values: Vec<(u32, f32)>,
    rows: Vec<(RingRow, f64)>,
    /// Each variable's side, and whether each row is anchored at its dual.
    basis: Option<(Vec<i8>, Vec<bool>)>,
}

/// What decides when a root ends. Without them, no life that is too short to count anew would end it.
#[derive(Default, Serialize, Deserialize)]
pub struct Counts {
    pub rounds: u32,
    /// The bound after each round, and whether the LP is worth following.
    pub history: Vec<Cost>,
    pub is_ripe: bool,
    /// How often windows have covered the map in vain.
    pub fruitless: f64,
}

pub fn encode(program: &Program, best: &Layout, root: &Saved, counts: &Counts) -> Result<Vec<u8>, Failure> {
    let values = (0..).zip(&root.lp.values).filter(|(_, value)| **value > 0.0);
    let rows = root.lp.rows.iter().filter(|row| row.dual > 0.0 || root.basis.is_some());
    let basis = |own: &Basis| (own.sides.clone(), own.anchors.iter().map(|&anchor| anchor > 0.0).collect());
    let blueprint = Blueprint {
        format: FORMAT,
        best: program.expanded(best).solution(),
        rounds: counts.rounds,
        values: values.map(|(column, &value)| (column, value as f32)).collect(),
        rows: rows.map(|row| (RingRow::clone(&row.packed), row.dual)).collect(),
        basis: root.basis.as_ref().map(basis),
    };
    postcard::to_stdvec(&(blueprint, counts)).map_err(|error| Failure(error.to_string()))
}

pub fn decode(program: &Program, bytes: &[u8]) -> Result<(Layout, Saved, Counts), Failure> {
    let read = || {
        let (Blueprint { format: format @ (2 | FORMAT), best, rounds, values, rows, basis }, rest) =
            postcard::take_from_bytes(bytes).ok()?
        else {
            return None;
        };
        let counts = if format == FORMAT {
            postcard::from_bytes(rest).ok()?
        } else {
            Counts { rounds, ..Counts::default() }
        };
        let mut all = vec![0.0; program.column_count()];
        for (column, value) in values {
            *all.get_mut(column as usize)? = Some(value.into()).filter(|own| (0.0..=1.0).contains(own))?;
        }
        let row = |(row, dual): (_, f64)| {
            Row::new(&program.model, &row, dual).filter(|_| dual.is_finite() && dual >= 0.0)
        };
        let rows: Vec<_> = rows.into_iter().map(row).collect::<Option<_>>()?;
        let basis = basis.map(|(sides, are_anchored)| {
            let anchors =
                rows.iter().zip(are_anchored).map(|(row, is_anchored)| row.dual * f64::from(is_anchored));
            Basis { sides, weights: Vec::new(), anchors: anchors.collect() }
        });
        Some((program.decode(&best.bytes)?, Saved { lp: Lp::resumed(program, rows, all), basis }, counts))
    };
    read().ok_or_else(|| Failure("the plan is not for this file".into()))
}
