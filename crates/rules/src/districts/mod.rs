//! A country's root, as block coordinate ascent on its one LP.
//!
//! A *district* is the trees of some neighbouring exchanges, with the idle vertices that are nearest to them. Its task
//! improves the duals of the rows that lie within it, while those across its border stand still, and then its own part of
//! the plan. Each *pass* draws the borders through what was far from the last one's. Start at [`Planner`].

mod division;
mod handover;
mod planner;
mod task;

pub use planner::{Planner, Progress};
pub use task::run_task;
