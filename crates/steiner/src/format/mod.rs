//! Reads SteinLib `.stp` and PACE `.gr` files. The second is a subset of the first, so one parser does both.

mod costs;
mod decimal;
mod fault;
mod line;
mod stp;
#[cfg(test)]
mod tests;

pub use costs::{Costs, Rounding};
pub use decimal::{Amount, Scale};
pub use fault::{Fault, ParseError};
pub use stp::parse;

use crate::graph::{Graph, Vertex};

pub const MAX_VERTICES: u64 = 5_000_000;
pub const MAX_EDGES: u64 = 20_000_000;

/// What a file says. Vertex `n` of the file is vertex `n - 1` of the graph, and edges keep the file's order.
#[derive(Debug)]
pub struct File {
    pub name: Option<String>,
    pub graph: Graph,
    pub costs: Costs,
    /// Sorted by vertex. Not every vertex need have any.
    pub coordinates: Vec<(Vertex, [f64; 2])>,
}
