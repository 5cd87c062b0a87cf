//! Splitting at separators of a few vertices (Polzin and Vahdati Daneshmand 2006).
//!
//! What a tree does in a `region` depends only on how the rest of it crosses the region's boundary. Each of those
//! `crossings` is a case, and a `table` has what is known of them. `cuts` finds separators.
//! `regions` proves an optimum by cutting the graph into `halves`, whose tables `joins` puts together.

mod crossings;
mod cuts;
#[cfg(test)]
pub(crate) mod districts;
mod halves;
mod joins;
mod region;
mod regions;
mod table;

pub(crate) use regions::Regions;
