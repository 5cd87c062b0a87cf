//! Who is alive, and who talks to whom. All of it is hints.

mod extent;
mod links;
mod probing;
mod role;
mod roster;
mod routing;

pub use links::{Attachment, Audience, Overlay};
pub use roster::{Roster, RosterEntry};
pub use routing::Routes;
