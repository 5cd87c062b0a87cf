//! `/metrics`, and the list of peers for Prometheus to scrape. `docs/operating/monitoring.md` describes them.

use super::refusal::Outcome;
use super::requests::{Labels, Requests};
use super::settings::settings;
use super::state::{Shared, State};
use super::{news, operations, peers};
use crate::answer::status;
use crate::host::{Health, Question};
use crate::memory::MIB;
use api::{ErrorKind, Machine};
use axum::Json;
use axum::extract::{MatchedPath, Request};
use axum::http::header::CONTENT_TYPE;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use prometheus_client::encoding::{EncodeMetric, MetricEncoder};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use protocol::{Census, KeepersView, NotReady};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicU64;
use std::time::Instant;
use utoipa::ToSchema;

pub async fn count(state: Shared, request: Request, next: Next) -> Response {
    let route = request.extensions().get::<MatchedPath>().map_or("other", MatchedPath::as_str).to_owned();
    let method = ["GET", "POST", "DELETE"].into_iter().find(|&method| method == request.method());
    let mut labels = vec![("method", method.unwrap_or("other").to_owned()), ("route", route)];
    // A long poll takes as long as its client wishes.
    let waits =
        request.uri().query().is_some_and(|query| query.split('&').any(|pair| pair.starts_with("wait=")));
    let started = Instant::now();
    let response = next.run(request).await;
    if !waits && response.status().is_success() && labels[1].1.starts_with("/v1/") {
        state.requests.seconds.get_or_create(&labels).observe(started.elapsed().as_secs_f64());
    }
    labels.push(("status", response.status().as_str().to_owned()));
    state.requests.count.get_or_create(&labels).inc();
    response
}

/// Counters and gauges for Prometheus
#[utoipa::path(get, path = "/metrics", responses((status = 200, body = String, content_type = "application/openmetrics-text")))]
pub async fn metrics(state: Shared) -> Outcome<impl IntoResponse> {
    let mut registry = Registry::with_prefix("gridwise");
    let health = state.health().await?;
    of_work(&mut registry, &health);
    of_process(&mut registry, &state);
    let census = state.question(Question::Census).await?;
    of_readiness(&mut registry, &health.readiness, &census);
    if news::may_read(&state) {
        of_jobs(&mut registry, &census);
    }
    of_machines(&mut registry, &state, &peers::listed(&state).await?);
    state.members().await?.1.into_iter().for_each(|keepers| of_keepers(&mut registry, keepers));
    of_copies(&mut registry, crate::lock(&state.copies).as_ref().unwrap_or(&api::Copies::default()));
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry)
        .map_err(|error| ErrorKind::Unavailable.because(error))?;
    Ok(([(CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], text))
}

fn gauges<const N: usize>(registry: &mut Registry, gauges: [(&str, &str, u64); N]) {
    for (name, help, value) in gauges {
        registry.register(name, help, ConstGauge::new(i64::try_from(value).unwrap_or(i64::MAX)));
    }
}

fn family(
    registry: &mut Registry,
    name: &str,
    help: &str,
    series: impl IntoIterator<Item = (Labels, usize)>,
) {
    let family = Family::<Labels, Gauge>::default();
    series.into_iter().for_each(|(labels, value)| _ = family.get_or_create(&labels).set(value as i64));
    registry.register(name, help, family);
}

fn of_work(registry: &mut Registry, health: &Health) {
    let stats = &health.stats;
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
        ("revoked_connections", "Connections with machines that are revoked", health.revoked_connections),
        ("memory_shortages", "Looks at the memory that found it over its limit", health.memory_shortages),
    ] {
        registry.register(name, help, ConstCounter::new(value));
    }
    let busy_seconds = ConstCounter::new(stats.busy_micros as f64 / 1e6);
    registry.register("busy_seconds", "Thread time spent searching or presolving", busy_seconds);
    gauges(
        registry,
        [
            ("threads", "Search threads", stats.threads as u64),
            ("busy_threads", "Threads that are searching or presolving", stats.busy as u64),
            ("queued_subtrees", "Subtrees that wait for a thread", stats.queued as u64),
            ("running_jobs", "Jobs that have not ended", stats.running_jobs as u64),
            ("ledger_bytes", "The encoded size of the largest job's ledgers", stats.ledger_bytes as u64),
            ("connections", "Open connections to other peers", health.connections),
            ("disk_failing", "1 if the last write failed", stats.disk_error.is_some().into()),
        ],
    );
}

