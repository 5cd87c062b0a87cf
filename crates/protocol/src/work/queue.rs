//! Subtrees that this peer has claimed and no worker is searching.

use crate::job::Job;
use crate::outbox::Outbox;
use crate::{Digest, JobId};
use search::Code;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Anything more is dropped, and so becomes an orphan.
const MOST_QUEUED: usize = 50_000;

/// A unit of work. With no part it is the presolve, a task like any other.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Subtree {
    pub part: Option<u32>,
    pub code: Code,
}

/// One job's subtrees, each with the generation of its claim.
#[derive(Default)]
struct Backlog {
    plan: Option<Digest>,
    subtrees: BTreeMap<Subtree, u32>,
}

#[derive(Default)]
pub struct Queue {
    jobs: BTreeMap<JobId, Backlog>,
}

#[derive(Clone, Copy)]
pub enum End {
    /// For this peer's own workers, which leaves the large subtrees for thieves.
    Deepest,
    Shallowest,
}

impl Queue {
    pub fn len(&self) -> usize {
        self.jobs.values().map(|backlog| backlog.subtrees.len()).sum()
    }

    pub fn len_of(&self, job: JobId) -> usize {
        self.jobs.get(&job).map_or(0, |backlog| backlog.subtrees.len())
    }

    pub fn jobs(&self) -> impl Iterator<Item = JobId> {
        self.jobs.iter().filter(|(_, backlog)| !backlog.subtrees.is_empty()).map(|(&job, _)| job)
    }

    pub fn push(&mut self, job: &mut Job, subtree: Subtree, generation: u32, out: &Outbox) {
        self.drop_if_stale(job);
        if job.is_running() && job.claims(subtree.part).is_some() && self.len_of(job.id) < MOST_QUEUED {
            job.claim(&subtree, generation, out);
            let backlog =
                self.jobs.entry(job.id).or_insert_with(|| Backlog { plan: job.plan(), ..Backlog::default() });
            let known = backlog.subtrees.entry(subtree).or_default();
            *known = generation.max(*known);
        }
    }

    /// Takes an open leaf of the ledger, so that work resumed under a recorded split follows it (rule 1).
    pub fn pop(&mut self, job: &mut Job, end: End, out: &Outbox) -> Option<(Subtree, u32)> {
        self.drop_if_stale(job);
        loop {
            let subtrees = &mut self.jobs.get_mut(&job.id)?.subtrees;
            let chosen = match end {
                End::Deepest => subtrees.keys().max_by_key(|subtree| subtree.code.len()),
                End::Shallowest => subtrees.keys().min_by_key(|subtree| subtree.code.len()),
            };
            let (subtree, generation) = subtrees.remove_entry(&chosen?.clone())?;
            let leaves = open_leaves(job, &subtree, out);
            if leaves.first() == Some(&subtree) {
                return Some((subtree, generation));
            }
            leaves.into_iter().for_each(|leaf| self.push(job, leaf, generation, out));
        }
    }

    /// Renews the claims, and lets go of whatever is finished or in other hands.
    pub fn renew(&mut self, job: &mut Job, out: &Outbox) {
        self.drop_if_stale(job);
        let Some(Backlog { subtrees, .. }) = self.jobs.remove(&job.id) else { return };
        for (subtree, generation) in subtrees {
            if is_contested(job, &subtree, out) {
                open_leaves(job, &subtree, out)
                    .into_iter()
                    .for_each(|leaf| self.push(job, leaf, generation, out));
            } else {
                self.push(job, subtree, generation, out);
            }
        }
    }

    pub fn retain_jobs(&mut self, keep: impl Fn(JobId, Option<Digest>) -> bool) {
        self.jobs.retain(|&job, backlog| !backlog.subtrees.is_empty() && keep(job, backlog.plan));
    }

    fn drop_if_stale(&mut self, job: &Job) {
        if self.jobs.get(&job.id).is_some_and(|backlog| backlog.plan != job.plan()) {
            self.jobs.remove(&job.id);
        }
    }
}

/// Whether the subtree is no longer wanted, or another peer is working in it.
pub fn is_contested(job: &Job, Subtree { part, code }: &Subtree, out: &Outbox) -> bool {
    let Some((trie, claims)) = job.trie(*part).zip(job.claims(*part)) else { return true };
    trie.wanted(code).is_none() || claims.rivals(code, trie, out).next().is_some()
}

/// The ledger's open leaves in the subtree, less those that other peers are working on.
fn open_leaves(job: &Job, Subtree { part, code }: &Subtree, out: &Outbox) -> Vec<Subtree> {
    let Some((trie, claims)) = job.trie(*part).zip(job.claims(*part)) else { return Vec::new() };
    let rivals: Vec<&Code> = claims.rivals(code, trie, out).collect();
    let is_free =
        |leaf: &Code| !rivals.iter().any(|rival| leaf.starts_with(rival) || rival.starts_with(leaf));
    trie.frontier(code).into_iter().filter(is_free).map(|code| Subtree { part: *part, code }).collect()
}
