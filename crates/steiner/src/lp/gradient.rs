//! The primal-dual hybrid gradient method (Chambolle and Pock 2011), with reflection, Halpern's anchor and
//! restarts (Lu and Yang 2024), and a primal weight as in Applegate and others 2021.
//!
//! Three things are ours. The diagonal steps favour the arcs and rows that are in use, so a long cut of idle
//! arcs does not slow its neighbours. A run computes only the *change* from its anchor, so single
//! precision loses nothing however large the costs are. And an arc is a little cheaper while its value is tiny,
//! so the duals leave some reduced cost on the idle arcs. That rules more of them out, and keeps noise in the
//! duals from making them negative, which would come off the bound.

use super::differences::Differences;
use super::digraph::Digraph;
use super::matrix::{Block, LANES, Matrix, SignedVector};
use super::row::Row;
use crate::effort::Effort;
use search::Cost;

const FEWEST_ITERATIONS: f64 = 60.0;
const MOST_ITERATIONS: f64 = 1000.0;
/// The iterations get about this much work for each unit spent on the rest of a round.
const BALANCE: f64 = 0.4;
/// The first bit of an arc is cheaper by this share of its cost.
const DISCOUNT: f64 = 0.1;
/// The weight of an arc that is not in use, against one that is.
const IDLE_ARC: f64 = 0.015;
/// A row's weight grows with its dual, up to this many typical duals.
const HEAVIEST_ROW: f64 = 4.0;
/// An arc that is not in use sits out a run if its reduced cost is this many times its cost.
const HOPELESS: f64 = 2.0;
/// The dual side's share of the steps: at first, at least, at least after a branch, and at most.
const FIRST_SHARE: f64 = 2.0;
const LEAST_SHARE: f64 = 0.02;
const LOOSE_SHARE: f64 = 0.3;
const MOST_SHARE: f64 = 1e12;
/// The share follows the ratio of the distances that the sides move, times this.
const DUAL_BIAS: f64 = 0.6;
/// The least typical dual, as a share of the first gap for each sink.
const GAP_SHARE: f64 = 0.1;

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
}

/// Eight arcs or eight rows. All are relative to the anchor.
#[derive(Clone, Copy, Default)]
struct Lanes {
    /// The reduced costs or the slacks at the anchor.
    slope: Block,
    step: Block,
    lowest: Block,
    highest: Block,
    /// With the discount, an arc moves to `lift` plus `damping` times its plain move, if that is more.
    lift: Block,
    damping: Block,
    current: Block,
    projected: Block,
}

/// One side of the saddle-point problem.
struct Side {
    order: Vec<u32>,
    lanes: Vec<Lanes>,
    matrix: Matrix,
    /// A line, and the line whose product is added to its own.
    links: Vec<(u32, u32)>,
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

