//! Branch-and-bound over path codes. This crate knows nothing of graphs or networks.
//!
//! A [`Problem`] is searched depth first by a [`Walk`], which reports what it finished as a [`Trie`].
//! A [`Ledger`] merges those reports with the best solution.

mod archive;
mod code;
mod context;
mod draft_timer;
pub mod estimate;
mod excerpt;
pub mod flaws;
mod gaps;
mod ledger;
mod mix;
pub mod outlook;
mod presolver;
mod problem;
mod room;
pub mod synthetic;
pub mod tasks;
mod threads;
mod tolerance;
mod trie;
mod trie_codec;
mod values;
mod vetting;
mod walk;

pub use archive::{Archive, ArchiveError, Contents, Fragment, Tape};
pub use code::{Code, Decision, MAX_DEPTH};
pub use context::{Cheapest, Context, Unheeded};
pub use draft_timer::DraftTimer;
pub use gaps::Gaps;
pub use ledger::{Ledger, NeedsSolution, Standing, assemble};
pub use mix::mix;
pub use presolver::{Presolved, Presolver, Slice};
pub use problem::{Cursor, Expansion, Instance, Plan, Problem, sum_of_bounds};
pub use receipt::{Place, Receipt};
pub use room::{ask_for_room, with_room};
pub use threads::{NO_THREAD, WORKER_STACK_BYTES, catching, on_deep_stack};
pub use tolerance::Tolerance;
pub use trie::{Split, Trie};
pub use values::{Cost, Failure, Solution, Unrounded};
pub use walk::{Step, Walk};

#[test]
fn imports_go_one_way() {
    layering::assert_no_circles(env!("CARGO_MANIFEST_DIR"));
}
