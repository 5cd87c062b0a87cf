//! What a scenario's run is reported as.

use gauges::Gauges;
use protocol::Time;
use serde::Serialize;
use std::collections::BTreeMap;

/// Every figure is simulated. One that was not measured is `None`.
#[derive(Debug, Default, Serialize)]
pub struct Report {
    pub simulated: bool,
    pub seed: u64,
    pub threads: usize,
    pub tree_nodes: u64,
    /// A real fleet's is 1. Recovery and the tail grow in step with it, and traffic falls.
    pub beat_seconds: f64,
    #[serde(flatten)]
    pub gauges: Gauges,
    pub promises_broken: Vec<String>,
    /// What the busiest link would carry if the beat were one second.
    pub link_mbit_per_beat: Option<f64>,
    /// The messages on all slow links together, without their headers, in Mbit a beat.
    pub links_carry: BTreeMap<&'static str, f64>,
    /// What the busiest link carried in its busiest beat, and in all before the job was submitted.
    pub link_mbit_worst_beat: Option<f64>,
    pub link_mbit_before_job: Option<f64>,
    /// Each would cost a real fleet a handshake, which is not simulated.
    pub connections_across_sites: usize,
    pub disk_bytes_max: usize,
    /// Means over each fifth of the run, which show whether anything grows with time.
    pub by_fifth: BTreeMap<&'static str, Vec<f64>>,
    #[serde(skip)]
    pub(super) samples: Vec<Sample>,
}

/// The fleet at the end of one beat. It owns nothing on the heap, so what the samples take is known exactly.
#[derive(Clone, Copy, Debug)]
pub(super) struct Sample {
    pub time: Time,
    pub live_workers: usize,
    pub busy_workers: usize,
    pub ledger_bytes: usize,
    pub disk_bytes: usize,
    /// The busiest slow link's rate during the beat.
    pub link_mbit: Option<f64>,
    /// The whole simulator's less what it has noted, where the system tells it.
    pub resident_bytes: Option<usize>,
}
