//! A large instance as one file of binary blocks, in pieces by place. `crates/pieces/README.md` is the specification.
//!
//! It is the same instance as its text would be, with the same numbers for its vertices and edges, which count from 0 here.
//! The manifest and the graph's blocks come first, and they are all that a solver needs.

mod column;
mod error;
mod file;
mod gather;
mod graph;
mod legend;
mod manifest;
pub mod places;
mod write;

pub use error::Error;
pub use file::{File, MOST_HEAD_BYTES};
pub use gather::gather;
pub use graph::{Demand, Edge, Graph, Site};
pub use legend::Legend;
pub use manifest::{Block, FORMAT, Facts, MAGIC, MOST_COST, Manifest, Piece, is_in_pieces};
pub use places::Place;
pub use write::{Contents, write};

#[test]
fn imports_go_one_way() {
    layering::assert_no_circles(env!("CARGO_MANIFEST_DIR"));
}
