//! Reads SteinLib `.stp` and PACE `.gr` files. The second is a subset of the first, so one parser does both.

mod costs;
mod decimal;
pub(crate) mod disguise;
mod exact;
mod fault;
mod limits;
mod line;
mod model;
mod numbering;
mod penalties;
mod plain_line;
mod protection;
mod routes;
mod sites;
pub mod start;
mod stp;
mod tariff;
#[cfg(test)]
mod tests;
mod tolls;

pub use costs::{Costs, Rounding};
pub use decimal::{Amount, Scale};
pub use fault::{Fault, ParseError};
pub use limits::{MAX_EDGES, MAX_VERTICES};
pub use model::{LazyModel, Model};
pub use numbering::Numbering;
pub use routes::Routes;
pub use sites::{Prize, Sites};
pub use stp::{parse, parse_lazily};
pub use tolls::Tolls;

use crate::graph::{Graph, Vertex};
use std::sync::Arc;

/// What a file says. Edges keep the file's order.
#[derive(Debug)]
pub struct File {
    pub name: Option<String>,
    pub graph: Arc<Graph>,
    pub sites: Arc<Sites>,
    /// The model knows nothing of them.
    pub routes: Option<Routes>,
    /// Sorted. Nor does it know of these.
    pub protected: Vec<Vertex>,
    pub model: LazyModel,
    pub numbering: Numbering,
    pub costs: Costs,
    /// Signs that the problem may not be the one that was meant.
    pub doubts: Vec<String>,
    /// A sure sign of that. Earlier releases took such files, so it is for the caller to refuse a new one.
    pub cut: Option<ParseError>,
    /// Sorted by the file's vertex numbers, less one. Not every vertex need have any.
    pub coordinates: Vec<(Vertex, [f64; 2])>,
    /// Whether it has any that release 0.2 refuses, even if they change nothing.
    pub has_new_lines: bool,
}
