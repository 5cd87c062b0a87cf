//! A snapshot of a whole disk passes for the original, so a cloned machine has its original's identity.
//!
//! Once both run, one of them marks its disk as a copy and starts again, and so takes a new one. If both do, or the
//! twin was only an echo, that is the safe side (rule 7).

use crate::http::State;
use protocol::{Key, MemberView, PeerId, Process};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const BETWEEN_LOOKS: Duration = Duration::from_secs(1);
/// A peer that has moved may seem to have been heard at its old address for so long after its start.
const ECHO: Duration = Duration::from_secs(3);
/// The keepers may be about to change.
const LOOKS_IN_A_ROW: usize = 3;

/// Returns once the process must start again.
pub async fn until_given_way(state: Arc<State>, me: PeerId, data: PathBuf) {
    let (began, mut looks) = (Instant::now(), 0);
    loop {
        sleep(BETWEEN_LOOKS).await;
        let since_echo = began.elapsed().saturating_sub(ECHO);
        let must = state.members().await.is_ok_and(|(members, keepers)| {
            must_give_way(me, &members, &keepers.map(|it| it.keepers).unwrap_or_default(), since_echo)
        });
        looks = if must { looks + 1 } else { 0 };
        let mark = data.join(Key::Copied.to_string());
        let write = move || durable::replace(&mark, &[], 0o600);
        if looks >= LOOKS_IN_A_ROW && matches!(tokio::task::spawn_blocking(write).await, Ok(Ok(()))) {
            return tracing::warn!(
                "another machine runs on a snapshot of this disk, so this one takes a new identity"
            );
        }
    }
}

/// The one that is a keeper has the later votes, and stays.
fn must_give_way(me: PeerId, members: &[MemberView], keepers: &[Process], since_echo: Duration) -> bool {
    let Some(own) = members.iter().find(|member| member.peer == me) else { return false };
    let claim = |one: &MemberView| (keepers.iter().any(|it| it.incarnation == one.incarnation), one.peer);
    let is_twin = |one: &&MemberView| one.identity == own.identity && one.incarnation != own.incarnation;
    members
        .iter()
        .filter(is_twin)
        .any(|twin| twin.alive && twin.silent_for < since_echo && claim(twin) > claim(own))
}