    /// Improves `values` and the rows' duals. Values below `thin` get the discount.
    pub fn run(
        &mut self,
        digraph: &Digraph,
        rows: &mut [Row],
        values: &mut [f64],
        thin: f64,
        other_work: u64,
        effort: &mut Effort,
    ) {
        let before = effort.spent();
        let (mut primal, mut dual) = self.sides(digraph, rows, values, thin);
        let (mut arc_moves, mut row_moves) = (dual.matrix.operand(), primal.matrix.operand());
        let work = (primal.matrix.size() + dual.matrix.size() + 3 * (primal.order.len() + dual.order.len()))
            as u64
            / 2;
        let work = work + 2 * dual.links.len() as u64;
        effort.spend(30 * work + 8 * rows.iter().map(|row| row.arcs().len() as u64).sum::<u64>());
        let count = ((other_work + effort.spent() - before) as f64 * BALANCE / work.max(1) as f64)
            .clamp(FEWEST_ITERATIONS, MOST_ITERATIONS) as u32;
        let arch = pulp::Arch::new();
        for iteration in 1..=count {
            let keep = iteration as f32 / (iteration + 1) as f32;
            arch.dispatch(
                #[inline(always)]
                || {
                    primal.advance::<true>(&row_moves, &mut arc_moves, keep);
                    dual.advance::<false>(&arc_moves, &mut row_moves, keep);
                },
            );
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
        let column = |cost| Column { reduced: cost as f64, load: 1e-3 * self.typical_dual };
        let mut columns: Vec<Column> = costs.iter().flat_map(|&cost| [column(cost); 2]).collect();
        for row in rows {
            let weight = self.row_weight(row);
            for (arcs, dual) in [(row.plus(), row.dual), (row.minus(), -row.dual)] {
                for &arc in arcs {
                    let column = &mut columns[arc as usize];
                    column.reduced -= dual;
                    column.load += weight;
                }
            }
        }
        columns
    }

    /// The steps satisfy the condition of Pock and Chambolle 2011 for any positive weights.
    fn sides(&self, digraph: &Digraph, rows: &[Row], values: &[f64], thin: f64) -> (Side, Side) {
        let Digraph { costs, alive, .. } = digraph;
        let arc_weight = |arc: u32| (values[arc as usize] + IDLE_ARC) / (1.0 + IDLE_ARC);
        let columns = self.columns(costs, rows);
        let hopeless =
            |arc: usize| values[arc] < 1e-6 && columns[arc].reduced > HOPELESS * costs[arc / 2] as f64;
        // An arc that costs nothing stays at 1.
        let plays: Vec<bool> =
            (0..values.len()).map(|arc| alive[arc] && costs[arc / 2] > 0 && !hopeless(arc)).collect();
        let differences = Differences::new(rows, &plays);
        let mut lengths = vec![0; values.len()];
        differences.entries().iter().for_each(|entry| lengths[entry.0 as usize] += 1);
        let arcs = lengths.into_iter().zip(0..).filter(|&(_, arc)| plays[arc as usize]);
        let mut primal = Side::new(arcs.collect(), rows.len());
        let mut places = vec![0; values.len()];
        for place in 0..primal.order.len() {
            let arc = primal.order[place];
            let (column, value) = (columns[arc as usize], values[arc as usize]);
            places[arc as usize] = place as u32;
            let step = arc_weight(arc) / column.load / self.dual_share;
            primal.set(place, column.reduced, step, -value, 1.0 - value);
            primal.set_discount(place, value, step * DISCOUNT * costs[arc as usize / 2] as f64, thin);
        }
        let lengths = (0..rows.len()).map(|row| differences.of(row).len() as u32);
        let mut dual = Side::new(lengths.zip(0..).collect(), primal.order.len());
        let weights: Vec<f32> =
            (0..).zip(plays).map(|(arc, plays)| if plays { arc_weight(arc) as f32 } else { 0.0 }).collect();
        let mut row_places = vec![0; rows.len()];
        for place in 0..rows.len() {
            let index = dual.order[place] as usize;
            row_places[index] = place as u32;
            for &(arc, negative) in differences.of(index) {
                dual.matrix.push(place as u32, places[arc as usize], negative);
                primal.matrix.push(places[arc as usize], place as u32, !negative);
            }
            let row = &rows[index];
            let load: f32 = row.arcs().iter().map(|&arc| weights[arc as usize]).sum();
            let step = self.dual_share * self.row_weight(row) / f64::from(load).max(IDLE_ARC);
            dual.set(place, row.slack(values), step, -row.dual, f64::INFINITY);
        }
        let mut depths = vec![0; rows.len()];
        differences.links.iter().for_each(|&(row, base)| depths[row as usize] = depths[base as usize] + 1u32);
        let mut links = differences.links;
        // Neighbours in this order seldom wait for each other.
        links.sort_by_key(|link| depths[link.0 as usize]);
        dual.links =
            links.iter().map(|&(row, base)| (row_places[row as usize], row_places[base as usize])).collect();
        (primal, dual)
    }
}

/// Denormal numbers are very slow, and mean nothing here.
fn single(value: f64) -> f32 {
    if value.abs() < 1e-14 { 0.0 } else { value as f32 }
}

impl Side {
    /// `lines` holds the length and the index of each.
    fn new(mut lines: Vec<(u32, u32)>, width: usize) -> Self {
        lines.sort_by_key(|line| line.0);
        let (lengths, order): (Vec<u32>, Vec<u32>) = lines.into_iter().unzip();
        let lanes = vec![Lanes::default(); order.len().div_ceil(LANES)];
        Self { matrix: Matrix::new(&lengths, width), lanes, order, links: vec![] }
    }

    fn set(&mut self, place: usize, slope: f64, step: f64, lowest: f64, highest: f64) {
        let (lanes, lane) = (&mut self.lanes[place / LANES], place % LANES);
        (lanes.slope[lane], lanes.step[lane]) = (single(slope), step as f32);
        (lanes.lowest[lane], lanes.highest[lane]) = (single(lowest), single(highest));
    }

    /// The discount would add `push` to a step that ends at 0, and nothing to one that ends at `thin`.
    fn set_discount(&mut self, place: usize, value: f64, push: f64, thin: f64) {
        let (lanes, lane, damping) = (&mut self.lanes[place / LANES], place % LANES, thin / (thin + push));
        (lanes.lift[lane], lanes.damping[lane]) = (single(damping * (value + push) - value), single(damping));
    }

    /// Steps against the slope. The primal side shows its reflected point to the dual side, and the dual
    /// side its next iterate.
    #[inline(always)]
    fn advance<const PRIMAL: bool>(&mut self, other: &SignedVector, shown: &mut SignedVector, keep: f32) {
        let results = shown.values();
        self.matrix.multiply(other, results);
        self.links.iter().for_each(|&(line, base)| results[line as usize] += results[base as usize]);
        for (lanes, results) in self.lanes.iter_mut().zip(results.as_chunks_mut::<LANES>().0) {
            let mut next = *results;
            for (lane, result) in next.iter_mut().enumerate() {
                let moved = lanes.current[lane] - lanes.step[lane] * (lanes.slope[lane] + *result);
                let lifted = lanes.lift[lane] + lanes.damping[lane] * moved;
                let moved = if PRIMAL && lifted > moved { lifted } else { moved };
                let moved = if moved > lanes.lowest[lane] { moved } else { lanes.lowest[lane] };
                let projected = if moved < lanes.highest[lane] { moved } else { lanes.highest[lane] };
                let reflected = 2.0 * projected - lanes.current[lane];
                (lanes.projected[lane], lanes.current[lane]) = (projected, keep * reflected);
                *result = if PRIMAL { reflected } else { keep * reflected };
            }
            *results = next;
        }
        self.links.iter().rev().for_each(|&(line, base)| results[base as usize] += results[line as usize]);
        shown.negate();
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
