//! Where the jobs' files are: for an operator who would wipe some machines, for `status`, and for the log and the alerts.

use super::extract::Parameters;
use super::refusal::{Outcome, Refusal, bad_input};
use super::state::{Shared, State};
use super::{jobs, peers};
use crate::lock;
use api::{Copies, ErrorKind, Health, Machine, READ_BACK_WAIT, Wipe, WipeParameters};
use axum::Json;
use protocol::{Hazard, Identity, Inventory, JobId, PeerId, Process, Reply, Request};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const BETWEEN_TRIES: Duration = Duration::from_secs(1);
const BETWEEN_COUNTS: Duration = Duration::from_secs(5);
/// A count walks every job at every keeper, so a long history is counted less often.
const REST_PER_JOB: Duration = Duration::from_millis(1);

/// Which jobs have their files in one site only, or nowhere. The disks are asked afresh
#[utoipa::path(get, path = "/v1/copies", responses((status = 200, body = Copies), (status = "default", body = api::Error)))]
pub async fn copies(state: Shared) -> Outcome<Json<Copies>> {
    Ok(Json(describe(&take(&state, Request::Inventory(Vec::new())).await?)))
}

/// Whether these machines or sites may all be wiped now: the rest must be a quorum, have every file in two sites, and keep every search
#[utoipa::path(
    get, path = "/v1/may-wipe", params(WipeParameters),
    responses((status = 200, body = Wipe), (status = "default", body = api::Error)),
)]
pub async fn may_wipe(state: Shared, Parameters(wanted): Parameters<WipeParameters>) -> Outcome<Json<Wipe>> {
    let deadline = jobs::end_of_wait(wanted.wait)?;
    if words(&wanted.machines).chain(words(&wanted.sites)).next().is_none() {
        return Err(bad_input("name some machines or sites"));
    } else if let Some(name) =
        words(&wanted.sites).find(|name| !state.sites.names.iter().any(|it| it == name))
    {
        return Err(bad_input(format!("no site is called `{name}`")));
    }
    loop {
        let wipe = judge(&state, &wanted).await;
        let may_change = match &wipe {
            Ok(wipe) => !wipe.may_wipe,
            Err(Refusal(error)) => error.kind == ErrorKind::Unavailable,
        };
        if !may_change || Instant::now() + BETWEEN_TRIES >= deadline {
            return wipe.map(Json);
        }
        sleep(BETWEEN_TRIES).await;
    }
}

async fn judge(state: &State, wanted: &WipeParameters) -> Outcome<Wipe> {
    let is = |machine: &Machine, identity: Identity| machine.identity == format!("{identity:?}");
    let site_of = |machine: &Machine| state.sites.names.iter().position(|name| *name == machine.site);
    let peer = |it: &Machine| {
        Some(PeerId { site: site_of(it)?.try_into().ok()?, address: it.address.parse().ok()? })
    };
    let known = named(state, wanted).await?;
    let alive = known.iter().filter(|machine| machine.health != Health::Dead);
    let guests = Vec::from_iter(alive.filter_map(peer));
    let inventory = take(state, Request::Inventory(guests.clone())).await?;

    // A misspelt name must not come to a yes. But this peer's own list may be new, or old (rule 15).
    let has_every_list =
        peers::catch_up(state, inventory.heard().iter().map(|one| one.peer.address).collect()).await;
    let machines = named(state, wanted).await?;
    if let Some(name) =
        words(&wanted.machines).find(|name| !machines.iter().any(|one| peers::goes_by(one, name)))
    {
        return Err(match has_every_list {
            true => bad_input(format!("no machine is called `{name}`")),
            false => ErrorKind::Unavailable.because(format!("this peer has yet to hear of `{name}`")).into(),
        });
    }
    // A machine that has just come back with an empty disk may be listed under its old identity.
    let is_going = |one: &Process| {
        let site = &state.sites.names[usize::from(one.peer.site)];
        words(&wanted.sites).any(|name| name == site)
            || machines.iter().any(|it| is(it, one.identity) || it.address == one.peer.address.to_string())
    };
    let removed = silence_of_the_removed(state, wanted);
    let hazards_by = |inventory: &Inventory| {
        let silent = machines.iter().filter(|it| !inventory.heard().iter().any(|one| is(it, one.identity)));
        inventory
            .hazards(is_going, silent.map(|it| Duration::from_secs(it.silent_seconds)).chain(removed).min())
    };
    // Only a yes needs every byte read, and a refill should have the disks to itself.
    let (mut hazards, occasion, began) = (hazards_by(&inventory), rand::random(), Instant::now());
    if hazards.is_empty() {
        loop {
            hazards = hazards_by(&take(state, Request::ReadBack(guests.clone(), occasion)).await?);
            if hazards != [Hazard::ReadingBack] || began.elapsed() >= READ_BACK_WAIT {
                break;
            }
            sleep(BETWEEN_TRIES).await;
        }
    }
    let reasons = Vec::from_iter(hazards.iter().map(Hazard::to_string));
    let machines = machines.into_iter().map(|machine| machine.name).collect();
    Ok(Wipe { may_wipe: reasons.is_empty(), machines, reasons })
}