fn of_process(registry: &mut Registry, state: &State) {
    gauges(
        registry,
        [
            ("memory_resident_bytes", "What the process holds, with its children", state.memory.held()),
            (
                "memory_limit_bytes",
                "Three quarters of --memory. Above it, workers stop",
                state.memory.limit(),
            ),
            (
                "memory_for_jobs_bytes",
                "The most that one job may need",
                u64::from(state.memory.for_jobs()) * MIB,
            ),
            ("memory_reserved_bytes", "Set aside for uploads and parsing", state.memory.promised()),
            ("revocations", "Revoked credentials that this peer knows of", state.revocations.count() as u64),
        ],
    );
    let Requests { count, seconds, connections } = &state.requests;
    registry.register("http_requests", "Requests answered", count.clone());
    registry.register(
        "http_request_seconds",
        "Time to a successful reply, without long polls",
        seconds.clone(),
    );
    registry.register("http_connections", "Open connections from clients", connections.clone());
}

fn of_readiness(registry: &mut Registry, readiness: &Result<(), NotReady>, census: &Census) {
    let (reason, lacking) = match readiness {
        Ok(()) => ("", 0),
        Err(NotReady::Disk(_)) => ("disk", 0),
        Err(NotReady::Leaving) => ("leaving", 0),
        Err(NotReady::OneSite) => ("one_site", 0),
        Err(NotReady::Keepers(_)) => ("keepers", 0),
        Err(NotReady::Lacking { others, .. }) => ("catching_up", others + 1),
        Err(NotReady::Saving(jobs)) => ("catching_up", *jobs),
        Err(_) => ("catching_up", 0),
    };
    gauges(
        registry,
        [
            ("ready", "1 if /readyz succeeds", readiness.is_ok().into()),
            (
                "catching_up",
                "1 if it has yet to store all that the fleet held at its start",
                (reason == "catching_up").into(),
            ),
            ("catching_up_jobs", "Jobs that it knows of, and has yet to fetch or store", lacking as u64),
            (
                "known_jobs",
                "Jobs that it knows of, which are not forgotten",
                census.ended.len() as u64 + census.running.len() as u64,
            ),
        ],
    );
    let reason = NotReadyGauge(readiness.is_err().then(|| reason.to_owned()));
    registry.register("not_ready", "1, with the reason that /readyz fails", reason);
}

/// A ready peer declares it too, which it would not an empty [`Family`].
#[derive(Debug)]
struct NotReadyGauge(Option<String>);

impl EncodeMetric for NotReadyGauge {
    fn encode(&self, mut encoder: MetricEncoder) -> std::fmt::Result {
        let Some(reason) = &self.0 else { return Ok(()) };
        encoder.encode_family(&[("reason", reason.as_str())])?.encode_gauge(&1_i64)
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Gauge
    }
}

/// No cost is given, since a client is shown only one that is acknowledged.
fn of_jobs(registry: &mut Registry, census: &Census) {
    // A leaf knows little of any job, and hundreds would each repeat it.
    if census.is_leaf {
        return;
    }
    let mut counts = BTreeMap::from([("failed".to_owned(), 0), ("running".to_owned(), census.running.len())]);
    census.ended.iter().for_each(|&ended| *counts.entry(status(ended).to_string()).or_default() += 1);
    let counts = counts.into_iter().map(|(status, count)| (vec![("status", status)], count));
    family(registry, "jobs", "Jobs by status, acknowledged or not", counts);

    let helps = [
        ("job_seconds", "Since its submission"),
        ("job_nodes", "The size of its search tree so far"),
        ("job_share_done", "An estimate, from 0 to 1"),
        ("job_gap", "(cost - lower bound) / cost"),
        ("job_lower_bound", "No tree costs less"),
        ("job_peers", "How many are working on it"),
    ];
    let families = helps.map(|_| Family::<Labels, Gauge<f64, AtomicU64>>::default());
    for job in &census.running {
        let (settings, sample) = (settings(&job.options).unwrap_or_default(), &job.sample);
        let owner = settings.owner.unwrap_or_default();
        let labels =
            vec![("id", job.job.to_string()), ("name", escape(&job.options.name)), ("owner", escape(&owner))];
        let values = [
            Some(sample.elapsed.as_secs_f64()),
            Some(job.nodes as f64),
            Some(sample.share_done),
            sample.cost.map(|cost| settings.units.gap(cost, sample.lower_bound)),
            settings.units.format(sample.lower_bound).as_str().parse().ok(),
            Some(job.peers as f64),
        ];
        for (family, value) in families.iter().zip(values) {
            value.inspect(|&value| _ = family.get_or_create(&labels).set(value));
        }
    }
    helps.into_iter().zip(families).for_each(|((name, help), family)| registry.register(name, help, family));
}

