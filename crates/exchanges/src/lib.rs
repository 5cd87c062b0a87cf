//! Steiner trees whose exchanges have capacities, or may stay closed: a connected facility location problem.
//!
//! Every bound is the plain solver's, on a Lagrangian `relaxation` that the checker writes, and whose multipliers are its `prices`.
//! The `heuristic` balances that solver's trees. A `branch` and bound over candidates, and over who serves a vertex, closes the rest.

mod blueprint;
mod branch;
mod forest;
mod frontier;
mod heuristic;
mod instance;
mod known;
mod map;
mod node;
mod plan;
mod presolve;
mod prices;
mod relaxation;
mod rounds;
#[cfg(test)]
mod tests;
mod tuning;

pub use instance::Instance;

#[test]
fn imports_go_one_way() {
    layering::assert_no_circles(env!("CARGO_MANIFEST_DIR"));
}
