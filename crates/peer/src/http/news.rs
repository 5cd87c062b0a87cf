//! Whether this peer can be sure that it has missed no revocation.
//!
//! One that hears from the fleet has its revocations too (`network/admission.rs`). But what it hears just after a pause
//! may have waited in its socket since before one, so then it asks.
//!
//! One that is cut off cannot be sure. It then serves no user, unless its operator allows reads for a while. Changes
//! rest on none of this: each hears a quorum first.

use super::refusal::{HANG_UP, Outcome};
use super::state::{Shared, State};
use crate::access::{SHARED, User};
use api::{ErrorKind, Reason};
use axum::response::{IntoResponse, Response};
use futures_util::future::{FutureExt, select_ok};
use protocol::{Reply, Request};
use rand::seq::SliceRandom;
use search::flaws::{Flaw, is_planted};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

/// A peer that has just started needs a moment to find the others.
const WAIT_FOR_FLEET: Duration = Duration::from_secs(3);
/// One that has started or woken may have missed much, so it tries for this long before it serves reads without news.
const LOOK_FOR_FLEET: Duration = Duration::from_secs(7);
const BETWEEN_LOOKS: Duration = Duration::from_millis(20);
const ASKED_AT_ONCE: usize = 3;
/// A connection that was given up during the pause may never answer.
const WAIT_FOR_ANSWER: Duration = Duration::from_secs(2);
/// In seconds. A restart makes the news seem older by up to this much.
const BETWEEN_SAVES: u64 = 60;

fn is_sure(state: &State) -> bool {
    let touch = *state.touch.borrow();
    !state.network.admission.is_being_judged()
        && touch.holds()
        && touch.pauses == state.news.pauses_made_good.load(Ordering::Relaxed)
}

pub fn may_read(state: &State) -> bool {
    is_sure(state) || (state.news.is_recent() && state.touch.borrow().is_cut_off_after(LOOK_FOR_FLEET))
}

/// A browser cannot choose its connection, and would stay here. Behind one address its next may lead to a sound peer.
pub async fn hang_up_if_unsure(state: Shared, response: Response) -> impl IntoResponse {
    ((response.status().is_server_error() && !is_sure(&state)).then_some(HANG_UP), response)
}

/// A write that is lost or torn only makes the news seem older, so none is synced.
pub async fn note_news(state: Arc<State>) {
    let mut saved = 0;
    loop {
        let now = crate::since_1970().as_secs();
        if is_sure(&state) {
            state.news.last.store(now, Ordering::Relaxed);
            if now.abs_diff(saved) >= BETWEEN_SAVES {
                let path = state.news.path.clone();
                tokio::task::spawn_blocking(move || std::fs::write(path, now.to_string()));
                saved = now;
            }
        }
        sleep(BETWEEN_LOOKS * 25).await;
    }
}

pub async fn require_news(state: &State, is_read: bool) -> Outcome<()> {
    let deadline = Instant::now() + WAIT_FOR_FLEET;
    let may_ask = if is_read { may_read } else { is_sure };
    while !may_ask(state) && !is_planted(Flaw::ChangesUnasked) {
        if Instant::now() > deadline {
            let error = ErrorKind::Unavailable.because(format!(
                "this peer is cut off from the fleet, so it cannot know whether the credential is revoked{}",
                if is_read {
                    ". Its --stale-revocations says for how long it serves reads all the same"
                } else {
                    ""
                }
            ));
            return Err(api::Error { reason: Some(Reason::NoQuorum), ..error }.into());
        }
        sleep(BETWEEN_LOOKS).await;
    }
    Ok(())
}

/// If so, this peer holds every revocation that had succeeded by the call. A fleet with no keepers has had none.
pub async fn hears_quorum(state: &State) -> bool {
    match state.members().await {
        Ok((members, Some(_))) => {
            let anywhere = members.iter().map(|member| member.peer).collect();
            matches!(state.ask(Request::AreQuorum(anywhere)).await, Ok(Reply::Quorum))
        }
        _ => state.health().await.is_ok_and(|health| health.readiness.is_ok()),
    }
}

/// One site that has lost its quorum can get no news until it has recovered. So the peer makes up a name, and takes the
/// word of an admin of that name: only the authority can have added one since.
pub async fn require_news_or_authority(state: &State, user: &User) -> Outcome<()> {
    let epoch = state.members().await?.1.map_or(0, |keepers| keepers.epoch);
    let name = format!("recover-{:08x}-{epoch}", state.news.challenge);
    // A trial has one file for all peers, one token and no revocation. Its user may not have the authority at hand.
    let is_trial = user.name == SHARED && state.fleet.machine == SHARED && state.revocations.count() == 0;
    if user.name == name || is_trial || hears_quorum(state).await {
        return Ok(());
    }
    let error = ErrorKind::Unavailable.because(format!(
        "this peer hears no quorum, so it cannot know whether the credential is revoked. Run `gridwise user add {name} \
         --role admin --expires 1h --keys DIR -o FILE`, and recover at this peer with that file"
    ));
    Err(api::Error { reason: Some(Reason::NoQuorum), ..error }.into())
}

pub async fn ask_after_pauses(state: Arc<State>) {
    let (mut touch, made_good) = (state.touch.clone(), &state.news.pauses_made_good);
    loop {
        let behind =
            touch.wait_for(|touch| touch.is_in_touch && touch.pauses > made_good.load(Ordering::Relaxed));
        let Ok(pauses) = behind.await.map(|touch| touch.pauses) else { return };
        match timeout(WAIT_FOR_ANSWER, ask(&state)).await {
            Ok(Some(())) => made_good.store(pauses, Ordering::Relaxed),
            _ => sleep(BETWEEN_LOOKS * 5).await,
        }
    }
}

async fn ask(state: &State) -> Option<()> {
    let (mut others, has_one_site) = (state.members().await.ok()?.0, state.sites.names.len() == 1);
    others
        .retain(|one| one.alive && one.peer != state.me && (has_one_site || one.peer.site != state.me.site));
    if others.is_empty() {
        // It may be a quorum by itself.
        return (has_one_site && state.touch.borrow().holds()).then_some(());
    }
    others.shuffle(&mut rand::rng());
    let asks = others.iter().take(ASKED_AT_ONCE).map(|one| state.network.fetch_revocations(one.peer.address));
    select_ok(asks.map(|ask| ask.map(|answer| answer.ok_or(())).boxed())).await.ok().map(drop)
}
