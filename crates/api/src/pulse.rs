//! How far one request has come, and when it last moved. Only silence is timed, and never a whole call.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;
use tokio::time::Instant;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    /// Behind other uploads of this client.
    Queued,
    Asking,
    Replying,
}

#[derive(Clone)]
pub struct Pulse(Arc<Mutex<(Stage, Instant)>>);

impl Pulse {
    pub fn new() -> Self {
        Self(Arc::new(Mutex::new((Stage::Asking, Instant::now()))))
    }

    pub fn beat(&self, stage: Stage) {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner) = (stage, Instant::now());
    }

    pub fn moved(&self) -> Instant {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).1
    }

    /// With how long it has been quiet.
    pub fn stage(&self) -> (Stage, Duration) {
        let (stage, moved) = *self.0.lock().unwrap_or_else(PoisonError::into_inner);
        (stage, moved.elapsed())
    }
}

/// When something last happened at each address.
#[derive(Default)]
pub struct Latest(Mutex<HashMap<String, Instant>>);

impl Latest {
    pub fn note(&self, peer: &str) {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).insert(peer.to_owned(), Instant::now());
    }

    pub fn is_within(&self, peer: &str, span: Duration) -> bool {
        let times = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        times.get(peer).is_some_and(|time| time.elapsed() < span)
    }
}
