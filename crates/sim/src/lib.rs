//! The real protocol and the real solver under a seeded virtual network, clock and disk.
//!
//! A seed draws a fleet, some jobs and some faults (`setup`). The `world` hosts the peers, the `faults` hurt
//! them, the `clients` call them, and the `checks` hold every step against the truth in `workload`.

mod campaign;
mod checks;
mod clients;
mod dice;
mod faults;
#[cfg(test)]
mod fuzz;
mod intruders;
mod operator;
mod parallel;
mod run;
mod scale;
mod setup;
#[cfg(test)]
mod tests;
mod workload;
mod world;

pub use campaign::{Tally, campaign, has_large_jobs, has_rival_plans, play};
pub use checks::{Promise, Violation};
pub use scale::{Report, measure, plot};

#[test]
fn imports_go_one_way() {
    layering::assert_no_circles(env!("CARGO_MANIFEST_DIR"));
}
