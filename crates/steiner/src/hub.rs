//! A graph's prizes, as bounds and heuristics see them: the edges from the hub to its sites.

use crate::graph::{EdgeId, Graph, Neighbour, Role, Vertex};
use crate::tuning::{HUB_MOST_TERMINALS_PER_SITE, REACH_PRIZES_PER_FORGONE};
use search::Cost;

#[derive(Clone, Copy)]
pub(crate) struct Hub<'a> {
    graph: &'a Graph,
    pub vertex: Vertex,
}

impl<'a> Hub<'a> {
    /// `None` too once nearly all the prizes are settled.
    pub fn of(graph: &'a Graph) -> Option<Self> {
        let hub = Self { graph, vertex: graph.roles().find(|(_, role)| role.is_hub())?.0 };
        Self::are_enough(hub.prizes().count(), graph.terminals().len()).then_some(hub)
    }

    /// Any terminal can stand in, for a graph that has only groups.
    pub fn at(graph: &'a Graph, vertex: Vertex) -> Self {
        Self { graph, vertex }
    }

    pub fn are_enough(sites: usize, terminals: usize) -> bool {
        sites > 1 && sites * HUB_MOST_TERMINALS_PER_SITE >= terminals
    }

    /// Whether its other edges carry a toll too, so that a tree has just one of them.
    pub fn hangs(self) -> bool {
        matches!(self.graph.role(self.vertex), Role::HangingHub | Role::Group)
    }

    /// Whether it is a terminal that has had a prize.
    pub fn is_site(self, vertex: Vertex) -> bool {
        matches!(self.graph.role(vertex), Role::Prize | Role::Relay)
    }

    /// The edges that forgo a prize.
    pub fn prizes(self) -> impl Iterator<Item = &'a Neighbour> {
        self.graph.neighbours(self.vertex).iter().filter(move |link| self.is_site(link.vertex))
    }

    /// Whether much of the map does not pay, going by this tree.
    pub fn forgoes_many(self, tree: &[EdgeId]) -> bool {
        let ends = tree.iter().map(|&edge| self.graph.edges()[edge as usize].ends);
        let forgone =
            ends.filter(|ends| ends.contains(&self.vertex) && ends.iter().any(|&end| self.is_site(end)));
        REACH_PRIZES_PER_FORGONE * forgone.count() >= self.prizes().count()
    }

    /// Its other edges.
    pub fn feeders(self) -> impl Iterator<Item = &'a Neighbour> {
        self.graph.neighbours(self.vertex).iter().filter(move |link| !self.is_site(link.vertex))
    }

    /// What each edge would cost without the toll of a site, give or take a line.
    pub fn sizes(self, costs: &[Cost]) -> Vec<Cost> {
        let (mut sizes, usual) = (costs.to_vec(), usual_cost(self.graph));
        for links in self.prizes().map(|prize| self.graph.neighbours(prize.vertex)) {
            let toll = links.iter().map(|link| costs[link.edge as usize]).min().unwrap_or(0);
            let toll = toll.saturating_sub(usual);
            links.iter().for_each(|link| sizes[link.edge as usize] = costs[link.edge as usize] - toll);
        }
        sizes
    }
}

/// The terminals that are worth growing a tree or a dual from.
pub(crate) fn roots(graph: &Graph) -> Vec<Vertex> {
    Hub::of(graph).map_or_else(|| graph.terminals().to_vec(), |hub| vec![hub.vertex])
}

/// The median of the edges that touch no terminal, or 1 if there is none.
pub(crate) fn usual_cost(graph: &Graph) -> Cost {
    let edges = graph.edges().iter().filter(|edge| !edge.ends.into_iter().any(|end| graph.is_terminal(end)));
    let mut costs: Vec<_> = edges.map(|edge| edge.cost).collect();
    costs.len().checked_sub(1).map_or(1, |last| *costs.select_nth_unstable(last / 2).1)
}