/// A site's disks include those of machines that are off the list, and those count as down.
fn silence_of_the_removed(state: &State, wanted: &WipeParameters) -> Option<Duration> {
    let is_going = |site| words(&wanted.sites).any(|name| state.sites.find(name).is_ok_and(|it| it == site));
    let sightings = state.machines.removed_unwiped().into_values().map(|entry| entry.sighting);
    let last = sightings.filter(|seen| is_going(seen.peer.site)).map(|seen| seen.at).max()?;
    Some(crate::since_1970().saturating_sub(Duration::from_secs(last)))
}

fn words(list: &Option<String>) -> impl Iterator<Item = &str> {
    list.iter().flat_map(|list| list.split(',')).map(str::trim).filter(|word| !word.is_empty())
}

async fn named(
    state: &State,
    WipeParameters { machines, sites, .. }: &WipeParameters,
) -> Outcome<Vec<Machine>> {
    let mut all = peers::listed(state).await?;
    all.retain(|one| {
        words(sites).any(|site| site == one.site) || words(machines).any(|name| peers::goes_by(one, name))
    });
    Ok(all)
}

async fn take(state: &State, request: Request) -> Outcome<Inventory> {
    match state.ask(request).await? {
        Reply::Inventory(inventory) => Ok(*inventory),
        other => Err(other.into()),
    }
}

fn describe(inventory: &Inventory) -> Copies {
    let ids = |jobs: Vec<JobId>| jobs.iter().map(JobId::to_string).collect();
    Copies {
        jobs: inventory.job_count(),
        in_one_site: ids(inventory.in_one_site()),
        nowhere: ids(inventory.nowhere()),
    }
}

/// Only each site's gateways count, since hundreds of peers would all find the same.
pub async fn keep_counting_copies(state: Arc<State>) {
    loop {
        let copies = match is_on_duty(&state).await {
            true => take(&state, Request::Inventory(Vec::new())).await.ok().as_ref().map(describe),
            false => None,
        };
        let jobs = copies.as_ref().map_or(0, |copies| copies.jobs);
        let before = std::mem::replace(&mut *lock(&state.copies), copies.clone()).unwrap_or_default();
        copies.iter().for_each(|copies| log_changes(&before, copies));
        sleep(BETWEEN_COUNTS.max(REST_PER_JOB * jobs as u32)).await;
    }
}

async fn is_on_duty(state: &State) -> bool {
    let Ok((members, Some(keepers))) = state.members().await else { return false };
    let in_order_of_roles = members.iter().filter(|one| one.alive && one.peer.site == state.me.site);
    keepers.has_quorum && in_order_of_roles.take(2).any(|one| one.peer == state.me)
}

fn log_changes(before: &Copies, now: &Copies) {
    if let Some(job) = now.nowhere.first().filter(|_| now.nowhere != before.nowhere) {
        tracing::error!(count = now.nowhere.len(), job, "no disk within reach has the files of some jobs");
    }
    match (before.in_one_site.is_empty(), now.in_one_site.first()) {
        (true, Some(job)) => {
            tracing::warn!(count = now.in_one_site.len(), job, "some jobs' files are in one site only")
        }
        (false, None) if now.nowhere.is_empty() => tracing::info!("every job's file is in two sites again"),
        _ => {}
    }
}
