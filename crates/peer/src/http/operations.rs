//! For operators: the fleet, health and readiness.

use super::audit::Entry;
use super::refusal::Outcome;
use super::state::Shared;
use api::{ErrorKind, Fleet, Keepers, Member, Recovery, Site};
use axum::{Extension, Json};
use protocol::{KeepersView, Reply, Request};
use std::net::SocketAddr;
use std::sync::Arc;

/// This peer's view of the fleet, some seconds old
#[utoipa::path(get, path = "/v1/fleet", responses((status = 200, body = Fleet), (status = "default", body = api::Error)))]
pub async fn fleet(state: Shared) -> Outcome<Json<Fleet>> {
    let (members, keepers) = state.members().await?;
    let mut sites: Vec<_> =
        state.sites.names.iter().map(|name| Site { name: name.clone(), peers: Vec::new() }).collect();
    let machines = state.machines.all();
    for member in members {
        if let Some(site) = sites.get_mut(usize::from(member.peer.site)) {
            let address = member.peer.address.to_string();
            let is_revoked =
                super::peers::may_be_revoked(&state, machines.get(&member.identity), member.alive);
            let api_port = member.api_port.filter(|_| !is_revoked);
            site.peers.push(Member {
                identity: format!("{:?}", member.identity),
                address,
                api: api_port.map(|port| SocketAddr::new(member.peer.address.ip(), port).to_string()),
                alive: member.alive,
                threads: member.threads,
                busy: member.busy,
                protocol: protocol::WIRE_VERSION,
            });
        }
    }
    sites.retain(|site| state.sites.find(&site.name).is_ok());
    let site = state.sites.names[usize::from(state.me.site)].clone();
    Ok(Json(Fleet { peer: state.me.address.to_string(), site, sites, keepers: keepers.map(describe) }))
}

pub fn describe(view: KeepersView) -> Keepers {
    Keepers {
        epoch: view.epoch,
        recoveries: view.recoveries,
        addresses: view.keepers.iter().map(|keeper| keeper.peer.address.to_string()).collect(),
        changing: view.is_changing,
        quorum: view.margin.is_some(),
        margin: view.margin,
    }
}

/// Declare that the keepers which do not answer are gone for good. It changes nothing while a quorum answers
#[utoipa::path(post, path = "/v1/recover", responses((status = 200, body = Recovery), (status = "default", body = api::Error)))]
pub async fn recover(state: Shared, Extension(entry): Extension<Arc<Entry>>) -> Outcome<Json<Recovery>> {
    entry.begin().await?;
    tracing::warn!("an operator declares the missing keepers gone");
    match state.ask(Request::Recover).await? {
        Reply::Recovered { was_needed, keepers } => {
            Ok(Json(Recovery { was_needed, keepers: keepers.map(describe) }))
        }
        other => Err(other.into()),
    }
}

/// Succeeds while the protocol's thread responds
#[utoipa::path(get, path = "/healthz", security(()), responses((status = 200, description = "Alive")))]
pub async fn health(state: Shared) -> Outcome<&'static str> {
    state.health().await.map(|_| "ok\n")
}

/// Succeeds once the peer has caught up, so that another may be taken down
#[utoipa::path(
    get, path = "/readyz", security(()),
    responses((status = 200, description = "Ready"), (status = 503, body = api::Error)),
)]
pub async fn readiness(state: Shared) -> Outcome<&'static str> {
    state.health().await?.readiness.map_err(|why| ErrorKind::Unavailable.because(why))?;
    match state.ask(Request::Margin).await? {
        Reply::Steady => Ok("ready\n"),
        other => Err(other.into()),
    }
}
