//! Whether this peer can be sure that it has missed no revocation.
//!
//! One that hears from the fleet has its revocations too (`network/admission.rs`). But what it hears just after a pause
//! may have waited in its socket since before one, so then it asks.

use super::{Outcome, State};
use crate::access::{SHARED, User};
use api::{ErrorKind, Reason};
use futures_util::future::{FutureExt, select_ok};
use rand::seq::SliceRandom;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

/// A peer that has just started needs a moment to find the others.
const WAIT_FOR_FLEET: Duration = Duration::from_secs(3);
const BETWEEN_LOOKS: Duration = Duration::from_millis(20);
const ASKED_AT_ONCE: usize = 3;
/// A connection that was given up during the pause may never answer.
const WAIT_FOR_ANSWER: Duration = Duration::from_secs(2);

/// The shared token is excused, as it is of a fleet that has never needed any.
pub fn has_news(state: &State, user: &User) -> bool {
    let touch = *state.touch.borrow();
    user.name == SHARED || (touch.holds() && touch.pauses == state.pauses_made_good.load(Ordering::Relaxed))
}

pub async fn require_news(state: &State, user: &User) -> Outcome<()> {
    let deadline = Instant::now() + WAIT_FOR_FLEET;
    while !has_news(state, user) {
        if Instant::now() > deadline {
            let error = ErrorKind::Unavailable.because(
                "this peer is cut off from the fleet, so it cannot know whether the credential is revoked",
            );
            return Err(api::Error { reason: Some(Reason::NoQuorum), ..error }.into());
        }
        sleep(BETWEEN_LOOKS).await;
    }
    Ok(())
}

pub async fn ask_after_pauses(state: Arc<State>) {
    let (mut touch, made_good) = (state.touch.clone(), &state.pauses_made_good);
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
    let (mut others, has_one_site) = (state.members().await.ok()?.0, state.sites.len() == 1);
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
