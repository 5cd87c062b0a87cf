//! A sparse dual simplex method for rows of ones and minus ones (Koberstein 2005). It knows nothing of graphs.
//!
//! It works in floating point, so its results are only ever suggestions (design rule 6).

mod eliminate;
mod factor;
mod lists;
mod pivot;
mod program;

pub use pivot::{Simplex, Stop};
pub use program::{Program, Row};
