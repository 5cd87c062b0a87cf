//! The towns that an earlier plan served. Its cables say so even without its towns, since each counts the premises beyond it.

use super::network::Network;
use crate::hashing::HashMap;
use crate::read::gis::PREMISES_BEYOND;
use crate::read::sheet::columns::{FROM, TO};
use crate::read::site::Demand;
use crate::read::table::Table;
use disjoint::DisjointSet;
use std::collections::BTreeSet;

/// For each end of a plan's cable, by its id: the premises beyond the cables that leave it, and those that enter it.
#[derive(Default)]
pub struct Earlier(HashMap<String, [Option<f64>; 2]>);

impl Earlier {
    /// With its cables that are not built. Any other layer adds nothing.
    pub fn add(&mut self, cables: &Table) {
        for row in &cables.rows {
            let beyond = cables.fields(row).text(PREMISES_BEYOND).and_then(|count| count.parse::<f64>().ok());
            for (side, (column, beyond)) in
                [FROM, TO].into_iter().filter_map(|own| Some((own, beyond?))).enumerate()
            {
                *self.0.entry(cables.cell(row, column).text.into()).or_default()[side].get_or_insert(0.0) +=
                    beyond;
            }
        }
    }

    /// Those that built cable joins to an exchange, or with none to another town. `listed` are those that a plan's towns call served.
    pub fn served(&self, network: &Network, listed: &BTreeSet<usize>) -> Vec<usize> {
        if self.0.is_empty() {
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
        let was_served = |town: usize| match self.0.get(&network.towns[town].id) {
            Some([Some(leaving), Some(entering)]) => entering > leaving,
            ends => ends.is_some(),
        };
        towns
            .filter(|&town| {
                (listed.contains(&town) || was_served(town))
                    && is_lit(town)
                    && exchanges.binary_search(&town).is_err()
            })
            .collect()
    }
}
