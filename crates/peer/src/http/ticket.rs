//! Tickets pass through the client's hands, so they carry a MAC that any peer of the fleet can check.

use super::answer::packed_file;
use super::dated::Dated;
use super::refusal::{Outcome, bad_input};
use super::settings::settings;
use super::state::{Shared, State};
use crate::loader::JobSettings;
use axum::Json;
use protocol::{BlobId, Bytes, JobOptions, Needs, Reply, Request, Spec};
use std::time::SystemTime;

/// Start a submission that can be retried
#[utoipa::path(post, path = "/v1/tickets", responses((status = 200, body = api::Ticket), (status = "default", body = api::Error)))]
pub async fn issue(state: Shared) -> Outcome<Json<api::Ticket>> {
    let mut bytes = postcard::to_stdvec(&fresh(&state).await?).map_err(bad_input)?;
    bytes.push(protocol::WIRE_VERSION);
    bytes.extend(blake3::keyed_hash(&state.ticket_key, &bytes).as_bytes());
    Ok(Json(api::Ticket { ticket: hex::encode(bytes) }))
}

pub async fn or_fresh(state: &State, given: Option<Dated>) -> Outcome<Dated> {
    match given {
        Some(ticket) => Ok(ticket),
        None => fresh(state).await,
    }
}

async fn fresh(state: &State) -> Outcome<Dated> {
    let now = || SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    match state.ask(Request::Ticket).await? {
        Reply::Ticket(ticket) => Ok(Dated { ticket, milliseconds: now() }),
        other => Err(other.into()),
    }
}

/// With whether another release issued it.
pub fn redeem(state: &State, text: &str) -> Outcome<(Dated, bool)> {
    let open = || {
        let bytes = hex::decode(text).ok()?;
        let (body, mac) = bytes.split_last_chunk::<32>()?;
        let is_ours = blake3::keyed_hash(&state.ticket_key, body) == *mac;
        let (dated, release) = is_ours.then(|| postcard::take_from_bytes(body).ok())??;
        Some((dated, release != [protocol::WIRE_VERSION]))
    };
    open().ok_or_else(|| bad_input("the ticket is not one that this fleet issued"))
}

/// The job that an earlier try has made of this submission, with its file as that is stored.
///
/// A job's id covers what its release made of the file. So after an upgrade it is found by what the client sent.
pub async fn earlier_job(state: &Shared, retry: &Spec, file: &Bytes) -> Outcome<Option<(Spec, Bytes)>> {
    let mut specs = match state.ask(Request::JobsOf(retry.ticket.clone())).await? {
        Reply::Specs(specs) if specs.contains(retry) => return Ok(None),
        Reply::Specs(specs) => specs,
        other => return Err(other.into()),
    };
    let asked = |options: &JobOptions| {
        let JobSettings { owner, without, assurance, round, asked_round, origin, forebears, .. } =
            settings(options).ok()?;
        let bare = JobOptions { settings: String::new(), needs: Needs::default(), ..options.clone() };
        Some((bare, owner, without, assurance, asked_round.or(round), origin, forebears))
    };
    let is_alike = |spec: &Spec| asked(&spec.options) == asked(&retry.options);
    specs.sort_by_key(|spec| (!is_alike(spec), spec.file != retry.file));
    for spec in specs {
        match stored_file(state, &spec, (retry.file, file)).await? {
            Some(stored) if is_alike(&spec) => return Ok(Some((spec, stored))),
            Some(_) => {
                return Err(bad_input(
                    "this ticket is from before the fleet's upgrade, and has made a job of this file with other parameters",
                ));
            }
            None => {}
        }
    }
    Ok(None)
}

/// The job's file, if it is this one. Its release may have packed it differently.
async fn stored_file(state: &Shared, spec: &Spec, (id, file): (BlobId, &Bytes)) -> Outcome<Option<Bytes>> {
    if spec.file == id {
        return Ok(Some(file.clone()));
    } else if state.is_forgotten(spec.id()).await? {
        return Ok(None);
    }
    let (library, stored, file) = (state.library.clone(), packed_file(state, spec.id()).await?, file.clone());
    let compare =
        move || Ok((library.hash_of_text(&stored)? == library.hash_of_text(&file)?).then_some(stored));
    state.offload(compare).await
}
