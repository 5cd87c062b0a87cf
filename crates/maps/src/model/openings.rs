//! An exchange that costs something to open. Its root is a vertex of its own, the *gate*, and one edge from there bears that cost.
//! So the solver chooses among exchanges as it does among roads, and `limits::exchanges` keeps cable off the drops of a closed one (journal/opening-costs.md).

use super::draft::{Cost, Draft, Edge};
use crate::read::site::{Demand, Site};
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
