//! Keeps a disk writing, so that one that hangs is noticed before a client needs it (rule 14).

use crate::base::outbox::Outbox;
use crate::base::record::seal;
use crate::base::tuning::IDLE_PULSE_EVERY;
use crate::{Key, Time};

#[derive(Default)]
pub struct Pulse {
    /// When another peer last asked whether this one can store.
    pub asked: Time,
}

impl Pulse {
    /// `beats` have passed since the boot. A small write beside a long one tells a large file from a stuck disk.
    pub fn beat(&mut self, beats: u64, out: &mut Outbox) {
        out.watch_disk();
        let is_wanted = out.since(self.asked) < out.timing.silence()
            || out.writes.trouble().is_some()
            || !out.writes.have_ended()
            || beats == 0
            || beats.wrapping_add(out.me().rank()).is_multiple_of(IDLE_PULSE_EVERY);
        let is_in_doubt =
            out.since(out.writes.last_ended()) > out.timing.retry() || out.writes.trouble().is_some();
        if is_wanted && is_in_doubt && !out.writes.is_pending(Key::Pulse) {
            out.write(Key::Pulse, seal(&()));
        }
    }

    /// Roles do not move for a passing trouble, since a disk that many peers share would set them all moving.
    pub fn has_long_failed(&self, out: &Outbox) -> bool {
        out.writes.trouble_since().is_some_and(|since| out.since(since) > out.timing.lasting_trouble())
    }
}
