//! Priced lines become streets that sites can be served from.
//!
//! Lines are sorted and priced (`ways`), joined into a graph (`streets`, `links`), and tapped by sites (`access`). A road that
//! cannot be used fails nothing else, and is never dropped without a word.

pub mod access;
pub mod chains;
pub mod drops;
mod feet;
mod halves;
mod islands;
mod junctions;
mod legs;
mod lines;
pub mod links;
mod neighbours;
pub mod pieces;
pub mod points;
pub mod rules;
pub mod stranded;
pub mod streets;
pub mod ways;
