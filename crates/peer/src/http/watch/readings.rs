//! Reads the watched jobs that are due.

use crate::http::answer;
use crate::http::refusal::Outcome;
use crate::http::state::State;
use crate::http::watched::readings::has_ended;
use crate::lock;
use api::ErrorKind;
use protocol::{JobId, JobView, Request};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, timeout_at};

/// Long enough for a round trip between sites. A slower read shows at the next request.
const WAIT_FOR_READS: Duration = Duration::from_millis(250);

/// Starts the reads that are due, and gives them a moment. `jobs` are all that exist, oldest first.
pub async fn refresh(state: &Arc<State>, jobs: Vec<JobId>) {
    let now = Instant::now();
    let due = lock(&state.watch.readings).take_due(&jobs, now);
    let reads: Vec<_> = due.into_iter().map(|job| tokio::spawn(read(state.clone(), job))).collect();
    for read in reads {
        let _ = timeout_at(now + WAIT_FOR_READS, read).await;
    }
}

async fn read(state: Arc<State>, job: JobId) {
    let outcome = answer::view(&state, Request::Status { job, seen: None }).await;
    lock(&state.watch.readings).record(job, outcome.map_err(|refusal| refusal.0.message));
}

/// All that is served of one job begins here, so no cache outlives its being forgotten.
pub async fn require(state: &State, job: JobId) -> Outcome<Arc<JobView>> {
    if state.is_forgotten(job).await? {
        return Err(ErrorKind::Refused.because("the job is forgotten").into());
    }
    let (view, _) = lock(&state.watch.readings).latest(job);
    Ok(view.ok_or_else(|| ErrorKind::Unavailable.because("/v1/watch has not shown this job yet"))?)
}

/// The same, with its tree.
pub async fn require_tree(state: &State, job: JobId) -> Outcome<Arc<JobView>> {
    let view = require(state, job).await?;
    match view.best.as_ref().is_some_and(|best| best.bytes.is_empty()) && has_ended(&view) {
        true => answer::view(state, Request::Status { job, seen: None }).await.map(Arc::new),
        false => Ok(view),
    }
}
