//! A country's plan for a map, which asks only for what is in view (journal/drawing-a-country.md).
//!
//! Each feature is stored once, at a *level*: the least zoom at which it is longer than a cell of two pixels, or is the first of
//! its look in its cell. So a view has a bounded number of features at any zoom, and all of them at the last.

mod builder;
mod format;
mod reader;

pub(super) use builder::Builder;
pub use reader::{Pyramid, Window};
