//! Seeing revocations onto the fleet's disks. They are spreading already, so this is to be able to say how far.
//!
//! Anyone can replay an old one. So a round answers all who waited for it, and none of them can break it off.

use super::refusal::Outcome;
use crate::lock;
use api::{ErrorKind, Revoked};
use std::collections::BTreeSet;
use std::sync::Mutex;
use tokio::sync::{Notify, oneshot};

#[derive(Default)]
pub struct Rounds {
    pub next: Mutex<Round>,
    pub wanted: Notify,
}

#[derive(Default)]
pub struct Round {
    pub lines: BTreeSet<String>,
    pub callers: Vec<oneshot::Sender<Result<Revoked, api::Error>>>,
}

impl Rounds {
    /// For lines that this peer holds. The reply has only the peers filled in.
    pub async fn join(&self, lines: Vec<String>) -> Outcome<Revoked> {
        let (caller, reply) = oneshot::channel();
        {
            let mut next = lock(&self.next);
            next.lines.extend(lines);
            next.callers.retain(|caller| !caller.is_closed());
            next.callers.push(caller);
        }
        self.wanted.notify_one();
        Ok(reply.await.map_err(|_| ErrorKind::Unavailable.because("the peer is stopping"))??)
    }
}
