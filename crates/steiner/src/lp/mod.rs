//! The directed-cut LP (Wong 1984; Koch and Martin 1998), solved by a first-order method.
//!
//! A [`CutLp`] starts from the cuts of a dual ascent, or from none if the graph is mostly long [`chains`]. Each round takes some gradient steps, recomputes
//! the bound in integers, rules out dear arcs and adds violated rows. No round solves the LP to the end.

mod ascent;
mod carry;
#[cfg(test)]
mod case_tests;
mod cases;
mod chains;
mod cut_lp;
mod descent;
mod differences;
pub mod digraph;
mod equations;
mod evening;
mod exact_dual;
mod falling;
mod farthest_first;
mod focus;
mod gradient;
mod inequalities;
mod levels;
mod matrix;
mod mesh;
mod nesting;
mod parity;
mod place;
mod places;
mod pools;
mod region;
mod rims;
pub(crate) mod row;
mod row_table;
mod saved;
mod separate;
mod shard;
mod side;
#[cfg(test)]
mod street_tests;
#[cfg(test)]
mod tests;
mod tour;
mod variables;
mod visits;
mod windows;
mod witness;
mod working_set;
mod zero_half;

pub(crate) use ascent::first_cuts;
pub use cut_lp::{CutLp, Endgame, Paused, Rivals, Standing, threads_for};
pub(crate) use cut_lp::{Stretch, Tightening};
#[cfg(test)]
pub(crate) use mesh::tests::mesh;
pub use saved::Saved;
pub(crate) use windows::{Extent, Window};
