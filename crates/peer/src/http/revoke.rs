//! Taking a revocation from the operator, and telling clients which machines are revoked.

use super::audit::Entry;
use super::caller::Caller;
use super::news::hears_quorum;
use super::refusal::{Outcome, bad_input};
use super::state::{Shared, State};
use crate::access::Statement;
use api::{ErrorKind, REVOKED_MACHINES, Revoked, RevokedMachines};
use axum::body::{Body, to_bytes};
use axum::response::Response;
use axum::{Extension, Json};
use protocol::{NotReady, Reply, Request};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::timeout;

/// Strangers can send this much, and take this long over it.
const MOST_BYTES: usize = 16 << 10;
const PATIENCE: Duration = Duration::from_secs(5);

/// The machines that are revoked. A client asks before it shows a token, so none is needed
#[utoipa::path(get, path = "/v1/revocations", security(()), responses((status = 200, body = RevokedMachines)))]
pub async fn machines(state: Shared) -> Json<RevokedMachines> {
    Json(state.revocations.of_machines())
}

/// So that a client knows when to ask again.
pub async fn announce(state: Shared, mut response: Response) -> Response {
    if let count @ 1.. = state.revocations.count_of_machines() {
        response.headers_mut().insert(REVOKED_MACHINES, count.into());
    }
    response
}

/// Revoke a name's credentials, or retire a site. Each line is signed by the fleet's authority, so no token is needed
#[utoipa::path(
    post, path = "/v1/revocations", security(()), request_body(content = String, content_type = "text/plain"),
    responses((status = 200, body = Revoked), (status = "default", body = api::Error)),
)]
pub async fn revoke(
    state: Shared,
    Extension(caller): Extension<Arc<Caller>>,
    Extension(entry): Extension<Arc<Entry>>,
    body: Body,
) -> Outcome<Json<Revoked>> {
    let body = timeout(PATIENCE, to_bytes(body, MOST_BYTES)).await;
    let body = body.map_err(|_| ErrorKind::TooSlow.because("the upload is too slow"))?.map_err(bad_input)?;
    let text = String::from_utf8_lossy(&body);
    let verify = |line| {
        let statement = state.revocations.verify(line);
        statement.ok_or_else(|| ErrorKind::Forbidden.because("this fleet's authority has not signed that"))
    };
    let first = verify(text.split_whitespace().next().unwrap_or_default())?;
    let lines: BTreeSet<_> = text.split_whitespace().collect();
    let new = Vec::from_iter(lines.iter().copied().filter(|line| !state.revocations.holds(line)));
    // One line of the audit log must be able to say what was revoked.
    for line in &new {
        verify(line)?;
        match (&first, Statement::unchecked(&Statement::unwrapped(line))) {
            (Statement::Revoked(one), Some(Statement::Revoked(other)))
                if (one.kind, &one.name) == (other.kind, &other.name) => {}
            (first, Some(other)) if *first == other => {}
            _ => return Err(bad_input("a request revokes one name, or retires one site")),
        }
    }
    entry.set_revoked(&first);
    let (kind, name, serial) = match first {
        Statement::Revoked(holder) => (Some(holder.kind), holder.name, holder.serial.to_string()),
        Statement::SiteRetired(site) => {
            if !new.is_empty() {
                require_lost(&state, &site).await?;
            }
            (None, site, String::new())
        }
        Statement::SiteAdded(..) => {
            return Err(bad_input("a fleet learns of a new site from its first peer"));
        }
        Statement::ForNewKeys(_) => {
            return Err(bad_input("a line for new keys follows the one that it repeats"));
        }
    };
    if !new.is_empty() {
        caller.set_operator();
        // No disk may stop a revocation. The peer's own log then has it.
        _ = entry.begin().await;
        state.revocations.learn(&new.join("\n"));
    }
    let revoked = state.rounds.join(lines.iter().map(|&line| line.to_owned()).collect()).await?;
    // The round has brought a quorum's.
    let mut others = kind.map(|kind| state.revocations.of_name(kind, &name)).unwrap_or_default();
    others.retain(|line| !lines.contains(line.as_str()));
    Ok(Json(Revoked { name, serial, others, ..revoked }))
}

/// A site may be retired only by a fleet that works without it, since that then holds all that was acknowledged.
async fn require_lost(state: &State, name: &str) -> Outcome<()> {
    let site = state.sites.find(name).ok();
    let (members, _) = state.members().await?;
    let alive = members.iter().filter(|member| member.alive && Some(member.peer.site) == site).count();
    let refusal = if site.is_some() && state.sites.in_use().count() <= 2 {
        ErrorKind::Refused.because("a fleet never shrinks below two sites: start a peer in another first")
    } else if alive > 0 {
        ErrorKind::Refused.because(format!("{alive} peers of site {name} are alive: stop them first"))
    } else if !hears_quorum(state).await || state.revocations.have_sites_changed() {
        // A quorum would also have told of a site that this peer does not know.
        ErrorKind::Unavailable
            .because("this peer sees no second site, or no quorum: mend that first, or `recover`")
    } else if site.is_some() && !would_outlive_a_restart(state).await? {
        ErrorKind::Unavailable.because(
            "every peer would start again, and the keepers are not yet steady enough for that: repeat it",
        )
    } else {
        return Ok(());
    };
    Err(refusal.into())
}

/// A bare majority that has restarted is no quorum (rule 7).
async fn would_outlive_a_restart(state: &State) -> Outcome<bool> {
    Ok(!matches!(state.health().await?.readiness, Err(NotReady::Keepers(_)))
        && matches!(state.ask(Request::Margin).await?, Reply::Steady))
}
