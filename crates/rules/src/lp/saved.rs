//! What another machine needs to go on from an LP.

use super::audit::{audit, pass, unless_refused};
use crate::forest::Forest;
use crate::network::Network;
use crate::row::Cut;
use proof::routes::excerpt::{Notary, Seal};
use rayon::prelude::*;
use search::{Failure, Receipt};
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub struct SavedCut {
    pub cut: Cut,
    pub dual: f64,
    /// If a district's checker has passed it.
    pub seal: Option<Seal>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct SavedLp {
    pub cuts: Vec<SavedCut>,
    /// For each link, the dual of its feed, and its value.
    pub feeds: Vec<f64>,
    pub values: Vec<f32>,
    /// In rounds.
    pub age: u32,
}

impl SavedLp {
    /// With no duals, and the values of a plan.
    pub fn at(network: &Network, start: &Forest) -> Self {
        let mut values = vec![0.0; network.links.len()];
        network.vertices().for_each(|vertex| values[start.chosen[vertex as usize] as usize] = 1.0);
        Self { cuts: Vec::new(), feeds: vec![0.0; values.len()], values, age: 0 }
    }

    /// Whether it can be used without a panic.
    pub fn fits(&self, network: &Network) -> bool {
        let is_dual = |dual: f64| dual.is_finite() && dual >= 0.0;
        [self.values.len(), self.feeds.len()] == [network.links.len(); 2]
            && self.values.iter().all(|value| value.is_finite())
            && self.feeds.iter().zip(&network.links).all(|(&dual, link)| {
                is_dual(dual) && (dual == 0.0 || network.vertices().contains(&link.tail))
            })
            && self.cuts.iter().all(|own| own.cut.fits(network) && is_dual(own.dual))
    }

    /// Has a district's checker pass the new cuts, and drops the digits that would only make it larger on the way.
    #[must_use]
    pub fn sealed(mut self, network: &Network, notary: &Notary) -> Self {
        self.cuts.par_iter_mut().filter(|own| own.seal.is_none()).for_each(
            |SavedCut { cut, seal, .. }| {
                let ways = Vec::from_iter(cut.links.iter().map(|&link| network.way(link)));
                *seal = unless_refused(notary.seal(cut.site, &ways));
            },
        );
        self.cuts.retain(|own| own.seal.is_some());
        let duals = self.cuts.iter_mut().map(|own| &mut own.dual).chain(&mut self.feeds);
        duals.for_each(|dual| *dual = f64::from_bits((dual.to_bits() + (1 << 31)) >> 32 << 32));
        self.values.iter_mut().for_each(|value| *value = (*value * 4096.0).round() / 4096.0);
        self
    }
}

/// What the checker makes of these duals, at the root.
pub fn receipt_of(
    (feeds, cuts): (&[f64], &[&SavedCut]),
    network: &Network,
    checker: &proof::routes::Network,
) -> Result<Receipt, Failure> {
    let passed: Vec<_> = cuts.par_iter().map(|own| pass(network, checker, &own.cut, own.seal)).collect();
    let cuts = passed.iter().zip(cuts.iter().map(|own| own.dual)).collect();
    Ok(audit((feeds, cuts), network, checker, &[])?.receipt)
}
