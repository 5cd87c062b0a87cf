//! What all of one machine's cursors on a part have in common.

use super::Engine;
use crate::part::Part;
use crate::share::lock;
use std::sync::{Arc, Mutex};

pub(crate) struct LedPart {
    pub part: Arc<Part>,
    /// The bound that a new cursor begins with: the last to win on this machine.
    leader: Mutex<Engine>,
}

impl LedPart {
    /// This engine leads, if it can serve.
    pub fn new(part: Arc<Part>, engine: Option<Engine>) -> Arc<Self> {
        let engine =
            engine.filter(|engine| engine.can_search(&part)).unwrap_or_else(|| Engine::fallback(&part));
        Arc::new(Self { part, leader: engine.into() })
    }

    pub fn leader(&self) -> Engine {
        *lock(&self.leader)
    }

    pub fn set_leader(&self, engine: Engine) {
        *lock(&self.leader) = engine;
    }
}
