//! A file with protected sites, and the cuts that its plans must survive.

mod map;
mod shared;

pub use map::{Point, Trenches, Walk};
pub use shared::parted;
