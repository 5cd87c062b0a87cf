//! Solvers for the linear programs of a cutting-plane method: each column lies between two limits, and each row's terms
//! add up to some least. They work in floating point, so their duals are only suggestions (rule 6).
//!
//! [`Simplex`] is exact, and solves again in a few pivots after a small change. [`halpern`] is rough, and suits many
//! threads and programs with millions of terms.

pub mod halpern;
mod lists;
mod pseudocosts;
mod simplex;
mod sliced;

pub use lists::Lists;
pub use pseudocosts::{Candidate, Pseudocosts};
pub use simplex::{Basis, Simplex, Status};

/// Long loops ask it, and then end with whatever they have.
pub type Stop<'a> = &'a dyn Fn() -> bool;

#[test]
fn imports_go_one_way() {
    layering::assert_no_circles(env!("CARGO_MANIFEST_DIR"));
}
