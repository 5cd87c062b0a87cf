//! What a peer does that has learnt of a machine's revocation only after it had succeeded.
//!
//! Until then it may have believed that machine. So only other late peers hear it now, while it asks one that was in time
//! what a quorum holds, and how long ago the revocation succeeded. It starts again, and of what it has written since
//! it keeps [no more than that](protocol::keep_only). Each peer reads only its own clock.
//!
//! If the fleet has no quorum without the late peers, they may hold the last copies, and keep all.

use crate::access::Revocations;
use crate::http::{State, hears_quorum};
use crate::network::Topic;
use crate::store::Note;
use futures_util::{StreamExt, stream};
use protocol::{MemberView, Reply, Request};
use rand::seq::SliceRandom;
use std::future::ready;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

/// One that was in time may itself have just started. It refuses after 3 s, so this gives it two tries.
const LOOK_FOR_QUORUM: Duration = Duration::from_secs(5);
/// No longer than a canvass may take.
const LOOK_FOR_AGE: Duration = Duration::from_secs(3);
const MOST_ASKED_AT_ONCE: usize = 8;
const BETWEEN_TRIES: Duration = Duration::from_millis(250);

/// Returns once the process must start again. The `data` had not been written since `last_run`, when this one began.
pub async fn until_vouched_for(state: Arc<State>, data: PathBuf, last_run: Duration) {
    let (asked, runtime) = (state.clone(), tokio::runtime::Handle::current());
    state.network.answer_with(Topic::Vouch, move |question| {
        // Its quorum would then be the late peers themselves.
        let vouch = async { asked.ask(Request::Vouch).await.ok() };
        let both = || runtime.block_on(async { tokio::join!(vouch, find_age(&asked, question)) });
        match (!asked.network.admission.is_excusing()).then(both) {
            Some((Some(Reply::Vouched(vouched)), age)) => {
                postcard::to_stdvec(&(age, &vouched[..])).unwrap_or_default()
            }
            _ => Vec::new(),
        }
    });
    let revocations = state.revocations.clone();
    state.network.answer_with(Topic::Age, move |missed| {
        postcard::to_stdvec(&own_age(&revocations, missed)).unwrap_or_default()
    });
    loop {
        state.revocations.until(|| state.revocations.is_late().then_some(())).await;
        tracing::warn!("this peer has missed a machine's revocation, and asks the fleet what it may keep");
        let refused = OnceLock::new();
        let vouched = tokio::select! {
            vouched = ask_those_in_time(&state, &refused) => vouched,
            () = until_quorum_is_late(&state, &refused) => None,
        };
        let Some(mut vouched) = vouched else {
            tracing::warn!("the fleet has no quorum without the peers that missed it, so this one keeps all");
            state.network.admission.excuse();
            continue;
        };
        // A peer that was only down has saved its ledgers again at the start, and nothing while it was being judged.
        if last_run < vouched.since {
            vouched.since = vouched
                .since
                .max(state.network.admission.first_heard.get().copied().unwrap_or(Duration::MAX));
        }
        let (revocations, data) = (state.revocations.clone(), data.clone());
        let note = move || revocations.save().and_then(|()| vouched.write(&data));
        match tokio::task::spawn_blocking(note).await {
            Ok(Ok(())) => return,
            _ => sleep(LOOK_FOR_QUORUM).await,
        }
    }
}

fn own_age(revocations: &Revocations, missed: &[u8]) -> Option<Duration> {
    revocations.lateness().age_of(&postcard::from_bytes::<Vec<u64>>(missed).ok()?)
}

/// A peer that is new, was wiped or was late itself has not seen the revocations succeed, so it asks others.
async fn find_age(state: &State, missed: &[u8]) -> Option<Duration> {
    if let age @ Some(_) = own_age(&state.revocations, missed) {
        return age;
    }
    let (mut members, _) = state.members().await.ok()?;
    members.retain(|member| member.alive);
    members.shuffle(&mut rand::rng());
    let ask = async |member: MemberView| {
        postcard::from_bytes(&state.network.ask(member.peer.address, Topic::Age, missed).await?).ok()?
    };
    let ages = stream::iter(members).map(ask).buffer_unordered(MOST_ASKED_AT_ONCE).filter_map(ready);
    timeout(LOOK_FOR_AGE, pin!(ages).next()).await.ok()?
}

/// `None` if they hear no quorum. `refused` is when one was first asked in vain.
async fn ask_those_in_time(state: &State, refused: &OnceLock<Instant>) -> Option<Note> {
    let (mut in_time, mut pause) = (state.network.admission.in_time.subscribe(), BETWEEN_TRIES);
    loop {
        let peer = (*in_time.wait_for(Option::is_some).await.ok()?)?;
        let (began, time, missed) =
            (Instant::now(), crate::since_1970(), state.revocations.lateness().missed);
        let answer = state.network.ask(peer, Topic::Vouch, &postcard::to_stdvec(&missed).ok()?).await;
        match answer.map(|answer| postcard::from_bytes::<(Option<Duration>, Vec<u8>)>(&answer)) {
            Some(Ok((age, vouched))) => {
                let since = match age {
                    // It has heard nobody since then, so all that it has written is its own.
                    Some(age)
                        if state.network.admission.alone_for() > age.saturating_add(began.elapsed()) =>
                    {
                        Duration::MAX
                    }
                    age => age.and_then(|age| time.checked_sub(age)).unwrap_or_default(),
                };
                return Some(Note { missed, since, vouched });
            }
            Some(_) if refused.get_or_init(|| began).elapsed() > LOOK_FOR_QUORUM => return None,
            Some(_) => {}
            // A whole site may be asking over one thin link.
            None => {
                state.network.admission.put_off_judgement();
                pause = (pause * 2).min(LOOK_FOR_QUORUM);
            }
        }
        sleep(pause.mul_f32(rand::random())).await;
    }
}

/// Those that were in time do not answer its canvass. If one is at hand it has the first word, since the revoked
/// machine may have chosen this peer's keepers.
async fn until_quorum_is_late(state: &State, refused: &OnceLock<Instant>) {
    while !(hears_quorum(state).await
        && (refused.get().is_some() || state.network.admission.in_time.borrow().is_none()))
    {
        sleep(BETWEEN_TRIES).await;
    }
}
