//! The steps of a fault script, each a short sentence such as `pick 2 of site b` or `until ended`.

use crate::fleet::{Layout, site_name};
use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use std::time::Duration;

/// Without a name, a step means the scenario's first job.
type JobName = Option<String>;

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(try_from = "String")]
pub enum Step {
    Wait(Duration),
    /// Waits until some client sees the moment of this name.
    Until(String, JobName),
    /// Fails the scenario if the job's search is over, since the faults before this step would have tested little.
    ExpectRunning(JobName),
    /// Fails the scenario unless new clients are shown the job in time, at peers of every site that runs.
    ExpectReadable(JobName),
    /// The same without the tree's edges, which a peer that is too small for the job cannot list.
    ExpectStatus(JobName),
    /// Fails the scenario unless a new job is acknowledged in time.
    ExpectAccepting,
    /// Fails the scenario unless the picked peers fail `/readyz` in time.
    ExpectUnready,
    /// Fails the scenario unless every peer that is well says in time that so many more keepers may die.
    ExpectMargin(u64),
    /// Waits until every running peer passes `/readyz`.
    UntilReady,
    /// Runs `gridwise recover`, and fails the scenario unless it was needed.
    Recover,
    /// Replaces the picked peers.
    Pick(Choice),
    Add(Choice),
    Except(Choice),
    /// Acts on the picked peers.
    Act(Action),
    /// From now on the clients call only the picked peers.
    ConfineClients,
    /// One-way links, by their sites.
    Cut(Vec<(usize, usize)>),
    /// Mends the links that this script has cut.
    Heal,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Kill,
    Stop,
    Start,
    Pause,
    Resume,
    Wipe,
    BackUp,
    Restore,
    /// `None` is the cure.
    Sicken(Option<Symptom>),
    Move,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Choice {
    /// Draw this many running peers at random, and not the whole group.
    pub count: Option<usize>,
    pub group: Group,
}

/// Only `Peer` and `Spares` name spare machines that never ran.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Group {
    All,
    Site(usize),
    Peer(usize),
    Spares(usize),
    /// In one site, or in all.
    Role(Role, Option<usize>),
    /// The peer whose answer ended the last `until`.
    Witness,
    WitnessSite,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Role {
    Gateway,
    Relay,
    Leaf,
    /// Of those, only the ones that are well.
    Keeper,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Symptom {
    Panics,
    /// Until the process ends.
    NoThreads,
    /// An allocation fails in every task, and that aborts the process.
    NoMemory,
    /// Its syncs return only once it is cured.
    HungDisk,
    /// Each of its syncs takes half a second, as on a disk that is saturated.
    SlowDisk,
    /// It reaches others, and nothing that they send reaches it, as with a wrong `--advertise`.
    Unreachable,
}

impl TryFrom<String> for Step {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        Self::parse(&text.split_whitespace().collect::<Vec<_>>())
            .map_err(|error| format!("`{text}`: {error:#}"))
    }
}

impl Step {
    fn parse(words: &[&str]) -> Result<Self> {
        let job = |rest: &[&str]| (!rest.is_empty()).then(|| rest.join(" "));
        Ok(match *words {
            ["wait", seconds] => Self::Wait(crate::delay::parse_seconds(seconds)?),
            ["until", "ready"] => Self::UntilReady,
            ["until", name, ref rest @ ..] => Self::Until(name.into(), job(rest)),
            ["expect", "running", ref rest @ ..] => Self::ExpectRunning(job(rest)),
            ["expect", "readable", ref rest @ ..] => Self::ExpectReadable(job(rest)),
            ["expect", "status", ref rest @ ..] => Self::ExpectStatus(job(rest)),
            ["expect", "accepting"] => Self::ExpectAccepting,
            ["expect", "unready"] => Self::ExpectUnready,
            ["expect", "margin", count] => Self::ExpectMargin(count.parse()?),
            ["recover"] => Self::Recover,
            ["pick", ref rest @ ..] => Self::Pick(choice(rest)?),
            ["add", ref rest @ ..] => Self::Add(choice(rest)?),
            ["except", ref rest @ ..] => Self::Except(choice(rest)?),
            ["kill"] => Self::Act(Action::Kill),
            ["stop"] => Self::Act(Action::Stop),
            ["start"] => Self::Act(Action::Start),
            ["pause"] => Self::Act(Action::Pause),
            ["resume"] => Self::Act(Action::Resume),
            ["wipe"] => Self::Act(Action::Wipe),
            ["back", "up"] => Self::Act(Action::BackUp),
            ["restore"] => Self::Act(Action::Restore),
            ["sicken", "panics"] => Self::Act(Action::Sicken(Some(Symptom::Panics))),
            ["sicken", "threads"] => Self::Act(Action::Sicken(Some(Symptom::NoThreads))),
            ["sicken", "memory"] => Self::Act(Action::Sicken(Some(Symptom::NoMemory))),
            ["sicken", "disk"] => Self::Act(Action::Sicken(Some(Symptom::HungDisk))),
            ["sicken", "syncs"] => Self::Act(Action::Sicken(Some(Symptom::SlowDisk))),
            ["sicken", "reach"] => Self::Act(Action::Sicken(Some(Symptom::Unreachable))),
            ["cure"] => Self::Act(Action::Sicken(None)),
            ["move"] => Self::Act(Action::Move),
            ["cut", from, "to", to] => Self::Cut(vec![(site(from)?, site(to)?)]),
            ["cut", one, other] => Self::Cut(vec![(site(one)?, site(other)?), (site(other)?, site(one)?)]),
            ["confine", "clients"] => Self::ConfineClients,
            ["heal"] => Self::Heal,
            _ => bail!("not a step (crates/lab/README.md lists them)"),
        })
    }

