//! Reading, waiting for, cancelling and forgetting jobs, and changing their priority.

use super::answer::{describe, forgotten, options, packed, packed_file, view};
use super::audit::Entry;
use super::extract::{JobPath, Parameters};
use super::gate::require_owner;
use super::ranges::from_range;
use super::refusal::{Outcome, Refusal, bad_input};
use super::settings::settings;
use super::state::{Shared, State};
use crate::access::User;
use crate::loader::JobSettings;
use api::{
    Answer, Edges, ErrorKind, JobList, ListParameters, PriorityParameters, QuorumParameters, ReadParameters,
};
use axum::http::HeaderMap;
use axum::response::Response;
use axum::{Extension, Json};
use protocol::{JobId, JobView, Reply, Request, Status};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};
use steiner::format::Amount;
use tokio::sync::broadcast::Receiver;
use tokio::time::{Instant, sleep_until, timeout_at};

const LONGEST_WAIT_SECONDS: f64 = 60.0;
/// An end that was signalled may be another job's, so from then on this one is asked after, ever less often.
const FIRST_PAUSE: Duration = Duration::from_millis(5);
const LONGEST_PAUSE: Duration = Duration::from_millis(500);

/// List the fleet's jobs. A quorum vouches for the list
#[utoipa::path(
    get, path = "/v1/jobs", params(ListParameters),
    responses((status = 200, body = JobList), (status = "default", body = api::Error)),
)]
pub async fn list(
    state: Shared,
    Parameters(parameters): Parameters<ListParameters>,
) -> Outcome<Json<JobList>> {
    let without_quorum = parameters.without_quorum.unwrap_or(false);
    let request = if without_quorum { Request::OwnList } else { Request::List };
    let (reply, _turn) = state.list_in_turn(request).await?;
    let (jobs, lost) = match reply {
        Reply::List(jobs) => (jobs, Vec::new()),
        // A client that does not ask for them would pass them over, and lose them unsaid.
        Reply::PartialList { jobs, lost } if parameters.with_lost == Some(true) => (jobs, lost),
        other => return Err(other.into()),
    };
    let lost = lost.iter().map(JobId::to_string).collect();
    Ok(Json(JobList { jobs: super::listing::entries(jobs), lost, without_quorum }))
}

/// Read a job, or wait for it to end
#[utoipa::path(
    get, path = "/v1/jobs/{job}", params(("job" = String, Path), ReadParameters),
    responses((status = 200, body = Answer), (status = "default", body = api::Error)),
)]
pub async fn read(
    state: Shared,
    JobPath(job): JobPath,
    Parameters(parameters): Parameters<ReadParameters>,
) -> Outcome<Json<Answer>> {
    let deadline = end_of_wait(parameters.wait)?;
    let mut endings = state.endings.subscribe();
    let mut pause = FIRST_PAUSE;
    let mut has_ended = false;
    loop {
        let view = view(&state, status(job, parameters.without_quorum)).await?;
        let is_searching = matches!(view.status, Status::Queued | Status::Running);
        if Instant::now() >= deadline || !is_searching {
            return reply(&state, view, &parameters).await;
        }
        if !has_ended {
            has_ended = timeout_at(deadline, ending(&mut endings, job)).await.is_ok();
        } else {
            sleep_until(deadline.min(Instant::now() + pause)).await;
            pause = LONGEST_PAUSE.min(pause * 3 / 2);
        }
    }
}

pub fn end_of_wait(seconds: Option<f64>) -> Outcome<Instant> {
    let wait = seconds.unwrap_or(0.0);
    if !(0.0..=LONGEST_WAIT_SECONDS).contains(&wait) {
        return Err(bad_input(format!("a wait is from 0 to {LONGEST_WAIT_SECONDS} seconds")));
    }
    Ok(Instant::now() + Duration::from_secs_f64(wait))
}

fn status(job: JobId, without_quorum: Option<bool>) -> Request {
    match without_quorum {
        Some(true) => Request::StatusWithoutQuorum { job },
        _ => Request::Status { job, seen: None },
    }
}

/// Also returns if endings were missed, since this job's may be among them.
async fn ending(endings: &mut Receiver<String>, job: JobId) {
    let job = job.to_string();
    while endings.recv().await.is_ok_and(|ended| ended != job) {}
}

/// Download a job's best tree as the fleet stores it, a bit for each vertex. `gridwise result` draws a country's plan from that
#[utoipa::path(
    get, path = "/v1/jobs/{job}/tree", params(("job" = String, Path), ReadParameters),
    responses(
        (status = 200, body = String, content_type = "application/octet-stream"),
        (status = "default", body = api::Error),
    ),
)]
pub async fn tree(
    state: Shared,
    JobPath(job): JobPath,
    Parameters(parameters): Parameters<ReadParameters>,
) -> Outcome<bytes::Bytes> {
    if parameters.wait.is_some() || parameters.edges.is_some() {
        return Err(bad_input("a tree takes neither `wait` nor `edges`"));
    }
    let latest = view(&state, status(job, parameters.without_quorum)).await?;
    match caught_up(&state, latest, &parameters).await? {
        view if view.status == Status::Forgotten => Err(forgotten(job)),
        view => packed(&state, &view),
    }
}

