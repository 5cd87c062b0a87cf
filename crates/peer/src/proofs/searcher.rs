//! A collector's own search, which takes only the memory that the jobs leave (rule 11).

use crate::library::Library;
use crate::lodgers::Kind;
use crate::memory::{Room, resident};
use api::{ErrorKind, Serial};
use search::{Failure, NO_THREAD};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

/// For threads that have stopped to let go of their cursors.
const TIME_TO_FREE: Duration = Duration::from_millis(250);

pub struct Searcher {
    library: Arc<Library>,
    user: Option<Serial>,
    /// It keeps so much free, to stop before the workers have to.
    margin: u64,
    /// Halved whenever memory or threads run short.
    threads: AtomicUsize,
}

impl Searcher {
    pub fn new(library: Arc<Library>, user: Option<Serial>, threads: usize, is_peer_idle: bool) -> Self {
        let margin = if is_peer_idle { 0 } else { library.memory().share() };
        Self { library, user, margin, threads: threads.into() }
    }

    pub fn room(&self, bytes: u64) -> Result<Room, api::Error> {
        self.library.room(bytes)
    }

    /// Whether even one thread was too much. It still tries, if nobody else is left to.
    pub fn is_spent(&self) -> bool {
        self.threads.load(Relaxed) == 0
    }

    /// `search` is given its threads, and must stop once it is told that there is no room. If it then has no result it
    /// begins again with fewer. Fails as unavailable if one thread is too much.
    pub fn run<T>(
        &self,
        mut search: impl FnMut(usize, &(dyn Fn() -> bool + Sync)) -> Result<Option<T>, Failure>,
    ) -> Result<Option<T>, api::Error> {
        let memory = self.library.memory();
        loop {
            let (threads, before) = (self.threads.load(Relaxed).max(1), resident());
            let lodger = memory.lodgers.admit(self.user, Kind::Search, 0);
            let is_roomy = || memory.can_spare(self.margin);
            let has_room = || {
                lodger.bytes.store(resident().saturating_sub(before), Relaxed);
                if !(is_roomy() || self.library.let_go() > 0 && is_roomy()) {
                    lodger.evict(false);
                }
                lodger.evicted().is_none()
            };
            let lack = match search(threads, &has_room) {
                Ok(None) if lodger.evicted().is_some() => "the memory",
                Err(Failure(why)) if why.starts_with(NO_THREAD) => "a thread",
                outcome => return outcome.map_err(|failure| ErrorKind::Refused.because(failure)),
            };
            self.threads.store(threads / 2, Relaxed);
            std::thread::sleep(TIME_TO_FREE);
            if self.is_spent() {
                let fault =
                    format!("this peer cannot spare {lack} to search for what is missing of the proof");
                return Err(ErrorKind::Unavailable.because(fault + ". Ask another peer, or this one later"));
            }
        }
    }
}
