//! What each site sent to all others, by its peers' own count. Unlike the links' figures, this needs no relay.

use gauges::Boot;
use gauges::{largest, ratio};
use history::Seconds;
use std::collections::BTreeMap;
use std::ops::Range;

const PEAK_SECONDS: usize = 10;

/// By site, the megabits of each second of the span.
pub struct SiteTraffic<'a>(pub BTreeMap<&'a str, Vec<f64>>);

impl<'a> SiteTraffic<'a> {
    pub fn new(boots: &'a [Boot], span: &Range<Seconds>) -> Self {
        let length = (span.end - span.start) as usize + 1;
        let mut sites = BTreeMap::new();
        for boot in boots {
            let seconds = sites.entry(boot.site.as_str()).or_insert_with(|| vec![0.0; length]);
            for (time, before, after) in boot.stretches().filter(|(time, ..)| span.contains(&time.end)) {
                let bytes = after.bytes_sent_across_sites.saturating_sub(before.bytes_sent_across_sites);
                seconds[(time.end - span.start) as usize] += bytes as f64 * 8e-6;
            }
        }
        Self(sites)
    }

    pub fn mbit_mean(&self, span: &Range<Seconds>) -> Option<f64> {
        ratio(largest(self.0.values().map(|seconds| seconds.iter().sum()))?, span.end - span.start)
    }

    pub fn mbit_peak(&self) -> Option<f64> {
        let windows = self.0.values().flat_map(|seconds| seconds.windows(PEAK_SECONDS));
        largest(windows.map(|window| window.iter().sum::<f64>() / PEAK_SECONDS as f64))
    }
}
