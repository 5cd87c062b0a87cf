//! What the slow links carry.
//!
//! Only the last few readings are kept. A list for every beat of a long simulated run would scatter small blocks
//! through the heap, and the run's memory would seem to leak.

use crate::{Seconds, largest, ratio};
use std::collections::VecDeque;

/// Each link's bytes so far.
#[derive(Clone)]
struct Reading {
    at: Seconds,
    bytes: Vec<u64>,
}

/// Every rate is the busiest link's, in Mbit/s.
pub struct Links {
    window: Seconds,
    first: Option<Reading>,
    latest: VecDeque<Reading>,
    peak: Option<f64>,
}

impl Links {
    /// The peak is taken over ten beats.
    pub fn new(beat: Seconds) -> Self {
        Self { window: 10.0 * beat, first: None, latest: VecDeque::new(), peak: None }
    }

    /// Takes each link's bytes so far. Returns the rate since the last call.
    pub fn read(&mut self, at: Seconds, bytes: Vec<u64>) -> Option<f64> {
        let now = Reading { at, bytes };
        self.first.get_or_insert_with(|| now.clone());
        let rate = self.latest.back().and_then(|last| now.rate_since(last));
        while let Some(oldest) = self.latest.pop_front_if(|oldest| at - oldest.at >= self.window) {
            self.peak = largest(self.peak.into_iter().chain(now.rate_since(&oldest)));
        }
        self.latest.push_back(now);
        rate
    }

    pub fn mean(&self) -> Option<f64> {
        self.latest.back()?.rate_since(self.first.as_ref()?)
    }

    /// A run that is shorter than ten beats has its mean for a peak.
    pub fn peak(&self) -> Option<f64> {
        self.peak.or(self.mean())
    }

    pub fn mbit_before_first_reading(&self) -> Option<f64> {
        self.first.as_ref()?.bytes.iter().copied().max().map(mbit)
    }
}

impl Reading {
    fn rate_since(&self, earlier: &Self) -> Option<f64> {
        let bytes = self.bytes.iter().zip(&earlier.bytes).map(|(now, before)| now.saturating_sub(*before));
        ratio(mbit(bytes.max()?), self.at - earlier.at)
    }
}

fn mbit(bytes: u64) -> f64 {
    bytes as f64 * 8e-6
}
