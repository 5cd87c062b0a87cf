//! Towns, and the routes between them that were listed, drawn or proposed.

pub mod earlier;
pub mod examples;
pub mod lines;
pub mod network;
pub mod propose;
pub mod routes;
