//! Solves an instance on this machine, as a fleet of one peer.
//!
//! Plans, tasks and the sharing of subtrees are all the protocol's ([`protocol::Lone`]). A [`Run`] gives it
//! [`Threads`] and a clock.

mod checkpoint;
mod nested;
mod options;
mod proving;
mod run;
mod threads;

pub use checkpoint::Checkpoint;
pub use nested::{Nested, SavedNested};
pub use options::Options;
pub use proving::{certify, certify_afresh, fill_gaps, search_gaps};
pub use run::Run;
pub use threads::{Orders, Threads};

use protocol::{JobView, Status};
use search::{Cost, Failure, Instance, Solution, on_deep_stack};
use std::sync::Arc;
use std::time::{Duration, Instant};

#[derive(Clone, Debug)]
pub enum Outcome {
    Optimal { best: Solution, nodes: u64 },
    Infeasible,
    Stopped { best: Solution, lower_bound: Cost, nodes: u64 },
}

/// Searches until the optimum is proved, or the time is up and there is a solution.
pub fn solve(instance: Arc<dyn Instance>, options: &Options) -> Result<Outcome, Failure> {
    on_deep_stack(|| outcome(&Run::new(instance, options, None, None, None)?, options))
}

fn outcome(run: &Run, options: &Options) -> Result<Outcome, Failure> {
    let started = Instant::now();
    run.finish(Duration::MAX, || options.time_limit.is_none_or(|limit| started.elapsed() < limit))?;
    let JobView { status, best, lower_bound, nodes, .. } = run.view();
    Ok(match (status, best.map(Arc::unwrap_or_clone)) {
        (Status::Infeasible, _) => Outcome::Infeasible,
        (_, None) => return Err(Failure("the parts' solutions make no whole".into())),
        (Status::Optimal, Some(best)) => Outcome::Optimal { best, nodes },
        (_, Some(best)) => Outcome::Stopped { best, lower_bound, nodes },
    })
}

#[test]
fn imports_go_one_way() {
    layering::assert_no_circles(env!("CARGO_MANIFEST_DIR"));
}
