//! An ended job as a tar file, and back.
//!
//! A tree can be verified by anyone, but a bound rests on a search. So a job that was proved is proved again,
//! unless an admin vouches for its export.

use super::answer::{describe, describe_in_turn, packed_file, view};
use super::audit::Entry;
use super::descent::Descent;
use super::extract::{JobPath, Parameters};
use super::ranges::from_range;
use super::receiving::receive_rest;
use super::refusal::{Outcome, bad_input};
use super::settings::settings;
use super::state::Shared;
use super::submit::Draft;
use super::{partials, ticket};
use crate::access::{User, check_name};
use crate::library::Library;
use crate::loader::{JobSettings, Loaded};
use crate::memory::Room;
use api::{Answer, Assurance, Edges, ErrorKind, Export, Origin, RestoreParameters, Upload, job_name};
use axum::body::Body;
use axum::http::HeaderMap;
use axum::response::Response;
use axum::{Extension, Json};
use protocol::{Bytes, JobOptions, Outcome as Ending, Request, Spec, Status};
use serde::{Deserialize, Serialize};
use std::io;
use std::sync::Arc;
use steiner::format::Amount;

/// In format 1 the settings name no forebears.
const FORMAT: u32 = 2;
/// The most that an item of a list in an answer takes, once it is read and checked.
const BYTES_PER_ITEM: u64 = 80;
/// A job's are far shorter, however they are spaced.
const MOST_SETTINGS_BYTES: usize = 64 << 10;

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
pub async fn export(state: Shared, JobPath(job): JobPath, headers: HeaderMap) -> Outcome<Response> {
    let view = view(&state, Request::Status { job, seen: None }).await?;
    if matches!(view.status, Status::Queued | Status::Running | Status::Forgotten) {
        return Err(ErrorKind::Refused.because("the job is still running, or is forgotten").into());
    }
    let (answer, turn) = describe_in_turn(&state, &view, Edges::Always).await?;
    let _turn = match turn {
        Some(turn) => turn,
        None => state.queues.for_the_file(&view.options).await,
    };
    let settings = settings(&view.options)?;
    let Descent { place, forebears, .. } = Descent::of(job, &view.options, &settings);
    let record = Record {
        format: FORMAT,
        job: job.to_string(),
        name: view.options.name.clone(),
        priority: view.options.priority,
        settings: JobSettings {
            earlier: Some(place).filter(|&place| place > 0),
            forebears: forebears.iter().map(ToString::to_string).collect(),
            ..settings
        },
        outcome: Ending::of(&view),
    };
    let (file, library) = (packed_file(&state, job).await?, state.library.clone());
    let pack = move || {
        // So that it can be read without Gridwise.
        let file = if Upload::is_zstd(&file) { file } else { library.zstd(&file)?.into() };
        let _room = library.memory().take(file.len() as u64)?;
        let export = pack(&record, &answer, &file).map_err(|error| ErrorKind::Unavailable.because(error))?;
        Ok(from_range(&headers, Some(blake3::hash(&export)), export.into()))
    };
    state.offload(pack).await
}

fn pack(record: &Record, answer: &Answer, instance: &[u8]) -> io::Result<Vec<u8>> {
    let (record, answer) = (serde_json::to_vec(record)?, serde_json::to_vec(answer)?);
    Export { answer: &answer[..], record: &record, instance }.pack()
}

/// The room is for the answer. Lists take many times their text, so that is weighed before it is read.
fn unpack(archive: &[u8], library: &Library) -> Result<(Record, Answer, Vec<u8>, Room), api::Error> {
    let no_export = |error| bad_input(format!("not an export: {error}")).0;
    let (Export { answer, record, instance }, _) = Export::unpack(archive).map_err(no_export)?;
    let wanted = BYTES_PER_ITEM * answer.iter().filter(|&&byte| byte == b',').count() as u64;
    let room = library.room(wanted)?;
    let answer = serde_json::from_slice(&answer).map_err(|error| no_export(error.into()))?;
    Ok((read_record(&record).map_err(no_export)?, answer, instance, room))
}

