//! The bottleneck Steiner distance test (Duin and Volgenant 1989).
//!
//! Cut a walk between an edge's ends into stretches at its terminals. If no stretch costs more than the edge,
//! one of them mends any tree from which the edge is taken.

use super::network::{Network, Wire};
use super::terminal_distances::TerminalDistances;
use super::{Run, clusters};
use crate::Technique;
use crate::graph::EdgeId;
use crate::tuning::ITEMS_PER_TASK;
use proof::format::{Cases, Ground, Step, Walk};
use rayon::prelude::*;

pub(super) fn reduce(network: &mut Network, run: Run) {
    let distances = TerminalDistances::new(network);
    if run.stopped() {
        return;
    }
    let backbone = distances.backbone(network);
    // A tie counts only if the walk outlives the edge: it has just cheaper edges and those of the backbone.
    let is_needless = |&edge: &EdgeId| {
        network.edge(edge).is_some_and(|&Wire { ends: [a, b], cost, .. }| {
            !backbone[edge as usize] && distances.bottleneck(a, b, cost, cost + 1) <= cost
        })
    };
    let edges = (0..network.edge_limit() as EdgeId).into_par_iter().with_min_len(ITEMS_PER_TASK);
    let needless: Vec<_> = edges.filter(|edge| !run.stopped() && is_needless(edge)).collect();
    if !needless.is_empty() && !run.stopped() {
        network.trail.take(|| Step::Survey);
    }
    for edge in needless.into_iter().take_while(|_| !run.stopped()) {
        let Some(&Wire { ends: [a, b], cost, .. }) = network.edge(edge) else { continue };
        if network.is_terminal(a) && network.is_terminal(b) && distances.bottleneck(a, b, cost, cost) == cost
        {
            // The checker cannot tell that its own way between the two avoids this edge.
            network.delete_edge(edge);
        } else {
            network.delete_edge_by(edge, || {
                let vertices = distances.walk([a, b], cost, |_| None)?;
                Some(Cases::way_round(Some(Walk { ground: Ground::Surveyed, vertices })))
            });
        }
    }
    // Those deletions change no bottleneck.
    if run.settings.uses(Technique::Clusters) && !run.stopped() {
        network.trail.follow(Technique::Clusters);
        clusters::reduce(network, &distances.bottlenecks, run);
    }
}
