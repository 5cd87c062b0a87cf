//! The rows of the LP. Each holds for every tree that points away from the root and has only sinks as leaves.

use super::network::{Arc, Network};
use crate::graph::Vertex;
use crate::simplex::Row;

/// A row is added once it is violated by this much.
pub const VIOLATED: f64 = 1e-4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Constraint {
    /// Some arc enters a set that holds this sink and not the root (Wong 1984).
    Cut(Vertex),
    /// As many arcs leave this vertex, not a terminal, as enter it (Koch and Martin 1998).
    Balance(Vertex),
    /// This arc's tail is entered from somewhere other than its head.
    Feed(Arc),
    /// At most one arc enters this vertex.
    Single(Vertex),
}

#[derive(Clone, Copy, Debug)]
pub struct Tag {
    pub constraint: Constraint,
    /// For how many rounds the row has not been needed.
    pub idle: u8,
}

pub fn row(constraint: Constraint, plus: Vec<Arc>, minus: Vec<Arc>) -> Row<Tag> {
    let least = match constraint {
        Constraint::Cut(_) => 1,
        Constraint::Balance(_) | Constraint::Feed(_) => 0,
        Constraint::Single(_) => -1,
    };
    Row { plus, minus, least, tag: Tag { constraint, idle: 0 } }
}

/// The rows about single vertices that `values` violates.
pub fn violated_at_vertices(network: &Network, values: &[f64]) -> Vec<Row<Tag>> {
    let mut rows = vec![];
    for vertex in network.vertices().filter(|&vertex| vertex != network.root) {
        let entering = || network.incoming(vertex).map(|link| link.1);
        let leaving = || network.outgoing(vertex).map(|link| link.1);
        let inflow: f64 = entering().map(|arc| values[arc as usize]).sum();
        let outflow: f64 = leaving().map(|arc| values[arc as usize]).sum();
        if inflow > 1.0 + VIOLATED {
            rows.push(row(Constraint::Single(vertex), vec![], entering().collect()));
        }
        if inflow > outflow + VIOLATED && !network.required[vertex as usize] {
            rows.push(row(Constraint::Balance(vertex), leaving().collect(), entering().collect()));
        }
        for arc in leaving().filter(|&arc| values[arc as usize] + values[arc as usize ^ 1] > inflow + VIOLATED) {
            rows.push(row(Constraint::Feed(arc), entering().filter(|&other| other != arc ^ 1).collect(), vec![arc]));
        }
    }
    rows
}
