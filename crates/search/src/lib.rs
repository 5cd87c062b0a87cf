//! Branch-and-bound over path codes. This crate knows nothing of graphs or networks.

mod code;
mod problem;

pub use code::{Code, Decision};
pub use problem::{Context, Cost, Cursor, Expansion, Failure, Instance, Plan, Presolved, Problem, Solution};
