//! One program, so that it is linked once. `memory.rs` and `stops.rs` measure their process, and so stand apart.

mod agreement;
mod branching;
mod clusters;
mod common;
mod differential;
mod exact_methods;
mod extremes;
mod first_tree;
mod leaves;
mod presolve;
mod threads;
