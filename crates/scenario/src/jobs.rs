//! Turns a scenario's `[[jobs]]` into files to submit.

use crate::delay::Delay;
use anyhow::{Context, Result, bail, ensure};
use local::Outcome;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;
use search::synthetic::Synthetic;
use serde::Deserialize;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

#[derive(Clone, Debug, Deserialize)]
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
#[derive(Clone, Debug, Default, Deserialize)]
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
    tiles: u64,
    rounds: u64,
    tile_us: u64,
    widest: u64,
    flips: u64,
    /// Pads the file so that it cannot be compressed below this size.
    ballast_bytes: u32,
    /// Pads it with so many short lines. With four million a fleet takes it for large.
    ballast_lines: u32,
}

pub struct Submission {
    pub name: String,
    pub at: Duration,
    pub via: usize,
    pub file: String,
    /// After rounding, if the job is rounded.
    pub optimum: Option<u64>,
    pub options: Options,
    stated_seconds: Option<f64>,
}

#[derive(Debug, Default, PartialEq)]
pub struct Options {
    pub priority: i8,
    pub without: Option<String>,
    pub time_limit: Option<f64>,
    pub gap: Option<f64>,
    pub is_rounded: bool,
    pub is_certified: bool,
}

impl Submission {
    /// How long one core takes, where that is known.
    pub fn one_core_seconds(&self) -> Option<f64> {
        self.stated_seconds.or_else(|| paced_seconds(&self.file))
    }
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
            ensure!(submissions.iter().all(|other| other.name != name), "two jobs are named {name}");
            let file = group.file(folder, rank, &mut random).with_context(|| format!("job {name}"))?;
            let &Jobs { at, via, optimum, priority, time_limit, gap, rounded, certify, .. } = group;
            let file = if rounded { with_decimals(&file, &mut random) } else { file };
            let (without, stated_seconds) = (group.without.clone(), group.one_core_seconds);
            let options =
                Options { priority, without, time_limit, gap, is_rounded: rounded, is_certified: certify };
            submissions.push(Submission { name, at: at.0, via, file, optimum, options, stated_seconds });
        }
    }
    submissions.sort_by_key(|submission| submission.at);
    Ok(submissions)
}

/// A tree that prunes is searched once without its pace, to count one core's nodes.
fn paced_seconds(file: &str) -> Option<f64> {
    let tree = Synthetic::parse(file.as_bytes()).ok().filter(|tree| tree.pace_us > 0)?;
    let unpaced = || local::solve(Arc::new(Synthetic { pace_us: 0, tiles: 0, ..tree }), &Default::default());
    let nodes = match tree.is_pruned().then(unpaced) {
        None => tree.nodes,
        Some(Ok(Outcome::Optimal { nodes, .. })) => nodes,
        Some(_) => return None,
    };
    Some((nodes as f64 * tree.pace_us as f64 + (tree.tiles * tree.rounds.max(1) * tree.tile_us) as f64) / 1e6)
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

    pub fn set_nodes(&mut self, nodes: u64) {
        self.synthetic.iter_mut().for_each(|tree| tree.nodes = nodes);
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
            tiles: self.tiles,
            rounds: self.rounds,
            tile_us: self.tile_us,
            input_bytes: 0,
            output_bytes: 0,
            widest: self.widest,
            flips: self.flips,
        };
        let mut file = tree.to_string();
        Synthetic::parse(file.as_bytes())?;
        // A history holds its files as text, and a printable character carries 6.5 bits.
        let characters = u64::from(self.ballast_bytes) * 16 / 13;
        file.extend((0..characters).map(|_| random.random_range('!'..='~')));
        let letter = |at| if at % 4 == 0 { '\n' } else { random.random_range('a'..='z') };
        file.extend((0..4 * u64::from(self.ballast_lines)).map(letter));
        Ok(file)
    }
}
