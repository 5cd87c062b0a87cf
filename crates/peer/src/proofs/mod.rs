//! Certificates on a fleet. The protocol knows nothing of them, so they can never cost an answer.
//!
//! Each peer puts what its own workers prove on its [`Shelf`]. The peer that a client asks for a certificate
//! [`collect`]s what it can reach, and has the fleet search the rest again.

mod collect;
mod desk;
mod entry;
mod reserve;
mod rounds;
mod searcher;
mod shelf;

pub use collect::{Fleet, Order};
pub use desk::{Certificate, Commission, Desk};
pub use searcher::Searcher;
pub use shelf::Shelf;
