//! A scenario file: a fleet, its links, jobs, clients and faults. `docs/lab.md` describes the format.

mod jobs;
mod step;

pub use jobs::Submission;
pub use step::{Action, Choice, Group, Step};

use crate::fleet::Layout;
use crate::network::Shape;
use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    /// The jobs must have ended, and the faults been played, within this long.
    pub timeout: Delay,
    /// The run lasts at least this long.
    #[serde(default)]
    pub hold: Delay,
    /// The pause between the fleet's start and the scenario's time 0.
    #[serde(default = "Delay::two_seconds")]
    pub settle: Delay,
    #[serde(default)]
    pub fleet: Layout,
    #[serde(default)]
    pub links: Shape,
    #[serde(default)]
    pub clients: Clients,
    #[serde(default)]
    jobs: Vec<jobs::Jobs>,
    #[serde(default)]
    pub faults: Vec<Fault>,
    /// Targets for the report's figures. A miss is reported, and fails nothing.
    #[serde(default)]
    pub at_most: BTreeMap<String, f64>,
    #[serde(default)]
    pub at_least: BTreeMap<String, f64>,
}

#[derive(Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Clients {
    pub count: usize,
    /// Small jobs that they submit on the side.
    pub load_jobs_per_second: f64,
    /// The share of those whose costs are rounded.
    pub rounded_share: f64,
    /// Whether they resume each job that is cancelled or meets a limit.
    pub resumes: bool,
}

impl Default for Clients {
    fn default() -> Self {
        Self { count: 4, load_jobs_per_second: 1.0, rounded_share: 0.0, resumes: false }
    }
}

/// A script. Scripts run side by side.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    #[serde(default)]
    pub at: Delay,
    /// Play it this often, once at a random moment in each period of `every`. Plays are dropped once the jobs end.
    pub times: Option<u16>,
    #[serde(default)]
    pub every: Delay,
    pub steps: Vec<Step>,
}

/// Written as a number of seconds.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(try_from = "f64")]
pub struct Delay(pub Duration);

impl Delay {
    fn two_seconds() -> Self {
        Self(Duration::from_secs(2))
    }
}

impl TryFrom<f64> for Delay {
    type Error = anyhow::Error;

    fn try_from(seconds: f64) -> Result<Self> {
        crate::parse_seconds(&seconds.to_string()).map(Self)
    }
}

impl Scenario {
    /// Also returns its jobs, in the order of their times. `seed` makes the synthetic trees.
    pub fn read(path: &Path, seed: u64) -> Result<(Self, Vec<Submission>)> {
        let read = || {
            let scenario: Self = toml::from_str(&std::fs::read_to_string(path)?)?;
            let submissions = jobs::submissions(&scenario.jobs, path.parent().unwrap_or(path), seed)?;
            scenario.check(&submissions)?;
            anyhow::Ok((scenario, submissions))
        };
        read().with_context(|| path.display().to_string())
    }

    fn check(&self, submissions: &[Submission]) -> Result<()> {
        self.fleet.check()?;
        ensure!((0.0..100.0).contains(&self.links.loss_percent), "a link loses from 0 to under 100 percent");
        ensure!((1..=256).contains(&self.clients.count), "a scenario has 1 to 256 clients");
        ensure!(
            (0.0..=1000.0).contains(&self.clients.load_jobs_per_second),
            "the load is 0 to 1,000 jobs a second"
        );
        for submission in submissions {
            ensure!(submission.via < self.fleet.peers(), "there is no peer {}", submission.via);
        }
        let names: Vec<_> = submissions.iter().map(|submission| submission.job.name.as_str()).collect();
        self.faults.iter().flat_map(|fault| &fault.steps).try_for_each(|step| step.check(&self.fleet, &names))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(text: &str) -> Result<Vec<Submission>> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, format!("timeout = 9\n{text}")).unwrap();
        Scenario::read(file.path(), 1).map(|(_, submissions)| submissions)
    }

    #[test]
    fn every_scenario_in_the_repository_reads() {
        let list =
            |folder| std::fs::read_dir(format!("{}/../../{folder}", env!("CARGO_MANIFEST_DIR"))).unwrap();
        for entry in list("scenarios").chain(list("scenarios/promises")) {
            let path = entry.unwrap().path();
            // The simulator keeps its scenarios here too, and some need an instance that is made for the run.
            let text = std::fs::read_to_string(&path).unwrap_or_default();
            if text.contains("# gridwise lab") && !text.contains("file =") {
                Scenario::read(&path, 1).unwrap();
            }
        }
    }

    #[test]
    fn a_batch_spans_its_range_of_sizes() {
        let batch =
            read("[[jobs]]\nname = 'q'\ncount = 3\nsynthetic = { nodes = 10001, fewest_nodes = 101 }")
                .unwrap();
        let mut sizes: Vec<_> = batch.iter().map(|one| one.job.file.split(' ').nth(1).unwrap()).collect();
        sizes.sort_by_key(|size| size.len());
        assert_eq!(sizes, ["nodes=101", "nodes=1005", "nodes=10001"]);
    }

    #[test]
    fn mistakes_are_named_before_anything_runs() {
        for (text, complaint) in [
            ("[[faults]]\nsteps = ['explode']", "explode"),
            ("[[faults]]\nsteps = ['cut a d']", "no site d"),
            ("[[faults]]\nsteps = ['pick peer 9']", "no peer 9"),
            ("[[faults]]\nsteps = ['until ended']", "no job"),
            ("[[faults]]\nsteps = ['wait -1']", "negative"),
            ("[[jobs]]\nname = 'x'", "either"),
            ("[[jobs]]\nname = 'x'\nfile = 'missing.stp'", "missing.stp"),
            ("[fleet]\nsites = 0", "sites"),
            ("[links]\nloss_percent = -5", "percent"),
        ] {
            let error = format!("{:#}", read(text).err().unwrap());
            assert!(error.contains(complaint), "{error}");
        }
    }
}
