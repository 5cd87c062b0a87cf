//! Works the factors, the duals and the values out anew from the basis.

use super::factors::Factors;
use super::{DUAL_TOLERANCE, Place, Simplex};

impl Simplex {
    pub(super) fn refresh(&mut self) {
        if self.columns.count() < self.costs.len() {
            self.columns = self.rows.transposed(self.costs.len());
        }
        while !self.is_factored {
            self.factorise();
        }
        for (anchor, &side) in self.point.anchors.iter_mut().zip(&self.point.sides[self.costs.len()..]) {
            *anchor = if side == 0 { *anchor } else { 0.0 };
        }
        self.price();
        self.place_values();
        self.is_current = true;
        self.work += (3 * self.rows.entry_count() + 10 * self.limits.len()) as u64;
    }

    /// If the basic variables are no basis, it makes them one, and must be called again.
    fn factorise(&mut self) {
        let (first, height) = (self.costs.len(), self.rows.count());
        let basic =
            Vec::from_iter((0..self.limits.len()).filter(|&variable| self.point.sides[variable] == 0));
        let mut elimination = std::mem::take(&mut self.elimination);
        let steps = elimination.run([height, basic.len()], |column| self.entries(basic[column]));
        self.elimination = elimination;
        if steps.pivots.len() < height.max(basic.len()) {
            basic.iter().for_each(|&variable| self.point.sides[variable] = 1);
            self.point.sides[first..].fill(0);
            steps.pivots.iter().for_each(|pivot| self.point.sides[first + pivot[0] as usize] = 1);
            steps.pivots.iter().for_each(|pivot| self.point.sides[basic[pivot[1] as usize]] = 0);
            return;
        }
        let place = |pivot: &[u32; 2]| {
            let variable = basic[pivot[1] as usize];
            Place { value: 0.0, limits: [0.0; 2], weight: self.weights[variable], variable: variable as u32 }
        };
        self.point.places = steps.pivots.iter().map(place).collect();
        (self.factors, self.is_factored) = (Factors::new(steps), true);
        self.work += 40 * self.factors.sizes()[0] as u64;
    }

    fn cost(&self, variable: usize) -> f64 {
        let draw = (variable as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let share =
            f64::from(((draw ^ draw >> 29).wrapping_mul(0xd6e8_feb8_6659_fd93) >> 48) as u16) / 131_072.0;
        self.costs
            .get(variable)
            .map_or(-self.anchor(variable), |cost| cost + self.perturbation * (0.5 + share))
    }

    /// Each variable that is not basic then stands where its reduced cost wants it.
    fn price(&mut self) {
        let mut duals =
            Vec::from_iter(self.point.places.iter().map(|place| self.cost(place.variable as usize)));
        self.factors.solve_transposed(&mut duals);
        let mut reduced = Vec::from_iter((0..self.limits.len()).map(|variable| self.cost(variable)));
        for (&row, &dual) in self.factors.row_of_step.iter().zip(&duals).filter(|(_, dual)| **dual != 0.0) {
            reduced[self.costs.len() + row as usize] = dual;
            for &(column, factor) in self.rows.get(row as usize) {
                reduced[column as usize] -= dual * f64::from(factor);
            }
        }
        for (reduced, side) in reduced.iter_mut().zip(&mut self.point.sides) {
            match *reduced * f64::from(*side) {
                wrong if wrong < -10.0 * DUAL_TOLERANCE => *side = -*side,
                wrong if wrong <= 0.0 => *reduced = 0.0,
                _ => {}
            }
        }
        self.point.reduced = reduced;
    }

    fn place_values(&mut self) {
        let (mut values, mut objective) = (vec![0.0; self.rows.count()], 0.0);
        for variable in (0..self.limits.len()).filter(|&variable| self.point.sides[variable] != 0) {
            let value = self.standing(variable);
            if value != 0.0 {
                objective += value * self.cost(variable);
                for (row, factor) in self.entries(variable) {
                    values[self.factors.step_of_row[row as usize] as usize] -= factor * value;
                }
            }
        }
        self.factors.solve(&mut values);
        for (at, value) in values.into_iter().enumerate() {
            let variable = self.point.places[at].variable as usize;
            let ([least, most], anchor) = (self.limits[variable], self.anchor(variable));
            objective += value * self.cost(variable) + anchor * least;
            let place = &mut self.point.places[at];
            (place.value, place.limits) = (value, [least, if anchor > 0.0 { least } else { most }]);
        }
        self.point.objective = objective;
    }
}
