//! News that a peer has on one machine's word alone.
//!
//! A peer that has just started may have missed a revocation, and the machine that it hears first may be the revoked one.
//! It cannot wait for a second, which may be dead. So it listens, and notes on its disk whose word it took.

use super::files;
use crate::lock;
use api::Serial;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::{Duration, Instant};

const FILE: &str = "hearsay";
/// Two machines that meet nobody else for this long are the fleet, and one must not lose its jobs for the other's sake.
const LONGEST_DOUBT: Duration = Duration::from_secs(300);

pub struct Hearsay {
    own: Option<Serial>,
    path: Option<PathBuf>,
    state: Mutex<State>,
}

struct State {
    /// It outlives the process, as the news does.
    doubted: Option<Serial>,
    heard: Heard,
}

/// Since the process started.
enum Heard {
    Nobody,
    Only(Serial, Instant),
    Enough,
}

impl Hearsay {
    pub(super) fn open(own: Option<Serial>, data: Option<&Path>) -> Self {
        let path = data.map(|data| data.join(FILE));
        let doubted = path.as_ref().and_then(|path| std::fs::read_to_string(path).ok()?.parse().ok());
        Self { own, path, state: Mutex::new(State { doubted, heard: Heard::Nobody }) }
    }

    pub(super) fn doubted(&self) -> Option<Serial> {
        lock(&self.state).doubted
    }

    /// Says whether a message of that machine, whose revocations are held, may be taken. It blocks on the disk twice in a life.
    pub(super) fn hear(&self, machine: Serial, is_revoked: impl Fn(Serial) -> bool) -> bool {
        let mut state = lock(&self.state);
        if state.doubted.is_some_and(&is_revoked) || is_revoked(machine) {
            return false;
        }
        match state.heard {
            Heard::Nobody => {
                state.heard = Heard::Only(machine, Instant::now());
                self.doubt(&mut state, Some(machine).filter(|_| Some(machine) != self.own));
            }
            Heard::Only(first, since) if first != machine || since.elapsed() > LONGEST_DOUBT => {
                state.heard = Heard::Enough;
                self.doubt(&mut state, None);
            }
            Heard::Only(..) | Heard::Enough => {}
        }
        true
    }

    /// What has been taken on that machine's word stays, whatever becomes of it.
    pub fn settle(&self, machine: Serial) {
        let mut state = lock(&self.state);
        if state.doubted == Some(machine) {
            self.doubt(&mut state, None);
        }
    }

    /// A disk that cannot take the note takes no news either. A removal is synced with the next revocation.
    fn doubt(&self, state: &mut State, machine: Option<Serial>) {
        let is_new = std::mem::replace(&mut state.doubted, machine) != machine;
        let _ = self.path.as_ref().filter(|_| is_new).map(|path| match machine {
            Some(machine) => files::replace(path, &machine.to_string(), files::PRIVATE),
            None => std::fs::remove_file(path),
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_doubt_outlives_a_restart_and_ends_only_with_a_second_machine_that_knows_no_ill() {
        let (data, [own, first, second]) = (tempfile::tempdir().unwrap(), [1, 2, 3].map(Serial));
        let open = || Hearsay::open(Some(own), Some(data.path()));
        assert!(open().hear(own, |_| false) && open().doubted().is_none());
        assert!(open().hear(first, |_| false));
        assert!(!open().hear(second, |serial| serial == first));
        let hearsay = open();
        assert!(hearsay.hear(first, |_| false) && hearsay.doubted() == Some(first));
        assert!(hearsay.hear(second, |_| false) && open().doubted().is_none());
    }
}