/// `seen` is in the file's units, which only the job's options give. So a view comes first, and the
/// protocol is asked again only if that view is worse than what the client has seen.
async fn caught_up(state: &State, mut latest: JobView, parameters: &ReadParameters) -> Outcome<JobView> {
    if let Some(seen) = parameters.seen.as_ref().filter(|_| latest.status != Status::Forgotten) {
        let settings = settings(&latest.options)?;
        let start = settings.start.as_ref().and_then(|start| Amount::parse(start.cost.as_str()));
        let start_will_do = start.zip(Amount::parse(seen)).is_some_and(|(start, seen)| start <= seen);
        let seen = counted(seen, &settings)?;
        let is_behind = |view: &JobView| match &view.best {
            _ if start_will_do => false,
            Some(best) => best.cost > seen,
            None => view.status != Status::Forgotten,
        };
        if is_behind(&latest) {
            latest = view(state, Request::Status { job: latest.job, seen: Some(seen) }).await?;
        }
        if is_behind(&latest) {
            return Err(behind());
        }
    }
    Ok(latest)
}

async fn reply(state: &State, latest: JobView, parameters: &ReadParameters) -> Outcome<Json<Answer>> {
    let latest = caught_up(state, latest, parameters).await?;
    let answer = describe(state, &latest, parameters.edges.unwrap_or_default()).await?;
    let cost = answer.cost.as_ref().and_then(|cost| Amount::parse(cost.as_str()));
    match cost.zip(parameters.seen.as_deref().and_then(Amount::parse)) {
        Some((cost, seen)) if cost > seen => Err(behind()),
        _ => Ok(answer),
    }
}

/// `seen` in the protocol's units. After rounding its cost is no higher than the one shown, so this is a first test only.
fn counted(seen: &str, JobSettings { units, rounded_to, .. }: &JobSettings) -> Outcome<search::Cost> {
    let counted = if rounded_to.is_some() { units.parse_rounded(seen) } else { units.parse(seen) };
    // A start may cost more than the search can count, and then every tree of the search is cheaper.
    let is_too_dear = units.parse_rounded(seen).is_none() && Amount::parse(seen).is_some();
    counted
        .or(is_too_dear.then_some(search::Cost::MAX))
        .ok_or_else(|| bad_input("`seen` is not a cost of this job"))
}

fn behind() -> Refusal {
    ErrorKind::Unavailable.because("this peer is behind what the client has seen").into()
}

/// Cancel a job. One that has ended stays as it is
#[utoipa::path(
    post, path = "/v1/jobs/{job}/cancel", params(("job" = String, Path), ReadParameters),
    responses((status = 200, body = Answer), (status = "default", body = api::Error)),
)]
pub async fn cancel(
    state: Shared,
    Extension(user): Extension<User>,
    Extension(entry): Extension<Arc<Entry>>,
    JobPath(job): JobPath,
    Parameters(parameters): Parameters<ReadParameters>,
) -> Outcome<Json<Answer>> {
    require_owner(&state, &user, job).await?;
    // A request that is refused must have changed nothing. A forgotten job has no settings.
    if let Some(seen) = &parameters.seen
        && let Ok(settings) = settings(&options(&state, job).await?)
    {
        counted(seen, &settings)?;
    }
    entry.begin().await?;
    let view = view(&state, Request::Cancel { job }).await?;
    reply(&state, view, &parameters).await
}

/// Change a job's priority. One that has ended stays as it is
#[utoipa::path(
    post, path = "/v1/jobs/{job}/priority", params(("job" = String, Path), PriorityParameters),
    responses((status = 200, body = Answer), (status = "default", body = api::Error)),
)]
pub async fn set_priority(
    state: Shared,
    Extension(user): Extension<User>,
    Extension(entry): Extension<Arc<Entry>>,
    JobPath(job): JobPath,
    Parameters(parameters): Parameters<PriorityParameters>,
) -> Outcome<Json<Answer>> {
    let priority = super::submit::priority(parameters.priority)?;
    entry.set_priority(priority);
    require_owner(&state, &user, job).await?;
    entry.begin().await?;
    let clock = UNIX_EPOCH.elapsed().map_or(0, |time| time.as_millis() as u64);
    let view = view(&state, Request::SetPriority { job, priority, clock }).await?;
    describe(&state, &view, parameters.edges.unwrap_or_default()).await
}

/// Delete an ended job's files from every peer
#[utoipa::path(
    delete, path = "/v1/jobs/{job}", params(("job" = String, Path)),
    responses((status = 200, body = Answer), (status = "default", body = api::Error)),
)]
pub async fn forget(
    state: Shared,
    Extension(user): Extension<User>,
    Extension(entry): Extension<Arc<Entry>>,
    JobPath(job): JobPath,
) -> Outcome<Json<Answer>> {
    // Nobody knows whose a lost job was.
    if !user.may_steer(None) {
        require_owner(&state, &user, job).await?;
    }
    entry.begin().await?;
    let view = view(&state, Request::Forget { job }).await?;
    describe(&state, &view, Edges::Never).await
}

/// Download the file that was submitted
#[utoipa::path(
    get, path = "/v1/jobs/{job}/file", params(("job" = String, Path), QuorumParameters),
    responses(
        (status = 200, body = String, content_type = "application/octet-stream"),
        (status = "default", body = api::Error),
    ),
)]
pub async fn file(
    state: Shared,
    JobPath(job): JobPath,
    Parameters(parameters): Parameters<QuorumParameters>,
    headers: HeaderMap,
) -> Outcome<Response> {
    let view = view(&state, status(job, parameters.without_quorum)).await?;
    if view.status == Status::Forgotten {
        return Err(forgotten(job));
    }
    let _turn = state.queues.for_the_file(&view.options).await;
    let packed = packed_file(&state, job).await?;
    let library = state.library.clone();
    Ok(from_range(&headers, None, state.offload(move || library.unpack(&packed)).await?.into()))
}
