//! Waiting for another thread that should be done within microseconds, but may have lost its core.

use std::time::Duration;

const SPINS: u32 = 200;
const YIELDS: u32 = 1000;
const NAP: Duration = Duration::from_micros(100);

/// It spins, then offers its core to others, and then sleeps.
#[derive(Default)]
pub(crate) struct Backoff(u32);

impl Backoff {
    pub fn wait(&mut self) {
        self.0 = self.0.saturating_add(1);
        if self.0 < SPINS {
            std::hint::spin_loop();
        } else if self.0 < SPINS + YIELDS {
            std::thread::yield_now();
        } else {
            std::thread::sleep(NAP);
        }
    }

    pub fn has_spun(&self) -> bool {
        self.0 >= SPINS
    }
}
