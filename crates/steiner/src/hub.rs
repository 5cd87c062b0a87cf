//! The terminal that serves sites for their prizes, if a graph has one.
//!
//! It is known by its shape, so a plain file that was made from prizes has one too, and so has whatever reductions
//! leave. Nothing that is proved rests on it: it tells bounds and heuristics where to start, and what to expect.

use crate::graph::{Graph, Neighbour, Vertex};
use crate::tuning::{HOPELESS_TOLL, HUB_MOST_TERMINALS_PER_SITE, SITE_LEAST_TOLL};
use search::Cost;
use std::cmp::Reverse;

pub(crate) struct Hub {
    pub vertex: Vertex,
    is_site: Vec<bool>,
    is_leaf: Vec<bool>,
    /// Whether its other edges carry a toll too. The plan then has no root, and the hub hangs from it by one of them.
    pub hangs: bool,
    /// What most lines cost.
    pub usual: Cost,
}

impl Hub {
    pub fn of(graph: &Graph) -> Option<Self> {
        let toll = |vertex: Vertex| toll(graph, vertex);
        let terminals_at =
            |vertex| graph.neighbours(vertex).iter().filter(|link| graph.is_terminal(link.vertex));
        let vertex =
            *graph.terminals().iter().max_by_key(|&&at| (terminals_at(at).count(), Reverse(toll(at))))?;
        let are_enough = |sites: usize| Self::are_enough(sites, graph.terminals().len());
        if !are_enough(terminals_at(vertex).count()) {
            return None;
        }
        let mut is_site = vec![false; graph.vertex_count()];
        terminals_at(vertex).for_each(|link| is_site[link.vertex as usize] = true);
        let usual = usual_cost(graph)?;
        let least = SITE_LEAST_TOLL.saturating_mul(usual);
        terminals_at(vertex).for_each(|link| is_site[link.vertex as usize] = toll(link.vertex) > least);
        let (own_toll, hangs) = (toll(vertex), toll(vertex) > least);
        // An anchor, which would rather pay for the hub's hanging than be forgone, has no prize.
        let is_anchor = |link: &&Neighbour| hangs && link.cost - toll(link.vertex) >= own_toll / 2;
        terminals_at(vertex).filter(is_anchor).for_each(|link| is_site[link.vertex as usize] = false);
        let hub = Self::new(graph, vertex, is_site, hangs, usual);
        are_enough(hub.prizes(graph).count()).then_some(hub)
    }

    /// The same if `root` is the hub. Or else, if most terminals are groups, that root as a hub with no sites.
    pub fn at(graph: &Graph, root: Vertex) -> Option<Self> {
        if let Some(hub) = Self::of(graph) {
            return (hub.vertex == root).then_some(hub);
        }
        let is_group = |&&terminal: &&Vertex| {
            graph
                .neighbours(terminal)
                .first()
                .is_some_and(|link| link.cost / HOPELESS_TOLL > toll(graph, link.vertex))
        };
        let are_most = 2 * graph.terminals().iter().filter(is_group).count() > graph.terminals().len();
        let usual = are_most.then(|| usual_cost(graph))??;
        Some(Self::new(
            graph,
            root,
            vec![false; graph.vertex_count()],
            toll(graph, root) / HOPELESS_TOLL > usual,
            usual,
        ))
    }

    fn new(graph: &Graph, vertex: Vertex, is_site: Vec<bool>, hangs: bool, usual: Cost) -> Self {
        let mut hub = Self { vertex, is_leaf: is_site.clone(), is_site, hangs, usual };
        for &terminal in graph.terminals().iter().filter(|&&terminal| terminal != vertex) {
            hub.is_leaf[terminal as usize] |= hub.is_hopeless(toll(graph, terminal));
        }
        hub
    }

    /// Whether no cuts are expected to add up to this cost.
    pub fn is_hopeless(&self, cost: Cost) -> bool {
        cost / HOPELESS_TOLL > self.usual
    }

    /// Whether it is a site, or a group that must be served.
    pub fn is_leaf(&self, vertex: Vertex) -> bool {
        self.is_leaf[vertex as usize]
    }

    pub fn are_enough(sites: usize, terminals: usize) -> bool {
        sites > 1 && sites * HUB_MOST_TERMINALS_PER_SITE >= terminals
    }

    /// Whether it is a terminal with a prize.
    pub fn is_site(&self, vertex: Vertex) -> bool {
        self.is_site[vertex as usize]
    }

    /// The edges that forgo a prize.
    pub fn prizes<'a>(&self, graph: &'a Graph) -> impl Iterator<Item = &'a Neighbour> {
        graph.neighbours(self.vertex).iter().filter(|link| self.is_site(link.vertex))
    }

    /// What each edge would cost without the toll of a site or of the hub, give or take a line.
    pub fn sizes(&self, graph: &Graph, costs: &[Cost]) -> Vec<Cost> {
        let mut sizes = costs.to_vec();
        let hanging = Vec::from_iter(self.feeders(graph).filter(|_| self.hangs).copied());
        for links in self.prizes(graph).map(|prize| graph.neighbours(prize.vertex)).chain([&hanging[..]]) {
            let toll = links.iter().map(|link| costs[link.edge as usize]).min().unwrap_or(0);
            let toll = toll.saturating_sub(self.usual);
            links.iter().for_each(|link| sizes[link.edge as usize] = costs[link.edge as usize] - toll);
        }
        sizes
    }

    /// Its other edges.
    pub fn feeders<'a>(&self, graph: &'a Graph) -> impl Iterator<Item = &'a Neighbour> {
        graph.neighbours(self.vertex).iter().filter(|link| !self.is_site(link.vertex))
    }
}

/// The terminals that are worth growing a tree or a dual from.
pub(crate) fn roots(graph: &Graph) -> Vec<Vertex> {
    Hub::of(graph).map_or_else(|| graph.terminals().to_vec(), |hub| vec![hub.vertex])
}

fn toll(graph: &Graph, vertex: Vertex) -> Cost {
    graph.neighbours(vertex).iter().map(|link| link.cost).min().unwrap_or(0)
}

/// The median of the edges that touch no terminal. With none there is no hub, so an ascent that must be exact is plain.
fn usual_cost(graph: &Graph) -> Option<Cost> {
    let edges = graph.edges().iter().filter(|edge| !edge.ends.into_iter().any(|end| graph.is_terminal(end)));
    let mut costs: Vec<_> = edges.map(|edge| edge.cost).collect();
    let middle = costs.len().checked_sub(1)? / 2;
    Some(*costs.select_nth_unstable(middle).1)
}
