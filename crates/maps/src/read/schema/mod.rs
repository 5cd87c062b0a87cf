//! What publishers mean by their columns, and what we mean by ours. All of it is data, in the crate's folder `schemas`.

mod ours;
mod pattern;
mod published;

pub use ours::{OURS, State};
pub use pattern::{has_heading, is_heading, is_value};
pub use published::{Column, Schema};
