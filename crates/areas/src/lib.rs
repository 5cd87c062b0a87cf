//! A Lagrangian decomposition of a map with many exchanges.
//!
//! An *area* is one exchange's tree in the incumbent, with the idle vertices that are nearest to it. It is solved as an
//! instance of its own, which takes all outside it for a root. Prices on subtour inequalities across the borders take
//! away what an area gains by that. Once the incumbent is optimal in every area at one set of prices, it is optimal.
//! `docs/internals/areas.md` has the method. Start at [`Divisible`], and then `planner.rs`.

mod attempt;
mod berth;
mod bookmark;
mod bounding;
mod chore;
mod clustering;
mod codec;
mod columns;
mod crude;
mod divisible;
mod division;
mod entries;
mod forest;
mod lp;
mod map;
mod marking;
mod moves;
mod opening;
mod pace;
mod partition;
mod plan;
mod planner;
mod pricing;
mod regret;
mod rehearsal;
mod round;
mod separation;
mod showing;
mod sketch;
mod solver;
mod splicing;
mod subproblem;
mod subtours;
mod task;
mod tuning;
mod voronoi;
mod watershed;
mod window;

pub use divisible::Divisible;
pub use task::run_task;

#[test]
fn imports_go_one_way() {
    layering::assert_no_circles(env!("CARGO_MANIFEST_DIR"));
}
