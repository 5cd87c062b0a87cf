//! A large file goes on where it stopped: an upload at the same peer, and a download at any that has the same bytes.

use crate::connection::{Call, Connections};
use crate::pulse::{Pulse, Stage};
use crate::{Error, ErrorKind, Received, UPLOAD_HASH, UPLOAD_OFFSET, lock};
use bytes::Bytes;
use hyper::Method;
use hyper::header::{IF_RANGE, RANGE};
use std::collections::HashMap;
use std::sync::{Mutex, PoisonError};

/// A shorter one is not worth a round trip before it.
const LEAST_RESUMED_BYTES: usize = 8 << 20;
/// A peer that keeps losing an upload must not be tried for ever.
const MOST_LOSSES: usize = 5;

/// One upload, over all its tries.
pub struct Sending<'a> {
    call: &'a Call,
    /// With the call that asks how much of it a peer has.
    hash: Option<(blake3::Hash, Call)>,
    /// By peer.
    marks: Mutex<HashMap<String, Mark>>,
}

/// The furthest place from which a try has begun, since the peer last lost what it held.
#[derive(Default)]
struct Mark {
    furthest: Option<usize>,
    losses: usize,
}

impl Mark {
    /// Whether a try from there is progress.
    fn advance(&mut self, held: Option<usize>) -> bool {
        let (is_further, is_loss) = (held > self.furthest, held.is_some() && held < self.furthest);
        if is_further || is_loss && self.losses < MOST_LOSSES {
            (self.furthest, self.losses) = (held, self.losses + usize::from(is_loss));
        }
        is_further
    }
}

impl<'a> Sending<'a> {
    pub fn new(call: &'a Call, ticket_query: &str) -> Self {
        let hash = (call.body.len() >= LEAST_RESUMED_BYTES).then(|| blake3::hash(&call.body));
        let question = |hash| Call::new(Method::GET, format!("/v1/uploads/{hash}?{ticket_query}"));
        Self { call, hash: hash.map(|hash| (hash, question(hash))), marks: Mutex::default() }
    }

    /// It stays with the peer for as long as each try gets further. An earlier process may have made the first.
    ///
    /// How far a try got is known only once the line is back. So one that began further on than any before counts as progress.
    pub async fn send(
        &self,
        connections: &Connections,
        (peer, pulse): (&str, Pulse),
        on_progress: impl Fn(),
    ) -> Result<Bytes, Error> {
        let call = self.call;
        let Some((hash, question)) = &self.hash else { return connections.send(peer, call, pulse).await };
        let received = async || {
            let reply = connections.send(peer, question, Pulse::new()).await.ok()?;
            let Received { bytes } = serde_json::from_slice(&reply).ok()?;
            Some(bytes).filter(|&bytes| bytes <= call.body.len())
        };
        let mut held = received().await;
        loop {
            let offset = held.unwrap_or(0);
            let is_further = lock(&self.marks).entry(peer.to_owned()).or_default().advance(held);
            // If the line goes silent, this is dropped in the middle of its try.
            let _progress = is_further.then(|| OnDrop(&on_progress));
            let headers = vec![(UPLOAD_HASH, hash.to_string()), (UPLOAD_OFFSET, offset.to_string())];
            let rest = Call { body: call.body.slice(offset..), headers, ..call.clone() };
            pulse.beat(Stage::Asking);
            let outcome = connections.send_once(peer, &rest, &pulse).await;
            held = if outcome.is_err() { received().await.filter(|&now| now > offset) } else { None };
            if held.is_none() {
                return outcome;
            }
        }
    }
}

struct OnDrop<Work: Fn()>(Work);

impl<Work: Fn()> Drop for OnDrop<Work> {
    fn drop(&mut self) {
        self.0();
    }
}

/// What has come of a download. Several peers may be sending it at once.
#[derive(Default)]
pub struct Gathered(Mutex<Part>);

#[derive(Default)]
struct Part {
    bytes: Vec<u8>,
    /// A reply with another begins again.
    tag: Option<String>,
    /// The most that there has been, under any tag.
    most: usize,
    is_whole: bool,
}

impl Gathered {
    /// Returns once all has come. It calls `on_progress` whenever there is more than ever.
    pub async fn fetch(
        &self,
        connections: &Connections,
        (peer, pulse): (&str, Pulse),
        call: &Call,
        on_progress: impl Fn(),
    ) -> Result<(), Error> {
        let (first, tag) = {
            let part = lock(&self.0);
            (part.bytes.len(), part.tag.clone())
        };
        let range = [(RANGE.as_str(), format!("bytes={first}-"))].into_iter();
        let headers = range.chain(tag.map(|tag| (IF_RANGE.as_str(), tag))).filter(|_| first > 0).collect();
        let mut reply = connections.begin(peer, &Call { headers, ..call.clone() }, pulse.clone()).await?;
        let mut place = if reply.is_partial { first } else { 0 };
        while let Some(piece) = reply.piece().await? {
            pulse.beat(Stage::Replying);
            if lock(&self.0).add(&reply.tag, place, &piece)? {
                on_progress();
            }
            place += piece.len();
        }
        lock(&self.0).finish(&reply.tag, place)
    }

    pub fn into_bytes(self) -> Bytes {
        self.0.into_inner().unwrap_or_else(PoisonError::into_inner).bytes.into()
    }
}

impl Part {
    /// Returns whether there is more than ever.
    fn add(&mut self, tag: &Option<String>, place: usize, piece: &[u8]) -> Result<bool, Error> {
        if self.tag != *tag && place == 0 && !self.is_whole {
            (self.bytes, self.tag) = (Vec::new(), tag.clone());
        }
        let known = self.bytes.len().checked_sub(place).filter(|_| self.tag == *tag);
        let known = known.ok_or_else(taken_over)?;
        self.bytes.extend_from_slice(piece.get(known..).unwrap_or_default());
        let is_more = self.bytes.len() > self.most;
        self.most = self.most.max(self.bytes.len());
        Ok(is_more)
    }

    /// A reply has ended at this place. Another may have begun again since its last piece.
    fn finish(&mut self, tag: &Option<String>, place: usize) -> Result<(), Error> {
        let is_own = self.bytes.len() == place && (self.tag == *tag || place == 0);
        self.is_whole |= is_own;
        is_own.then_some(()).ok_or_else(taken_over)
    }
}

fn taken_over() -> Error {
    ErrorKind::Unavailable.because("another peer's reply has taken over")
}

#[test]
fn replies_that_differ_are_never_spliced() {
    let (mut part, [old, new]) = (Part::default(), ["old", "new"].map(|tag| Some(tag.to_owned())));
    assert!(part.add(&old, 0, b"abc").unwrap() && !part.add(&new, 0, b"AB").unwrap());
    assert!(part.add(&old, 2, b"cd").is_err() && part.add(&new, 1, b"BCD").unwrap());
    assert!(
        part.finish(&old, 3).is_err() && part.finish(&new, 4).is_ok() && part.add(&old, 0, b"a").is_err()
    );
    assert_eq!(part.bytes, b"ABCD");
}

#[test]
fn an_upload_that_began_again_makes_progress_but_not_for_ever() {
    let mut mark = Mark::default();
    assert_eq!([0, 6, 6, 0, 1].map(|held| mark.advance(Some(held))), [true, true, false, false, true]);
    let again = (0..100).filter(|_| !mark.advance(Some(0)) && mark.advance(Some(1)));
    assert_eq!(again.count(), MOST_LOSSES - 1);
}
