//! Finds where a plan with no root can be rooted.
//!
//! The hub may hang from any *place* of the plan, so put the places in some order, and let it hang from the first that
//! the plan has. A place is then needless if a plan that starts there, and so has none of the earlier ones, is too dear.
//! One dual shows that for all: it is grown towards one site, and what it leaves of a prize is lost with the site's places.

use super::piece::Piece;
use super::starts::{from_the_core, from_the_edge};
use crate::Technique;
use crate::bound::arc;
use crate::bound::dual_ascent::{Dual, ascend_from};
use crate::evidence::Notes;
use crate::format::disguise::at_most_one_of;
use crate::graph::{Graph, Neighbour, TOO_DEAR, Vertex};
use crate::heuristic::Tree;
use crate::hub::Hub;
use crate::tuning::{
    REACH_ROOTING_FEWEST_EDGES, REACH_ROOTING_GAPS, REACH_ROOTING_WORK_PER_EDGE, REACH_SITES_PER_OUTERMOST,
};
use proof::format::{Leaf, Rooting};
use search::Cost;
use std::cmp::Reverse;

/// A graph whose hub hangs from one of several places.
pub(super) struct Unrooted<'a> {
    graph: &'a Graph,
    hub: Hub<'a>,
    /// The hub's edges to them, which all cost the same, and the witness that a tree has only one.
    places: Vec<Neighbour>,
    hanging: Leaf,
    anchor: Vertex,
    /// Those that the dual grows towards, in order.
    first: Vec<Vertex>,
    /// Of the ascent.
    budget: u64,
    /// On a large map, the sites that the tree serves, by their distance from where it had best start.
    served: Vec<Neighbour>,
}

impl<'a> Unrooted<'a> {
    pub fn of(graph: &'a Graph, hub: Hub<'a>, tree: &Tree) -> Option<Self> {
        hub.hangs().then_some(())?;
        let places = Vec::from_iter(
            graph.neighbours(hub.vertex).iter().filter(|link| !graph.is_leaf(link.vertex)).copied(),
        );
        places.get(1).filter(|one| places.iter().all(|link| link.cost == one.cost))?;
        let anchors = graph.leaves().filter(|&at| !hub.is_site(at));
        let anchor = anchors.max_by_key(|&at| graph.neighbours(at).len())?;
        let hanging = at_most_one_of(graph, hub.vertex, &places)?;
        // There the ascent can rule out nothing else.
        let only_roots = has_a_reach(graph, hub) && !hub.forgoes_many(&tree.edges);
        let served = match only_roots {
            true => from_the_edge(graph, hub, tree),
            false if graph.edges().len() > REACH_ROOTING_FEWEST_EDGES => from_the_core(graph, hub, tree),
            false => vec![],
        };
        // A few places of one group are as good as a root.
        let mut first =
            first_places(graph, hub, tree, &places, &served[..served.len() / REACH_SITES_PER_OUTERMOST]);
        first.sort_unstable();
        let is_rooted = first.len() == places.len();
        let budget =
            if only_roots { REACH_ROOTING_WORK_PER_EDGE * graph.edges().len() as u64 } else { u64::MAX };
        (!is_rooted).then_some(Self { graph, hub, places, hanging, anchor, first, budget, served })
    }

    pub fn ascend(&self, stop: &dyn Fn() -> bool, notes: &Notes) -> Option<Dual> {
        let mut costs: Vec<_> = self.graph.edges().iter().flat_map(|edge| [edge.cost; 2]).collect();
        self.places.iter().for_each(|link| costs[self.arc_to(link)] = self.cost_in_dual(link));
        ascend_from(costs, self.graph, self.hub.vertex, self.budget, stop, notes)
    }

    fn arc_to(&self, place: &Neighbour) -> usize {
        arc(place.edge, self.hub.vertex, place.vertex)
    }

    fn cost_in_dual(&self, place: &Neighbour) -> Cost {
        if self.first.binary_search(&place.vertex).is_ok() { place.cost } else { TOO_DEAR }
    }

