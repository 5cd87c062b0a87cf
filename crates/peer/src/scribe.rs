//! Writes that a worker waits for while the disk works, and does without once it hangs (rule 11).

use crate::lock;
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

/// As long as the protocol takes to call a disk stuck.
const STUCK_AFTER: Duration = Duration::from_secs(3);

type Write = Box<dyn FnOnce() + Send>;

pub struct Scribe {
    writes: Sender<Write>,
    /// When the write in hand began.
    began: Arc<Mutex<Option<Instant>>>,
}

impl Scribe {
    pub fn spawn() -> std::io::Result<Self> {
        let ((writes, queue), began) = (channel::<Write>(), Arc::<Mutex<_>>::default());
        let in_hand = began.clone();
        std::thread::Builder::new().name("scribe".into()).spawn(move || {
            for write in queue {
                *lock(&in_hand) = Some(Instant::now());
                write();
                *lock(&in_hand) = None;
            }
        })?;
        Ok(Self { writes, began })
    }

    /// Returns once it is done, or the disk is stuck.
    pub fn wait_for(&self, write: impl FnOnce() + Send + 'static) {
        let (done, is_done) = channel::<()>();
        self.hand_over(move || {
            write();
            drop(done);
        });
        while is_done.recv_timeout(STUCK_AFTER / 10) == Err(RecvTimeoutError::Timeout) && !self.is_stuck() {}
    }

    /// It is dropped if the disk is stuck.
    pub fn hand_over(&self, write: impl FnOnce() + Send + 'static) {
        if !self.is_stuck() {
            let _ = self.writes.send(Box::new(write));
        }
    }

    fn is_stuck(&self) -> bool {
        lock(&self.began).is_some_and(|began| began.elapsed() > STUCK_AFTER)
    }
}
