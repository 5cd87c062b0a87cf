//! The rules for protected sites. "Protected sites" in `crates/proof/spec/certificate.md` has their arguments.
//!
//! The checker condenses the map for itself. A node is bounded by prices on rows that it writes out for itself too.

mod bound;
mod condense;
mod model;
mod rows;

pub use crate::trenches::{Point, Trenches, Walk, parted};
pub(crate) use bound::bound_by;
pub use bound::{bound, receipt};
pub use model::{Column, Model};
pub use rows::{PassedRow, pass};
