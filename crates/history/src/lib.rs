//! Clients that record what a fleet tells them, and a checker that judges the record against the promises.
//!
//! This crate must never depend on the system that it judges. It knows `docs/reference/promises.md` and `docs/reference/api.md`.

mod answer;
mod check;
mod clients;
mod cost;
mod fleet;
mod record;
mod recorder;
mod recovery;

pub use answer::{Acknowledged, Answer, Reason, Status};
pub use check::{Judgement, Violation, check, check_with_control};
pub use clients::{Clients, Workload};
pub use cost::Cost;
pub use record::{Call, Event, History, Job, Optimum, PeerIndex, Record, Reply, Request, Seconds};
pub use recorder::{Moment, Recorder};
pub use recovery::seconds_to_recover;

#[test]
fn imports_go_one_way() {
    layering::assert_no_circles(env!("CARGO_MANIFEST_DIR"));
}
