//! Replies that wait in memory for their clients to read them.

use super::{Outcome, State};
use crate::access::User;
use crate::lock;
use api::{ErrorKind, Serial};
use axum::body::{HttpBody, to_bytes};
use axum::response::Response;
use bytes::Bytes;
use std::collections::HashMap;
use std::sync::{Arc, Mutex};

/// So much counts as part of a connection.
pub const SMALL_BYTES: u64 = 64 << 10;
/// Of the peer's memory.
const FRACTION: u64 = 8;

/// Bytes, by credential.
#[derive(Clone, Default)]
pub struct Unsent(Arc<Mutex<HashMap<Serial, u64>>>);

/// The connection drops it once the last byte is written.
struct Counted {
    bytes: Bytes,
    user: Serial,
    unsent: Unsent,
}

/// Once replies have their share of the memory, each user gets only one at a time. So nobody can starve the jobs, or another user.
pub async fn admit(state: &State, user: &User, response: Response) -> Outcome<Response> {
    // A stream has no length, and is read in small pieces as the client takes them.
    let Some(length) = response.body().size_hint().exact().filter(|&length| length > SMALL_BYTES) else {
        return Ok(response);
    };
    let (head, body) = response.into_parts();
    let bytes = to_bytes(body, usize::MAX).await.map_err(|error| ErrorKind::Unavailable.because(error))?;
    let mut all = lock(&state.unsent.0);
    if all.contains_key(&user.serial) && all.values().sum::<u64>() + length > state.memory.limit() / FRACTION
    {
        return Err(ErrorKind::Unavailable
            .because("earlier replies to this user have yet to be read")
            .into());
    }
    *all.entry(user.serial).or_default() += bytes.len() as u64;
    let counted = Counted { bytes, user: user.serial, unsent: state.unsent.clone() };
    Ok(Response::from_parts(head, Bytes::from_owner(counted).into()))
}

impl AsRef<[u8]> for Counted {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        let mut all = lock(&self.unsent.0);
        let left = all.remove(&self.user).unwrap_or(0).saturating_sub(self.bytes.len() as u64);
        all.extend((left > 0).then_some((self.user, left)));
    }
}
