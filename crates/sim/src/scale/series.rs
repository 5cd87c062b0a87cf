//! The costs that are followed through a run, beat by beat.

use super::report::{Report, Sample};

pub(super) struct Series {
    pub name: &'static str,
    pub title: &'static str,
    pub label: &'static str,
    value: fn(&Report, &Sample) -> Option<f64>,
}

pub(super) const SERIES: [Series; 5] = [
    Series {
        name: "busy",
        title: "Workers, %",
        label: "busy, of the live ones",
        value: |_, end| Some(100.0 * end.busy_workers as f64 / end.live_workers.max(1) as f64),
    },
    Series {
        name: "ledger",
        title: "Ledger, KiB",
        label: "largest on any peer",
        value: |_, end| Some(kib(end.ledger_bytes)),
    },
    Series {
        name: "disk",
        title: "Disk, KiB",
        label: "fullest of any peer",
        value: |_, end| Some(kib(end.disk_bytes)),
    },
    Series {
        name: "memory",
        title: "Memory, KiB",
        label: "the simulator's, over its peers",
        value: |report, end| Some(kib(end.resident_bytes?) / report.gauges.peers as f64),
    },
    Series {
        name: "links",
        title: "Mbit a beat",
        label: "each beat's busiest slow link",
        value: |report, end| Some(end.link_mbit? * report.beat_seconds),
    },
];

impl Series {
    /// Cuts the run into at most `count` stretches. Gives the hour at which each ends, and its mean.
    pub fn means(&self, report: &Report, count: usize) -> Vec<(f64, f64)> {
        let point = |end: &Sample| Some((end.time.as_secs_f64() / 3600.0, (self.value)(report, end)?));
        // The first sample is taken as the job is submitted, and ends none of its beats.
        let points: Vec<_> = report.samples.iter().skip(1).filter_map(point).collect();
        let mean = |stretch: &[(f64, f64)]| {
            let sum: f64 = stretch.iter().map(|(_, value)| value).sum();
            (stretch[stretch.len() - 1].0, sum / stretch.len() as f64)
        };
        points.chunks(points.len().div_ceil(count).max(1)).map(mean).collect()
    }
}

fn kib(bytes: usize) -> f64 {
    bytes as f64 / 1024.0
}
