//! The rows of an LP, with the values and the duals that either method has left.

use super::program::Program;
use super::row::Row;
use crate::Stop;
use proof::rings::PassedRow;
use search::{Cost, Decision};

#[derive(Clone)]
pub struct Lp {
    pub rows: Vec<Row>,
    pub values: Vec<f64>,
    /// The least and the most of each column, at this node.
    pub(super) limits: Vec<[u8; 2]>,
    pub(super) reduced: Vec<f64>,
    /// What the duals show, and what the values cost.
    pub bound: f64,
    pub cost: f64,
    /// In about nanoseconds.
    pub work: u64,
    /// The simplex method gives up at that.
    pub most_work: u64,
    /// Of the node that it was last moved to.
    depth: usize,
}

/// What an LP says of each edge.
pub struct Guide {
    /// How much of it the values use.
    pub usage: Vec<f64>,
    /// Its least reduced cost.
    pub reduced: Vec<f64>,
}

impl Lp {
    pub fn new(program: &Program) -> Self {
        Self::resumed(
            program,
            Vec::new(),
            program.model.columns().iter().map(|own| own.least.into()).collect(),
        )
    }

    pub fn resumed(program: &Program, rows: Vec<Row>, values: Vec<f64>) -> Self {
        let mut lp = Self {
            rows,
            values,
            limits: program.limits(),
            reduced: Vec::new(),
            bound: 0.0,
            cost: 0.0,
            work: 0,
            most_work: u64::MAX,
            depth: 0,
        };
        lp.evaluate(program);
        lp
    }

    /// Moves to the node with this code. Rows, duals and values are hints, and stay.
    pub fn enter(&mut self, program: &Program, code: &[Decision]) {
        (self.limits, self.depth) = (program.limits(), code.len());
        for decision in code {
            let Some([least, most]) = self.limits.get_mut(decision.variable() as usize) else { continue };
            if decision.included() { *least = 1 } else { *most = 0 }
        }
        let within =
            |(value, &[least, most]): (&mut f64, &[u8; 2])| *value = value.min(most.into()).max(least.into());
        self.values.iter_mut().zip(&self.limits).for_each(within);
        self.evaluate(program);
    }

    /// A guess at its optimum, which steps leave between the two.
    pub fn level(&self) -> f64 {
        self.cost.midpoint(self.bound)
    }

    /// The value of the column that was split, and the level. `None` if the node is jumped to from afar.
    pub fn as_parent_of(&self, code: &[Decision]) -> Option<(f64, f64)> {
        let split = code.last().filter(|_| code.len() == self.depth + 1)?;
        Some((*self.values.get(split.variable() as usize)?, self.level()))
    }

    /// The columns whose values are further than this from being whole, each with its value.
    pub fn fractional(&self, noise: f64) -> impl Iterator<Item = (usize, f64)> {
        self.values.iter().copied().enumerate().filter(move |&(_, value)| value.min(1.0 - value) > noise)
    }

    /// For a node whose values are whole, and yet show too little: the free column that keeps the bound down most.
    pub fn any_free(&self) -> Option<Decision> {
        let Self { values, reduced, limits, .. } = self;
        let loss = |&own: &usize| {
            ((reduced[own] * (values[own] - f64::from(reduced[own] < 0.0))).abs() + values[own]).to_bits()
        };
        let column = (0..values.len()).filter(|&own| limits[own] == [0, 1]).max_by_key(loss)?;
        Some(Decision::new(column as u32, values[column] > 0.5))
    }

    pub(super) fn evaluate(&mut self, program: &Program) {
        self.reduced.clone_from(&program.costs);
        self.bound = 0.0;
        self.rows.iter_mut().for_each(|row| row.correction = 0.0);
        for row in self.rows.iter().filter(|row| row.dual > 0.0) {
            self.bound += row.dual * f64::from(row.passed.least());
            for &(column, factor) in row.passed.terms() {
                self.reduced[column as usize] -= row.dual * f64::from(factor);
            }
        }
        let cheaper = |(&cost, limits): (&f64, &[u8; 2])| match limits[0] > limits[1] {
            true => f64::INFINITY,
            false => cost * f64::from(limits[usize::from(cost < 0.0)]),
        };
        self.bound += self.reduced.iter().zip(&self.limits).map(cheaper).sum::<f64>();
        self.cost = program.costs.iter().zip(&self.values).map(|(cost, value)| cost * value).sum();
        self.work += 30 * self.rows.len() as u64 + 3 * self.values.len() as u64;
    }

    /// For a node whose columns are all fixed. They are a plan, whose cost is their bound, or one row shows that they are none.
    pub fn price_a_broken_row(&mut self, program: &Program, stop: Stop) -> &Self {
        self.values = self.limits.iter().map(|own| own[0].into()).collect();
        self.rows.iter_mut().for_each(|row| row.dual = 0.0);
        let is_broken = |lp: &Self, row: &Row| row.slack(&lp.values) < 0.0;
        if !self.rows.iter().any(|row| is_broken(self, row)) {
            let mut new = self.broken_local_rows(program);
            new.extend(self.broken_cuts(program, 0, stop));
            self.add(new);
        }
        if let Some(broken) = self.rows.iter().position(|row| is_broken(self, row)) {
            self.rows[broken].dual = proof::MAX_COST as f64;
        }
        self.evaluate(program);
        self
    }

    /// The duals as whole numbers, and how many of their bits are fractions.
    pub fn prices(&self) -> (u8, Vec<(&PassedRow, u64)>) {
        self.priced(|row| &*row.passed)
    }

    /// The same, each with something of its row.
    pub fn priced<'a, T>(&'a self, of_row: impl Fn(&'a Row) -> T) -> (u8, Vec<(T, u64)>) {
        let most = self.rows.iter().map(|row| row.dual).fold(1.0, f64::max);
        let shift = (62.0 - most.log2()).clamp(0.0, 24.0) as u8;
        let whole = |dual: f64| (dual * f64::from(1 << shift)).round();
        let price = |row: &Row| (whole(row.dual) as u64).saturating_add_signed(whole(row.correction) as i64);
        let prices = self.rows.iter().map(|row| (row, price(row)));
        (shift, prices.filter(|&(_, price)| price > 0).map(|(row, price)| (of_row(row), price)).collect())
    }

    /// What the checker makes of its duals at the root.
    pub fn checked(&self, program: &Program) -> Cost {
        let (shift, prices) = self.prices();
        proof::rings::bound(&program.model, &[], shift, &prices).unwrap_or(0)
    }

    pub fn guide(&self, program: &Program) -> Guide {
        let (model, edges) = (&program.model, 0..program.map().edges().len() as u32);
        let ways =
            |edge: u32| [model.tree_arc(2 * edge), model.tree_arc(2 * edge + 1), model.core_edge(edge)];
        let ways = |edge| ways(edge).into_iter().filter(|&own| own != 0).map(|own| own as usize);
        Guide {
            usage: edges.clone().map(|edge| ways(edge).map(|own| self.values[own]).sum()).collect(),
            reduced: edges
                .map(|edge| ways(edge).map(|own| self.reduced[own]).fold(f64::MAX, f64::min))
                .collect(),
        }
    }
}

pub fn literals(code: &[Decision]) -> Vec<(u32, bool)> {
    code.iter().map(|decision| (decision.variable(), decision.included())).collect()
}
