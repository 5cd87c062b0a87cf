//! Taking a revocation from the operator, and seeing it onto the fleet's disks.

use super::audit::Entry;
use super::{Outcome, Refusal, Shared, State, bad_input};
use crate::access::Statement;
use api::{ErrorKind, Revoked};
use axum::body::{Body, to_bytes};
use axum::{Extension, Json};
use futures_util::{StreamExt, stream};
use protocol::{Reply, Request};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::timeout;

/// Strangers can send this much, and take this long over it.
const MOST_BYTES: usize = 512;
const PATIENCE: Duration = Duration::from_secs(5);
const PEERS_AT_ONCE: usize = 256;

/// Revoke a credential, or retire a site. The body is signed by the fleet's authority, so no token is needed
#[utoipa::path(
    post, path = "/v1/revocations", security(()), request_body(content = String, content_type = "text/plain"),
    responses((status = 200, body = Revoked), (status = "default", body = api::Error)),
)]
pub async fn revoke(
    state: Shared,
    Extension(entry): Extension<Arc<Entry>>,
    body: Body,
) -> Outcome<Json<Revoked>> {
    let body = timeout(PATIENCE, to_bytes(body, MOST_BYTES)).await;
    let body = body.map_err(|_| ErrorKind::TooSlow.because("the upload is too slow"))?.map_err(bad_input)?;
    let line = String::from_utf8_lossy(&body);
    let line = line.trim();
    let statement = state.revocations.verify(line);
    let statement = statement
        .ok_or_else(|| ErrorKind::Forbidden.because("this fleet's authority has not signed that"))?;
    entry.set_revoked(&statement);
    let (name, serial) = match statement {
        Statement::Revoked(holder) => {
            if state.revocations.holder(holder.serial).is_none() {
                entry.begin();
            }
            (holder.name, holder.serial.to_string())
        }
        Statement::SiteRetired(site) => {
            require_lost(&state, &site).await?;
            entry.begin();
            (site, String::new())
        }
        Statement::SiteAdded(..) => {
            return Err(bad_input("a fleet learns of a new site from its first peer"));
        }
    };
    state.revocations.learn(line);
    let revocations = state.revocations.clone();
    let is_saved = matches!(tokio::task::spawn_blocking(move || revocations.save()).await, Ok(Ok(())));
    if state.fleet.serial().is_ok_and(|own| state.revocations.holder(own).is_some()) {
        return Err(ErrorKind::Unavailable.because("this machine is revoked: ask another").into());
    }
    if state.revocations.have_sites_changed() {
        return Err(ErrorKind::Unavailable
            .because("the peers are starting again, with the new sites")
            .into());
    }

    // It is spreading already. This is only to be able to say how far, so one at a time will do.
    let _turn = state.revoking.lock().await;
    let members = state.members().await?.0;
    let asks = stream::iter(members).map(|member| {
        let (state, peer) = (&state, member.peer);
        async move {
            let has_stored = match peer == state.me {
                true => is_saved,
                false => member.alive && state.network.hand_over(peer.address, line).await,
            };
            (peer, has_stored)
        }
    });
    let outcomes: Vec<_> = asks.buffer_unordered(PEERS_AT_ONCE).collect().await;
    let (stored, missing): (Vec<_>, Vec<_>) = outcomes.into_iter().partition(|&(_, has_stored)| has_stored);
    // Every change asks a quorum too, and so meets it.
    let reply = state.ask(Request::AreQuorum(stored.iter().map(|&(peer, _)| peer).collect())).await?;
    if !matches!(reply, Reply::Quorum) {
        let Refusal(error) = reply.into();
        let message =
            format!("the revocation holds here, but no quorum has stored it: repeat it ({})", error.message);
        return Err(api::Error { message, ..error }.into());
    }
    let missing = missing.iter().map(|(peer, _)| peer.address.to_string()).collect();
    Ok(Json(Revoked { name, serial, peers: stored.len(), missing }))
}

/// A site may be retired only by a fleet that works without it, since that then holds all that was acknowledged.
async fn require_lost(state: &State, name: &str) -> Outcome<()> {
    let Ok(site) = state.sites.find(name) else { return Ok(()) };
    let (members, keepers) = state.members().await?;
    let alive = members.iter().filter(|member| member.alive && member.peer.site == site).count();
    let refusal = if state.sites.in_use().count() <= 2 {
        ErrorKind::Refused.because("a fleet never shrinks below two sites: start a peer in another first")
    } else if !state.touch.borrow().holds() || keepers.is_some_and(|keepers| !keepers.has_quorum) {
        ErrorKind::Unavailable
            .because("this peer sees no second site, or no quorum: mend that first, or `recover`")
    } else if alive > 0 {
        ErrorKind::Refused.because(format!("{alive} peers of site {name} are alive: stop them first"))
    } else {
        return Ok(());
    };
    Err(refusal.into())
}
