//! Replies that wait in memory for their clients to read them.

use super::caller::Caller;
use super::refusal::Outcome;
use super::state::State;
use crate::access::User;
use crate::lodgers::{Kind, Lodger};
use api::ErrorKind;
use axum::body::{HttpBody, to_bytes};
use axum::response::Response;
use bytes::Bytes;
use std::sync::Arc;

/// So much counts as part of a connection.
pub const SMALL_BYTES: u64 = 64 << 10;

/// The connection drops it once the last byte is written.
struct Counted {
    _lodger: Arc<Lodger>,
    bytes: Bytes,
}

/// Once replies have a share of the memory, each user gets only one at a time. One that is larger than a share is cut
/// off when others need the room. So nobody can starve the jobs, or another user.
pub async fn admit(state: &State, user: &User, caller: &Caller, response: Response) -> Outcome<Response> {
    // A stream has no length, and is read in small pieces as the client takes them.
    let Some(length) = response.body().size_hint().exact().filter(|&length| length > SMALL_BYTES) else {
        return Ok(response);
    };
    let (head, body) = response.into_parts();
    let bytes = to_bytes(body, usize::MAX).await.map_err(|error| ErrorKind::Unavailable.because(error))?;
    let (lodgers, user) = (&state.memory.lodgers, Some(user.serial));
    let waiting = lodgers.replies();
    if waiting.iter().any(|&(owner, _)| owner == user)
        && waiting.iter().map(|&(_, bytes)| bytes).sum::<u64>() + length > state.memory.share()
    {
        return Err(ErrorKind::Unavailable
            .because("earlier replies to this user have yet to be read")
            .into());
    }
    let counted =
        Counted { _lodger: lodgers.admit(user, Kind::Reply(caller.must_end.clone()), length), bytes };
    Ok(Response::from_parts(head, Bytes::from_owner(counted).into()))
}

impl AsRef<[u8]> for Counted {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}
