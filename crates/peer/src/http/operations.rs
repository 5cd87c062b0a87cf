//! For operators: the fleet, health, readiness and metrics.

use super::audit::Entry;
use super::{Outcome, Shared};
use api::{ErrorKind, Fleet, Keepers, Member, Recovery, Site};
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::{Extension, Json};
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::{counter::ConstCounter, family::Family};
use prometheus_client::registry::Registry;
use protocol::{KeepersView, Reply, Request};
use std::net::SocketAddr;
use std::sync::Arc;

/// This peer's view of the fleet, some seconds old
#[utoipa::path(get, path = "/v1/fleet", responses((status = 200, body = Fleet), (status = "default", body = api::Error)))]
pub async fn fleet(state: Shared) -> Outcome<Json<Fleet>> {
    let (members, keepers) = state.members().await?;
    let mut sites: Vec<_> =
        state.sites.iter().map(|name| Site { name: name.clone(), peers: Vec::new() }).collect();
    for member in members {
        if let Some(site) = sites.get_mut(usize::from(member.peer.site)) {
            let address = member.peer.address.to_string();
            site.peers.push(Member {
                identity: format!("{:?}", member.identity),
                address,
                api: member.api_port.map(|port| SocketAddr::new(member.peer.address.ip(), port).to_string()),
                alive: member.alive,
                threads: member.threads,
                busy: member.busy,
                protocol: member.version,
            });
        }
    }
    let site = state.sites[usize::from(state.me.site)].clone();
    Ok(Json(Fleet { peer: state.me.address.to_string(), site, sites, keepers: keepers.map(describe) }))
}

fn describe(view: KeepersView) -> Keepers {
    Keepers {
        epoch: view.epoch,
        recoveries: view.recoveries,
        addresses: view.keepers.iter().map(|keeper| keeper.peer.address.to_string()).collect(),
        changing: view.is_changing,
        quorum: view.has_quorum,
    }
}

/// Declare that the keepers which do not answer are gone for good. It changes nothing while a quorum answers
#[utoipa::path(post, path = "/v1/recover", responses((status = 200, body = Recovery), (status = "default", body = api::Error)))]
pub async fn recover(state: Shared, Extension(entry): Extension<Arc<Entry>>) -> Outcome<Json<Recovery>> {
    entry.begin();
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
    Ok("ready\n")
}

/// Counters and gauges for Prometheus
#[utoipa::path(get, path = "/metrics", responses((status = 200, body = String, content_type = "application/openmetrics-text")))]
pub async fn metrics(state: Shared) -> Outcome<impl IntoResponse> {
    let health = state.health().await?;
    let stats = &health.stats;
    let mut registry = Registry::with_prefix("gridwise");
    for (name, help, value) in [
        ("nodes", "Search nodes expanded", stats.nodes),
        ("steal_requests", "Requests for work sent", stats.steal_requests),
        ("steals", "Requests for work that got some", stats.steals),
        ("steals_across_sites", "Steals from another site", stats.steals_across_sites),
        ("rescued_subtrees", "Orphaned subtrees taken up", stats.rescued),
        ("setbacks", "Errors, panics and deaths at this peer's own work", stats.setbacks),
        ("sent_messages", "Messages sent", stats.messages_sent),
        ("sent_bytes", "Bytes of messages sent", stats.bytes_sent),
        ("sent_across_sites_bytes", "Bytes of messages sent to other sites", stats.bytes_sent_across_sites),
        ("refused_messages", "Messages that made no sense", stats.messages_refused),
        ("dropped_messages", "Messages that were never acknowledged", health.messages_dropped),
        ("refused_handshakes", "Handshakes with another fleet or version", health.handshakes_refused),
    ] {
        registry.register(name, help, ConstCounter::new(value));
    }
    let busy_seconds = ConstCounter::new(stats.busy_micros as f64 / 1e6);
    registry.register("busy_seconds", "Thread time spent searching or presolving", busy_seconds);
    for (name, help, value) in [
        ("threads", "Search threads", stats.threads),
        ("busy_threads", "Threads that are searching or presolving", stats.busy),
        ("queued_subtrees", "Subtrees that wait for a thread", stats.queued),
        ("running_jobs", "Jobs that have not ended", stats.running_jobs),
        ("ledger_bytes", "The encoded size of the largest job's ledgers", stats.ledger_bytes),
        ("connections", "Open connections to other peers", health.connections as usize),
        ("ready", "1 if /readyz succeeds", health.readiness.is_ok().into()),
        ("disk_failing", "1 if the last write failed", stats.disk_error.is_some().into()),
    ] {
        registry.register(name, help, ConstGauge::new(value as i64));
    }
    let live_peers = Family::<[(&str, String); 1], Gauge>::default();
    let Json(fleet) = fleet(state).await?;
    if let Some(keepers) = fleet.keepers {
        registry.register(
            "keepers_epoch",
            "Grows with each change of keepers",
            ConstGauge::new(keepers.epoch as i64),
        );
        let quorum = ConstGauge::new(i64::from(keepers.quorum));
        registry.register("keepers_quorum", "1 if a quorum of the keepers looks alive", quorum);
    }
    for site in fleet.sites {
        live_peers.get_or_create(&[("site", site.name.clone())]).set(site.alive().count() as i64);
    }
    registry.register("live_peers", "Peers that this one believes to be alive", live_peers);
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry)
        .map_err(|error| ErrorKind::Unavailable.because(error))?;
    Ok(([(CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], text))
}
