//! The rules for protected sites. "Protected sites" in `docs/reference/certificate.md` has their arguments.
//!
//! Nothing is reduced. A node is bounded by prices on rows that the checker writes out for itself.

mod bound;
mod rows;

pub use crate::trenches::{Point, Trenches, Walk};
pub use bound::{bound, receipt};
pub use rows::{PassedRow, columns, pass};
