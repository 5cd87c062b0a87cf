//! From a planner's towns and routes to an instance, and from an answer back to a map.
//!
//! An imported instance is a plain SteinLib file. What the solver has no use for, such as names, rides in
//! its comments as a `legend`, so it reaches every peer with the job. This crate knows nothing of peers.

mod earth;
mod export;
pub mod generate;
pub mod import;
mod join;
mod legend;

pub use export::Atlas;
pub use legend::brief_notes;
