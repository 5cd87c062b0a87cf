//! How what one peer holds of a job reaches the others.

pub mod catalog;
pub mod catch_up;
mod digests;
pub mod download;
mod excerpts;
pub mod gossip;
mod solutions;

pub use digests::Difference;
pub use download::Downloads;
