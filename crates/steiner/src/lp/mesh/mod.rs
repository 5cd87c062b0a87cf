//! The cut LP of a fine mesh, in a form of its own in which every pass is shared among threads. See `journal/sweeps.md`.
//!
//! It only suggests duals. They leave it as plain rows, from which the bound is worked out in integers.

mod ascent;
mod cut;
mod exchange;
mod graph;
mod growth;
mod junctions;
mod levels;
mod mending;
mod projection;
mod relaxation;
mod sweep;
#[cfg(test)]
pub(super) mod tests;

pub(super) use relaxation::MeshLp;
