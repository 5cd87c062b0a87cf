//! The plans that were written last.

use crate::http::map_task::Format;
use crate::turns::Turns;
use api::Serial;
use bytes::Bytes;
use maps::plan::Detail;
use protocol::{Digest, JobId, JobView, Status};
use search::Cost;
use std::collections::VecDeque;
use std::sync::Mutex;

pub type Key = (JobId, Format, Detail);

/// The status, the best cost, the tree that is shown and the lower bound.
pub type Version = (Status, Option<Cost>, Option<Digest>, Cost);

/// The tree that is shown may change while the best cost stays: after rounding, or after a recovery.
pub fn version(view: &JobView) -> Version {
    (view.status, view.best.as_ref().map(|best| best.cost), view.tree, view.lower_bound)
}

pub struct Plans {
    /// Newest first.
    pub recent: Mutex<VecDeque<(Key, Version, Bytes)>>,
    /// A page asks for several at once, which should not compete for memory.
    pub users: Turns<Option<Serial>>,
    pub writers: Turns<(JobId, Format)>,
}

impl Default for Plans {
    fn default() -> Self {
        Self { recent: Mutex::default(), users: Turns::new(1), writers: Turns::new(1) }
    }
}

#[test]
fn a_plan_is_written_again_for_a_higher_bound() {
    let at = |lower_bound| version(&JobView { lower_bound, ..crate::http::watched::running_job() });
    assert!(at(5) != at(6));
}

#[test]
fn a_plan_is_written_again_for_another_tree_of_the_same_cost() {
    let showing = |name| version(&JobView { tree: Some(Digest([name; 16])), ..super::running_job() });
    assert!(showing(1) == showing(1) && showing(1) != showing(2));
}
