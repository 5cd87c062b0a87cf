//! Subtrees that this peer has claimed and no worker is searching.

use crate::base::message::Subtree;
use crate::base::outbox::Outbox;
use crate::base::tuning::MOST_QUEUED;
use crate::truth::Job;
use crate::{Digest, JobId};
use search::Trie;
use std::collections::BTreeMap;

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
        if job.is_running() && job.hints.claims(subtree.part).is_some() && self.len_of(job.id) < MOST_QUEUED {
            job.hints.claim(&subtree, generation, out);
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
            match break_up(job, &subtree, out) {
                None => return Some((subtree, generation)),
                Some(pieces) => pieces.into_iter().for_each(|piece| self.push(job, piece, generation, out)),
            }
        }
    }

    /// Renews the claims, and lets go of whatever is finished or in other hands.
    pub fn renew(&mut self, job: &mut Job, out: &Outbox) {
        self.drop_if_stale(job);
        let Some(Backlog { subtrees, .. }) = self.jobs.remove(&job.id) else { return };
        let mut subtrees: Vec<_> = subtrees.into_iter().collect();
        while let Some((subtree, generation)) = subtrees.pop() {
            if is_contested(job, &subtree, out) {
                subtrees.extend(
                    break_up(job, &subtree, out).into_iter().flatten().map(|piece| (piece, generation)),
                );
            } else {
                self.push(job, subtree, generation, out);
            }
        }
    }

    pub fn move_to(&mut self, other: &mut Self, job: &mut Job, out: &Outbox) {
        self.drop_if_stale(job);
        for (subtree, generation) in self.jobs.remove(&job.id).unwrap_or_default().subtrees {
            other.push(job, subtree, generation, out);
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
    let Some((trie, claims)) = job.trie(*part).zip(job.hints.claims(*part)) else { return true };
    trie.wanted(code).is_none() || claims.rivals(code, trie, out).next().is_some()
}

/// `None` if the subtree is an open leaf that nobody else holds. Otherwise its children that may have work left.
///
/// Going down one level at a time keeps the queue short, however much of the tree was rescued.
fn break_up(job: &Job, Subtree { part, code }: &Subtree, out: &Outbox) -> Option<Vec<Subtree>> {
    let Some((trie, claims)) = job.trie(*part).zip(job.hints.claims(*part)) else { return Some(Vec::new()) };
    let (node, rival) = (trie.wanted(code), claims.rivals(code, trie, out).next());
    match node.and_then(Trie::split) {
        None if node.is_some() && rival.is_none() => None,
        Some(split) if rival != Some(code) => {
            let open = split.branches().filter(|(_, child)| !child.is_finished());
            Some(
                open.map(|(decision, _)| Subtree { part: *part, code: [code, &[decision][..]].concat() })
                    .collect(),
            )
        }
        _ => Some(Vec::new()),
    }
}
