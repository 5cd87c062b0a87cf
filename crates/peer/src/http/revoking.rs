//! Runs the [rounds](super::rounds): hands revocations to every peer, and asks whether a quorum has stored them.

use super::refusal::{Outcome, Refusal};
use super::rounds::Round;
use super::state::State;
use crate::lock;
use api::{ErrorKind, Revoked};
use futures_util::{StreamExt, stream};
use protocol::{MemberView, Reply, Request};
use std::io;
use std::sync::Arc;
use std::time::Duration;
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::timeout;

const PEERS_AT_ONCE: usize = 256;
/// As long as any other peer's disk gets.
const WAIT_FOR_DISK: Duration = Duration::from_secs(5);

/// They fit in one of the network's questions.
const LINES_AT_ONCE: usize = 4096;

pub async fn serve(state: Arc<State>) {
    let mut saving = None;
    loop {
        state.rounds.wanted.notified().await;
        let Round { lines, callers } = std::mem::take(&mut *lock(&state.rounds.next));
        if !callers.is_empty() {
            let is_saved = timeout(WAIT_FOR_DISK, save(&state, &mut saving)).await == Ok(true);
            let outcome =
                round(&state, Vec::from_iter(lines), is_saved).await.map_err(|Refusal(error)| error);
            callers.into_iter().for_each(|caller| drop(caller.send(outcome.clone())));
        }
    }
}

/// A write that hangs stays in `saving`, so that it takes one thread however many rounds follow.
async fn save(state: &State, saving: &mut Option<JoinHandle<io::Result<()>>>) -> bool {
    if let Some(earlier) = saving {
        let _ = earlier.await;
    }
    let revocations = state.revocations.clone();
    let outcome = saving.insert(spawn_blocking(move || revocations.save())).await;
    *saving = None;
    matches!(outcome, Ok(Ok(())))
}

async fn round(state: &State, lines: Vec<String>, is_saved: bool) -> Outcome<Revoked> {
    if state.fleet.serial().is_ok_and(|own| state.revocations.holder(own).is_some()) {
        return Err(ErrorKind::Unavailable.because("this machine is revoked: ask another").into());
    }
    if state.revocations.have_sites_changed() {
        return Err(ErrorKind::Unavailable
            .because("the peers are starting again, with the new sites")
            .into());
    }
    let texts = Vec::from_iter(lines.chunks(LINES_AT_ONCE).map(|lines| lines.join("\n")));
    let asks = stream::iter(state.members().await?.0).map(|member| ask(state, member, &texts, is_saved));
    let mut revoked = Revoked::default();
    let mut stored = Vec::new();
    for (MemberView { peer, .. }, has_stored) in
        asks.buffer_unordered(PEERS_AT_ONCE).collect::<Vec<_>>().await
    {
        match has_stored {
            true => stored.push(peer),
            false => revoked.missing.push(peer.address.to_string()),
        }
    }
    revoked.peers = stored.len();
    // Every change asks a quorum too, and so meets it.
    let reply = state.ask(Request::AreQuorum(stored)).await?;
    if !matches!(reply, Reply::Quorum) {
        let Refusal(error) = reply.into();
        let message =
            format!("the revocation holds here, but no quorum has stored it: repeat it ({})", error.message);
        return Err(api::Error { message, ..error }.into());
    }
    Ok(revoked)
}

/// Whether it has stored them.
async fn ask(state: &State, member: MemberView, texts: &[String], is_saved: bool) -> (MemberView, bool) {
    if member.peer == state.me {
        return (member, is_saved);
    }
    let (address, mut has_stored) = (member.peer.address, member.alive);
    for text in texts {
        has_stored = has_stored && state.network.hand_over(address, text).await;
    }
    (member, has_stored)
}
