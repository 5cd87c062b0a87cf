//! Tickets pass through the client's hands, so they carry a MAC that any peer of the fleet can check.

use super::dated::Dated;
use super::refusal::{Outcome, bad_input};
use super::state::{Shared, State};
use axum::Json;
use protocol::{Reply, Request};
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

pub fn redeem(state: &State, text: &str) -> Outcome<Dated> {
    let open = || {
        let bytes = hex::decode(text).ok()?;
        let (body, mac) = bytes.split_last_chunk::<32>()?;
        let is_ours = blake3::keyed_hash(&state.ticket_key, body) == *mac;
        let (dated, release) = is_ours.then(|| postcard::take_from_bytes(body).ok())??;
        Some((dated, release == [protocol::WIRE_VERSION]))
    };
    match open() {
        Some((dated, true)) => Ok(dated),
        // A job's id covers what its release made of the file, so this one could make a twin.
        Some(_) => Err(bad_input(
            "the ticket is from before the fleet's upgrade: look for its job in the list of jobs, and submit with a new ticket if there is none",
        )),
        None => Err(bad_input("the ticket is not one that this fleet issued")),
    }
}
