//! The iterations: steepest-edge pricing (Forrest and Goldfarb 1992) and Harris's ratio test (1973).

use super::factor::Factor;
use super::lists::{Accumulator, Entry, Lists};
use super::program::Program;
use crate::effort::Effort;

const FEASIBLE: f64 = 1e-7;
const SMALLEST_PIVOT: f64 = 1e-6;
const MOST_UPDATES: usize = 2000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    Optimal,
    /// The objective reached the target, perhaps along a ray.
    Target,
    /// The effort is spent. The duals are feasible, and the next call resumes.
    Spent,
}

/// Working memory, which holds nothing between calls.
#[derive(Default)]
pub struct Simplex {
    pub pivots: u64,
    factor: Factor,
    /// One for each variable.
    columns: Lists,
    scratch: Lists,
    variable_of_slot: Vec<u32>,
    slot_of_variable: Vec<u32>,
    suspects: Vec<u32>,
    /// The leaving variable's row of the inverse, and of the tableau.
    inverse_row: Vec<Entry>,
    tableau_row: Vec<Entry>,
    tableau_column: Vec<Entry>,
    products: Vec<f64>,
    sums: Accumulator,
    /// Work caused by the growth of the factors since they were fresh.
    wasted: f64,
    fresh_size: usize,
}

impl Simplex {
    pub fn solve<Tag>(&mut self, program: &mut Program<Tag>, target: f64, effort: &mut Effort) -> Stop {
        self.load_columns(program);
        self.refresh(program);
        loop {
            let work = self.factor.take_work() + std::mem::take(&mut self.sums.work);
            if !effort.spend(work) {
                return Stop::Spent;
            }
            if program.objective >= target {
                return Stop::Target;
            }
            if self.factor.updates() > 0 {
                self.wasted += work as f64 * (1.0 - self.fresh_size as f64 / self.factor.size() as f64);
            }
            if self.factor.updates() >= MOST_UPDATES || self.wasted > self.factor.elimination.work as f64 {
                self.refresh(program);
                continue;
            }
            let Some(leaving) = self.choose_leaving(program) else { return Stop::Optimal };
            self.iterate(program, leaving, target);
        }
    }

    fn load_columns<Tag>(&mut self, program: &Program<Tag>) {
        self.scratch.clear();
        for (slack, row) in (program.costs.len() as u32..).zip(&program.rows) {
            self.scratch.add_list(row.entries().chain([(slack, -1.0)]));
        }
        self.columns.transpose(&self.scratch, program.variables.len());
        self.slot_of_variable.resize(program.variables.len(), 0);
        self.sums.resize(program.variables.len());
        self.sums.work += 4 * (self.columns.size() + program.variables.len()) as u64;
    }

    /// Factors the basis anew, and recomputes all values from it.
    fn refresh<Tag>(&mut self, program: &mut Program<Tag>) {
        let basis = loop {
            let basis: Vec<u32> = (0..).zip(&program.variables).filter(|pair| pair.1.basic).map(|pair| pair.0).collect();
            self.scratch.clear();
            for &variable in &basis {
                self.scratch.add_list(self.columns.get(variable as usize).iter().copied());
            }
            if self.factor.load(&self.scratch) {
                break basis;
            }
            self.repair(program, &basis);
        };
        self.variable_of_slot = self.factor.elimination.pivots.iter().map(|pivot| basis[pivot.column as usize]).collect();
        for (slot, &variable) in (0..).zip(&self.variable_of_slot) {
            self.slot_of_variable[variable as usize] = slot;
        }
        self.products.resize(basis.len() + MOST_UPDATES, 0.0);
        (self.wasted, self.fresh_size) = (0.0, self.factor.size());
        self.compute_duals(program);
        self.compute_values(program);
    }

    /// Swaps the dependent columns of a singular basis for slacks.
    fn repair<Tag>(&self, program: &mut Program<Tag>, basis: &[u32]) {
        let mut wanted = vec![false; program.costs.len()];
        wanted.resize(program.variables.len(), true);
        let pivots = &self.factor.elimination.pivots;
        pivots.iter().for_each(|pivot| wanted[program.costs.len() + pivot.row as usize] = false);
        pivots.iter().for_each(|pivot| wanted[basis[pivot.column as usize] as usize] = true);
        for (variable, wanted) in program.variables.iter_mut().zip(wanted) {
            variable.rest_at_bound(false);
            if wanted {
                (variable.basic, variable.freedom, variable.weight) = (true, 0, 1.0);
            }
        }
    }

