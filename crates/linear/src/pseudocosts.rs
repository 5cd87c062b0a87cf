//! Pseudocost branching (Bénichou and others 1971), for nodes that take first-order steps. A trial would cost them as
//! much as a child, so they learn from the children alone.

use std::collections::BTreeMap;

/// A column that a node could be split on.
#[derive(Clone, Copy)]
pub struct Candidate {
    pub column: u32,
    pub value: f64,
    /// What it would gain, in any unit above 0. That counts until it has been tried.
    pub guess: f64,
}

/// For each side: what a column's children have lately gained for each unit that it was moved, and the first guess.
#[derive(Default)]
pub struct Pseudocosts([BTreeMap<u32, (f64, f64)>; 2]);

impl Pseudocosts {
    /// Of a child in which the column was raised to 1, or else lowered to 0.
    pub fn learn(&mut self, Candidate { column, value, guess }: Candidate, is_raised: bool, gain: f64) {
        let rate = gain.max(0.0) / (f64::from(is_raised) - value).abs().max(0.1);
        let (known, _) = self.0[usize::from(is_raised)].entry(column).or_insert((rate, guess));
        *known += 0.3 * (rate - *known);
    }

    pub fn choose(&self, candidates: impl Iterator<Item = Candidate>) -> Option<Candidate> {
        let usual = self.0.each_ref().map(|known| {
            let (rates, guesses) = known.values().fold((1.0, 0.0), |sum, own| (sum.0 + own.0, sum.1 + own.1));
            if known.is_empty() { 1.0 } else { rates / guesses }
        });
        candidates.max_by_key(|&Candidate { column, value, guess }| {
            let rate = |side: usize| {
                self.0[side].get(&column).map_or(usual[side] * guess, |own| own.0 + 0.01 * usual[side])
            };
            (rate(0) * value * rate(1) * (1.0 - value)).to_bits()
        })
    }
}
