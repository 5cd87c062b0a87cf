//! The places in which an LP's gap lies, each cut out as a small LP of its own.
//!
//! A place has a *core* of edges, the rows that touch the core, and the other edges of those rows. All other rows keep
//! their duals, so whatever the places do to their own gives an ordinary dual, and their gains add up.

mod ground;
mod ledger;
mod names;
mod set;

pub(super) use ground::{Ground, tails};
pub(super) use ledger::{Ledger, begun_by, for_each_chain};
pub(super) use names::Names;
pub(super) use set::{Ranks, Set};
