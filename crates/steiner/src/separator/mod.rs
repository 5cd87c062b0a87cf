//! Splitting at separators of a few vertices (Polzin and Vahdati Daneshmand 2006).
//!
//! What a tree does in a `region` depends only on how the rest of it crosses the region's boundary. Each of those
//! `crossings` is a case, and a `table` has what is known of them. `cuts` and `halves` find the separators, and `joins`
//! puts the tables together.

mod crossings;
mod cuts;
#[cfg(test)]
pub(crate) mod districts;
mod halves;
mod joins;
mod region;
mod regions;
mod side;
mod table;

pub(crate) use regions::Regions;
pub(crate) use side::{Side, SideSize, sides};
