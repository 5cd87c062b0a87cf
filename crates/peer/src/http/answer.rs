//! Asks the protocol about a job, and makes the JSON that a client sees.

use super::edges;
use super::refusal::{Outcome, Refusal};
use super::settings::settings;
use super::state::State;
use crate::answer::{outline, status};
use crate::host::Question;
use crate::loader::{JobSettings, fall_back_on_start};
use crate::packed::PackedAnswer;
use crate::trace::Mark;
use crate::turns::Turn;
use api::{Answer, Edges, ErrorKind};
use axum::Json;
use protocol::{Acknowledged, Bytes, JobId, JobOptions, JobView, Reply, Request, Status};

pub async fn view(state: &State, request: Request) -> Outcome<JobView> {
    match state.ask(request).await? {
        Reply::Job(view) => Ok(*view),
        other => Err(other.into()),
    }
}

/// For a request that needs the job's file.
pub async fn unforgotten(state: &State, job: JobId) -> Outcome<JobView> {
    let view = view(state, Request::Status { job, seen: None }).await?;
    if view.status == Status::Forgotten { Err(forgotten(job)) } else { Ok(view) }
}

pub fn forgotten(job: JobId) -> Refusal {
    ErrorKind::Refused.because(format!("job {job} is forgotten, and its file with it")).into()
}

/// For what never changes, such as a job's owner or units. Any copy will do, and a read is needed only to wait for one.
pub async fn options(state: &State, job: JobId) -> Outcome<JobOptions> {
    match state.question(|caller| Question::Options(job, caller)).await? {
        Some(options) => Ok(options),
        None => Ok(view(state, Request::Status { job, seen: None }).await?.options),
    }
}

pub async fn packed_file(state: &State, job: JobId) -> Outcome<Bytes> {
    match state.ask(Request::File { job }).await? {
        Reply::File(_, file) => Ok(file),
        other => Err(other.into()),
    }
}

/// All of the answer that needs no file.
pub fn outlined(state: &State, view: &JobView, settings: &JobSettings) -> Answer {
    let acknowledged = Some(match view.acknowledged {
        _ if state.sites.names.len() == 1 => api::Acknowledged::ByOneSite,
        Acknowledged::ByQuorum => api::Acknowledged::ByQuorum,
        Acknowledged::WithoutQuorum => api::Acknowledged::WithoutQuorum,
    });
    Answer { acknowledged, ..outline(view, settings) }
}

/// For whoever has the file, or will fetch it.
pub fn packed(state: &State, view: &JobView) -> Outcome<bytes::Bytes> {
    let settings = settings(&view.options)?;
    Ok(PackedAnswer::new(outlined(state, view, &settings), settings, view).to_bytes()?.into())
}

pub async fn describe(state: &State, view: &JobView, wanted: Edges) -> Outcome<Json<Answer>> {
    let (answer, _) = describe_in_turn(state, view, wanted).await?;
    if answer.status.has_ended() {
        state.stopwatch.mark(|| Mark::Answered { job: view.job.to_string() });
    }
    Ok(Json(answer))
}

/// An answer that needed the file comes with its turn, for a caller that holds it any longer.
pub async fn describe_in_turn(
    state: &State,
    view: &JobView,
    wanted: Edges,
) -> Outcome<(Answer, Option<Turn>)> {
    let shows_edges =
        wanted == Edges::Always || (wanted == Edges::OnceEnded && status(view.status).has_ended());
    // A forgotten job has lost its options.
    let settings = settings(&view.options).unwrap_or_default();
    let mut answer = outlined(state, view, &settings);
    // After rounding, only the tree itself says what it costs in the file's own numbers.
    let needs_tree = (shows_edges || answer.rounded.is_some()) && view.status != Status::Forgotten;
    let lacks_notes = answer.status.has_ended() && maps::may_lack_notes(&settings.notes);
    let has_tree = view.best.is_some() || answer.start.is_some();
    if !needs_tree || !(has_tree || lacks_notes) {
        fall_back_on_start(&mut answer);
        if shows_edges && view.status == Status::Infeasible {
            // The verdict is not held back for want of the file.
            answer.instance = hash(state, view, settings).await.ok().flatten();
        }
        return Ok((answer, None));
    }
    let is_dear = !shows_edges && view.options.needs.is_large();
    let known = || is_dear.then(|| state.priced.complete(view, &answer)).flatten();
    if let Some(answer) = known() {
        return Ok((answer, None));
    }
    let turn = state.queues.for_the_file(&view.options).await;
    // Whoever had the turn may have priced it.
    if let Some(answer) = known() {
        return Ok((answer, None));
    }
    match edges::add(state, view, answer.clone(), shows_edges).await {
        // Its notes say that they may be cut short.
        Err(refusal) if !has_tree && refusal.0.kind == ErrorKind::Unavailable => Ok((answer, None)),
        whole => {
            whole.iter().filter(|_| is_dear).for_each(|whole| state.priced.keep(view, whole));
            Ok((whole?, Some(turn)))
        }
    }
}

async fn hash(state: &State, view: &JobView, settings: JobSettings) -> Outcome<Option<String>> {
    let _turn = state.queues.for_the_file(&view.options).await;
    let (file, library) = (packed_file(state, view.job).await?, state.library.clone());
    state.offload(move || Ok(library.open(&file, &settings)?.hash())).await
}

pub fn owner(options: &JobOptions) -> Option<String> {
    settings(options).ok()?.owner
}
