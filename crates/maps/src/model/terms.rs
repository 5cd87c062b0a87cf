//! The terms of a draft's exchanges, which are its file's Exchanges section.

use crate::read::site::Demand;
use std::collections::{BTreeMap, BTreeSet};
use steiner::Instance;
use steiner::format::Exchanges;

#[derive(Clone, Default)]
pub struct Terms {
    pub capacities: BTreeMap<usize, u32>,
    /// Of every site. A vertex that only a variant requires has none.
    pub premises: BTreeMap<usize, u32>,
    /// The [gates](super::openings) of the exchanges that may stay closed.
    pub gates: BTreeSet<usize>,
    /// The vertices along their drops, each with its gate.
    pub yards: BTreeMap<usize, usize>,
}

impl Terms {
    pub fn of(instance: &Instance) -> Self {
        let Some(Exchanges { capacities, premises, gates, yards }) = instance.exchanges() else {
            return Self::default();
        };
        let (own, sites) = (|vertex: u32| instance.number_of(vertex) as usize - 1, instance.sites());
        let required = instance
            .graph()
            .terminals()
            .iter()
            .copied()
            .filter(|site| sites.roots.binary_search(site).is_err());
        let usual = required.chain(sites.prizes.iter().map(|prize| prize.site)).map(|site| (site, 1));
        Self {
            capacities: capacities.iter().map(|&(root, most)| (own(root), most)).collect(),
            premises: usual.chain(premises.iter().copied()).map(|(site, count)| (own(site), count)).collect(),
            gates: gates.iter().copied().map(own).collect(),
            yards: yards.iter().map(|&(yard, gate)| (own(yard), own(gate))).collect(),
        }
    }

    /// `None` if they put no rule on a plan.
    pub fn section(&self, demands: &BTreeMap<usize, Demand>) -> Option<Exchanges> {
        let unusual = |(&site, demand): (&usize, &Demand)| {
            let count = self.premises.get(&site).copied().unwrap_or(0);
            (count != u32::from(*demand != Demand::Root)).then_some((site as u32, count))
        };
        (!self.capacities.is_empty() || !self.gates.is_empty()).then(|| Exchanges {
            capacities: self.capacities.iter().map(|(&root, &most)| (root as u32, most)).collect(),
            premises: demands
                .iter()
                .take_while(|_| !self.capacities.is_empty())
                .filter_map(unusual)
                .collect(),
            gates: self.gates.iter().map(|&gate| gate as u32).collect(),
            yards: self.yards.iter().map(|(&yard, &gate)| (yard as u32, gate as u32)).collect(),
        })
    }
}
