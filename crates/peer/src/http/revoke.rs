//! Taking a revocation from the operator, and seeing it onto the fleet's disks.

use super::audit::Entry;
use super::{Outcome, Shared, bad_input};
use api::{ErrorKind, Reason, Revoked};
use axum::body::{Body, to_bytes};
use axum::{Extension, Json};
use futures_util::{StreamExt, stream};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::timeout;

/// Strangers can send this much, and take this long over it.
const MOST_BYTES: usize = 512;
const PATIENCE: Duration = Duration::from_secs(5);
const PEERS_AT_ONCE: usize = 256;

/// Revoke a credential. The body is signed by the fleet's authority, so no token is needed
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
    let holder = state.revocations.verify(line);
    let holder =
        holder.ok_or_else(|| ErrorKind::Forbidden.because("this fleet's authority has not signed that"))?;
    entry.set_revoked(&holder);
    if state.revocations.holder(holder.serial).is_none() {
        entry.begin();
        // The operator is here, so whatever this peer took from that machine came before.
        state.revocations.hearsay.settle(holder.serial);
    }
    state.revocations.learn(line);
    let revocations = state.revocations.clone();
    let is_saved = matches!(tokio::task::spawn_blocking(move || revocations.save()).await, Ok(Ok(())));
    if state.fleet.serial().is_ok_and(|own| state.revocations.holder(own).is_some()) {
        return Err(ErrorKind::Unavailable.because("this machine is revoked: ask another").into());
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
    let sites: BTreeSet<_> = stored.iter().map(|(peer, _)| peer.site).collect();
    if sites.len() < state.sites.len().min(2) {
        let error = ErrorKind::Unavailable
            .because("the revocation holds here, but too few sites have stored it: repeat it");
        return Err(api::Error { reason: Some(Reason::AwaitingSecondSite), ..error }.into());
    }
    let missing = missing.iter().map(|(peer, _)| peer.address.to_string()).collect();
    Ok(Json(Revoked { name: holder.name, serial: holder.serial.to_string(), peers: stored.len(), missing }))
}