    /// Deletes the hub's edges to the needless places. If the dual holds for what is left, returns the tree
    /// as it hangs there.
    pub fn root(self, piece: &mut Piece, dual: &Dual, tree: &Tree, notes: &Notes) -> Option<Tree> {
        let cap = tree.cost.min(piece.upper_bound() + 1);
        let shortfall = |link: &Neighbour| {
            let bound = dual.bound + dual.reduced[self.arc_to(link)] + link.cost;
            (i128::from(cap) - i128::from(bound) + i128::from(self.cost_in_dual(link)), link.vertex)
        };
        let mut peeling = Peeling::new(self.graph, dual, self.places.iter().map(shortfall));
        // The tree itself must stay.
        let inside = tree.vertices(self.graph);
        let has_first = self.first.iter().any(|&place| inside[place as usize]);
        peeling.keep(if has_first {
            self.first.clone()
        } else {
            first_places(self.graph, self.hub, tree, &self.places, &[])
        });
        // The LP may start a little of the tree at each place that is kept, so those should lie together.
        let (left, mut wanted) = (
            |site: &Neighbour| dual.reduced[self.arc_to(site)],
            cap.saturating_sub(dual.bound).saturating_mul(REACH_ROOTING_GAPS),
        );
        let mut ranks = vec![usize::MAX; self.graph.vertex_count()];
        for (rank, site) in self.served.iter().enumerate() {
            ranks[site.vertex as usize] = if wanted > 0 { 0 } else { rank };
            wanted = wanted.saturating_sub(left(site));
        }
        let mut sites = Vec::from_iter(self.hub.prizes());
        sites.sort_unstable_by_key(|site| (Reverse(ranks[site.vertex as usize]), left(site)));
        let (order, kept) = peeling.finish(sites);
        tracing::trace!(places = order.len(), kept = kept.len(), gap = cap - dual.bound.min(cap), "rooted");
        let Self { graph, hub, hanging, anchor, first, .. } = self;
        let layers = || notes.layers_from(hub.vertex).unwrap_or_default();
        let witness = |kept: &[Vertex]| Rooting {
            cap,
            hub: hanging,
            anchor,
            layers: layers(),
            order,
            kept: kept.to_vec(),
        };
        piece.network.trail.follow(Technique::Rooting);
        piece.network.keep_places([hub.vertex, anchor], &kept, witness);
        let left: Vec<_> = (kept == first).then(|| piece.network.edges().map(|(edge, _)| edge).collect())?;
        let edges = Tree::spanning(&graph.with_edges(left.iter().copied()), &inside)?.edges;
        Some(Tree::new(graph, edges.into_iter().map(|edge| left[edge as usize]).collect()))
    }
}

/// The places of the site that gains most from the tree, or else the one that the hub hangs from.
fn first_places(
    graph: &Graph,
    hub: Hub,
    tree: &Tree,
    places: &[Neighbour],
    preferred: &[Neighbour],
) -> Vec<Vertex> {
    let (links, mut is_place) = (tree.as_graph(graph), vec![false; graph.vertex_count()]);
    places.iter().for_each(|link| is_place[link.vertex as usize] = true);
    let gain = |prize: &Neighbour| {
        let drop = links.neighbours(prize.vertex).iter().find(|drop| is_place[drop.vertex as usize])?;
        Some((prize.cost.checked_sub(drop.cost)?, prize.vertex))
    };
    let ways = (preferred.iter().filter_map(gain).max())
        .or_else(|| hub.prizes().filter_map(gain).max())
        .map_or(links.neighbours(hub.vertex), |(_, site)| graph.neighbours(site));
    ways.iter().map(|link| link.vertex).filter(|&vertex| is_place[vertex as usize]).collect()
}

/// As [`crate::part::Size::is_left_to_the_lp`], which sees no rim while the hub may hang from each point of it.
fn has_a_reach(graph: &Graph, hub: Hub) -> bool {
    let free_ways = |site: Vertex| {
        let toll = graph.toll(site);
        graph.neighbours(site).iter().filter(|way| way.cost == toll).count()
    };
    graph.edges().len() > REACH_ROOTING_FEWEST_EDGES
        && hub.prizes().map(|prize| free_ways(prize.vertex)).sum::<usize>() > 3 * hub.prizes().count()
}

/// Takes the places away one by one.
struct Peeling<'a> {
    graph: &'a Graph,
    /// By how much the bound for a plan that starts at each falls short of the cap, most first.
    shortfalls: Vec<(i128, Vertex)>,
    is_left: Vec<bool>,
    is_gone: Vec<bool>,
    /// For each leaf, the reduced costs and the tails of the arcs that may still enter it, dearest first.
    ways: Vec<Vec<(Cost, Vertex)>>,
    /// What the cheapest of those add to the bound.
    loss: i128,
    order: Vec<Vertex>,
    kept: Vec<Vertex>,
}

impl<'a> Peeling<'a> {
    fn new(graph: &'a Graph, dual: &'a Dual, places: impl Iterator<Item = (i128, Vertex)>) -> Self {
        let mut shortfalls: Vec<_> = places.collect();
        shortfalls.sort_unstable_by_key(|&place| Reverse(place));
        let mut is_left = vec![false; graph.vertex_count()];
        shortfalls.iter().for_each(|&(_, place)| is_left[place as usize] = true);
        let ways_into = |leaf: Vertex| {
            let way = |link: &Neighbour| (dual.reduced[arc(link.edge, link.vertex, leaf)], link.vertex);
            let mut ways: Vec<_> =
                graph.neighbours(leaf).iter().filter(|_| graph.is_leaf(leaf)).map(way).collect();
            ways.sort_unstable_by_key(|&way| Reverse(way));
            ways
        };
        let ways: Vec<_> = (0..graph.vertex_count() as Vertex).map(ways_into).collect();
        let loss = ways.iter().filter_map(|ways| ways.last()).map(|&(cost, _)| i128::from(cost)).sum();
        Self {
            graph,
            shortfalls,
            is_gone: vec![false; is_left.len()],
            is_left,
            ways,
            loss,
            order: Vec::new(),
            kept: Vec::new(),
        }
    }

