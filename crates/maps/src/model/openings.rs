//! An exchange that costs something to open. Its root is a vertex of its own, the *gate*, and one edge from there bears that cost.
//! So the solver chooses among exchanges as it does among roads, and `limits::exchanges` keeps cable off the drops of a closed one (journal/opening-costs.md).

use super::draft::{Cost, Draft, Edge};
use super::legend::Entry;
use crate::hashing::HashMap;
use crate::read::site::{Demand, Site};
use std::collections::{BTreeMap, BTreeSet};
use steiner::format::Amount;

pub const NOTE: &str = "The cost includes that of the exchanges that are opened.";

/// Returns whether there are any. One that is `required` stays a root, and its gate must be served.
pub fn add_gates(sites: &mut [Site], draft: &mut Draft) -> bool {
    let count = draft.edges.len();
    for site in sites {
        site.gate = None;
        let Some((cost, vertex)) = site.opening().cloned().zip(site.vertex) else { continue };
        site.gate = Some(add_gate(draft, vertex, cost, site.is_required));
    }
    count < draft.edges.len()
}

/// Both vertices count from 1.
pub fn add_gate(draft: &mut Draft, vertex: u32, cost: Amount, is_required: bool) -> u32 {
    let own = vertex as usize - 1;
    let gate = draft.add_vertex(draft.positions[own]);
    draft.edges.push(Edge { ends: [own, gate], cost: Cost::Exact(cost.into()) });
    if is_required {
        draft.demands.insert(gate, Demand::Required);
    } else {
        draft.demands.remove(&own).into_iter().for_each(|root| _ = draft.demands.insert(gate, root));
        draft
            .terms
            .capacities
            .remove(&own)
            .into_iter()
            .for_each(|most| _ = draft.terms.capacities.insert(gate, most));
    }
    gate as u32 + 1
}

/// Every plan then pays for it, as for one that is `required`.
pub fn open(draft: &mut Draft, plot: usize, gate: usize) {
    draft.demands.extend([(plot, Demand::Root), (gate, Demand::Required)]);
    draft.legend.retain(|entry| !matches!(entry, Entry::Held(own, _) if *own as usize == plot + 1));
    let capacities = &mut draft.terms.capacities;
    capacities.remove(&gate).into_iter().for_each(|most| _ = capacities.insert(plot, most));
}

impl Draft {
    /// The vertices that its exchanges' cables start at, open or not.
    pub fn exchanges(&self) -> BTreeSet<usize> {
        let gates = self.legend.iter().filter_map(Entry::gate);
        let plots =
            HashMap::from_iter(gates.map(|[own, gate]| (gate as usize, (own as usize).wrapping_sub(1))));
        self.those(&Demand::Root).map(|root| *plots.get(&(root + 1)).unwrap_or(&root)).collect()
    }

    /// The places of the candidates whose ground no other cable may cross, each with its gate.
    pub fn plots(&self) -> BTreeMap<usize, usize> {
        let (gates, mut plots) = (&self.terms.gates, BTreeMap::new());
        for [one, other] in self.edges.iter().take_while(|_| !gates.is_empty()).map(|edge| edge.ends) {
            // The stub of a forced edge comes after it.
            for [gate, plot] in [[one, other], [other, one]].into_iter().filter(|arc| gates.contains(&arc[0]))
            {
                plots.entry(gate).or_insert(plot);
            }
        }
        plots.into_iter().map(|(gate, plot)| (plot, gate)).collect()
    }
}
