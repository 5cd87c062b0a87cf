//! Prices under which none of some moves pays. Each is a row, whose slack is its cost plus its terms at those prices.

use crate::tuning::{MOST_NEWTON_STEPS, PIVOTS_PER_ROW};

const EPSILON: f64 = 1e-9;

pub struct Row {
    pub cost: f64,
    pub terms: Vec<(usize, f64)>,
}

impl Row {
    fn slack(&self, prices: &[f64]) -> f64 {
        self.cost + self.terms.iter().map(|&(column, term)| term * prices[column]).sum::<f64>()
    }
}

pub struct Widest {
    pub prices: Vec<f64>,
    /// The least slack, or the unit if that is less.
    pub margin: f64,
    /// The mixture of rows that allows no wider one.
    pub weights: Vec<(usize, f64)>,
}

/// The simplex method on the dual: the cheapest mixture of rows, and of a filler that costs `unit`, that pays no price.
pub fn widest(rows: &[Row], columns: usize, unit: f64) -> Option<Widest> {
    // The variables are the rows' weights, a slack for each price, and the filler. The right-hand side comes last.
    let (filler, width) = (rows.len() + columns, rows.len() + columns + 2);
    let mut tableau = vec![vec![0.0; width]; columns + 2];
    for (index, row) in rows.iter().enumerate() {
        row.terms.iter().for_each(|&(column, term)| tableau[column][index] = term);
        (tableau[columns][index], tableau[columns + 1][index]) = (1.0, row.cost / unit - 1.0);
    }
    for (column, line) in tableau[..columns].iter_mut().enumerate() {
        // Every vertex would be degenerate. This also prefers low prices.
        let perturbation = 1e-9 * (1.0 + (search::mix(column as u64) % 1024) as f64 / 1024.0);
        (line[rows.len() + column], line[width - 1]) = (1.0, perturbation);
    }
    tableau[columns][filler..].fill(1.0);
    let mut basis = Vec::from_iter(rows.len()..=filler);
    for _ in 0..PIVOTS_PER_ROW * width {
        let reduced = &tableau[columns + 1];
        let entering = (0..=filler).min_by(|&a, &b| reduced[a].total_cmp(&reduced[b]))?;
        if reduced[entering] > -EPSILON {
            let prices = Vec::from_iter(reduced[rows.len()..filler].iter().map(|it| it.max(0.0) * unit));
            let margin = rows.iter().map(|row| row.slack(&prices)).fold(unit, f64::min);
            let weights = basis.into_iter().zip(&tableau).map(|(row, line)| (row, line[width - 1]));
            let weights = weights.filter(|&(row, weight)| row < rows.len() && weight > 1e-6).collect();
            return Some(Widest { prices, margin, weights });
        }
        let ratio = |line: usize| tableau[line][width - 1] / tableau[line][entering];
        let limiting = (0..=columns).filter(|&line| tableau[line][entering] > 1e-7);
        let leaving = limiting.min_by(|&a, &b| ratio(a).total_cmp(&ratio(b)))?;
        let mut pivot = std::mem::take(&mut tableau[leaving]);
        let scale = pivot[entering].recip();
        pivot.iter_mut().for_each(|entry| *entry *= scale);
        for line in tableau.iter_mut().filter(|line| !line.is_empty()) {
            let factor = line[entering];
            if factor.abs() > 1e-13 {
                line.iter_mut().zip(&pivot).for_each(|(entry, other)| *entry -= factor * other);
            }
        }
        (tableau[leaving], basis[leaving]) = (pivot, entering);
    }
    None
}

/// Whole prices that leave no slack negative. They lie near the analytic centre, drawn towards 0, since prices at a
/// vertex leave ties, and the next move that is found would upset them.
pub fn centre(rows: &[Row], widest: &Widest, unit: f64) -> Option<Vec<u64>> {
    const ROOM: f64 = 0.25;
    let heaviest = rows.iter().map(|row| row.terms.iter().map(|term| term.1.abs()).sum()).fold(0.0, f64::max);
    let shift = (widest.margin.max(0.0) + ROOM) / (2.0 + heaviest);
    let mut prices = Vec::from_iter(widest.prices.iter().map(|price| price + shift));
    for _ in 0..MOST_NEWTON_STEPS {
        let slacks = Vec::from_iter(rows.iter().map(|row| row.slack(&prices) + ROOM));
        let mut gradient = Vec::from_iter(prices.iter().map(|price| price.recip() - unit.recip()));
        let mut hessian = vec![vec![0.0; prices.len()]; prices.len()];
        prices.iter().enumerate().for_each(|(column, price)| hessian[column][column] = price.powi(-2));
        for (row, slack) in rows.iter().zip(&slacks) {
            for &(column, term) in &row.terms {
                gradient[column] += term / slack;
                row.terms.iter().for_each(|&(other, by)| hessian[column][other] += term * by / slack.powi(2));
            }
        }
        let step = solve(hessian, gradient.clone());
        if !(0.01..f64::INFINITY).contains(&dot(&step, &gradient)) {
            break;
        }
        let of_rows = rows.iter().zip(&slacks).map(|(row, slack)| (row.cost - row.slack(&step)) / slack);
        let fastest_fall =
            of_rows.chain(step.iter().zip(&prices).map(|(by, price)| -by / price)).fold(0.9, f64::max);
        prices.iter_mut().zip(step).for_each(|(price, by)| *price += by * 0.9 / fastest_fall);
    }
    let rounded =
        [&prices, &widest.prices].map(|prices| Vec::from_iter(prices.iter().map(|price| price.round())));
    let sound = rounded.into_iter().find(|prices| rows.iter().all(|row| row.slack(prices) >= 0.0))?;
    Some(sound.into_iter().map(|price| price as u64).collect())
}

fn dot(a: &[f64], b: &[f64]) -> f64 {
    a.iter().zip(b).map(|(a, b)| a * b).sum()
}

/// Gaussian elimination on the upper half of a positive definite matrix. It skips zeros, which most entries are.
fn solve(mut matrix: Vec<Vec<f64>>, mut right: Vec<f64>) -> Vec<f64> {
    for first in 0..right.len() {
        let (above, below) = matrix.split_at_mut(first + 1);
        let pivot = &above[first];
        for (line, index) in below.iter_mut().zip(first + 1..).filter(|(_, index)| pivot[*index] != 0.0) {
            let factor = pivot[index] / pivot[first];
            line[index..].iter_mut().zip(&pivot[index..]).for_each(|(entry, other)| *entry -= factor * other);
            right[index] -= factor * right[first];
        }
    }
    for (index, line) in matrix.iter().enumerate().rev() {
        right[index] = (right[index] - dot(&line[index + 1..], &right[index + 1..])) / line[index];
    }
    right
}
