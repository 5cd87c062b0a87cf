//! The list of machines: showing it, removing from it, and keeping it like the neighbours'.

use super::audit::Entry as AuditEntry;
use super::refusal::{Outcome, bad_input};
use super::state::{Shared, State};
use crate::access::{Holder, Kind, SHARED};
use crate::host::Question;
use crate::machines::{Entries, Entry, Machines, OwnWord};
use crate::network::Topic;
use api::{ErrorKind, Health, Machine, MachineList, Serial};
use axum::extract::Path;
use axum::extract::rejection::PathRejection;
use axum::{Extension, Json};
use futures_util::{StreamExt, stream};
use protocol::{Identity, MemberView};
use rand::seq::IndexedRandom;
use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

const BETWEEN_LOOKS: Duration = Duration::from_secs(1);
const BETWEEN_SAVES: Duration = Duration::from_secs(10);
const PEERS_AT_ONCE: usize = 256;

/// Every machine that has been in the fleet and is not removed, as this peer sees it
#[utoipa::path(get, path = "/v1/peers", responses((status = 200, body = MachineList), (status = "default", body = api::Error)))]
pub async fn list_peers(state: Shared) -> Outcome<Json<MachineList>> {
    Ok(Json(MachineList { peers: listed(&state).await? }))
}

/// Take a dead machine off the list, by its name, identity or address. It is listed again if it comes back
#[utoipa::path(
    delete, path = "/v1/peers/{name}", params(("name" = String, Path)),
    responses((status = 200, body = MachineList), (status = "default", body = api::Error)),
)]
pub async fn remove_peer(
    state: Shared,
    Extension(audit): Extension<Arc<AuditEntry>>,
    name: Result<Path<String>, PathRejection>,
) -> Outcome<Json<MachineList>> {
    let Path(name) = name.map_err(|error| bad_input(error.body_text()))?;
    let is_named = |one: &Machine| goes_by(one, &name);
    let peers: Vec<_> = listed(&state).await?.into_iter().filter(is_named).collect();
    // With those that are removed already, since the request may be a repeated one.
    let mut named = state.machines.all();
    named.retain(|&identity, entry| is_named(&describe(&state, identity, entry, None)));
    if peers.iter().any(|one| one.health != Health::Dead) {
        return Err(ErrorKind::Refused.because(format!("{name} is alive: stop it first")).into());
    } else if named.is_empty() {
        return Err(bad_input(format!("no machine is called `{name}`")));
    }
    // As for any change, that brings the revocations, and the gate then ends a request whose credential is among them.
    if !super::news::hears_quorum(&state).await {
        let error =
            ErrorKind::Unavailable.because("this peer hears no quorum: mend that first, or `recover`");
        return Err(api::Error { reason: Some(api::Reason::NoQuorum), ..error }.into());
    }
    audit.begin().await?;
    named
        .values_mut()
        .for_each(|entry| _ = entry.standing.removed.get_or_insert(crate::since_1970().as_secs()));
    state.machines.merge(named.clone());
    let alive = state.members().await?.0.into_iter().filter(|member| member.alive && member.peer != state.me);
    let tell = |member: MemberView| exchange(&state, member.peer.address, &named);
    stream::iter(alive).map(tell).buffer_unordered(PEERS_AT_ONCE).count().await;
    // Others have it, so a disk that hangs here need not hold the reply up.
    let _ = tokio::time::timeout(BETWEEN_LOOKS, save(&state)).await;
    Ok(Json(MachineList { peers }))
}

pub fn goes_by(machine: &Machine, name: &str) -> bool {
    [&machine.name, &machine.identity, &machine.address].into_iter().any(|own| own == name)
}

/// By site and name.
pub async fn listed(state: &State) -> Outcome<Vec<Machine>> {
    let members = look(state).await?;
    let alive: HashMap<_, _> =
        members.iter().filter(|one| one.alive).map(|one| (one.identity, one)).collect();
    let mut entries = Vec::from_iter(state.machines.all());
    entries.retain(|(identity, entry)| {
        let is_in_use = state.sites.in_use().any(|(site, _)| site == entry.sighting.peer.site);
        is_in_use && (entry.standing.removed.is_none() || alive.contains_key(identity))
    });
    entries.sort_by_key(|(_, entry)| {
        (entry.sighting.peer.site, entry.name().map(str::to_owned), entry.sighting.peer)
    });
    let machine = |(identity, entry)| describe(state, identity, &entry, alive.get(&identity).copied());
    Ok(entries.into_iter().map(machine).collect())
}

fn describe(state: &State, identity: Identity, entry: &Entry, member: Option<&MemberView>) -> Machine {
    let (identity, seen) = (format!("{identity:?}"), entry.sighting);
    let peer = member.map_or(seen.peer, |member| member.peer);
    let since_seen = crate::since_1970().as_secs().saturating_sub(seen.at);
    let api_port = seen.api_port.filter(|_| !may_be_revoked(state, Some(entry), member.is_some()));
    Machine {
        name: entry.name().map_or(identity.clone(), str::to_owned),
        identity,
        site: state.sites.names.get(usize::from(peer.site)).cloned().unwrap_or_default(),
        address: peer.address.to_string(),
        api: api_port.map(|port| SocketAddr::new(peer.address.ip(), port).to_string()),
        version: entry.standing.own_word.release.clone(),
        protocol: seen.protocol,
        health: match member.map(|member| member.health) {
            Some(protocol::Health::Well) => Health::Well,
            Some(protocol::Health::CannotStore) => Health::CannotStore,
            Some(protocol::Health::Unreachable) => Health::Unreachable,
            Some(protocol::Health::Dead) | None => Health::Dead,
        },
        catching_up: member.is_some_and(|member| member.is_behind),
        silent_seconds: member.map_or(since_seen, |member| member.silent_for.as_secs()),
    }
}

