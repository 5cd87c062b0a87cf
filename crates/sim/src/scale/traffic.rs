//! What the slow links carry, beat by beat.
//!
//! Only the last few readings are kept. A list for every beat of a long run would scatter small blocks through the
//! heap, and the run's memory would seem to leak.

use crate::world::World;
use protocol::Time;
use std::collections::VecDeque;

/// The peak is taken over this many beats.
const PEAK_BEATS: usize = 10;

/// Each link's bytes so far.
#[derive(Clone)]
struct Reading {
    time: Time,
    bytes: Vec<u64>,
}

/// Every rate is the busiest link's, in Mbit/s.
#[derive(Default)]
pub(super) struct Traffic {
    first: Option<Reading>,
    latest: VecDeque<Reading>,
    peak: Option<f64>,
}

impl Traffic {
    /// Called once a beat. Returns the rate since the last call.
    pub fn read(&mut self, world: &World) -> Option<f64> {
        let bytes = world.network.links.iter().map(|link| link.bytes).collect();
        let now = Reading { time: world.now(), bytes };
        self.first.get_or_insert_with(|| now.clone());
        let rate = self.latest.back().and_then(|last| now.rate_since(last));
        if self.latest.len() == PEAK_BEATS {
            let recent = self.latest.pop_front().and_then(|oldest| now.rate_since(&oldest));
            self.peak = self.peak.into_iter().chain(recent).reduce(f64::max);
        }
        self.latest.push_back(now);
        rate
    }

    pub fn mean(&self) -> Option<f64> {
        self.latest.back()?.rate_since(self.first.as_ref()?)
    }

    pub fn peak(&self) -> Option<f64> {
        self.peak.or(self.mean())
    }

    pub fn mbit_before_first_reading(&self) -> Option<f64> {
        self.first.as_ref()?.bytes.iter().copied().max().map(mbit)
    }
}

impl Reading {
    fn rate_since(&self, earlier: &Self) -> Option<f64> {
        let bytes = self.bytes.iter().zip(&earlier.bytes).map(|(now, before)| now - before).max()?;
        (self.time > earlier.time).then(|| mbit(bytes) / (self.time - earlier.time).as_secs_f64())
    }
}

fn mbit(bytes: u64) -> f64 {
    bytes as f64 * 8e-6
}
