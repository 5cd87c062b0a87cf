//! Samples the running jobs for their timelines.

use crate::host::Question;
use crate::http::state::State;
use crate::lock;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

const TICK: Duration = Duration::from_secs(1);

/// Runs until the peer stops.
pub async fn keep_timelines(state: Arc<State>) {
    loop {
        tokio::time::sleep(TICK).await;
        let except = lock(&state.watch.timelines).not_due(Instant::now());
        let Ok(samples) = state.question(|caller| Question::Samples { except, caller }).await else { return };
        let mut timelines = lock(&state.watch.timelines);
        samples.into_iter().for_each(|(job, sample)| timelines.record(job, sample, Instant::now()));
    }
}
