//! The search below the root: branch and bound on which vertices are in the tree.
//!
//! `engine` chooses a bound for the part. `relaxed_cursor` searches with an LP relaxation, which `relaxed` steers,
//! and `rounding` makes trees of. `cover` searches covering problems with lookahead,
//! `parent_cursor` dense parts, `cuts` sparse ones, and `ascent_cursor` those that suit none of these.
//!
//! No node loses an optimum that beats the cutoff, so different runs of one node can be merged.

mod ascent_cursor;
mod counting;
mod cover;
mod cursor;
mod cuts;
mod depth_first;
mod dives;
mod engine;
mod hints;
mod improver;
mod led;
mod parent_cursor;
mod position;
mod redo;
mod relaxed;
mod relaxed_cursor;
mod rounding;
mod searcher;
mod shared;
mod side_cursor;
mod trial;

pub(crate) use cuts::{ERRANDS, run_errand};
pub(crate) use depth_first::DepthFirst;
pub(crate) use engine::Engine;
pub(crate) use improver::Improver;
#[cfg(test)]
pub(crate) use redo::Redoing;
pub(crate) use searcher::Searcher;
pub use shared::SharedSearch;
