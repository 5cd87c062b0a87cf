//! Where the places should lie at which a plan with no root may start: together, and where it surely goes.
//! See `journal/break-even.md`.

use crate::bound::Direction;
use crate::disjoint_sets::DisjointSets;
use crate::graph::{Graph, Neighbour, Vertex};
use crate::heuristic::Tree;
use crate::hub::Hub;
use crate::lp::digraph::Digraph;
use crate::tuning::ROOTING_SITES_PER_CORE_SITE;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// The prizes that the tree wins, by their distance from one at the edge of them all.
pub(super) fn from_the_edge(graph: &Graph, hub: Hub, tree: &Tree) -> Vec<Neighbour> {
    let mut is_laid = vec![false; graph.edges().len()];
    tree.edges.iter().for_each(|&edge| is_laid[edge as usize] = true);
    let drop =
        |prize: &Neighbour| graph.neighbours(prize.vertex).iter().find(|drop| is_laid[drop.edge as usize]);
    let won = hub.prizes().filter(|prize| !is_laid[prize.edge as usize]);
    let mut sites = Vec::from_iter(won.filter_map(|prize| Some((*prize, drop(prize)?.vertex))));
    let (digraph, lengths) = (
        Digraph::new(graph, hub.vertex),
        Vec::from_iter(graph.edges().iter().flat_map(|edge| [edge.cost; 2])),
    );
    for _ in 0..2 {
        let last = Vec::from_iter(sites.last().map(|site| site.1));
        let distances = digraph.distances(&last, Direction::Along, &lengths, u64::MAX);
        sites.sort_by_key(|site| distances[site.1 as usize]);
    }
    sites.into_iter().map(|site| site.0).collect()
}

/// The same, as the tree's cheapest streets join them to its densest district. One probe can show that this is served.
pub(super) fn from_the_core(graph: &Graph, hub: Hub, tree: &Tree) -> Vec<Neighbour> {
    let laid = tree.as_graph(graph);
    let is_street = |at: Vertex| at != hub.vertex && !graph.role(at).is_site();
    let sites_at =
        |at: Vertex| laid.neighbours(at).iter().filter(move |link| is_street(at) && hub.is_site(link.vertex));
    let mut counts = Vec::from_iter((0..graph.vertex_count() as Vertex).map(|at| sites_at(at).count()));
    let (mut sets, served) = (DisjointSets::new(counts.len()), counts.iter().sum::<usize>());
    let core = laid.sorted_edges(is_street).find_map(|(_, ends)| {
        let count = ends.iter().map(|&end| counts[sets.find(end) as usize]).sum();
        sets.join(ends);
        counts[sets.find(ends[0]) as usize] = count;
        (ROOTING_SITES_PER_CORE_SITE * count > served).then_some(Reverse((0, ends[0], ends[0])))
    });
    let prize = |drop: &Neighbour| {
        let link = graph.neighbours(drop.vertex).iter().find(|link| link.vertex == hub.vertex)?;
        Some(Neighbour { vertex: drop.vertex, ..*link })
    };
    let (mut queue, mut sites) = (BinaryHeap::from_iter(core), Vec::new());
    while let Some(Reverse((_, at, from))) = queue.pop() {
        sites.extend(sites_at(at).filter_map(prize));
        let onward = laid.neighbours(at).iter().filter(|link| link.vertex != from && is_street(link.vertex));
        queue.extend(onward.map(|link| Reverse((link.cost, link.vertex, at))));
    }
    sites
}
