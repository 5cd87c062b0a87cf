//! Whose word this process has taken, and when. A late peer finds out by it whether a revoked machine's can have come.

use crate::access::Revocations;
use crate::clock::Moment;
use api::Serial;
use serde::{Deserialize, Serialize};
use std::collections::HashMap;
use std::net::SocketAddr;
use std::time::Duration;

/// Far more than a fleet has. A machine may make up addresses.
const MOST_SOURCES: usize = 8192;

pub struct Hearsay {
    /// Messages have the sender's address, since they may pass on another's word. A question has none.
    sources: HashMap<(Serial, Option<SocketAddr>), Moment>,
    /// It cannot say whom it has heard before this.
    began: Moment,
    /// While it waits for the testimony of others, which does not cover what they say later.
    pub is_deaf: bool,
}

/// All by how long ago it was.
#[derive(Serialize, Deserialize)]
pub struct Testimony {
    /// It has not itself heard a revoked machine in so long.
    pub clean_for: Duration,
    pub heard: Vec<(SocketAddr, Duration)>,
}

impl Hearsay {
    pub fn new() -> Self {
        Self { sources: HashMap::new(), began: Moment::now(), is_deaf: false }
    }

    pub fn note(&mut self, machine: Serial, address: Option<SocketAddr>) {
        self.sources.insert((machine, address), Moment::now());
        if self.sources.len() > MOST_SOURCES {
            self.forget();
        }
    }

    pub fn forget(&mut self) {
        (self.sources, self.began) = (HashMap::new(), Moment::now());
    }

    /// A peer that is not late names nobody. It was in time, or has already had the testimony of those that it heard.
    pub fn testimony(&self, revocations: &Revocations) -> Testimony {
        let (sources, is_late) = (self.sources.iter(), revocations.is_late());
        let revoked = sources.clone().filter(|((machine, _), _)| revocations.holder(*machine).is_some());
        let heard = sources.filter_map(|(&(_, address), last)| Some((address?, last.elapsed())));
        Testimony {
            clean_for: revoked.map(|(_, last)| last.elapsed()).fold(self.began.elapsed(), Duration::min),
            heard: heard.filter(|_| is_late).collect(),
        }
    }
}