/// The library writes a label's value as it is, and users choose their jobs' names.
fn escape(text: &str) -> String {
    text.replace('\\', r"\\").replace('"', r#"\""#).replace('\n', r"\n")
}

fn of_machines(registry: &mut Registry, state: &State, machines: &[Machine]) {
    use api::Health::{CannotStore, Dead, Unreachable, Well};
    let count = |site: &str, among: &[api::Health]| {
        machines.iter().filter(|one| one.site == site && among.contains(&one.health)).count()
    };
    let sites = || state.sites.in_use().map(|(_, site)| site);
    let by_site =
        |among: &'static [_]| sites().map(move |site| (vec![("site", site.to_owned())], count(site, among)));
    family(
        registry,
        "live_peers",
        "Peers that this one believes to be alive",
        by_site(&[Well, CannotStore, Unreachable]),
    );
    family(registry, "dead_peers", "Peers that are silent, and have not been removed", by_site(&[Dead]));
    let ailing = |site| {
        [CannotStore, Unreachable].map(|health| {
            (vec![("site", String::from(site)), ("health", health.to_string())], count(site, &[health]))
        })
    };
    family(
        registry,
        "ailing_peers",
        "Peers that are alive, and do not count for the margin",
        sites().flat_map(ailing),
    );
}

fn of_copies(registry: &mut Registry, copies: &api::Copies) {
    gauges(
        registry,
        [
            (
                "files_in_one_site",
                "Jobs whose files would be lost with one site",
                copies.in_one_site.len() as u64,
            ),
            ("files_nowhere", "Jobs whose files no disk within reach has", copies.nowhere.len() as u64),
        ],
    );
}

fn of_keepers(registry: &mut Registry, keepers: KeepersView) {
    let keepers = operations::describe(keepers);
    gauges(
        registry,
        [
            ("keepers", "How many keepers there are", keepers.addresses.len() as u64),
            ("keepers_epoch", "Grows with each change of keepers", keepers.epoch),
            ("keepers_changing", "1 during a handover", keepers.changing.into()),
            ("keepers_quorum", "1 if a quorum of the keepers looks alive", keepers.quorum.into()),
        ],
    );
    let margin = ConstGauge::new(keepers.margin.map_or(-1, |margin| margin as i64));
    registry.register(
        "keepers_margin",
        "How many more may die at once, whichever they are. -1 without a quorum",
        margin,
    );
}

#[derive(Serialize, ToSchema)]
pub struct Targets {
    targets: BTreeSet<String>,
    labels: BTreeMap<&'static str, String>,
}

/// Every peer's API, for Prometheus's `http_sd_configs`. A dead one is listed until it is removed or revoked
#[utoipa::path(get, path = "/v1/targets", responses((status = 200, body = Vec<Targets>), (status = "default", body = api::Error)))]
pub async fn targets(state: Shared) -> Outcome<Json<Vec<Targets>>> {
    let machines = peers::listed(&state).await?;
    let sites = state.sites.in_use().map(|(_, site)| {
        let apis = machines.iter().filter(|one| one.site == site).filter_map(|one| one.api.clone());
        // `site` is taken, by the metrics that count peers.
        Targets { targets: apis.collect(), labels: [("home", site.to_owned())].into() }
    });
    Ok(Json(sites.collect()))
}
