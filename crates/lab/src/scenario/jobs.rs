//! Turns a scenario's `[[jobs]]` into files to submit.

use super::Delay;
use anyhow::{Context, Result, bail, ensure};
use history::{Job, Optimum};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;
use search::local::{self, Outcome};
use search::synthetic::Synthetic;
use serde::Deserialize;
use std::path::{Path, PathBuf};
use std::time::Duration;

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Jobs {
    name: String,
    /// Makes it a batch, named `name-1`, `name-2` and so on.
    count: Option<u16>,
    #[serde(default)]
    at: Delay,
    #[serde(default)]
    priority: i8,
    /// Techniques to switch off, with commas.
    without: Option<String>,
    /// In seconds.
    time_limit: Option<f64>,
    gap: Option<f64>,
    /// Gives each whole cost of the file random decimals, and asks the fleet to round them away.
    #[serde(default)]
    rounded: bool,
    /// Its certificate is collected and checked once the faults are over.
    #[serde(default)]
    certify: bool,
    /// The peer that is tried first.
    #[serde(default)]
    via: usize,
    /// Relative to the scenario.
    file: Option<PathBuf>,
    synthetic: Option<Tree>,
    optimum: Option<u64>,
    /// Of `gridwise solve --threads 1`. A paced tree's is worked out.
    one_core_seconds: Option<f64>,
}

/// The fields of [`Synthetic`], and two more.
#[derive(Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Tree {
    nodes: u64,
    /// A batch's sizes fall in equal ratios from `nodes` to this.
    fewest_nodes: Option<u64>,
    pace_us: u64,
    improvements: u64,
    lures: u64,
    prunes: u64,
    lean: u64,
    solution_bytes: u64,
    plan_bytes: u64,
    /// Pads the file so that it cannot be compressed below this size.
    ballast_bytes: u32,
}

pub struct Submission {
    pub at: Duration,
    pub via: usize,
    pub job: Job,
    pub is_certified: bool,
    pub one_core_seconds: Option<f64>,
}

pub fn submissions(groups: &[Jobs], folder: &Path, seed: u64) -> Result<Vec<Submission>> {
    let mut random = Pcg64::seed_from_u64(seed);
    let mut submissions: Vec<Submission> = Vec::new();
    for group in groups {
        let count = group.count.unwrap_or(1);
        let mut ranks: Vec<_> =
            (0..count).map(|rank| f64::from(rank) / f64::from(count.max(2) - 1)).collect();
        ranks.shuffle(&mut random);
        for (index, rank) in ranks.into_iter().enumerate() {
            let name = group.count.map_or(group.name.clone(), |_| format!("{}-{}", group.name, index + 1));
            ensure!(submissions.iter().all(|other| other.job.name != name), "two jobs are named {name}");
            let file = group.file(folder, rank, &mut random).with_context(|| format!("job {name}"))?;
            let mut job = Job::new(name, file, group.optimum());
            job.parameters.push(("priority".into(), group.priority.to_string()));
            job.parameters.extend(group.without.clone().map(|names| ("without".into(), names)));
            job.parameters.extend(group.time_limit.map(|limit| ("time_limit".into(), limit.to_string())));
            job.parameters.extend(group.gap.map(|gap| ("gap".into(), gap.to_string())));
            if group.rounded {
                job.file = with_decimals(&job.file, &mut random);
                (job.optimum, job.rounded_optimum) = (Optimum::Unknown, group.optimum.map(Into::into));
                job.parameters.push(("round".into(), "0".into()));
            }
            job.parameters.extend(group.certify.then(|| ("assurance".into(), "certify".into())));
            let one_core_seconds = group.one_core_seconds.or_else(|| paced_seconds(&job.file));
            submissions.push(Submission {
                at: group.at.0,
                via: group.via,
                job,
                is_certified: group.certify,
                one_core_seconds,
            });
        }
    }
    submissions.sort_by_key(|submission| submission.at);
    Ok(submissions)
}

/// A tree that prunes is searched once without its pace, to count one core's nodes.
fn paced_seconds(file: &str) -> Option<f64> {
    let tree = Synthetic::parse(file.as_bytes()).ok().filter(|tree| tree.pace_us > 0)?;
    let unpaced = || local::solve(&Synthetic { pace_us: 0, ..tree }, &Default::default(), |_| true);
    let nodes = match tree.is_pruned().then(unpaced) {
        None => tree.nodes,
        Some(Ok(Outcome::Optimal { nodes, .. })) => nodes,
        Some(_) => return None,
    };
    Some(nodes as f64 * tree.pace_us as f64 / 1e6)
}

fn with_decimals(file: &str, random: &mut Pcg64) -> String {
    let line = |line: &str| match line.starts_with("E ") {
        true => format!("{}.{:03}\n", line.trim_end(), random.random_range(0..1000)),
        false => format!("{line}\n"),
    };
    file.lines().map(line).collect()
}

impl Jobs {
    fn file(&self, folder: &Path, rank: f64, random: &mut Pcg64) -> Result<String> {
        match (&self.file, &self.synthetic) {
            (Some(file), None) => {
                std::fs::read_to_string(folder.join(file)).with_context(|| file.display().to_string())
            }
            (None, Some(tree)) => tree.file(rank, random),
            _ => bail!("give either `file` or `synthetic`"),
        }
    }

    /// The checker knows a synthetic tree's planted optimum by itself.
    fn optimum(&self) -> Optimum {
        self.optimum.map_or(Optimum::Unknown, |cost| Optimum::Cost(cost.into()))
    }
}

impl Tree {
    /// `rank` runs from 0, for a batch's largest tree, to 1.
    fn file(&self, rank: f64, random: &mut Pcg64) -> Result<String> {
        let &Self { nodes, pace_us, improvements, lures, prunes, lean, solution_bytes, plan_bytes, .. } =
            self;
        ensure!(nodes > 0, "a synthetic tree needs `nodes`");
        let shrink = |fewest: u64| (nodes as f64 * (fewest as f64 / nodes as f64).powf(rank)).round() as u64;
        let nodes = self.fewest_nodes.map_or(nodes, shrink) | 1;
        let tree = Synthetic {
            nodes,
            seed: random.random(),
            pace_us,
            improvements,
            lures,
            prunes,
            lean,
            solution_bytes,
            plan_bytes,
        };
        let mut file = tree.to_string();
        Synthetic::parse(file.as_bytes())?;
        // A history holds its files as text, and a printable character carries 6.5 bits.
        let characters = u64::from(self.ballast_bytes) * 16 / 13;
        file.extend((0..characters).map(|_| random.random_range('!'..='~')));
        Ok(file)
    }
}
