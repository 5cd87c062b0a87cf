//! Reads the watched jobs that are due.

use crate::host::Question;
use crate::http::answer;
use crate::http::refusal::Outcome;
use crate::http::state::State;
use crate::http::watched::readings::has_ended;
use crate::lock;
use protocol::{JobId, JobView, Mark, Request};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, timeout_at};

/// Long enough for a round trip between sites. A slower read shows at the next request.
const WAIT_FOR_READS: Duration = Duration::from_millis(250);

/// Starts the reads that are due, and gives them a moment. `jobs` are all that exist, oldest first.
pub async fn refresh(state: &Arc<State>, jobs: Vec<JobId>) {
    let now = Instant::now();
    lock(&state.watch.readings).heed(&state.endings, now);
    let due = lock(&state.watch.readings).take_due(&jobs, now);
    let reads: Vec<_> = due.into_iter().map(|job| tokio::spawn(read(state.clone(), job))).collect();
    for read in reads {
        let _ = timeout_at(now + WAIT_FOR_READS, read).await;
    }
}

async fn mark(state: &State, job: JobId) -> Outcome<Option<Mark>> {
    state.question(|caller| Question::Mark(job, caller)).await
}

async fn read(state: Arc<State>, job: JobId) {
    let mark = mark(&state, job).await.ok().flatten();
    let outcome = answer::view(&state, Request::Status { job, seen: None }).await;
    lock(&state.watch.readings).record(job, mark, outcome.map_err(|refusal| refusal.0.message));
}

/// A running job may have ended since its reading, and a stopped one may have got a better tree or a proof.
pub async fn current(state: &State, job: JobId) -> Outcome<Arc<JobView>> {
    let mark = mark(state, job).await?;
    let ended = lock(&state.watch.readings).unchanged(job, mark, Instant::now());
    or_read(state, job, ended).await
}

/// It may be some seconds old, and so costs the fleet nothing while a page is open.
pub async fn recent(state: &State, job: JobId) -> Outcome<Arc<JobView>> {
    let shared = lock(&state.watch.readings).recent(job, Instant::now());
    or_read(state, job, shared).await
}

/// All that is served of one job comes through here, so no cache outlives its being forgotten.
async fn or_read(state: &State, job: JobId, known: Option<Arc<JobView>>) -> Outcome<Arc<JobView>> {
    if state.is_forgotten(job).await? {
        return Err(answer::forgotten(job));
    }
    match known {
        Some(view) => Ok(view),
        None => answer::unforgotten(state, job).await.map(Arc::new),
    }
}

/// A reading of an ended job may have let its tree go.
pub async fn with_tree(state: &State, view: Arc<JobView>) -> Outcome<Arc<JobView>> {
    let lacks_tree = view.best.as_ref().is_some_and(|best| best.bytes.is_empty()) && has_ended(&view);
    or_read(state, view.job, (!lacks_tree).then_some(view)).await
}
