//! The towns that an earlier plan served. Its cables say so even without its towns, since each counts the premises beyond it.

use super::network::Network;
use crate::hashing::HashMap;
use crate::read::site::Demand;
use disjoint::DisjointSet;
use std::collections::BTreeSet;

#[derive(Default)]
pub struct Earlier {
    /// Those that a plan's own towns call served.
    pub listed: BTreeSet<usize>,
    /// For each end of the cables of the other plans: the premises beyond those that leave it, and those that enter it.
    pub ends: HashMap<usize, [Option<f64>; 2]>,
}

impl Earlier {
    /// Those that built cable joins to an exchange, or with none to another town.
    pub fn served(&self, network: &Network) -> Vec<usize> {
        if self.listed.is_empty() && self.ends.is_empty() {
            return Vec::new();
        }
        let size = network.towns.len() + network.junctions.len();
        let (mut parts, mut is_cabled) = (DisjointSet::with_len(size), vec![false; size]);
        for [from, to] in network.routes.iter().filter(|route| route.is_existing).map(|route| route.ends) {
            parts.join(from, to);
            (is_cabled[from], is_cabled[to]) = (true, true);
        }
        let towns = 0..network.towns.len();
        let exchanges =
            Vec::from_iter(towns.clone().filter(|&own| network.towns[own].demand == Some(Demand::Root)));
        exchanges.windows(2).for_each(|pair| _ = parts.join(pair[0], pair[1]));
        let is_lit =
            |town: usize| exchanges.first().map_or(is_cabled[town], |&first| parts.is_joined(first, town));
        let was_served = |town: usize| match self.ends.get(&town) {
            Some([Some(leaving), Some(entering)]) => entering > leaving,
            ends => ends.is_some(),
        };
        towns
            .filter(|&town| {
                (self.listed.contains(&town) || was_served(town))
                    && is_lit(town)
                    && exchanges.binary_search(&town).is_err()
            })
            .collect()
    }
}
