//! From a planner's files to an instance, and from an answer back to a plan that can be built.
//!
//! An imported instance is a SteinLib file. What the solver has no use for, such as names, rides in
//! its comments as a `legend`, so it reaches every peer with the job. This crate knows nothing of peers.

mod avoid;
mod budget;
mod draft;
mod earth;
mod error;
pub mod generate;
pub mod gis;
pub mod import;
mod join;
mod legend;
pub mod plan;
pub mod roads;
mod sites;
mod table;
pub mod variant;

pub use budget::Budget;
pub use error::ImportError;
pub use legend::{brief_notes, is_of_roads};
pub use plan::Atlas;
pub use table::{DecimalMark, Hints};
