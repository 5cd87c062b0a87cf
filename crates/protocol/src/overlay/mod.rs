//! Who is alive, and who talks to whom. All of it is hints.

mod deaths;
mod extent;
mod links;
mod member;
mod probing;
mod role;
mod roster;

pub use links::{Audience, Overlay};
pub use roster::Roster;
