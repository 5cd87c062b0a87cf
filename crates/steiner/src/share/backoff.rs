//! Waiting for another thread that should be done within microseconds, but may have lost its core.

use crate::tuning::{BACKOFF_NAP, BACKOFF_NAPS, BACKOFF_SPINS, BACKOFF_YIELDS};

/// It spins, then offers its core to others, and then sleeps.
#[derive(Default)]
pub(crate) struct Backoff(u32);

impl Backoff {
    pub fn wait(&mut self) {
        self.0 = self.0.saturating_add(1);
        if self.0 < BACKOFF_SPINS {
            std::hint::spin_loop();
        } else if self.0 < BACKOFF_SPINS + BACKOFF_YIELDS {
            std::thread::yield_now();
        } else {
            std::thread::sleep(BACKOFF_NAP);
        }
    }

    /// Whether an idle thread would have woken by now.
    pub fn has_napped(&self) -> bool {
        self.0 >= BACKOFF_SPINS + BACKOFF_YIELDS + BACKOFF_NAPS
    }

    pub fn has_spun(&self) -> bool {
        self.0 >= BACKOFF_SPINS
    }
}
