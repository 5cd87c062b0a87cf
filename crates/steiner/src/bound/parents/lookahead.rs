//! Bounds both children of eight vertices at once. Floats suggest the prices, and integers add them up.

use super::rows::Rows;
use super::sweep::Sweeper;
use super::{HIGHEST, Model, Point};
use crate::bound::lanes::{LANES, Simd, vectorise};
use crate::bound::prices::whole;
use crate::bound::subgraph::Status;
use crate::graph::Vertex;
use crate::tuning::PARENTS_SWEEPS;
use proof::format::Offers;
use search::Decision;

type Exact = [i64; LANES];

/// Lane `2 * i` has candidate `i` out, and the next lane has it in. The lanes that are left have the node itself.
#[derive(Default)]
pub struct Lookahead {
    rows: Rows,
    sweeper: Sweeper,
    pub tried: Vec<Decision>,
    /// Scaled, like the model.
    pub bounds: Exact,
    /// By row.
    prices: Vec<Exact>,
    /// By vertex: its price, less what it earns.
    net: Vec<Exact>,
    bonus: Exact,
    pub work: u64,
}

impl Lookahead {
    pub const CANDIDATES: usize = LANES / 2;

    /// False if the node plainly holds no tree.
    pub fn run(&mut self, model: &Model, point: &Point, candidates: impl Iterator<Item = Vertex>) -> bool {
        self.tried.clear();
        self.tried
            .extend(candidates.flat_map(|vertex| [false, true].map(|inside| Decision::new(vertex, inside))));
        let is_open = self.rows.load(model, point);
        if is_open {
            vectorise!(self.solve(model, point));
        }
        let pass = 2 * self.rows.parents.len() + 12 * self.rows.rows.len();
        self.work += 2000 + 2 * self.rows.steps + ((PARENTS_SWEEPS + 3) * pass) as u64;
        is_open
    }

    /// Makes `child` the node of a lane, with what holds for all its trees whose scaled cost is below `threshold`.
    /// It must start as a copy of the point that was run.
    pub fn follow(&self, lane: usize, threshold: i64, child: &mut Point) {
        self.tried.get(lane).map(|&decision| child.decide(decision));
        let gap = threshold.saturating_sub(self.bounds[lane]);
        child.bonus = self.sweeper.bonus.0[lane];
        for (row, price) in self.rows.rows.iter().zip(&self.sweeper.prices) {
            let (vertex, net) = (row.vertex as usize, self.net[row.vertex as usize][lane]);
            (child.prices[vertex], child.shares[vertex]) =
                (price.0[lane], self.sweeper.shares[vertex].0[lane]);
            if net.abs() >= gap && child.statuses[vertex] == Status::Free {
                child.decide(Decision::new(row.vertex, net < 0));
            }
        }
    }

    pub fn witness(&self, model: &Model, lane: usize) -> Offers {
        let mut prices = vec![0; self.net.len()];
        for (row, price) in self.rows.rows.iter().zip(&self.prices) {
            prices[row.vertex as usize] = price[lane] as u64;
        }
        let (scale, unit) = (1 << model.scale.up(), 1 << model.scale.down());
        Offers { root: model.root, scale, unit, bonus: self.bonus[lane] as u64, prices }
    }

    #[inline(always)]
    fn solve<S: Simd>(&mut self, simd: S, model: &Model, point: &Point) {
        self.sweeper.solve(simd, &self.rows, point, &self.tried, model.typical_price);
        self.round_prices(point);
        self.bounds = self.bonus;
        for row in &self.rows.rows {
            let most = if point.statuses[row.vertex as usize] == Status::In { i64::MAX } else { 0 };
            let net = &self.net[row.vertex as usize];
            (0..LANES).for_each(|lane| self.bounds[lane] += net[lane].min(most));
        }
        for (lane, decision) in self.tried.iter().enumerate() {
            let net = self.net[decision.variable() as usize][lane];
            self.bounds[lane] += if decision.included() { net.max(0) } else { -net.min(0) };
        }
    }

    /// No price passes the cost of a parent that is not listed, and the bonus is what they leave of the root's edges.
    #[inline(always)]
    fn round_prices(&mut self, point: &Point) {
        self.net.resize(point.statuses.len(), [0; LANES]);
        self.prices.clear();
        self.bonus = [HIGHEST; LANES];
        for (row, price) in self.rows.rows.iter().zip(&self.sweeper.prices) {
            let mut exact = [0; LANES];
            (0..LANES).for_each(|lane| exact[lane] = whole(price.0[lane], row.ceiling));
            (0..LANES).for_each(|lane| self.bonus[lane] = self.bonus[lane].min(row.from_root - exact[lane]));
            self.net[row.vertex as usize] = exact;
            self.prices.push(exact);
        }
        for (row, price) in self.rows.rows.iter().zip(&self.prices) {
            let span = row.parents.clone();
            for (&(parent, _), &cost) in self.rows.parents[span.clone()].iter().zip(&self.rows.costs[span]) {
                let net = &mut self.net[parent as usize];
                (0..LANES).for_each(|lane| net[lane] -= (price[lane] - cost).max(0));
            }
        }
    }
}
