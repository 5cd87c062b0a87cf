//! What the page shows. Every watcher of this peer is served from the same [`readings`], so a hundred
//! watchers cost the fleet no more messages than one. The price is that it is a few seconds old.

pub mod country;
pub mod plan;
mod readings;
mod timeline;

pub use timeline::keep_timelines;

use super::answer::describe_in_turn;
use super::extract::JobPath;
use super::refusal::{HANG_UP, Outcome};
use super::settings::settings;
use super::state::Shared;
use super::watched::timeline::up_to;
use super::{listing, operations};
use crate::access::User;
use crate::lock;
use api::{Answer, Decimal, Edges, Fleet, JobEntry, Role, TimeLeft};
use axum::response::IntoResponse;
use axum::{Extension, Json};
use protocol::{JobId, JobView, NotReady, Request, Status};
use serde::Serialize;
use std::sync::Arc;
use utoipa::ToSchema;

#[derive(Serialize, ToSchema)]
pub struct Overview {
    fleet: Fleet,
    /// Why this peer cannot take jobs, such as being cut off.
    obstacle: Option<String>,
    /// Why else it is not ready, such as a keeper that is missing. It takes jobs all the same.
    caution: Option<String>,
    /// Of whoever asks.
    #[schema(value_type = String)]
    role: Role,
    /// Those that this peer has heard of, oldest first.
    jobs: Vec<WatchedJob>,
}

#[derive(Serialize, ToSchema)]
pub struct WatchedJob {
    job: String,
    name: String,
    owner: Option<String>,
    /// Milliseconds since 1970.
    submitted: Option<u64>,
    /// The stopped job that this one carries on from.
    resumes: Option<String>,
    /// Whether it was resumed by a job that has since been deleted. It cannot be resumed again.
    lost_successor: bool,
    /// Whether whoever asks may stop it, resume it and change its priority.
    is_yours: bool,
    /// The latest that was acknowledged, without its edges. Null until one has been read.
    answer: Option<Answer>,
    /// Why the last read failed. The answer may then be out of date.
    doubt: Option<String>,
    /// Null while there is too little to go on.
    time_left: Option<TimeLeft>,
}

#[derive(Serialize, ToSchema)]
pub struct Moment {
    seconds: f64,
    cost: Option<Decimal>,
    lower_bound: Decimal,
    share_done: f64,
}

/// This peer's view of the fleet and the jobs, a few seconds old. Watchers share it, so it costs the fleet nothing to ask again
#[utoipa::path(get, path = "/v1/watch", responses((status = 200, body = Overview), (status = "default", body = api::Error)))]
pub async fn overview(state: Shared, Extension(user): Extension<User>) -> Outcome<impl IntoResponse> {
    let (listed, _turn) = state.jobs_in_turn(Request::OwnList).await?;
    let with_id = |entry: JobEntry| Some((entry.job.parse().ok()?, entry));
    let listed: Vec<(JobId, _)> = listing::entries(listed).into_iter().filter_map(with_id).collect();
    readings::refresh(&state, listed.iter().map(|&(job, _)| job).collect()).await;
    let mut jobs = Vec::new();
    for (job, entry) in listed {
        jobs.push(watched(&state, &user, job, entry).await);
    }
    // Not `/readyz`, which probes the keepers afresh for each who asks.
    let unready = state.health().await?.readiness.err();
    // A peer that hears some others may still lack a quorum. The page then does better elsewhere.
    let is_in_trouble = unready.is_some() || jobs.iter().any(|job| job.doubt.is_some());
    let [obstacle, caution] = [false, true]
        .map(|wanted| unready.as_ref().filter(|why| takes_jobs(why) == wanted).map(NotReady::to_string));
    let overview =
        Overview { fleet: operations::fleet(state).await?.0, obstacle, caution, role: user.role, jobs };
    Ok((is_in_trouble.then_some(HANG_UP), Json(overview)))
}

/// With no quorum at all, the request itself is refused.
fn takes_jobs(why: &NotReady) -> bool {
    use NotReady::*;
    matches!(why, Keepers(_) | Lacking { .. } | Saving(_) | Checking | NoRoom(_))
}

async fn watched(state: &Shared, user: &User, job: JobId, entry: JobEntry) -> WatchedJob {
    let (view, doubt) = lock(&state.watch.readings).latest(job);
    let stopped = view
        .as_ref()
        .filter(|view| matches!(view.status, Status::TimeLimit | Status::Cancelled | Status::Failed));
    let lost_successor = match stopped.and_then(|view| view.options.next_in_line(job)) {
        Some(next) => state.is_forgotten(next.id()).await.unwrap_or(false),
        None => false,
    };
    let (answer, doubt) = match view {
        Some(view) => match answer_of(state, &view).await {
            Ok(answer) => (Some(answer), doubt),
            Err(refusal) => (None, Some(refusal.0.message)),
        },
        None => (None, doubt),
    };
    let time_left = answer.as_ref().filter(|_| doubt.is_none()).and_then(|answer| answer.time_left);
    let JobEntry { job, name, owner, submitted, resumes, .. } = entry;
    let is_yours = user.role >= Role::Planner && user.may_steer(owner.as_deref());
    WatchedJob { job, name, owner, submitted, resumes, lost_successor, is_yours, answer, doubt, time_left }
}

async fn answer_of(state: &Shared, view: &Arc<JobView>) -> Outcome<Answer> {
    if let Some(Some(answer)) = lock(&state.watch.readings).answer_of(view) {
        return Ok(Answer::clone(answer));
    }
    let (answer, turn_at_the_file) = describe_in_turn(state, view, Edges::Never).await?;
    if let Some(place) = turn_at_the_file.and(lock(&state.watch.readings).answer_of(view)) {
        *place = Some(Box::new(answer.clone()));
    }
    Ok(answer)
}

/// A watched job's cost and lower bound over time, since this peer last started
#[utoipa::path(
    get, path = "/v1/watch/{job}/timeline", params(("job" = String, Path)),
    responses((status = 200, body = Vec<Moment>), (status = "default", body = api::Error)),
)]
pub async fn history(state: Shared, JobPath(job): JobPath) -> Outcome<Json<Vec<Moment>>> {
    let view = readings::recent(&state, job).await?;
    let units = settings(&view.options)?.units;
    let moments = up_to(&view, lock(&state.watch.timelines).of(view.job)).into_iter();
    let moments = moments.map(|sample| Moment {
        seconds: sample.elapsed.as_secs_f64(),
        cost: sample.cost.map(|cost| units.format(cost)),
        lower_bound: units.format(sample.lower_bound),
        share_done: sample.share_done,
    });
    Ok(Json(moments.collect()))
}
