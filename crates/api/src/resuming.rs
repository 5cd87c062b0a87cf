//! A large file goes on where it stopped: an upload at the same peer, and a download at any.

use crate::connection::{Call, Connections};
use crate::pulse::{Pulse, Stage};
use crate::{Error, Received, UPLOAD_HASH, UPLOAD_OFFSET};
use bytes::Bytes;
use hyper::Method;
use hyper::header::RANGE;
use std::sync::{Mutex, PoisonError};

/// A shorter one is not worth a round trip before it.
const LEAST_RESUMED_BYTES: usize = 8 << 20;

pub fn hash_to_resume(body: &[u8]) -> Option<blake3::Hash> {
    (body.len() >= LEAST_RESUMED_BYTES).then(|| blake3::hash(body))
}

/// It stays with the peer for as long as each try gets further. An earlier process may have made the first.
pub async fn upload(
    connections: &Connections,
    (peer, pulse): (&str, Pulse),
    call: &Call,
    hash: Option<blake3::Hash>,
) -> Result<Bytes, Error> {
    let Some(hash) = hash else { return connections.send(peer, call, pulse).await };
    let question = Call::new(Method::GET, format!("/v1/uploads/{hash}"));
    let received = async || {
        let reply = connections.send(peer, &question, Pulse::new()).await.ok()?;
        serde_json::from_slice(&reply)
            .ok()
            .map(|Received { bytes }| bytes)
            .filter(|&it| it <= call.body.len())
    };
    let mut offset = received().await.unwrap_or(0);
    loop {
        let headers = vec![(UPLOAD_HASH, hash.to_string()), (UPLOAD_OFFSET, offset.to_string())];
        let rest = Call { body: call.body.slice(offset..), headers, ..call.clone() };
        pulse.beat(Stage::Asking);
        let outcome = connections.send_once(peer, &rest, &pulse).await;
        let further = if outcome.is_err() { received().await.filter(|&now| now > offset) } else { None };
        let Some(further) = further else { return outcome };
        offset = further;
    }
}

/// What has come of bytes that are the same at every peer. Several may be sending them at once.
#[derive(Default)]
pub struct Gathered(Mutex<Vec<u8>>);

impl Gathered {
    /// Returns once all have come. It calls `on_progress` whenever there are more.
    pub async fn fetch(
        &self,
        connections: &Connections,
        (peer, pulse): (&str, Pulse),
        call: &Call,
        on_progress: impl Fn(),
    ) -> Result<(), Error> {
        let bytes = || self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let first = bytes().len();
        let headers = Vec::from_iter((first > 0).then(|| (RANGE.as_str(), format!("bytes={first}-"))));
        let mut reply = connections.begin(peer, &Call { headers, ..call.clone() }, pulse.clone()).await?;
        let mut place = if reply.is_partial { first } else { 0 };
        while let Some(piece) = reply.piece().await? {
            pulse.beat(Stage::Replying);
            let mut bytes = bytes();
            if let Some(new) = piece.get(bytes.len() - place..).filter(|new| !new.is_empty()) {
                bytes.extend_from_slice(new);
                on_progress();
            }
            place += piece.len();
        }
        Ok(())
    }

    pub fn into_bytes(self) -> Bytes {
        self.0.into_inner().unwrap_or_else(PoisonError::into_inner).into()
    }
}
