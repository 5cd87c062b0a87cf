//! A scenario file: a fleet, its links, jobs, clients and faults. The lab plays it on real processes, and the
//! simulator on virtual ones. `crates/lab/README.md` describes the format.

mod delay;
mod expected_failure;
mod fleet;
mod jobs;
mod simulator;
mod step;
mod sweep;

pub use delay::{Delay, parse_seconds};
pub use expected_failure::ExpectedFailure;
pub use fleet::{Layout, Memory, Shape, site_name};
pub use jobs::{Options, Submission};
pub use simulator::Simulator;
pub use step::{Action, Choice, Group, Role, Step, Symptom};

use anyhow::{Context, Result, ensure};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;
use serde::Deserialize;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

#[derive(Clone, Debug, Deserialize)]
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
    pub memory: Memory,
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
    pub expected_failure: Option<ExpectedFailure>,
    #[serde(default)]
    pub simulator: Simulator,
    /// Where the jobs' files are looked for.
    #[serde(skip)]
    folder: PathBuf,
}

#[derive(Clone, Debug, Deserialize)]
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
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    #[serde(default)]
    pub at: Delay,
    /// Play it this often, once at a random moment in each period of `every`. Plays are dropped once the jobs end.
    pub times: Option<u16>,
    #[serde(default)]
    pub every: Delay,
    /// In place of `every`: the periods share the time that the jobs would take if no worker ever idled.
    #[serde(default)]
    pub throughout: bool,
    pub steps: Vec<Step>,
}

/// One time that a script is played.
pub struct Play<'a> {
    pub at: Duration,
    pub fault: &'a Fault,
    /// For its victims.
    pub random: Pcg64,
}

impl Scenario {
    /// Also returns its jobs, in the order of their times. `seed` makes the synthetic trees.
    pub fn read(path: &Path, seed: u64) -> Result<(Self, Vec<Submission>)> {
        let read = || {
            let folder = path.parent().unwrap_or(path).into();
            let scenario = Self { folder, ..Self::parse(&std::fs::read_to_string(path)?)? };
            let submissions = scenario.submissions(seed)?;
            anyhow::Ok((scenario, submissions))
        };
        read().with_context(|| path.display().to_string())
    }

    /// It is checked once its jobs are known, by [`Self::submissions`].
    pub fn parse(text: &str) -> Result<Self> {
        Ok(toml::from_str(text)?)
    }

    pub fn submissions(&self, seed: u64) -> Result<Vec<Submission>> {
        let submissions = jobs::submissions(&self.jobs, &self.folder, seed)?;
        self.check(&submissions)?;
        Ok(submissions)
    }

    pub fn steps(&self) -> impl Iterator<Item = &Step> {
        self.faults.iter().flat_map(|fault| &fault.steps)
    }

    /// In the order of their times. `work` is how long the jobs take on one core.
    pub fn plays(&self, work: Duration, seed: u64) -> Vec<Play<'_>> {
        let (mut random, mut plays) = (Pcg64::seed_from_u64(!seed), Vec::new());
        let length = work / (self.fleet.peers() * self.fleet.threads) as u32;
        for fault in &self.faults {
            let times = fault.times.unwrap_or(1);
            for period in 0..times {
                let every = if fault.throughout { length / times.into() } else { fault.every.0 };
                let at = fault.at.0 + every.mul_f64(f64::from(period) + random.random::<f64>());
                plays.push(Play { at, fault, random: Pcg64::from_rng(&mut random) });
            }
        }
        plays.sort_by_key(|play| play.at);
        plays
    }

    fn check(&self, submissions: &[Submission]) -> Result<()> {
        self.fleet.check()?;
        self.memory.check(&self.fleet)?;
        self.simulator.check()?;
        self.expected_failure.as_ref().map_or(Ok(()), ExpectedFailure::check)?;
        ensure!((0.0..100.0).contains(&self.links.loss_percent), "a link loses from 0 to under 100 percent");
        ensure!((1..=256).contains(&self.clients.count), "a scenario has 1 to 256 clients");
        ensure!(
            (0.0..=1000.0).contains(&self.clients.load_jobs_per_second),
            "the load is 0 to 1,000 jobs a second"
        );
        for submission in submissions {
            ensure!(submission.via < self.fleet.peers(), "there is no peer {}", submission.via);
        }
        let names: Vec<_> = submissions.iter().map(|submission| submission.name.as_str()).collect();
        self.steps().try_for_each(|step| step.check(&self.fleet, &names))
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
            // Some need an instance that is made for the run.
            let text = std::fs::read_to_string(&path).unwrap_or_default();
            if path.is_file() && !text.contains("file =") {
                Scenario::read(&path, 1).unwrap();
            }
            if let Some(ExpectedFailure { page, .. }) =
                Scenario::parse(&text).ok().and_then(|it| it.expected_failure)
            {
                assert!(Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(&page).is_file(), "{page}");
            }
        }
    }

    #[test]
    fn a_batch_spans_its_range_of_sizes() {
        let batch =
            read("[[jobs]]\nname = 'q'\ncount = 3\nsynthetic = { nodes = 10001, fewest_nodes = 101 }")
                .unwrap();
        let mut sizes: Vec<_> = batch.iter().map(|one| one.file.split(' ').nth(1).unwrap()).collect();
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
            ("[expected_failure]\npage = 'x.md'\nshows_as = ['']", "shows_as"),
            ("[memory]\n'site d' = 128", "site d"),
            ("[links]\nloss_percent = -5", "percent"),
        ] {
            let error = format!("{:#}", read(text).err().unwrap());
            assert!(error.contains(complaint), "{error}");
        }
    }
}

#[test]
fn imports_go_one_way() {
    layering::assert_no_circles(env!("CARGO_MANIFEST_DIR"));
}
