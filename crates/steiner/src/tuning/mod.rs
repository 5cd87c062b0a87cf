//! The solver's tuning constants, by technique, each with its reason. Work is in the units of [`crate::effort`].
//!
//! They trade time against time or memory, and no optimum depends on them. Sentinels, the numbers of formats and the limits
//! that keep arithmetic exact are not tuning, and stay beside their code.

mod bounds;
mod endgame;
mod halving;
mod lp;
mod mesh;
mod presolve;
mod scheduler;
mod trees;
mod work;

pub(crate) use bounds::*;
pub(crate) use endgame::*;
pub(crate) use halving::*;
pub(crate) use lp::*;
pub(crate) use mesh::*;
pub(crate) use presolve::*;
pub(crate) use scheduler::*;
pub(crate) use trees::*;
pub(crate) use work::*;