    fn keep(&mut self, places: impl IntoIterator<Item = Vertex>) {
        for place in places {
            if self.take(place) {
                self.kept.push(place);
            }
        }
    }

    /// False if it is no place, or is gone.
    fn take(&mut self, place: Vertex) -> bool {
        if !std::mem::take(&mut self.is_left[place as usize]) {
            return false;
        }
        self.order.push(place);
        self.is_gone[place as usize] = true;
        for link in self.graph.neighbours(place) {
            let ways = &mut self.ways[link.vertex as usize];
            while let Some((cost, _)) = ways.pop_if(|(_, tail)| self.is_gone[*tail as usize]) {
                self.loss += i128::from(ways.last().map_or(cost + TOO_DEAR, |way| way.0)) - i128::from(cost);
            }
        }
        true
    }

    /// Whenever no place can be ruled out, it keeps those of the last of the `sites`. Returns the order, and them.
    fn finish(mut self, mut sites: Vec<&Neighbour>) -> (Vec<Vertex>, Vec<Vertex>) {
        while let Some(&(shortfall, place)) = self.shortfalls.last() {
            if shortfall <= self.loss || !self.is_left[place as usize] {
                self.take(place);
                self.shortfalls.pop();
            } else if let Some(site) = sites.pop() {
                self.keep(self.graph.neighbours(site.vertex).iter().map(|link| link.vertex));
            } else {
                self.keep([place]);
            }
        }
        self.kept.sort_unstable();
        (self.order, self.kept)
    }
}

#[cfg(test)]
mod tests {
    use super::super::{History, Network};
    use super::*;
    use crate::Assurance;
    use crate::evidence::Derivation;
    use crate::graph::{Edge, Role};
    use rand::{Rng, SeedableRng};

    const PLACES: Vertex = 9;

    fn best_tree(graph: &Graph) -> Tree {
        let chosen = |set: u32| {
            let mut chosen = vec![true; graph.vertex_count()];
            (0..).zip(graph.non_terminals()).for_each(|(bit, at)| chosen[at as usize] = set >> bit & 1 == 1);
            chosen
        };
        (0..1 << PLACES)
            .filter_map(|set| Tree::spanning(graph, &chosen(set)))
            .min_by_key(|tree| tree.cost)
            .unwrap()
    }

    /// A ring of places, with sites that any four in a row serve.
    #[test]
    fn with_a_reach_the_optimum_stays_however_soon_the_ascent_is_cut_short() {
        let mut shrunk = 0;
        for seed in 0..100 {
            let (random, toll) = (&mut rand_pcg::Pcg64Mcg::seed_from_u64(seed), 100_000);
            let (hub, anchor, sites) = (PLACES, PLACES + 1, PLACES + 2..PLACES + 14);
            let mut edges = vec![];
            for at in 0..PLACES {
                edges.push(Edge { ends: [at, (at + 1) % PLACES], cost: random.random_range(1..30) });
                edges.extend([hub, anchor].map(|end| Edge { ends: [at, end], cost: toll / 4 }));
            }
            for site in sites.clone() {
                let first = random.random_range(0..PLACES);
                edges.extend((first..first + 4).map(|at| Edge { ends: [at % PLACES, site], cost: toll }));
                edges.push(Edge { ends: [hub, site], cost: toll + random.random_range(1..60) });
            }
            let roles = sites
                .clone()
                .map(|site| (site, Role::Prize))
                .chain([(hub, Role::HangingHub), (anchor, Role::Group)]);
            let graph = Graph::new(sites.end as usize, edges, (hub..sites.end).collect()).with_roles(roles);
            let (tree, (derivation, trail)) =
                (best_tree(&graph), Derivation::of_part(&graph, Assurance::Verify).unwrap());
            let mut piece =
                Piece::new(Network::new(&graph, History::new(graph.edges().len()).into(), trail), seed);
            piece.adopt(&graph, &tree);
            let mut unrooted = Unrooted::of(&graph, Hub::of(&graph).unwrap(), &tree).unwrap();
            if unrooted.served.is_empty() {
                continue;
            }
            unrooted.budget = 40 * seed;
            let notes = piece.network.trail.notes();
            let dual = unrooted.ascend(&|| false, &notes).unwrap();
            unrooted.root(&mut piece, &dual, &tree, &notes);
            assert!(derivation.rejection().is_none(), "seed {seed}");
            let left = piece.network.snapshot();
            assert_eq!(best_tree(&left).cost, tree.cost, "seed {seed}");
            shrunk += u32::from(left.edges().len() < graph.edges().len());
        }
        assert!(shrunk > 30, "{shrunk}");
    }
}
