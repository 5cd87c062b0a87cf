//! From the protocol's view of a job to the JSON that a client sees.

use super::{Outcome, State, bad_input};
use crate::loader::{JobSettings, fall_back_on_start};
use api::{Answer, Edges, ErrorKind, Rounded, TimeLeft};
use axum::Json;
use protocol::{Acknowledged, Bytes, JobId, JobOptions, JobView, Reply, Request, Status};
use search::outlook::Share;

pub async fn view(state: &State, request: Request) -> Outcome<JobView> {
    match state.ask(request).await? {
        Reply::Job(view) => Ok(*view),
        other => Err(other.into()),
    }
}

pub async fn packed_file(state: &State, job: JobId) -> Outcome<Bytes> {
    match state.ask(Request::File { job }).await? {
        Reply::File(_, file) => Ok(file),
        other => Err(other.into()),
    }
}

pub fn settings(options: &JobOptions) -> Outcome<JobSettings> {
    JobSettings::decode(&options.settings).map_err(bad_input)
}

pub async fn describe(state: &State, view: &JobView, wanted: Edges) -> Outcome<Json<Answer>> {
    let with_edges =
        wanted == Edges::Always || (wanted == Edges::OnceEnded && status(view.status).has_ended());
    // A forgotten job has lost its options.
    let settings = settings(&view.options).unwrap_or_default();
    let (units, cost) = (settings.units, view.best.as_ref().map(|best| best.cost));
    let until_limit = view.options.time_limit.map(|limit| limit.saturating_sub(view.elapsed).as_secs_f64());
    let gap = cost.map(|cost| units.gap(cost, view.lower_bound));
    let mut answer = Answer {
        job: view.job.to_string(),
        name: view.options.name.clone(),
        owner: settings.owner.clone(),
        status: status(view.status),
        cost: cost.map(|cost| units.format(cost)),
        lower_bound: (view.status != Status::Infeasible).then(|| units.format(view.lower_bound)),
        edges: None,
        nodes: view.nodes,
        seconds: view.elapsed.as_micros() as f64 / 1e6,
        gap,
        share_done: if view.nodes == 0 {
            gap.map_or(0.0, |gap| Share::of_root(gap, view.elapsed.as_secs_f64()))
        } else {
            view.share_done
        },
        time_left: TimeLeft::new(view.seconds_left, until_limit).filter(|_| !status(view.status).has_ended()),
        priority: view.options.priority,
        acknowledged: Some(match view.acknowledged {
            _ if state.sites.names.len() == 1 => api::Acknowledged::ByOneSite,
            Acknowledged::ByQuorum => api::Acknowledged::ByQuorum,
            Acknowledged::WithoutQuorum => api::Acknowledged::WithoutQuorum,
        }),
        assurance: settings.assurance,
        ended_by: view.ended_by.map(|peer| peer.address.to_string()),
        failure: view.failure.clone(),
        rounded: settings.rounded_to.map(|decimals| Rounded { decimals, cost: None }),
        notes: settings.notes.clone(),
        start: settings.start.clone(),
        resumes: resumes(&view.options),
        restored: settings.origin.clone(),
    };
    // After rounding, only the tree itself says what it costs in the file's own numbers.
    let needs_tree = (with_edges || answer.rounded.is_some()) && view.status != Status::Forgotten;
    let best = view.cheapest.clone().or(view.best.clone());
    if !needs_tree || best.is_none() && answer.start.is_none() {
        fall_back_on_start(&mut answer);
        return Ok(Json(answer));
    }
    let (file, library) = (packed_file(state, view.job).await?, state.library.clone());
    let add_tree = move || {
        let loaded = library.open(&file, &settings)?;
        let invalid = || ErrorKind::Unavailable.because("this peer's copy of the solution is not valid");
        if let Some(best) = best {
            answer = loaded.with_tree(answer, &best).ok_or_else(invalid)?;
        }
        if fall_back_on_start(&mut answer) {
            answer.edges = loaded.edges_of_start();
        }
        Ok(answer)
    };
    let answer = state.offload(add_tree).await?;
    Ok(Json(Answer { edges: answer.edges.filter(|_| with_edges), ..answer }))
}

pub fn owner(options: &JobOptions) -> Option<String> {
    settings(options).ok()?.owner
}

pub fn resumes(options: &JobOptions) -> Option<String> {
    options.predecessors().next_back().map(|job| job.to_string())
}

pub fn status(status: Status) -> api::Status {
    match status {
        Status::Queued => api::Status::Queued,
        Status::Running => api::Status::Running,
        Status::Optimal => api::Status::Optimal,
        Status::Infeasible => api::Status::Infeasible,
        Status::TimeLimit => api::Status::TimeLimit,
        Status::Cancelled => api::Status::Cancelled,
        Status::Failed => api::Status::Failed,
        Status::Forgotten => api::Status::Forgotten,
    }
}