fn read_record(record: &[u8]) -> io::Result<Record> {
    #[derive(Deserialize)]
    struct Unread<'a> {
        #[serde(borrow)]
        settings: &'a serde_json::value::RawValue,
    }
    if serde_json::from_slice::<Unread>(record)?.settings.get().len() > MOST_SETTINGS_BYTES {
        return Err(io::Error::other("its settings are too long"));
    }
    let record: Record = serde_json::from_slice(record)?;
    if !(1..=FORMAT).contains(&record.format) || record.job.parse::<protocol::JobId>().is_err() {
        return Err(io::Error::other(format!("this release reads only formats 1 to {FORMAT}")));
    }
    if record.settings.gaps_of.is_some() {
        return Err(io::Error::other("its job searched only the gaps of another's proof"));
    }
    record.settings.owner.as_deref().map(check_name).transpose().map_err(io::Error::other)?;
    Ok(record)
}

/// An export of an earlier release has no digests. But its answer was made from its record and its file, so it shows
/// most damage to them.
fn agrees(answer: &Answer, job: &str, name: &str, settings: &JobSettings, loaded: &Loaded) -> bool {
    let is_its_tree = match (loaded.file(), &answer.edges, &answer.cost) {
        (Some(instance), Some(edges), Some(cost)) => {
            let edge = |(from, to, cost): &api::Edge| Some((*from, *to, Amount::parse(cost.as_str())?));
            let tree = edges.iter().map(edge).collect::<Option<Vec<_>>>().zip(Amount::parse(cost.as_str()));
            tree.is_some_and(|(edges, cost)| instance.check(&edges, &cost).is_ok())
        }
        _ => true,
    };
    is_its_tree
        && (&*answer.job, &*answer.name, &answer.owner) == (job, name, &settings.owner)
        && answer.rounded.as_ref().map(|rounded| rounded.decimals) == loaded.rounded_to()
}

/// A resumed job's answer names the one before it, and the original of the copy that began its branch.
fn forebears_in(answer: &Answer) -> Vec<String> {
    let Some(last) = &answer.resumes else { return Vec::new() };
    answer.restored.iter().map(|origin| &origin.job).chain([last]).cloned().collect()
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
    headers: HeaderMap,
    body: Body,
) -> Outcome<Json<Answer>> {
    let ticket = parameters.ticket.as_deref().map(|text| ticket::redeem(&state, text)).transpose()?;
    let (body, copy, turn) =
        receive_rest(&state, partials::named(&headers, parameters.ticket.as_deref())?, body).await?;
    let library = state.library.clone();
    let (Record { format, job, name, priority, settings, outcome }, answer, file, mut room) =
        state.offload(move || unpack(&body, &library)).await?;
    drop(copy);
    // What it has taken is measured by now, and the rest is not needed until the file is read.
    let to_check = room.bytes() * 2 / 3;
    room.empty();

    let (vouched_by, assurance, outcome) = match parameters.trust {
        Some(true) => (Some(user.name), Assurance::Plain, outcome),
        _ => (None, settings.assurance, outcome.unproved()),
    };
    // Only what a submitter could have chosen is taken over, whose job it was since when, and how its costs were shown.
    let settings = JobSettings {
        assurance,
        origin: Some(Origin { job: answer.original().into(), vouched_by }),
        forebears: if format == 1 { forebears_in(&answer) } else { settings.forebears },
        without: settings.without,
        round: settings.round,
        asked_round: settings.asked_round,
        owner: settings.owner,
        submitted: settings.submitted,
        earlier: settings.earlier,
        units: settings.units,
        is_new_kind: settings.is_new_kind,
        ..JobSettings::default()
    };
    let options = JobOptions {
        name: job_name(&name),
        priority: super::submit::priority(priority)?,
        ..JobOptions::default()
    };
    let (mut draft, loaded) = Draft::check(&state, options, settings.clone(), Bytes::from(file)).await?;
    let verify = move || {
        room.insist_on(to_check)?;
        if !agrees(&answer, &job, &name, &settings, &loaded) {
            return Err(bad_input("the export is damaged: its answer is not that of its job and its file").0);
        }
        outcome.verified(&*loaded.instance()).ok_or_else(|| bad_input("the export's tree is not valid").0)
    };
    let outcome = Box::new(state.offload(verify).await?);

    drop(turn);
    draft.has_old_ticket = ticket.as_ref().is_some_and(|&(_, is_old)| is_old);
    let ticket = ticket::or_fresh(&state, ticket.unzip().0).await?.ticket;
    let (Spec { ticket, options, .. }, file) = draft.finish(&state, ticket, &entry).await?;
    let once = parameters.once == Some(true);
    let view = view(&state, Request::Restore { ticket, options, file, outcome, once }).await?;
    entry.set_job(view.job);
    describe(&state, &view, Edges::Always).await
}
