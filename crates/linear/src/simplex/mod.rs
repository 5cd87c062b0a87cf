//! The revised dual simplex method, after Koberstein 2005.
//!
//! Each row has a variable of its own, for the sum of its terms. These come after the columns. Every variable has two
//! limits, so any basis is dual feasible once the others stand at the right ones, and there is no first phase.
//!
//! A row may bring a dual with it, from another method. Its variable is then *anchored*: it is basic, is held at the row's
//! least, and costs what keeps that dual. A row that stays tight then needs no pivot, which spares a crossover.

mod elimination;
mod factors;
mod pivot;
mod refresh;
mod scratch;
mod solving;
#[cfg(test)]
mod tests;

use crate::Lists;
use elimination::Elimination;
use factors::Factors;

/// Values and scaled costs may be wrong by so much.
const PRIMAL_TOLERANCE: f64 = 1e-7;
const DUAL_TOLERANCE: f64 = 1e-10;
/// Scaled costs are raised by up to this much, since ties make pivots that gain nothing.
const PERTURBATION: f64 = 2e-6;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    Optimal,
    /// The duals show more than the cutoff. There may be no values at all.
    CutOff,
    Unfinished,
}

/// Enough to go on from, for the same rows. Any lists will do: what does not fit is mended.
#[derive(Clone, Default)]
pub struct Basis {
    /// For each variable: 0 if it is basic, 1 if it stands at its least, and -1 at its most.
    pub sides: Vec<i8>,
    /// For a basic variable, the square of its row of the inverse, or a guess.
    pub weights: Vec<f32>,
    /// For each row, the dual that it is anchored at, or 0.
    pub anchors: Vec<f64>,
}

/// A place in the basis.
#[derive(Clone, Copy)]
struct Place {
    value: f64,
    limits: [f64; 2],
    weight: f32,
    variable: u32,
}

/// All that a pivot changes, apart from the factors.
#[derive(Clone, Default)]
struct Point {
    places: Vec<Place>,
    sides: Vec<i8>,
    reduced: Vec<f64>,
    anchors: Vec<f64>,
    objective: f64,
}

#[derive(Default)]
pub struct Simplex {
    /// In units of `scale`.
    costs: Vec<f64>,
    scale: f64,
    perturbation: f64,
    limits: Vec<[f64; 2]>,
    rows: Lists<f32>,
    /// Empty if the rows have changed.
    columns: Lists<f32>,
    point: Point,
    weights: Vec<f32>,
    /// Whether the factors are those of the rows, and the point is that of the limits and the costs.
    is_factored: bool,
    is_current: bool,
    factors: Factors,
    elimination: Elimination,
    scratch: scratch::Scratch,
    /// What to add to the duals, if there are no values.
    ray: Vec<(u32, f64)>,
    pivots: u64,
    /// In about nanoseconds.
    pub work: u64,
}

impl Simplex {
    /// Each column's cost and limits. Those may later be narrowed.
    pub fn new(columns: impl Iterator<Item = (f64, [f64; 2])>) -> Self {
        let (mut costs, limits): (Vec<_>, Vec<_>) = columns.unzip();
        let mut sizes = Vec::from_iter(costs.iter().map(|cost| cost.abs()).filter(|&size| size > 0.0));
        let middle = sizes.len() / 2;
        let scale =
            if sizes.is_empty() { 1.0 } else { *sizes.select_nth_unstable_by(middle, f64::total_cmp).1 };
        costs.iter_mut().for_each(|cost| *cost /= scale);
        let (point, weights) =
            (Point { sides: vec![1; costs.len()], ..Point::default() }, vec![1.0; costs.len()]);
        Self { costs, scale, perturbation: PERTURBATION, limits, point, weights, ..Self::default() }
    }

    /// Its columns lie between 0 and 1.
    pub fn add_row(&mut self, terms: &[(u32, i32)], least: i32) {
        self.unfactor();
        let most: f64 = terms.iter().map(|term| f64::from(term.1.max(0))).sum();
        self.columns.truncate(0);
        self.rows.push(terms.iter().map(|&(column, factor)| (column, factor as f32)));
        self.limits.push([least.into(), most.max(least.into()) + 1.0]);
        self.point.sides.push(0);
        self.point.anchors.push(0.0);
        self.weights.push(1.0);
    }

    /// Whether the row's variable is basic, so that it can go with nothing lost.
    pub fn is_spare(&self, row: usize) -> bool {
        self.point.sides[self.costs.len() + row] == 0 && self.point.anchors[row] == 0.0
    }

