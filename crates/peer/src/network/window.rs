//! CUBIC with a floor under its window. A quiet connection never grows its window back after a loss, and
//! would then need several round trips for one solution.
//!
//! The floor rises with what the link has just delivered, as BBR's window does. CUBIC alone takes each stray loss for a
//! full link, and with one packet lost in a thousand a file crosses at a quarter of the rate (journal/transport.md).

use quinn::congestion::{Controller, ControllerFactory, CubicConfig};
use quinn_proto::RttEstimator;
use std::any::Any;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// A ledger and a few solutions of a 6,000-town tree. It is a sixth of what a slow link holds.
const FLOOR_BYTES: u64 = 64 << 10;

/// The floor over what one round trip has delivered, which is also how fast it grows. It queues half a round trip at most.
const GAIN: f64 = 1.5;
/// A link that loses more than this share is full, and gets no more than it has delivered.
const STRAY_LOSSES: f64 = 0.05;

pub struct FlooredCubic;

struct Floored(Box<dyn Controller>, Deliveries);

#[derive(Clone)]
struct Deliveries {
    floor: u64,
    /// Of this round trip.
    since: Instant,
    acknowledged: u64,
    lost: u64,
}

impl Deliveries {
    fn new(now: Instant) -> Self {
        Self { floor: FLOOR_BYTES, since: now, acknowledged: 0, lost: 0 }
    }

    /// `shortest` is the round trip with no queue.
    fn on_ack(&mut self, now: Instant, bytes: u64, shortest: Duration) {
        let elapsed = now.saturating_duration_since(self.since);
        if elapsed > shortest {
            let held = self.acknowledged as f64 * shortest.div_duration_f64(elapsed);
            let gain = if self.lost as f64 > STRAY_LOSSES * self.acknowledged as f64 { 1.0 } else { GAIN };
            *self = Self { floor: FLOOR_BYTES.max((gain * held) as u64), ..Self::new(now) };
        }
        self.acknowledged += bytes;
    }
}

impl ControllerFactory for FlooredCubic {
    fn build(self: Arc<Self>, now: Instant, mtu: u16) -> Box<dyn Controller> {
        let mut cubic = CubicConfig::default();
        cubic.initial_window(FLOOR_BYTES);
        Box::new(Floored(Arc::new(cubic).build(now, mtu), Deliveries::new(now)))
    }
}

impl Controller for Floored {
    fn window(&self) -> u64 {
        self.0.window().max(self.1.floor)
    }

    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, app_limited: bool, rtt: &RttEstimator) {
        self.0.on_ack(now, sent, bytes, app_limited, rtt);
        self.1.on_ack(now, bytes, rtt.min());
    }

    fn on_congestion_event(&mut self, now: Instant, sent: Instant, persistent: bool, lost_bytes: u64) {
        self.0.on_congestion_event(now, sent, persistent, lost_bytes);
        self.1.lost += lost_bytes;
    }

    fn on_mtu_update(&mut self, mtu: u16) {
        self.0.on_mtu_update(mtu);
    }

    fn initial_window(&self) -> u64 {
        self.0.initial_window()
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(Self(self.0.clone_box(), self.1.clone()))
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_solution_fits_in_one_flight_after_any_losses() {
        let start = Instant::now();
        let mut controller = Arc::new(FlooredCubic).build(start, 1200);
        for second in 1..20 {
            let now = start + Duration::from_secs(second);
            controller.on_congestion_event(now, now, second % 5 == 0, 1200);
        }
        assert_eq!(controller.window(), FLOOR_BYTES);
    }

    /// The floors of 20 round trips on a link that holds so many bytes. What it cannot carry is lost, as is this share.
    fn floors(link_bytes: u64, stray_losses: f64) -> Vec<u64> {
        let (start, trip) = (Instant::now(), Duration::from_millis(60));
        let mut own = Deliveries::new(start);
        let round = |round: u32| {
            let now = start + (trip + Duration::from_micros(1)) * round;
            own.on_ack(now, 0, trip);
            let delivered = (own.floor.min(link_bytes) as f64 * (1.0 - stray_losses)) as u64;
            own.on_ack(now, delivered, trip);
            own.lost += own.floor - delivered;
            own.floor
        };
        (0..20).map(round).collect()
    }

    #[test]
    fn stray_losses_leave_a_link_full_and_a_narrow_link_is_not_flooded() {
        for link_bytes in [100_000, 375_000] {
            let fits = |&floor: &u64| (link_bytes * 9 / 10..=link_bytes * 3 / 2).contains(&floor);
            assert!(floors(link_bytes, 0.01)[6..].iter().all(fits), "{:?}", floors(link_bytes, 0.01));
        }
        assert_eq!(floors(30_000, 0.0), [FLOOR_BYTES; 20]);
    }
}
