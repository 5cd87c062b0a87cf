//! From a planner's files to an instance, and from an answer back to a plan that can be built.
//!
//! It is a pipeline, and each stage uses only those before it. Files are `read`, lines are `join`ed, and a metre gets its `price`.
//! Sites tap the `roads`, all of that becomes the solver's `model`, `limits` put rules on it, and an answer becomes a `plan`. `import`, `variant`, `curve` and
//! `generate` drive those stages.
//!
//! An imported instance is a SteinLib file. What the solver has no use for, such as names, rides in
//! its comments as a legend, so it reaches every peer with the job. This crate knows nothing of peers.

mod amounts;
mod budget;
pub mod curve;
mod earth;
mod error;
pub mod generate;
mod hashing;
mod import;
mod join;
#[cfg(test)]
mod layering;
mod limits;
mod model;
mod parallel;
pub mod plan;
mod price;
mod read;
mod roads;
mod towns;
pub mod variant;

pub use budget::Budget;
pub use error::ImportError;
pub use import::{Import, Imported, Refusal, Unwritten};
pub use model::form::Form;
pub use model::legend::is_of_roads;
pub use model::limit::TooFar;
pub use model::notes::{brief_notes, may_lack_notes, notes};
pub use model::order::ensure_legend_fits;
pub use model::ties::Forced;
pub use parallel::drop_aside;
pub use plan::Atlas;
pub use read::dates::Day;
pub use read::encoding::plain_json;
pub use read::gis;
pub use read::given::Given;
pub use read::table::{DecimalMark, Hints, Renames};
pub use roads::rules::Rules;
