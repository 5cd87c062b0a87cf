//! An answer's edges. Listing them takes the parsed file, so a peer that has no room for that asks a larger one.
//! One that is still copying the fleet's files asks one that is not.
//!
//! It sends the answer and its trees along. So what a client is told does not depend on how much the other has heard.

use super::refusal::Outcome;
use super::settings::settings;
use super::state::State;
use crate::answer::{Trees, with_trees};
use crate::network::{Limits, Topic};
use crate::turns::Turns;
use api::{Answer, ErrorKind};
use protocol::{Health, JobId, JobView, MemberView, PeerId, Reply, Request};
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::time::Duration;

/// The other may have to parse a large file first.
const PATIENCE: Duration = Duration::from_secs(30);
/// At whether it is still there.
const BETWEEN_LOOKS: Duration = Duration::from_millis(500);
/// Each question holds a thread while it waits.
const AT_ONCE: u32 = 8;
/// An answer in memory, and the reply that is made from it, for each byte of its JSON.
const BYTES_PER_BYTE: u64 = 6;

#[derive(Serialize, Deserialize)]
struct Question {
    job: JobId,
    /// As JSON.
    answer: String,
    trees: Trees,
    shows_edges: bool,
}

/// Unless it `shows_edges`, they only say what a rounded answer costs.
pub async fn add(state: &State, view: &JobView, answer: Answer, shows_edges: bool) -> Outcome<Answer> {
    match list(state, view.job, answer.clone(), Trees::of(view), shows_edges).await {
        Err(refusal) if refusal.0.kind == ErrorKind::Unavailable => {
            ask_a_larger_peer(state, view, &answer, shows_edges).await.ok_or(refusal)
        }
        outcome => outcome,
    }
}

async fn list(state: &State, job: JobId, answer: Answer, trees: Trees, shows_edges: bool) -> Outcome<Answer> {
    let (options, file) = match state.ask(Request::File { job }).await? {
        Reply::File(options, file) => (options, file),
        other => return Err(other.into()),
    };
    let (library, settings) = (state.library.clone(), settings(&options)?);
    let listing = state.queues.for_edges(&options).await;
    let add_tree = move || {
        let _listing = listing;
        let invalid = || ErrorKind::Unavailable.because("this peer's copy of the solution is not valid");
        let answer = with_trees(answer, &trees, &library.open(&file, &settings)?).ok_or_else(invalid)?;
        Ok(Answer { edges: answer.edges.filter(|_| shows_edges), ..answer })
    };
    state.offload(add_tree).await
}

async fn able_peers(state: &State, view: &JobView) -> Vec<PeerId> {
    let members = state.members().await.map(|(members, _)| members).unwrap_or_default();
    let is_behind = members.iter().any(|it| it.peer == state.me && it.is_behind);
    let is_able = |it: &&MemberView| {
        (it.memory > state.memory.for_jobs() || (is_behind && !it.is_behind))
            && it.memory >= view.options.needs.to_read
            && it.health < Health::Unreachable
    };
    members.iter().filter(is_able).map(|it| it.peer).collect()
}

async fn ask_a_larger_peer(
    state: &State,
    view: &JobView,
    answer: &Answer,
    shows_edges: bool,
) -> Option<Answer> {
    // A client that tries again then meets another.
    let peer = *able_peers(state, view).await.choose(&mut rand::rng())?;
    let answer = serde_json::to_string(answer).ok()?;
    let question = Question { job: view.job, answer, trees: Trees::of(view), shows_edges };
    // A longer reply could not be read.
    let longest = state.memory.share().min(state.memory.spare() / BYTES_PER_BYTE);
    let (question, mut room) = (postcard::to_stdvec(&question).ok()?, state.memory.take(longest).ok()?);
    let limits = Limits { time: PATIENCE, bytes: room.bytes() as usize };
    let is_lost = async {
        while able_peers(state, view).await.contains(&peer) {
            tokio::time::sleep(BETWEEN_LOOKS).await;
        }
    };
    let json = tokio::select! {
        json = state.network.ask_within(limits, peer.address, Topic::Edges, &question) => json?,
        () = is_lost => return None,
    };
    let read = move || {
        room.grow_to(BYTES_PER_BYTE * json.len() as u64)?;
        Ok(serde_json::from_slice(&json).ok())
    };
    state.offload(read).await.ok()?
}

/// The reply is empty if this peer cannot list them either.
pub async fn list_for_smaller_peers(state: Arc<State>) {
    let (network, runtime) = (state.network.clone(), tokio::runtime::Handle::current());
    let turns = Turns::new(AT_ONCE);
    network.answer_with(Topic::Edges, move |question| {
        let reply = || {
            let _turn = turns.at_once(())?;
            let Question { job, answer, trees, shows_edges } = postcard::from_bytes(question).ok()?;
            let listed = list(&state, job, serde_json::from_str(&answer).ok()?, trees, shows_edges);
            serde_json::to_vec(&runtime.block_on(listed).ok()?).ok()
        };
        reply().unwrap_or_default()
    });
}
