//! A snapshot of a whole disk passes for the original, so a cloned machine has its original's identity.
//!
//! Once both run, one of them marks its disk as a copy and starts again, and so takes a new one. If both do, that is
//! the safe side (rule 7). But a copy counts for less in a seal, so hearsay is not enough: the twin must answer a probe.

use crate::http::State;
use protocol::{Key, MemberView, PeerId, Process};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

const BETWEEN_LOOKS: Duration = Duration::from_secs(1);
/// The keepers may be about to change.
const LOOKS_IN_A_ROW: usize = 3;

/// Returns once the process must start again.
pub async fn until_given_way(state: Arc<State>, me: PeerId, data: PathBuf) {
    let mut looks = 0;
    loop {
        sleep(BETWEEN_LOOKS).await;
        let must = state.members().await.is_ok_and(|(members, keepers)| {
            must_give_way(me, &members, &keepers.map(|it| it.keepers).unwrap_or_default())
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
fn must_give_way(me: PeerId, members: &[MemberView], keepers: &[Process]) -> bool {
    let Some(own) = members.iter().find(|member| member.peer == me) else { return false };
    let claim = |one: &MemberView| (keepers.iter().any(|it| it.incarnation == one.incarnation), one.peer);
    let is_twin = |one: &&MemberView| one.identity == own.identity && one.incarnation != own.incarnation;
    members.iter().filter(is_twin).any(|twin| twin.has_answered && claim(twin) > claim(own))
}
