//! The figures of a run, from what its peers counted and noted. The lab reads that from traces, and the simulator
//! watches it happen, so a figure means the same in both. `crates/lab/README.md` says how each is measured.
//!
//! Nothing here judges a promise. The lab and the simulator each have their own checker for that.

mod boot;
mod figures;
mod links;
pub mod phases;
mod recovery;
mod spread;
mod timeline;
mod usefulness;
mod waits;

pub use boot::{Boot, Note, Stats, Step};
pub use figures::{Gauges, Run};
pub use links::Links;
pub use timeline::{Slot, Timeline};

pub type Seconds = f64;

pub fn ratio(part: f64, whole: f64) -> Option<f64> {
    (whole > 0.0).then(|| part / whole)
}

pub fn largest(values: impl IntoIterator<Item = f64>) -> Option<f64> {
    values.into_iter().reduce(f64::max)
}

/// The least value that this share of the values do not exceed.
pub fn percentile(mut values: Vec<f64>, share: f64) -> Option<f64> {
    values.sort_by(f64::total_cmp);
    values.get(((values.len() as f64 * share).ceil() as usize).saturating_sub(1)).copied()
}

#[test]
fn imports_go_one_way() {
    layering::assert_no_circles(env!("CARGO_MANIFEST_DIR"));
}
