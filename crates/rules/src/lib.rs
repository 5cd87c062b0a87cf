//! Steiner trees with a longest route: no served site has more cable than its limit between it and its exchange.
//!
//! The plain optimum comes first (`relaxation`). It is a bound, and the answer if it keeps the rule. Otherwise annealing
//! (`heuristic`) and a cut LP with route cuts (`lp`) take turns at the `root`, and a `branch` and cut closes the rest.
//! A country's root is divided into `districts`, which are tasks.

mod blueprint;
mod branch;
mod crew;
mod districts;
mod forest;
mod heuristic;
mod instance;
mod lp;
mod model;
mod network;
mod plan;
mod presolve;
mod relaxation;
mod root;
mod row;
mod separate;
mod shifts;
mod splits;
pub mod stored;
mod tuning;

pub use crew::{Background, Crew, Stop};
pub use districts::run_task;
pub use instance::Instance;

#[test]
fn imports_go_one_way() {
    layering::assert_no_circles(env!("CARGO_MANIFEST_DIR"));
}
