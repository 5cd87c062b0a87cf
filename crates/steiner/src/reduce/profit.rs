//! Implied profits (Rehfeldt and Koch 2023).
//!
//! Let an edge join a vertex to a terminal, and be the cheapest across some cut. A tree that gains the vertex
//! can add that edge and drop another of the cut, so a path through the vertex earns the difference.

use super::network::Network;
use super::short_links::spanning_tree_cuts;
use crate::graph::Vertex;
use search::Cost;

#[derive(Clone, Copy, Default)]
struct Profit {
    amount: Cost,
    source: Vertex,
}

/// The two largest profits of each vertex.
pub(super) struct Profits(Vec<[Profit; 2]>);

impl Profits {
    pub fn none(network: &Network) -> Self {
        Self(vec![Default::default(); network.vertex_limit()])
    }

    pub fn new(network: &Network) -> Self {
        let mut profits = Self::none(network);
        for (edge, second_cheapest) in spanning_tree_cuts(network) {
            let Some(wire) = network.edge(edge) else { continue };
            for [vertex, source] in [wire.ends, [wire.ends[1], wire.ends[0]]] {
                let known = &mut profits.0[vertex as usize];
                let profit = Profit { amount: second_cheapest - wire.cost, source };
                if network.is_terminal(source) && profit.amount > known[1].amount {
                    *known =
                        if profit.amount > known[0].amount { [profit, known[0]] } else { [known[0], profit] };
                }
            }
        }
        profits
    }

    /// What a path earns at `vertex` between these two neighbours. An edge of the path itself earns nothing.
    pub fn passing(&self, vertex: Vertex, neighbours: [Vertex; 2]) -> Cost {
        let usable = self.0[vertex as usize].iter().find(|profit| !neighbours.contains(&profit.source));
        usable.map_or(0, |profit| profit.amount)
    }
}
