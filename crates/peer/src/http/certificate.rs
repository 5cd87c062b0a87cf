//! Collecting a job's certificate, and downloading it.

use super::answer::{packed_file, view};
use super::caller;
use super::extract::{JobPath, Parameters};
use super::gap_jobs::GapJobs;
use super::refusal::Outcome;
use super::settings::settings;
use super::state::{Shared, State};
use crate::host::Question;
use crate::loader::JobSettings;
use crate::proofs::{Certificate, Commission, Order, Searcher};
use api::{Assurance, ByteRange, Collection, ErrorKind};
use axum::Json;
use axum::body::Body;
use protocol::{JobId, JobView, Request, Status};
use std::io;
use std::sync::Arc;

const CHUNK_BYTES: u64 = super::unsent::SMALL_BYTES;

/// Have this peer collect a proved job's certificate, and say how far it has come
#[utoipa::path(
    post, path = "/v1/jobs/{job}/certificate", params(("job" = String, Path)),
    responses((status = 200, body = Collection), (status = "default", body = api::Error)),
)]
pub async fn collect(state: Shared, JobPath(job): JobPath) -> Outcome<Json<Collection>> {
    if let Some(progress) = state.desk.progress(job) {
        return Ok(Json(progress?));
    }
    let (order, user) = (order(&state, job).await?, caller::credential());
    if let Some(commission) = state.desk.accept(job) {
        match state.desk.turns.at_once(user) {
            Some(turn) => state.desk.start(&commission, order, turn),
            // It holds neither the file nor a thread while it waits.
            None => {
                drop(tokio::spawn(caller::on_behalf_of(user, start_later(state.0.clone(), job, commission))))
            }
        }
    }
    if state.is_forgotten(job).await? {
        state.desk.discard(job);
    }
    Ok(Json(Collection::Fetching { fetched: 0, listed: 0 }))
}

async fn start_later(state: Arc<State>, job: JobId, commission: Arc<Commission>) {
    let turn = state.desk.turns.wait(caller::credential()).await;
    if commission.is_wanted() {
        match order(&state, job).await {
            Ok(order) => state.desk.start(&commission, order, turn),
            Err(refusal) => commission.settle(Err(refusal.0)),
        }
    }
}

/// Refuses a job that has no certificate.
async fn certified(state: &State, job: JobId) -> Outcome<(JobView, JobSettings)> {
    let view = view(state, Request::Status { job, seen: None }).await?;
    match view.status {
        Status::Optimal | Status::Infeasible => {}
        Status::Queued | Status::Running => {
            return Err(ErrorKind::Unavailable.because("the job has no final answer yet").into());
        }
        _ => return Err(ErrorKind::Refused.because("the job is not proved, or is forgotten").into()),
    }
    let settings = settings(&view.options)?;
    if settings.assurance != Assurance::Certify {
        return Err(ErrorKind::Refused.because("the job was submitted without --certify").into());
    }
    Ok((view, settings))
}

async fn order(state: &Arc<State>, job: JobId) -> Outcome<Order> {
    let (view, settings) = certified(state, job).await?;
    let _turn = state.queues.for_the_file(&view.options).await;
    let (file, library) = (packed_file(state, job).await?, state.library.clone());
    let fleet = Box::new(GapJobs::new(state.clone(), &view, file.clone())?);
    let loaded = state.offload(move || library.open(&file, &settings)).await?;
    let (instance, bytes_to_start) = (loaded.instance(), loaded.bytes_to_start());
    let is_idle = state.question(Question::FreeIfIdle).await?.is_some();
    let searcher = Searcher::new(state.library.clone(), caller::credential(), state.desk.threads, is_idle);
    Ok(Order {
        job,
        took: view.elapsed,
        nodes: view.nodes,
        plan: view.last_plan,
        instance,
        bytes_to_start,
        fleet,
        searcher,
    })
}

/// Download the certificate that this peer has collected
#[utoipa::path(
    get, path = "/v1/jobs/{job}/certificate", params(("job" = String, Path), ByteRange),
    responses(
        (status = 200, body = String, content_type = "application/octet-stream"),
        (status = "default", body = api::Error),
    ),
)]
pub async fn download(
    state: Shared,
    JobPath(job): JobPath,
    Parameters(range): Parameters<ByteRange>,
) -> Outcome<Body> {
    let Some(certificate) = state.desk.certificate(job) else {
        certified(&state, job).await?;
        return Err(ErrorKind::Unavailable.because("this peer has not collected it").into());
    };
    let start = range.offset.unwrap_or(0);
    let end = certificate.length.min(start.saturating_add(range.length.unwrap_or(u64::MAX)));
    let chunks =
        futures_util::stream::try_unfold(start, move |offset| next_chunk(certificate.clone(), offset, end));
    Ok(Body::from_stream(chunks))
}

async fn next_chunk(
    certificate: Arc<Certificate>,
    offset: u64,
    end: u64,
) -> io::Result<Option<(Vec<u8>, u64)>> {
    let most = CHUNK_BYTES.min(end.saturating_sub(offset));
    let chunk = tokio::task::spawn_blocking(move || certificate.read(offset, most)).await??;
    let next = offset + chunk.len() as u64;
    Ok((next > offset).then_some((chunk, next)))
}
