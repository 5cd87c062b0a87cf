//! One direction of a slow link: a rate, a bounded queue and a delay.

use scenario::Shape;
use serde::{Deserialize, Serialize};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

/// A frame that the relay passes on later than this was delayed by the lab's machine, not by the link.
const LATE: Duration = Duration::from_millis(5);

/// Totals since the link was made.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Traffic {
    /// Of whole Ethernet frames that the link carried.
    pub bytes: u64,
    pub frames: u64,
    /// Dropped because the queue was full.
    pub overflowed: u64,
    pub late: u64,
}

pub struct Link {
    pub from: usize,
    pub to: usize,
    pub(super) shape: Shape,
    state: Mutex<State>,
}

struct State {
    /// When the last queued frame will have left.
    free_at: Instant,
    cut: bool,
    traffic: Traffic,
}

impl Link {
    pub(super) fn new(from: usize, to: usize, shape: Shape) -> Self {
        let state = State { free_at: Instant::now(), cut: false, traffic: Traffic::default() };
        Self { from, to, shape, state: Mutex::new(state) }
    }

    /// A cut link loses everything, even the frames that are under way.
    pub fn set_cut(&self, cut: bool) {
        self.state().cut = cut;
    }

    pub fn traffic(&self) -> Traffic {
        self.state().traffic
    }

    /// When a frame that is sent `now` reaches the far end, unless it is dropped.
    pub(super) fn admit(&self, bytes: usize, now: Instant) -> Option<Instant> {
        let mut state = self.state();
        if state.cut || rand::random::<f64>() * 100.0 < self.shape.loss_percent {
            return None;
        }
        if state.free_at > now + Duration::from_millis(self.shape.queue_ms.into()) {
            state.traffic.overflowed += 1;
            return None;
        }
        let sending = Duration::from_nanos(bytes as u64 * 8_000 / u64::from(self.shape.mbit.get()));
        state.free_at = state.free_at.max(now) + sending;
        state.traffic.bytes += bytes as u64;
        state.traffic.frames += 1;
        Some(state.free_at + Duration::from_millis(self.shape.round_trip_ms.into()) / 2)
    }

    /// Whether a frame that was `due` by now arrives.
    pub(super) fn arrives(&self, due: Instant) -> bool {
        let mut state = self.state();
        state.traffic.late += u64::from(due.elapsed() > LATE);
        !state.cut
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_is_paced_delayed_and_cut_off_at_the_queues_end() {
        let link = Link::new(0, 1, Shape::default());
        let now = Instant::now();
        // At 50 Mbit/s, 1,250 bytes take 200 microseconds.
        let arrivals: Vec<_> = (0..1000).filter_map(|_| link.admit(1250, now)).map(|due| due - now).collect();
        assert_eq!(arrivals.len(), 301);
        assert_eq!(arrivals[0], Duration::from_micros(30_200));
        assert_eq!(arrivals[300], Duration::from_micros(90_200));
        assert_eq!((link.traffic().bytes, link.traffic().overflowed), (301 * 1250, 699));
    }

    #[test]
    fn a_cut_loses_new_frames_and_those_under_way() {
        let link = Link::new(0, 1, Shape::default());
        let due = link.admit(100, Instant::now()).unwrap();
        link.set_cut(true);
        assert!(link.admit(100, Instant::now()).is_none() && !link.arrives(due));
    }
}