/// Its API is then left out of every list, since Prometheus and the page would take their tokens there.
pub fn may_be_revoked(state: &State, entry: Option<&Entry>, is_alive: bool) -> bool {
    let Some((entry, (serial, number))) =
        entry.and_then(|entry| Some((entry, entry.standing.own_word.credential?)))
    else {
        // It has not said which credential it has. No revoked machine stays alive.
        return !is_alive && state.revocations.count_of_machines() > 0;
    };
    let name = entry.name().unwrap_or(SHARED).to_owned();
    state.revocations.covers(&Holder { kind: Kind::Machine, name, serial: Serial(serial) }, number)
}

async fn look(state: &State) -> Outcome<Vec<MemberView>> {
    let members = state.members().await?.0;
    let name = Some(state.fleet.machine.clone()).filter(|name| name != SHARED);
    let credential = state.fleet.subject().ok().map(|own| (own.holder.serial.0, own.number));
    let (release, now) = (Some(env!("CARGO_PKG_VERSION").into()), crate::since_1970().as_secs());
    let copy_of = state.question(Question::IdentityGivenUp).await?.map(|original| (original, now));
    let own_word = OwnWord { name, release, credential, first_place: None, copy_of };
    state.machines.observe(&members, state.me, &own_word, now);
    Ok(members)
}

/// Only with a quorum, as an operator would.
async fn remove_original(state: &State, members: &[MemberView]) -> Option<()> {
    let own = members.iter().find(|member| member.peer == state.me)?.identity;
    let removal = || state.machines.removal_of_original(own, crate::since_1970().as_secs());
    removal()?;
    if state.health().await.ok()?.readiness.is_ok() && super::news::hears_quorum(state).await {
        state.machines.merge(removal()?);
    }
    Some(())
}

/// Compares the list with a neighbour's once a second. There is a connection to those already.
pub async fn keep_machines(state: Arc<State>) {
    let machines = state.machines.clone();
    state
        .network
        .answer_with(Topic::Machines, move |question| answer(&machines, question).unwrap_or_default());
    tokio::spawn(keep_saved(state.clone()));
    loop {
        if let Ok(members) = look(&state).await {
            let _ = tokio::time::timeout(BETWEEN_LOOKS, remove_original(&state, &members)).await;
        }
        let neighbours = state.question(Question::Neighbours).await.unwrap_or_default();
        if let Some(address) = neighbours.choose(&mut rand::rng()).map(|peer| peer.address) {
            let state = state.clone();
            tokio::spawn(async move { compare(&state, address).await });
        }
        sleep(BETWEEN_LOOKS).await;
    }
}

/// Takes in the lists of these peers, and returns whether all of them have answered.
pub async fn catch_up(state: &State, with: Vec<SocketAddr>) -> bool {
    let others = stream::iter(with).filter(|&address| std::future::ready(address != state.me.address));
    let compared = others.map(|address| compare(state, address)).buffer_unordered(PEERS_AT_ONCE);
    let all = tokio::time::timeout(2 * BETWEEN_LOOKS, compared.collect::<Vec<_>>()).await;
    all.is_ok_and(|all| all.iter().all(Option::is_some))
}

/// The other may have been revoked. So its news is asked for again after a quorum has been heard, when it would be refused.
async fn compare(state: &State, with: SocketAddr) -> Option<()> {
    let (theirs, mine) = (exchange(state, with, &Entries::new()).await?, state.machines.all());
    let is_news =
        |(identity, entry): (_, &Entry)| mine.get(identity).is_none_or(|own| own.standing < entry.standing);
    if theirs.iter().any(is_news) && super::news::hears_quorum(state).await {
        state.machines.merge(exchange(state, with, &Entries::new()).await?);
    }
    Some(())
}

/// Tells of removals. With none, it returns the other's list if that differs.
async fn exchange(state: &State, with: SocketAddr, news: &Entries) -> Option<Entries> {
    let question = postcard::to_stdvec(&(state.machines.digest(), news)).ok()?;
    postcard::from_bytes(&state.network.ask(with, Topic::Machines, &question).await?).ok()
}

fn answer(machines: &Machines, question: &[u8]) -> Option<Vec<u8>> {
    let (digest, news): ([u8; 32], Entries) = postcard::from_bytes(question).ok()?;
    let wants_list = news.is_empty() && digest != machines.digest();
    machines.merge_removals(news);
    postcard::to_stdvec(&if wants_list { machines.all() } else { Entries::new() }).ok()
}

/// Whenever the list changes, or a machine dies or returns.
async fn keep_saved(state: Arc<State>) {
    let mut saved = None;
    loop {
        let alive =
            state.members().await.ok().map(|(all, _)| all.iter().filter(|member| member.alive).count());
        let now = Some((state.machines.digest(), alive));
        if now == saved {
            sleep(BETWEEN_LOOKS).await;
        } else {
            saved = if save(&state).await { now } else { None };
            sleep(BETWEEN_SAVES).await;
        }
    }
}

async fn save(state: &State) -> bool {
    let machines = state.machines.clone();
    matches!(tokio::task::spawn_blocking(move || machines.save()).await, Ok(Ok(())))
}

#[test]
fn a_peer_with_the_same_list_says_so() {
    let data = tempfile::tempdir().unwrap();
    let machines = Machines::open(data.path());
    let question = postcard::to_stdvec(&(machines.digest(), Entries::new())).unwrap();
    assert!(postcard::from_bytes::<Entries>(&answer(&machines, &question).unwrap()).unwrap().is_empty());
}
