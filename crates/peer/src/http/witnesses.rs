//! Whether a [late](super::late) peer can have had a revoked machine's word, since that revocation succeeded.
//!
//! It asks each peer that it has heard since then, each that those have heard, and so on. All must answer, must have run
//! all the while, and must not have heard that machine.

use super::State;
use crate::access::Fingerprint;
use crate::clock::Moment;
use crate::lock;
use crate::network::{Testimony, Topic};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use std::collections::{BTreeSet, HashSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// Time to dial a whole fleet. A peer whose witness is dead starts again so much later.
const PATIENCE: Duration = Duration::from_secs(4);
const BETWEEN_TRIES: Duration = Duration::from_millis(250);

pub fn testify(state: &Arc<State>) {
    let (network, revocations) = (state.network.clone(), state.revocations.clone());
    state.network.answer_with(Topic::Testimony, move |question| {
        // It could not know a machine for revoked until it holds the asker's revocations.
        let theirs = Fingerprint::try_from(question).ok().and_then(|set| revocations.is_holder_late(set));
        let testimony = theirs.map(|_| lock(&network.hearsay).testimony(&revocations));
        postcard::to_stdvec(&testimony).unwrap_or_default()
    });
}

/// Ends the lateness if nothing has come from the `missed` machines `since`, and returns whether it has.
pub async fn acquit(state: &State, missed: &BTreeSet<u64>, since: Moment) -> bool {
    lock(&state.network.hearsay).is_deaf = true;
    let is_clean = timeout(PATIENCE, are_all_clean(state, since)).await == Ok(true);
    let is_acquitted = is_clean && state.revocations.end_lateness_about(missed);
    lock(&state.network.hearsay).is_deaf = false;
    is_acquitted
}

async fn are_all_clean(state: &State, since: Moment) -> bool {
    let (mut asked, mut answers) = (HashSet::from([state.me.address]), FuturesUnordered::new());
    let mut next = Some(lock(&state.network.hearsay).testimony(&state.revocations));
    while let Some(Testimony { clean_for, heard }) = next {
        // Read after the answer has come, so its delay can only make a word seem more recent.
        let age = since.elapsed();
        if clean_for <= age {
            return false;
        }
        let recent = heard.into_iter().filter(|&(peer, ago)| ago <= age && asked.insert(peer));
        answers.extend(recent.map(|(peer, _)| ask(state, peer)));
        next = answers.next().await;
    }
    true
}

async fn ask(state: &State, peer: SocketAddr) -> Testimony {
    loop {
        let answer = state.network.ask(peer, Topic::Testimony, &state.revocations.fingerprint()).await;
        match answer.and_then(|answer| postcard::from_bytes(&answer).ok()?) {
            Some(testimony) => return testimony,
            None => sleep(BETWEEN_TRIES).await,
        }
    }
}