    pub fn retain_rows(&mut self, stays: impl Fn(usize) -> bool) {
        self.unfactor();
        self.columns.truncate(0);
        let (old, first) = (std::mem::take(&mut self.rows), self.costs.len());
        for row in (0..old.count()).filter(|&row| stays(row)) {
            let (from, to) = (first + row, first + self.rows.count());
            (self.limits[to], self.point.sides[to], self.weights[to]) =
                (self.limits[from], self.point.sides[from], self.weights[from]);
            self.point.anchors[to - first] = self.point.anchors[row];
            self.rows.push(old.get(row).iter().copied());
        }
        let count = first + self.rows.count();
        self.limits.truncate(count);
        self.point.sides.truncate(count);
        self.weights.truncate(count);
        self.point.anchors.truncate(self.rows.count());
    }

    pub fn limits(&self, column: usize) -> [f64; 2] {
        self.limits[column]
    }

    pub fn set_limits(&mut self, column: usize, limits: [f64; 2]) {
        self.is_current &= std::mem::replace(&mut self.limits[column], limits) == limits;
    }

    /// With the true costs the duals lose nothing, but pivots may stall.
    pub fn set_exact(&mut self, is_exact: bool) {
        let wanted = if is_exact { 0.0 } else { PERTURBATION };
        self.is_current &= std::mem::replace(&mut self.perturbation, wanted) == wanted;
    }

    /// The most by which the objective may differ from what the duals show at the true costs.
    pub fn blur(&self) -> f64 {
        self.scale * self.perturbation * self.costs.len() as f64
    }

    pub fn basis(&self) -> Basis {
        let mut weights = self.weights.clone();
        self.point.places.iter().for_each(|place| weights[place.variable as usize] = place.weight);
        Basis {
            sides: self.point.sides.clone(),
            weights,
            anchors: self.point.anchors.iter().map(|own| own * self.scale).collect(),
        }
    }

    pub fn set_basis(&mut self, basis: &Basis) {
        self.unfactor();
        self.point.sides.iter_mut().zip(&basis.sides).for_each(|(own, side)| *own = side.signum());
        self.weights.iter_mut().zip(&basis.weights).for_each(|(own, weight)| *own = *weight);
        self.point
            .anchors
            .iter_mut()
            .zip(&basis.anchors)
            .for_each(|(own, dual)| *own = dual.max(0.0) / self.scale);
    }

    /// It only rises during a solve, and is a bound throughout, up to the blur.
    pub fn objective(&self) -> f64 {
        self.scale * self.point.objective
    }

    /// After a solve, as are the duals.
    pub fn values(&self) -> Vec<f64> {
        let mut values = Vec::from_iter((0..self.costs.len()).map(|column| self.standing(column)));
        for place in self.point.places.iter().filter(|place| (place.variable as usize) < self.costs.len()) {
            values[place.variable as usize] = place.value.max(place.limits[0]).min(place.limits[1]);
        }
        values
    }

    pub fn duals(&self) -> Vec<f64> {
        let reduced = self.point.reduced[self.costs.len()..].iter();
        let mut duals = Vec::from_iter(reduced.zip(&self.point.anchors).map(|(own, anchor)| own + anchor));
        self.ray.iter().for_each(|&(row, more)| duals[row as usize] += more);
        duals.into_iter().map(|dual| self.scale * dual.max(0.0)).collect()
    }

    fn anchor(&self, variable: usize) -> f64 {
        variable.checked_sub(self.costs.len()).map_or(0.0, |row| self.point.anchors[row])
    }

    /// Of a variable that is not basic.
    fn standing(&self, variable: usize) -> f64 {
        self.limits[variable][usize::from(self.point.sides[variable] < 0)]
    }

    /// Its entries, by rows.
    fn entries(&self, variable: usize) -> impl Iterator<Item = (u32, f64)> {
        let row = variable.checked_sub(self.costs.len());
        let terms = if row.is_some() { &[] } else { self.columns.get(variable) };
        terms.iter().map(|&(row, factor)| (row, factor.into())).chain(row.map(|row| (row as u32, -1.0)))
    }

    fn unfactor(&mut self) {
        self.point.places.drain(..).for_each(|place| self.weights[place.variable as usize] = place.weight);
        (self.is_factored, self.is_current) = (false, false);
    }
}
