//! Uploads that name their body by its hash, so that one which breaks off can go on where it stopped.
//!
//! They are only in memory, and only their own credential sees them. One that nobody is sending gives way to any other upload.

use super::caller::credential;
use super::refusal::{Outcome, bad_input};
use crate::lock;
use crate::memory::Room;
use api::{ErrorKind, Serial, UPLOAD_HASH, UPLOAD_OFFSET};
use axum::http::HeaderMap;
use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// Long enough for a line to come back, or for a user to run the command again.
const KEPT: Duration = Duration::from_secs(300);

/// Submissions of one body at the same time differ in their tickets.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Key {
    credential: Option<Serial>,
    body: blake3::Hash,
    ticket: Option<blake3::Hash>,
}

impl Key {
    pub fn new(body: blake3::Hash, ticket: Option<&str>) -> Self {
        Self { credential: credential(), body, ticket: ticket.map(|text| blake3::hash(text.as_bytes())) }
    }

    fn has_body_of(&self, other: &Self) -> bool {
        (self.credential, self.body) == (other.credential, other.body)
    }
}

type All = Arc<Mutex<HashMap<Key, Partial>>>;

#[derive(Default)]
pub struct Partials(All);

struct Partial {
    bytes: Vec<u8>,
    /// The request that may add to it. An earlier one may not have noticed yet that its connection is gone.
    turn: Arc<()>,
    /// Once that has ended.
    room: Option<Room>,
}

/// Where one request puts its body. If it is dropped, what has come is kept.
pub struct Sink {
    all: All,
    key: Key,
    turn: Arc<()>,
    must_match: bool,
    most_kept: u64,
    pub room: Room,
}

/// With where in the whole body this request begins.
pub fn named(headers: &HeaderMap, ticket: Option<&str>) -> Outcome<Option<(Key, usize)>> {
    let text = |name| headers.get(name).map(|value| String::from_utf8_lossy(value.as_bytes()));
    let offset = text(UPLOAD_OFFSET).map(|text| text.parse()).transpose();
    let offset = offset.map_err(|_| bad_input(format!("{UPLOAD_OFFSET} must be a number of bytes")))?;
    match text(UPLOAD_HASH).map(|text| text.parse()) {
        None if offset.is_none() => Ok(None),
        Some(Ok(hash)) => Ok(Some((Key::new(hash, ticket), offset.unwrap_or(0)))),
        _ => Err(bad_input(format!("{UPLOAD_HASH} must be the whole body's BLAKE3 hash, in hex"))),
    }
}

impl Partials {
    /// Those that nobody is sending may hold `most_kept` bytes in all. One that is not `named` is not kept.
    pub fn open(&self, named: Option<(Key, usize)>, room: Room, most_kept: u64) -> Outcome<Sink> {
        let (all, most_kept) = if named.is_some() { (self.0.clone(), most_kept) } else { Default::default() };
        let (key, offset) = named.unwrap_or((Key::new([0; 32].into(), None), 0));
        let turn = Arc::new(());
        {
            let mut all = lock(&all);
            // Its own, or else an idle one. Another that is being sent is taken only by a client that counts on it.
            let may_take = |&(other, it): &(&Key, &Partial)| {
                other.has_body_of(&key) && it.bytes.len() >= offset && (offset > 0 || *other == key)
            };
            let best =
                all.iter().filter(may_take).max_by_key(|(other, it)| (**other == key, it.room.is_some()));
            let earlier = best.map(|(&other, _)| other).and_then(|other| all.remove(&other));
            if earlier.is_none() && offset > 0 {
                return Err(ErrorKind::Unavailable.because("this peer lacks the upload's beginning").into());
            }
            let mut bytes = earlier.map(|it| it.bytes).unwrap_or_default();
            bytes.truncate(offset);
            all.insert(key, Partial { bytes, turn: turn.clone(), room: None });
        }
        Ok(Sink { all, key, turn, must_match: named.is_some(), most_kept, room })
    }

    /// A client that names its ticket is not told of what is being sent under another.
    pub fn received(&self, key: Key) -> usize {
        let all = lock(&self.0);
        let is_free = |it: &Partial| it.room.is_some() || key.ticket.is_none();
        let usable =
            all.iter().filter(|&(other, it)| other.has_body_of(&key) && (*other == key || is_free(it)));
        usable.map(|(_, it)| it.bytes.len()).max().unwrap_or(0)
    }

    pub fn drop_idle(&self) {
        lock(&self.0).retain(|_, partial| partial.room.is_none());
    }
}

impl Sink {
    fn with<T>(&self, work: impl FnOnce(&mut Partial) -> T) -> Outcome<T> {
        let mut all = lock(&self.all);
        let own = all.get_mut(&self.key).filter(|it| Arc::ptr_eq(&it.turn, &self.turn));
        Ok(own
            .map(work)
            .ok_or_else(|| ErrorKind::Unavailable.because("a later request has taken this upload over"))?)
    }

    /// Returns how many bytes there are now.
    pub fn add(&self, piece: &[u8]) -> Outcome<usize> {
        self.with(|partial| {
            partial.bytes.extend_from_slice(piece);
            partial.bytes.len()
        })
    }

    /// The whole body, with the hash that it must have, if it was named. Nothing is kept.
    pub fn take(&self) -> Outcome<(Vec<u8>, Option<blake3::Hash>)> {
        Ok((
            self.with(|partial| std::mem::take(&mut partial.bytes))?,
            self.must_match.then_some(self.key.body),
        ))
    }
}

impl Drop for Sink {
    fn drop(&mut self) {
        let (all, key, turn) = (self.all.clone(), self.key, self.turn.clone());
        let forget = move |all: &mut HashMap<Key, Partial>| {
            all.retain(|other, it| *other != key || !Arc::ptr_eq(&it.turn, &turn))
        };
        let room = self.room.hand_over();
        let has_any = self.with(|partial| {
            partial.room = Some(room);
            !partial.bytes.is_empty()
        });
        let idle: usize = lock(&all).values().filter(|it| it.room.is_some()).map(|it| it.bytes.len()).sum();
        match tokio::runtime::Handle::try_current() {
            Ok(runtime) if has_any.unwrap_or(false) && idle as u64 <= self.most_kept => {
                drop(runtime.spawn(async move {
                    tokio::time::sleep(KEPT).await;
                    forget(&mut lock(&all));
                }))
            }
            _ => forget(&mut lock(&all)),
        }
    }
}