    fn compute_duals<Tag>(&mut self, program: &mut Program<Tag>) {
        let cost = |variable: u32| program.costs.get(variable as usize).copied().unwrap_or(0.0);
        let basic_costs: Vec<Entry> = (0..).zip(self.variable_of_slot.iter().map(|&variable| cost(variable))).collect();
        self.factor.solve_transposed(&basic_costs, &mut self.inverse_row);
        for (index, variable) in (0..).zip(&mut program.variables) {
            variable.reduced_cost = cost(index);
        }
        self.compute_tableau_row(program);
        for &(index, value) in &self.tableau_row {
            program.variables[index as usize].reduced_cost -= value;
        }
        for variable in &mut program.variables {
            let error = -f64::from(variable.freedom) * variable.reduced_cost;
            if error > 100.0 * program.tolerance {
                variable.rest_at_bound(variable.freedom > 0);
            } else if error > 0.0 || variable.basic {
                variable.reduced_cost = 0.0;
            }
        }
    }

    fn compute_values<Tag>(&mut self, program: &mut Program<Tag>) {
        let mut sides: Vec<Entry> = (0..).zip(program.rows.iter().map(|row| f64::from(row.least))).collect();
        for (index, variable) in program.variables.iter_mut().enumerate() {
            variable.listed = false;
            if variable.basic {
                variable.value = 0.0;
            } else if variable.value != 0.0 {
                sides.extend(self.columns.get(index).iter().map(|&(row, sign)| (row, -sign * variable.value)));
            }
        }
        self.factor.solve(&sides, &mut self.tableau_column);
        self.suspects.clear();
        self.move_basic_values(program, 1.0);
        program.objective = program.costs.iter().zip(&program.variables).map(|(cost, column)| cost * column.value).sum();
    }

    fn move_basic_values<Tag>(&mut self, program: &mut Program<Tag>, step: f64) {
        for &(slot, rate) in &self.tableau_column {
            let index = self.variable_of_slot[slot as usize];
            let variable = &mut program.variables[index as usize];
            variable.value += step * rate;
            if !variable.listed && variable.violation() > FEASIBLE {
                variable.listed = true;
                self.suspects.push(index);
            }
        }
    }

    fn choose_leaving<Tag>(&mut self, program: &mut Program<Tag>) -> Option<usize> {
        let (mut best, mut best_score) = (None, 0.0);
        self.sums.work += 2 * self.suspects.len() as u64;
        self.suspects.retain(|&index| {
            let variable = &mut program.variables[index as usize];
            let violation = variable.violation();
            variable.listed = violation > FEASIBLE;
            if variable.listed && violation * violation > best_score * variable.weight {
                (best, best_score) = (Some(index as usize), violation * violation / variable.weight);
            }
            variable.listed
        });
        best
    }

    fn compute_tableau_row<Tag>(&mut self, program: &Program<Tag>) {
        for &(index, value) in &self.inverse_row {
            let row = &program.rows[index as usize];
            row.plus.iter().for_each(|&column| self.sums.add(column, value));
            row.minus.iter().for_each(|&column| self.sums.add(column, -value));
            self.sums.add(program.costs.len() as u32 + index, -value);
            self.sums.work += 8 + (row.plus.len() + row.minus.len()) as u64;
        }
        self.tableau_row.clear();
        self.sums.sweep_up(|_, index, value| self.tableau_row.push((index, value)));
        self.sums.work += 6 * self.tableau_row.len() as u64;
    }