    /// Whether all that it names exists.
    pub(super) fn check(&self, layout: &Layout, jobs: &[&str]) -> Result<()> {
        let has_site = |site: usize| {
            ensure!(site < layout.sites, "there is no site {}", site_name(site));
            Ok(())
        };
        match self {
            Self::Until(_, job)
            | Self::ExpectRunning(job)
            | Self::ExpectReadable(job)
            | Self::ExpectStatus(job) => {
                let name = job.as_deref().or(jobs.first().copied()).unwrap_or("to wait for");
                ensure!(jobs.contains(&name), "there is no job {name}");
            }
            Self::Pick(choice) | Self::Add(choice) | Self::Except(choice) => match choice.group {
                Group::Site(site) | Group::Spares(site) | Group::Role(_, Some(site)) => has_site(site)?,
                Group::Peer(peer) => ensure!(peer < layout.machines(), "there is no peer {peer}"),
                Group::All | Group::Role(_, None) | Group::Witness | Group::WitnessSite => {}
            },
            Self::Cut(links) => links.iter().try_for_each(|&(from, to)| {
                ensure!(from != to, "a link joins two different sites");
                has_site(from.max(to))
            })?,
            Self::Wait(_)
            | Self::Act(_)
            | Self::ConfineClients
            | Self::Heal
            | Self::Recover
            | Self::ExpectAccepting
            | Self::ExpectUnready
            | Self::ExpectMargin(_)
            | Self::UntilReady => {}
        }
        Ok(())
    }
}

fn choice(words: &[&str]) -> Result<Choice> {
    let (count, words) = match *words {
        [count, "of", ref rest @ ..] => (Some(count.parse()?), rest),
        _ => (None, words),
    };
    let group = match *words {
        ["all"] => Group::All,
        ["site", name] => Group::Site(site(name)?),
        ["peer", number] => Group::Peer(number.parse()?),
        ["spares", "in", name] => Group::Spares(site(name)?),
        ["witness"] => Group::Witness,
        ["witness's", "site"] => Group::WitnessSite,
        [name] => Group::Role(role(name)?, None),
        [name, "in", place] => Group::Role(role(name)?, Some(site(place)?)),
        _ => bail!("not a group of peers"),
    };
    Ok(Choice { count, group })
}

fn role(name: &str) -> Result<Role> {
    Ok(match name {
        "gateways" => Role::Gateway,
        "relays" => Role::Relay,
        "leaves" => Role::Leaf,
        "keepers" => Role::Keeper,
        _ => bail!("not a group of peers"),
    })
}

fn site(name: &str) -> Result<usize> {
    (0..26).find(|&site| site_name(site) == name).context("sites are named a, b, c and so on")
}
