//! What a run leaves in its folder. A report is computed from this alone, so any fleet's run can have one.
//!
//! All times are the history's: seconds since the recording began.

mod faults;
mod trace;

pub use faults::describe;
pub use trace::parse as parse_trace;

use crate::network::{Measured, Traffic};
use anyhow::{Context, Result, ensure};
use gauges::Boot;
use history::{Event, History, Seconds};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

pub const HISTORY: &str = "history.jsonl";
pub const TRACES: &str = "traces";
const MANIFEST: &str = "run.json";
const FAULTS: &str = "faults.jsonl";

pub struct Evidence {
    pub manifest: Manifest,
    /// With the fault log and the peers' work merged in.
    pub history: History,
    pub boots: Vec<Boot>,
    /// The history of the run that [`Manifest::control`] names.
    pub control: Option<History>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Manifest {
    pub scenario: String,
    pub seed: u64,
    /// Ends the name of every job, to tell it from those of other recordings on the same fleet.
    #[serde(default)]
    pub suffix: String,
    /// The folder of a run of the same jobs with no faults.
    pub control: Option<PathBuf>,
    /// The history's time 0, in seconds since 1970.
    pub epoch: f64,
    /// The scenario's time 0, and the end of its jobs and faults.
    pub began: Seconds,
    pub ended: Seconds,
    /// Empty unless the lab shaped the links.
    pub links: Vec<Measured>,
    /// Why the scenario was not played as written.
    pub failures: Vec<String>,
    /// How long one core takes for each job, by its name without the suffix, where that is known.
    #[serde(default)]
    pub one_core_seconds: BTreeMap<String, Seconds>,
    pub at_most: BTreeMap<String, f64>,
    pub at_least: BTreeMap<String, f64>,
    pub expected_failure: Option<scenario::ExpectedFailure>,
    pub samples: Vec<Sample>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Sample {
    pub at: Seconds,
    /// In the order of [`Manifest::links`].
    pub links: Vec<Traffic>,
    /// The whole machine's busy and total CPU ticks.
    pub machine_ticks: Option<(u64, u64)>,
    pub peers: usize,
    /// Over the peers, with CPU time counted from the last sample.
    pub total: Usage,
    pub most: Usage,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    pub cpu_seconds: f64,
    pub resident_mib: f64,
}

impl Sample {
    pub fn add(&mut self, peer: Usage) {
        self.peers += 1;
        self.total.cpu_seconds += peer.cpu_seconds;
        self.total.resident_mib += peer.resident_mib;
        self.most.cpu_seconds = self.most.cpu_seconds.max(peer.cpu_seconds);
        self.most.resident_mib = self.most.resident_mib.max(peer.resident_mib);
    }
}

impl Manifest {
    pub fn write(&self, dir: &Path) -> Result<()> {
        Ok(fs::write(dir.join(MANIFEST), serde_json::to_vec(self)?)?)
    }

    fn read(dir: &Path) -> Result<Self> {
        let path = dir.join(MANIFEST);
        let read = || anyhow::Ok(serde_json::from_slice(&fs::read(&path)?)?);
        read().with_context(|| path.display().to_string())
    }
}

impl Evidence {
    pub fn read(dir: &Path) -> Result<Self> {
        let mut evidence = Self::read_alone(dir)?;
        if let Some(dir) = &evidence.manifest.control {
            let control = Self::read_alone(dir)?.history;
            let is_fault = |event: &Event| {
                matches!(event, Event::Killed { .. } | Event::Paused { .. } | Event::Cut { .. })
            };
            ensure!(
                !control.records.iter().any(|record| is_fault(&record.event)),
                "the control in {} has faults",
                dir.display()
            );
            evidence.control = Some(control);
        }
        Ok(evidence)
    }

    fn read_alone(dir: &Path) -> Result<Self> {
        let manifest = Manifest::read(dir)?;
        let mut history = History::read(&dir.join(HISTORY))?;
        history.records.extend(faults::read(&dir.join(FAULTS), manifest.epoch, &history)?);
        history.records.sort_by(|one, other| one.at.total_cmp(&other.at));
        let boots = trace::read_all(&dir.join(TRACES), manifest.epoch, &history)?;
        history.records.extend(boots.iter().flat_map(trace::work));
        history.records.sort_by(|one, other| one.at.total_cmp(&other.at));
        Ok(Self { manifest, history, boots, control: None })
    }
}
