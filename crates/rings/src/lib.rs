//! Survivable network design: a Steiner network in which protected sites have two edge-disjoint routes to the roots.
//!
//! Start at [`Instance`]. Its presolve raises the root's bound with a cut LP, and improves the plan window by window.
//! Branch and cut does the rest. The integer program is the checker's own (`proof::rings`), so every row is valid.

mod abroad;
mod blueprint;
mod branch;
mod branching;
mod errands;
mod findings;
mod heuristic;
mod instance;
mod layout;
mod lp;
mod node;
mod plan;
mod presolve;
mod root;
mod trees;
mod tuning;
mod window;

pub use abroad::{TASK, run_task};
pub use instance::Instance;

use linear::Stop;

#[test]
fn imports_go_one_way() {
    layering::assert_no_circles(env!("CARGO_MANIFEST_DIR"));
}
