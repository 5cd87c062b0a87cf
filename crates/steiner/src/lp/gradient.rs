//! The primal-dual hybrid gradient method (Chambolle and Pock 2011), with reflection, Halpern's anchor and
//! restarts (Lu and Yang 2024), and a primal weight as in Applegate and others 2021.
//!
//! Two things are ours. The diagonal steps favour the arcs and rows that are in use, so a long cut of idle
//! arcs does not slow its neighbours. And a run computes only the *change* from its anchor, so single
//! precision loses nothing however large the costs are.

use super::matrix::{Block, LANES, Matrix, SignedVector};
use super::row::Row;
use crate::effort::Effort;
use search::Cost;

/// The weight of an arc that is not in use, against one that is.
const IDLE_ARC: f64 = 0.03;
/// A row's weight grows with its dual, up to this many typical duals.
const HEAVIEST_ROW: f64 = 4.0;
/// An arc that is not in use sits out a run if its reduced cost is this many times its cost.
const HOPELESS: f64 = 2.0;
/// The dual side's share of the steps: at first, at least, at least after a branch, and at most.
const FIRST_SHARE: f64 = 2.0;
const LEAST_SHARE: f64 = 0.01;
const LOOSE_SHARE: f64 = 0.3;
const MOST_SHARE: f64 = 1e12;
/// The share follows the ratio of the distances that the sides move, times this.
const DUAL_BIAS: f64 = 0.7;
/// The least typical dual, as a share of the first gap for each sink.
const GAP_SHARE: f64 = 0.1;
const SITS_OUT: u32 = u32::MAX;

/// How the steps are shared between the primal and the dual side.
#[derive(Clone, Copy)]
pub struct Steps {
    typical_dual: f64,
    dual_share: f64,
}

#[derive(Clone, Copy)]
struct Column {
    reduced: f64,
    /// The weight of its rows.
    load: f64,
    length: u32,
}

/// Eight arcs or eight rows. All are relative to the anchor.
#[derive(Clone, Copy, Default)]
struct Lanes {
    /// The reduced costs or the slacks at the anchor.
    slope: Block,
    step: Block,
    lowest: Block,
    highest: Block,
    current: Block,
    projected: Block,
}

/// One side of the saddle-point problem.
struct Side {
    order: Vec<u32>,
    lanes: Vec<Lanes>,
    matrix: Matrix,
}

impl Steps {
    pub fn new(rows: &[Row]) -> Self {
        let mut duals: Vec<f64> = rows.iter().map(|row| row.dual).collect();
        duals.sort_unstable_by(f64::total_cmp);
        Self { typical_dual: duals.get(duals.len() / 2).copied().unwrap_or(1.0), dual_share: FIRST_SHARE }
    }

    /// Where costs come in two very different sizes, the duals may have to move on the scale of the larger.
    pub fn expect_gap(&mut self, gap_per_sink: f64) {
        self.typical_dual = self.typical_dual.max(GAP_SHARE * gap_per_sink);
    }

    /// Prepares for a change to the LP, after which the primal side has far to go again.
    pub fn loosen(&mut self) {
        self.dual_share = self.dual_share.max(LOOSE_SHARE);
    }

    /// Improves `values` and the rows' duals.
    pub fn run(
        &mut self,
        costs: &[Cost],
        alive: &[bool],
        rows: &mut [Row],
        values: &mut [f64],
        count: u32,
        effort: &mut Effort,
    ) {
        let (mut primal, mut dual) = self.sides(costs, alive, rows, values);
        let (mut arc_moves, mut row_moves) = (dual.matrix.operand(), primal.matrix.operand());
        let work = (primal.matrix.size() + dual.matrix.size() + 3 * (primal.order.len() + dual.order.len()))
            as u64
            / 2;
        effort.spend(30 * work);
        for iteration in 1..=count {
            let keep = iteration as f32 / (iteration + 1) as f32;
            primal.advance::<true>(&row_moves, &mut arc_moves, keep);
            dual.advance::<false>(&arc_moves, &mut row_moves, keep);
            if !effort.spend(work) {
                break;
            }
        }
        let primal_distance =
            primal.finish(|arc, change| values[arc] = (values[arc] + change).clamp(0.0, 1.0));
        let dual_distance = dual.finish(|row, change| rows[row].dual = (rows[row].dual + change).max(0.0));
        if primal_distance > 0.0 && dual_distance > 0.0 {
            let correction = (DUAL_BIAS * dual_distance / primal_distance).clamp(0.1, 10.0).sqrt();
            self.dual_share = (self.dual_share * correction).clamp(LEAST_SHARE, MOST_SHARE);
        }
    }

    fn row_weight(&self, row: &Row) -> f64 {
        (row.dual.min(HEAVIEST_ROW * self.typical_dual) + self.typical_dual) / 2.0
    }

