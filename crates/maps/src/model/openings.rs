//! An exchange that costs something to open. Its root is a vertex of its own, the *gate*, and one edge from there bears that cost.
//! So the solver chooses among exchanges as it does among roads, and proves it alike (journal/opening-costs.md).

use super::draft::{Cost, Draft, Edge};
use crate::read::site::{Demand, Site};

pub const NOTE: &str = "The cost includes that of the exchanges that are opened.";

/// Returns whether there are any. One that is `required` stays a root, and its gate must be served.
pub fn add_gates(sites: &mut [Site], draft: &mut Draft) -> bool {
    let count = draft.edges.len();
    for site in sites {
        site.gate = None;
        let Some((cost, vertex)) = site.opening().cloned().zip(site.vertex) else { continue };
        let own = vertex as usize - 1;
        let gate = draft.add_vertex(draft.positions[own]);
        draft.edges.push(Edge { ends: [own, gate], cost: Cost::Exact(cost.into()) });
        let demand = if site.is_required { Some(Demand::Required) } else { draft.demands.remove(&own) };
        draft.demands.extend(demand.map(|demand| (gate, demand)));
        site.gate = Some(gate as u32 + 1);
    }
    count < draft.edges.len()
}
