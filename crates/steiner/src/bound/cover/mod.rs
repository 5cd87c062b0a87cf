//! A bound for graphs whose difficulty is a covering problem: which non-terminals are to serve the terminals.
//!
//! [`Model`] turns the graph, once, into a price for each non-terminal and rows of the form "one of these is in the
//! tree, or it costs so much more". That holds on any graph. It forgets most of what keeps a tree free of cycles,
//! and `cuts` adds what turns out to matter.
//!
//! In return a decision removes rows, so the [`Residual`] problem deep in a search is tiny, and [`Lookahead`] solves
//! its LP for sixteen children at once.

mod count;
mod cuts;
mod grain;
mod lookahead;
mod loose;
mod model;
mod residual;
mod sweep;
#[cfg(test)]
mod tests;
mod witness;

pub use count::least_non_terminals;
pub use lookahead::{Lookahead, Probe};
pub use model::Model;
pub use residual::Residual;