    fn columns(&self, costs: &[Cost], rows: &[Row]) -> Vec<Column> {
        let column = |cost| Column { reduced: cost as f64, load: 1e-3 * self.typical_dual, length: 0 };
        let mut columns: Vec<Column> = costs.iter().flat_map(|&cost| [column(cost); 2]).collect();
        for row in rows {
            let weight = self.row_weight(row);
            for (arcs, dual) in [(row.plus(), row.dual), (row.minus(), -row.dual)] {
                for &arc in arcs {
                    let column = &mut columns[arc as usize];
                    column.reduced -= dual;
                    column.load += weight;
                    column.length += 1;
                }
            }
        }
        columns
    }

    /// The steps satisfy the condition of Pock and Chambolle 2011 for any positive weights.
    fn sides(&self, costs: &[Cost], alive: &[bool], rows: &[Row], values: &[f64]) -> (Side, Side) {
        let arc_weight = |arc: u32| (values[arc as usize] + IDLE_ARC) / (1.0 + IDLE_ARC);
        let columns = self.columns(costs, rows);
        let hopeless =
            |arc: usize| values[arc] < 1e-6 && columns[arc].reduced > HOPELESS * costs[arc / 2] as f64;
        // An arc that costs nothing stays at 1.
        let arcs = (0..values.len()).filter(|&arc| alive[arc] && costs[arc / 2] > 0 && !hopeless(arc));
        let mut primal = Side::new(arcs.map(|arc| (columns[arc].length, arc as u32)).collect(), rows.len());
        let mut places = vec![SITS_OUT; values.len()];
        for place in 0..primal.order.len() {
            let arc = primal.order[place];
            let (column, value) = (columns[arc as usize], values[arc as usize]);
            places[arc as usize] = place as u32;
            primal.set(
                place,
                column.reduced,
                arc_weight(arc) / column.load / self.dual_share,
                -value,
                1.0 - value,
            );
        }
        let plays = |arc: &&u32| places[**arc as usize] != SITS_OUT;
        let lengths = rows.iter().map(|row| row.arcs().iter().filter(plays).count() as u32);
        let mut dual = Side::new(lengths.zip(0..).collect(), primal.order.len());
        for place in 0..rows.len() {
            let (row, mut load) = (&rows[dual.order[place] as usize], 0.0);
            for (arcs, negative) in [(row.plus(), false), (row.minus(), true)] {
                for &arc in arcs.iter().filter(plays) {
                    load += arc_weight(arc);
                    dual.matrix.push(place as u32, places[arc as usize], negative);
                    primal.matrix.push(places[arc as usize], place as u32, !negative);
                }
            }
            let step = self.dual_share * self.row_weight(row) / load.max(IDLE_ARC);
            dual.set(place, row.slack(values), step, -row.dual, f64::INFINITY);
        }
        (primal, dual)
    }
}

impl Side {
    /// `lines` holds the length and the index of each.
    fn new(mut lines: Vec<(u32, u32)>, width: usize) -> Self {
        lines.sort_by_key(|line| line.0);
        let (lengths, order): (Vec<u32>, Vec<u32>) = lines.into_iter().unzip();
        let lanes = vec![Lanes::default(); order.len().div_ceil(LANES)];
        Self { matrix: Matrix::new(&lengths, width), lanes, order }
    }

    fn set(&mut self, place: usize, slope: f64, step: f64, lowest: f64, highest: f64) {
        let (lanes, lane) = (&mut self.lanes[place / LANES], place % LANES);
        // Denormal numbers are very slow, and mean nothing here.
        let single = |value: f64| if value.abs() < 1e-14 { 0.0 } else { value as f32 };
        (lanes.slope[lane], lanes.step[lane]) = (single(slope), step as f32);
        (lanes.lowest[lane], lanes.highest[lane]) = (single(lowest), single(highest));
    }

    /// Steps against the slope. The primal side shows its reflected point to the dual side, and the dual
    /// side its next iterate.
    #[inline(never)]
    fn advance<const PRIMAL: bool>(&mut self, other: &SignedVector, shown: &mut SignedVector, keep: f32) {
        for (block, lanes) in self.lanes.iter_mut().enumerate() {
            let mut result = self.matrix.times(block, other);
            for (lane, result) in result.iter_mut().enumerate() {
                let moved = lanes.current[lane] - lanes.step[lane] * (lanes.slope[lane] + *result);
                let moved = if moved > lanes.lowest[lane] { moved } else { lanes.lowest[lane] };
                let projected = if moved < lanes.highest[lane] { moved } else { lanes.highest[lane] };
                let reflected = 2.0 * projected - lanes.current[lane];
                (lanes.projected[lane], lanes.current[lane]) = (projected, keep * reflected);
                *result = if PRIMAL { reflected } else { keep * reflected };
            }
            shown.set(block, result);
        }
    }

    /// Reports each line's change, and returns the distance moved in the norm of the steps.
    fn finish(&self, mut apply: impl FnMut(usize, f64)) -> f64 {
        let mut squares = 0.0;
        for (place, &line) in self.order.iter().enumerate() {
            let (lanes, lane) = (&self.lanes[place / LANES], place % LANES);
            let change = f64::from(lanes.projected[lane]);
            apply(line as usize, if lanes.projected[lane] == lanes.lowest[lane] { f64::MIN } else { change });
            squares += change * change / f64::from(lanes.step[lane]);
        }
        squares.sqrt()
    }
}
