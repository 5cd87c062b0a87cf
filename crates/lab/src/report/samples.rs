//! Link traffic, CPU and memory, from the lab's own samples.

use crate::evidence::Sample;
use crate::network::Traffic;
use gauges::{Links, largest, ratio};
use history::Seconds;
use std::ops::Range;

/// The samples that cover a span, from the last one before it to the first one after.
pub struct Samples<'a>(pub &'a [Sample]);

impl<'a> Samples<'a> {
    pub fn covering(samples: &'a [Sample], span: &Range<Seconds>) -> Self {
        let first = samples.partition_point(|sample| sample.at <= span.start).saturating_sub(1);
        let end = (samples.partition_point(|sample| sample.at < span.end) + 1).clamp(first, samples.len());
        Self(&samples[first..end])
    }

    pub fn links(&self) -> Links {
        let mut links = Links::new(1.0);
        for sample in self.0 {
            links.read(sample.at, sample.links.iter().map(|link| link.bytes).collect());
        }
        links
    }

    /// How much a counter grew, over all links.
    pub fn on_links(&self, counter: fn(&Traffic) -> u64) -> Option<u64> {
        let (first, last) = (self.0.first()?, self.0.last()?);
        let growths =
            first.links.iter().zip(&last.links).map(|(from, to)| counter(to).saturating_sub(counter(from)));
        growths.reduce(|sum, growth| sum + growth)
    }

    /// The mean peer's share of a core.
    pub fn peer_cpu(&self) -> Option<f64> {
        let peer_seconds =
            self.0.windows(2).map(|pair| (pair[1].at - pair[0].at) * pair[1].peers as f64).sum();
        ratio(self.0.iter().skip(1).map(|sample| sample.total.cpu_seconds).sum(), peer_seconds)
    }

    /// The largest share that any peer took between two samples.
    pub fn peer_cpu_peak(&self) -> Option<f64> {
        largest(self.0.windows(2).filter_map(|pair| ratio(pair[1].most.cpu_seconds, pair[1].at - pair[0].at)))
    }

    pub fn peer_mib_mean(&self) -> Option<f64> {
        let sum = |amount: fn(&Sample) -> f64| self.0.iter().map(amount).sum();
        ratio(sum(|sample| sample.total.resident_mib), sum(|sample| sample.peers as f64))
    }

    pub fn peer_mib_max(&self) -> Option<f64> {
        largest(self.0.iter().map(|sample| sample.most.resident_mib))
    }

    pub fn machine_busy_fraction(&self) -> Option<f64> {
        let (first, last) = (self.0.first()?.machine_ticks?, self.0.last()?.machine_ticks?);
        ratio(last.0.saturating_sub(first.0) as f64, last.1.saturating_sub(first.1) as f64)
    }
}

/// Each link's rate between two samples.
pub fn mbit(from: &Sample, to: &Sample) -> impl Iterator<Item = f64> {
    let bytes =
        from.links.iter().zip(&to.links).map(|(before, after)| after.bytes.saturating_sub(before.bytes));
    bytes.filter_map(|bytes| ratio(bytes as f64 * 8e-6, to.at - from.at))
}