    /// The largest pivot among those that keep the duals feasible to within the tolerance.
    fn choose_entering<Tag>(&self, program: &Program<Tag>, sign: f64) -> Option<Entry> {
        let (mut longest, mut candidates) = (f64::INFINITY, vec![]);
        for &(index, value) in &self.tableau_row {
            let variable = &program.variables[index as usize];
            let freedom = f64::from(variable.freedom);
            let (rate, room) = (freedom * sign * value, (freedom * variable.reduced_cost).max(0.0));
            if (rate > SMALLEST_PIVOT) & (room <= longest * rate) {
                longest = longest.min((room + program.tolerance) / rate);
                candidates.push((room / rate, (index, value)));
            }
        }
        let allowed = candidates.into_iter().filter(|candidate| candidate.0 <= longest).map(|candidate| candidate.1);
        allowed.max_by(|a, b| a.1.abs().total_cmp(&b.1.abs()))
    }

    fn iterate<Tag>(&mut self, program: &mut Program<Tag>, leaving: usize, target: f64) {
        let slot = self.slot_of_variable[leaving];
        self.factor.solve_transposed(&[(slot, 1.0)], &mut self.inverse_row);
        let weight = self.inverse_row.iter().map(|entry| entry.1 * entry.1).sum();
        // New rows start with too low a weight, and are corrected only when they come up.
        if weight > 2.0 * std::mem::replace(&mut program.variables[leaving].weight, weight) {
            return;
        }
        self.compute_tableau_row(program);
        let before = program.variables[leaving];
        let sign = before.value.signum();
        let Some((entering, pivot)) = self.choose_entering(program, sign) else {
            let step = 2.0 * (target - program.objective + 1.0) / before.violation();
            return self.move_duals(program, sign * step, step * before.violation());
        };
        self.factor.solve(&self.inverse_row, &mut self.tableau_column);
        let products = std::mem::take(&mut self.tableau_column);
        self.factor.solve(self.columns.get(entering as usize), &mut self.tableau_column);
        let check = self.tableau_column.iter().find(|entry| entry.0 == slot).map_or(0.0, |entry| entry.1);
        if (check - pivot).abs() > 1e-7 * pivot.abs() && self.factor.updates() > 0 {
            return self.refresh(program);
        }
        self.update_weights(program, &products, pivot, weight);
        let step = (sign * program.variables[entering as usize].reduced_cost / pivot).max(0.0);
        self.move_duals(program, sign * step, step * before.violation());
        self.exchange(program, leaving, entering, pivot);
    }

    fn move_duals<Tag>(&self, program: &mut Program<Tag>, step: f64, gain: f64) {
        program.objective += gain;
        for &(index, value) in &self.tableau_row {
            program.variables[index as usize].reduced_cost -= step * value;
        }
    }

    fn update_weights<Tag>(&mut self, program: &mut Program<Tag>, products: &[Entry], pivot: f64, weight: f64) {
        products.iter().for_each(|&(slot, product)| self.products[slot as usize] = product);
        for &(slot, value) in &self.tableau_column {
            let variable = &mut program.variables[self.variable_of_slot[slot as usize] as usize];
            let ratio = value / pivot;
            variable.weight = (variable.weight + ratio * (ratio * weight - 2.0 * self.products[slot as usize])).max(1e-2);
        }
        products.iter().for_each(|&(slot, _)| self.products[slot as usize] = 0.0);
        self.sums.work += 8 * self.tableau_column.len() as u64 + 200;
    }

    fn exchange<Tag>(&mut self, program: &mut Program<Tag>, leaving: usize, entering: u32, pivot: f64) {
        let before = program.variables[leaving];
        let step = before.value.signum() * before.violation() / pivot;
        self.move_basic_values(program, -step);
        program.variables[leaving].rest_at_bound(before.value > 0.0);
        let variable = &mut program.variables[entering as usize];
        (variable.basic, variable.freedom, variable.reduced_cost) = (true, 0, 0.0);
        variable.value += step;
        variable.weight = self.inverse_row.iter().map(|entry| (entry.1 / pivot).powi(2)).sum();
        if !std::mem::replace(&mut variable.listed, true) {
            self.suspects.push(entering);
        }
        self.factor.replace(self.slot_of_variable[leaving], pivot);
        self.slot_of_variable[entering as usize] = self.variable_of_slot.len() as u32;
        self.variable_of_slot.push(entering);
        self.pivots += 1;
    }
}
