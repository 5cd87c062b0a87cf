//! A linear program with its basis: all that must be kept to resume the simplex method.

/// Every variable has an upper bound, too loose to matter, so that any basis can be made dual feasible.
const COLUMN_LIMIT: f64 = 4.0;
const SLACK_LIMIT: f64 = 1e5;

/// The sum of the `plus` columns, less that of the `minus` columns, is at least `least`.
#[derive(Clone, Debug)]
pub struct Row<Tag> {
    pub plus: Vec<u32>,
    pub minus: Vec<u32>,
    pub least: i32,
    pub tag: Tag,
}

impl<Tag> Row<Tag> {
    pub fn entries(&self) -> impl Iterator<Item = (u32, f64)> {
        self.plus.iter().map(|&column| (column, 1.0)).chain(self.minus.iter().map(|&column| (column, -1.0)))
    }

    pub fn slack(&self, values: &[f64]) -> f64 {
        self.entries().map(|(column, sign)| sign * values[column as usize]).sum::<f64>() - f64::from(self.least)
    }
}

#[derive(Clone, Copy)]
pub(super) struct Variable {
    pub value: f64,
    pub limit: f64,
    pub reduced_cost: f64,
    /// The squared norm of its row of the inverse, while it is basic.
    pub weight: f64,
    pub basic: bool,
    /// Which way it can move from its bound: 1, -1, or 0 if it is basic or fixed.
    pub freedom: i8,
    /// Whether it is on the list of those that may be out of bounds.
    pub listed: bool,
}

impl Variable {
    fn new(limit: f64, reduced_cost: f64, basic: bool) -> Self {
        Self { value: 0.0, limit, reduced_cost, weight: 1.0, basic, freedom: i8::from(!basic), listed: false }
    }

    pub fn violation(&self) -> f64 {
        (-self.value).max(self.value - self.limit)
    }

    pub fn rest_at_bound(&mut self, upper: bool) {
        self.basic = false;
        self.value = if upper { self.limit } else { 0.0 };
        self.freedom = i8::from(self.limit > 0.0) * if upper { -1 } else { 1 };
    }
}

/// Minimises the cost of non-negative columns, subject to the rows.
#[derive(Clone)]
pub struct Program<Tag> {
    pub(super) costs: Vec<f64>,
    pub(super) rows: Vec<Row<Tag>>,
    /// The columns, then one slack for each row.
    pub(super) variables: Vec<Variable>,
    /// Reduced costs may be wrong by this much.
    pub(super) tolerance: f64,
    pub(super) objective: f64,
}

impl<Tag> Program<Tag> {
    pub fn new(costs: Vec<f64>, tolerance: f64) -> Self {
        let variables = costs.iter().map(|&cost| Variable::new(COLUMN_LIMIT, cost, false)).collect();
        Self { costs, rows: vec![], variables, tolerance, objective: 0.0 }
    }

    pub fn add_row(&mut self, row: Row<Tag>) {
        self.rows.push(row);
        self.variables.push(Variable::new(SLACK_LIMIT, 0.0, true));
    }

    /// Adds a row that holds with equality, and makes a column basic in place of its slack.
    pub fn add_tight_row(&mut self, row: Row<Tag>, dual: f64, column: u32) {
        self.rows.push(row);
        self.variables.push(Variable::new(SLACK_LIMIT, dual, false));
        self.variables[column as usize] = Variable::new(COLUMN_LIMIT, 0.0, true);
    }

    /// Offers each row whose slack is basic, with that slack, and removes those that `keep` refuses.
    pub fn retain_rows(&mut self, mut keep: impl FnMut(&mut Row<Tag>, Option<f64>) -> bool) {
        let mut slacks = self.variables.split_off(self.costs.len()).into_iter();
        self.rows.retain_mut(|row| {
            let Some(slack) = slacks.next() else { return false };
            let kept = keep(row, slack.basic.then_some(slack.value)) || !slack.basic;
            self.variables.extend(kept.then_some(slack));
            kept
        });
    }

    pub fn fix_at_zero(&mut self, column: u32) {
        let variable = &mut self.variables[column as usize];
        variable.limit = 0.0;
        if !variable.basic {
            variable.rest_at_bound(false);
        }
    }

    /// Takes fixed columns out of the rows, once they have left the basis.
    pub fn drop_fixed_columns(&mut self) {
        let needed: Vec<bool> = self.variables.iter().map(|variable| variable.basic || variable.limit > 0.0).collect();
        for row in &mut self.rows {
            row.plus.retain(|&column| needed[column as usize]);
            row.minus.retain(|&column| needed[column as usize]);
        }
    }

    /// Each row with its dual value.
    pub fn rows(&self) -> impl Iterator<Item = (&Row<Tag>, f64)> {
        self.rows.iter().zip(self.variables[self.costs.len()..].iter().map(|slack| slack.reduced_cost))
    }

    pub fn values(&self) -> Vec<f64> {
        self.variables[..self.costs.len()].iter().map(|variable| variable.value.max(0.0)).collect()
    }

    pub fn objective(&self) -> f64 {
        self.objective
    }

    /// The number of nonzeros.
    pub fn size(&self) -> usize {
        self.rows.iter().map(|row| row.plus.len() + row.minus.len()).sum()
    }
}
