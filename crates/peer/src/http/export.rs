//! An ended job as a tar file, and back.
//!
//! A tree can be verified by anyone, but a bound rests on a search. So a job that was proved is proved again,
//! unless an admin vouches for its export.

use super::answer::{describe, packed_file, settings, view};
use super::audit::Entry;
use super::submit::{Draft, receive};
use super::{JobPath, Outcome, Parameters, Shared, bad_input, ticket};
use crate::access::{User, check_name};
use crate::loader::JobSettings;
use api::{Answer, Assurance, Edges, ErrorKind, Origin, RestoreParameters, job_name};
use axum::body::Body;
use axum::{Extension, Json};
use protocol::{Bytes, JobOptions, Outcome as Ending, Request, Status};
use serde::{Deserialize, Serialize};
use std::io::{self, Read};
use std::sync::Arc;

const FORMAT: u32 = 1;
const RECORD: &str = "job.json";
const INSTANCE: &str = "instance.zst";
/// For people and for `gridwise check`. Restoring does not read it.
const ANSWER: &str = "answer.json";

#[derive(Serialize, Deserialize)]
struct Record {
    format: u32,
    job: String,
    name: String,
    priority: i8,
    settings: JobSettings,
    outcome: Ending,
}

/// Download an ended job as a tar file, which can be restored
#[utoipa::path(
    get, path = "/v1/jobs/{job}/export", params(("job" = String, Path)),
    responses((status = 200, body = String, content_type = "application/x-tar"), (status = "default", body = api::Error)),
)]
pub async fn export(state: Shared, JobPath(job): JobPath) -> Outcome<Vec<u8>> {
    let view = view(&state, Request::Status { job, seen: None }).await?;
    if matches!(view.status, Status::Queued | Status::Running | Status::Forgotten) {
        return Err(ErrorKind::Refused.because("the job is still running, or is forgotten").into());
    }
    let Json(answer) = describe(&state, &view, Edges::Always).await?;
    let record = Record {
        format: FORMAT,
        job: job.to_string(),
        name: view.options.name.clone(),
        priority: view.options.priority,
        settings: settings(&view.options)?,
        outcome: Ending::of(&view),
    };
    let (file, memory) = (packed_file(&state, job).await?, state.memory.clone());
    let pack = move || {
        let _room = memory.take(file.len() as u64)?;
        pack(&record, &answer, &file).map_err(|error| ErrorKind::Unavailable.because(error))
    };
    state.offload(pack).await
}

fn pack(record: &Record, answer: &Answer, instance: &[u8]) -> io::Result<Vec<u8>> {
    let (record, answer) = (serde_json::to_vec(record)?, serde_json::to_vec(answer)?);
    let mut archive = tar::Builder::new(Vec::new());
    for (name, bytes) in [(ANSWER, &answer[..]), (RECORD, &record), (INSTANCE, instance)] {
        let mut header = tar::Header::new_ustar();
        header.set_size(bytes.len() as u64);
        header.set_mode(0o644);
        archive.append_data(&mut header, name, bytes)?;
    }
    archive.into_inner()
}

fn unpack(archive: &[u8]) -> io::Result<(Record, Vec<u8>)> {
    let mut parts: [Vec<u8>; 2] = Default::default();
    // Raw entries are only as large as the archive. A sparse one could be of any size.
    for entry in tar::Archive::new(archive).entries()?.raw(true) {
        let mut entry = entry?;
        let place = [RECORD, INSTANCE].iter().position(|name| entry.path_bytes() == name.as_bytes());
        if let Some(place) = place.filter(|_| entry.header().entry_type().is_file()) {
            entry.read_to_end(&mut parts[place])?;
        }
    }
    let [record, instance] = parts;
    let record: Record = serde_json::from_slice(&record)?;
    if record.format != FORMAT || record.job.parse::<protocol::JobId>().is_err() {
        return Err(io::Error::other(format!("this release reads only format {FORMAT}")));
    }
    if record.settings.gaps_of.is_some() {
        return Err(io::Error::other("its job searched only the gaps of another's proof"));
    }
    record.settings.owner.as_deref().map(check_name).transpose().map_err(io::Error::other)?;
    Ok((record, instance))
}

/// Make a job of an export. The reply comes once it is acknowledged
#[utoipa::path(
    post, path = "/v1/restore", params(RestoreParameters),
    request_body(content = String, content_type = "application/x-tar"),
    responses((status = 200, body = Answer), (status = "default", body = api::Error)),
)]
pub async fn restore(
    state: Shared,
    Extension(user): Extension<User>,
    Extension(entry): Extension<Arc<Entry>>,
    Parameters(parameters): Parameters<RestoreParameters>,
    body: Body,
) -> Outcome<Json<Answer>> {
    let ticket = parameters.ticket.as_deref().map(|text| ticket::redeem(&state, text)).transpose()?;
    let (body, _room) = receive(&state, body).await?;
    let unpack = move || unpack(&body).map_err(|error| bad_input(format!("not an export: {error}")).0);
    let (Record { job, name, priority, settings, outcome, .. }, file) = state.offload(unpack).await?;

    // Only what a submitter could have chosen is taken over, and whose job it was since when.
    let JobSettings { without, round, assurance, owner, submitted, .. } = settings;
    let (vouched_by, assurance, outcome) = match parameters.trust {
        Some(true) => (Some(user.name), Assurance::Plain, outcome),
        _ => (None, assurance, outcome.unproved()),
    };
    let origin = Some(Origin { job, vouched_by });
    let settings =
        JobSettings { without, round, assurance, owner, submitted, origin, ..JobSettings::default() };
    let options = JobOptions {
        name: job_name(&name),
        priority: super::submit::priority(priority)?,
        ..JobOptions::default()
    };
    let (draft, loaded) = Draft::check(&state, options, settings, Bytes::from(file)).await?;
    let verify = move || {
        outcome.verified(&*loaded.instance()).ok_or_else(|| bad_input("the export's tree is not valid").0)
    };
    let outcome = Box::new(state.offload(verify).await?);

    let ticket = ticket::or_fresh(&state, ticket).await?.ticket;
    let (options, file) = draft.finish(&ticket, &entry);
    let view = view(&state, Request::Restore { ticket, options, file, outcome }).await?;
    describe(&state, &view, Edges::Always).await
}
