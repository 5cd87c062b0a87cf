//! A country's root, as block coordinate ascent on its one LP.
//!
//! The map is divided into fixed *cells*, and the checker keeps a bound for each. A *district* is the trees of some
//! neighbouring exchanges, with some of their cells. Its task finds those cells' duals anew, while the rows that reach
//! beyond them stand still, and then improves its trees. Only the rows between cells come back. Start at [`Planner`].

mod cells;
mod division;
mod handover;
mod planner;
mod schedule;
mod survey;
mod task;
mod wire;

pub use planner::{Planner, Progress};
pub use task::run_task;
