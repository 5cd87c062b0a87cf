//! An ended job as a tar file, and back.
//!
//! A tree can be verified by anyone, but a bound rests on a search. So an export is sealed with the fleet's secret,
//! and one that is not this fleet's own is proved again, unless an admin vouches for it.

use super::answer::{describe, packed_file, settings, view};
use super::audit::Entry;
use super::submit::{Draft, receive};
use super::{JobPath, Outcome, Parameters, Shared, bad_input, ticket};
use crate::access::User;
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
const SEAL: &str = "seal";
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

fn seal(key: &[u8; 32], record: &[u8], instance: &[u8]) -> blake3::Hash {
    blake3::Hasher::new_keyed(key).update(blake3::hash(record).as_bytes()).update(instance).finalize()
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
    let (file, key, memory) =
        (packed_file(&state, job).await?, state.fleet.key("exports"), state.memory.clone());
    let pack = move || {
        let _room = memory.take(file.len() as u64)?;
        pack(&key, &record, &answer, &file).map_err(|error| ErrorKind::Unavailable.because(error))
    };
    state.offload(pack).await
}

fn pack(key: &[u8; 32], record: &Record, answer: &Answer, instance: &[u8]) -> io::Result<Vec<u8>> {
    let (record, answer) = (serde_json::to_vec(record)?, serde_json::to_vec(answer)?);
    let seal = seal(key, &record, instance).to_string();
    let mut archive = tar::Builder::new(Vec::new());
    for (name, bytes) in
        [(ANSWER, &answer[..]), (RECORD, &record), (SEAL, seal.as_bytes()), (INSTANCE, instance)]
    {
        let mut header = tar::Header::new_ustar();
        header.set_size(bytes.len() as u64);
        header.set_mode(0o644);
        archive.append_data(&mut header, name, bytes)?;
    }
    archive.into_inner()
}

/// Also says whether it bears this key's seal.
fn unpack(key: &[u8; 32], archive: &[u8]) -> io::Result<(Record, Vec<u8>, bool)> {
    let mut parts: [Vec<u8>; 3] = Default::default();
    // Raw entries are only as large as the archive. A sparse one could be of any size.
    for entry in tar::Archive::new(archive).entries()?.raw(true) {
        let mut entry = entry?;
        let place = [RECORD, SEAL, INSTANCE].iter().position(|name| entry.path_bytes() == name.as_bytes());
        if let Some(place) = place.filter(|_| entry.header().entry_type().is_file()) {
            entry.read_to_end(&mut parts[place])?;
        }
    }
    let [record, sealed, instance] = parts;
    let is_ours = blake3::Hash::from_hex(sealed).is_ok_and(|sealed| sealed == seal(key, &record, &instance));
    let record: Record = serde_json::from_slice(&record)?;
    if record.format != FORMAT || record.job.parse::<protocol::JobId>().is_err() {
        return Err(io::Error::other(format!("this release reads only format {FORMAT}")));
    }
    Ok((record, instance, is_ours))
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
    let ((body, _room), key) = (receive(&state, body).await?, state.fleet.key("exports"));
    let unpack = move || unpack(&key, &body).map_err(|error| bad_input(format!("not an export: {error}")).0);
    let (Record { job, name, priority, mut settings, mut outcome, .. }, file, is_ours) =
        state.offload(unpack).await?;

    let mut vouched_by = settings.origin.take().and_then(|origin| origin.vouched_by).filter(|_| is_ours);
    if !is_ours && parameters.trust == Some(true) {
        (vouched_by, settings.assurance) = (Some(user.name), Assurance::Plain);
    } else if !is_ours {
        outcome = outcome.unproved();
    }
    settings.origin = Some(Origin { job, vouched_by });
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
