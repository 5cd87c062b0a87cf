//! The places in which an LP is still in doubt, each cut out as a small LP of its own.
//!
//! A place has some edges, and all the rows that lie wholly on them. No two have an edge in common. All other rows
//! keep their duals, so whatever the places do to their own gives an ordinary dual, and their gains add up.

mod ground;
mod names;

pub(super) use ground::{Ground, grounds};
pub(super) use names::Names;
