//! A stopped job stays stopped (rule 7). Resuming it makes another job, its successor, whose id every peer can
//! derive, so that there is never more than one.
//!
//! Each peer that knows both hands its own copy of the tree, the priority, the file and the progress from one to the
//! other. Nothing of that is sent, and what reaches the stopped job late still reaches its successor.

use super::Job;
use super::kept::Progress;
use crate::JobId;
use crate::base::message::KeptOffer;
use crate::base::outbox::Outbox;
use std::collections::BTreeMap;

/// What each stopped job's successor has been given, with whether it was running then. One that stops may not have
/// opened the plan yet.
#[derive(Default)]
pub struct Inheritances(BTreeMap<JobId, (KeptOffer, bool)>);

impl Inheritances {
    /// Hands on what the successor lacks. Returns whether there was anything.
    pub fn hand_on(&mut self, job: &mut Job, successor: &mut Job, is_leaf: bool, out: &mut Outbox) -> bool {
        let before = successor.verdict().mark();
        successor.take_verdict(job, out);
        let mut gave = successor.verdict().mark() != before;
        gave |= successor.merge_priority(job.priority_change());
        // Old disks can set a stopped job running again. Its trees are good, but its progress is its own again.
        if job.is_running() {
            return gave;
        }
        if !successor.file.is_held() && job.file.is_held() && !successor.verdict().mark().is_forgotten() {
            job.file.need_bytes(out);
            job.file.bytes().into_iter().for_each(|bytes| successor.file.receive(bytes.clone()));
            gave |= successor.file.is_held();
        }
        if let Some(due) = job.kept.offer().map(|offer| (offer, successor.is_running()))
            && self.0.get(&job.id) != Some(&due)
            && !successor.kept.is_released()
            && job.kept.load(out)
        {
            self.0.insert(job.id, due);
            job.kept
                .progress()
                .into_iter()
                .for_each(|progress| inherit(successor, progress.clone(), is_leaf, out));
            gave = true;
        }
        gave
    }
}

fn inherit(job: &mut Job, Progress { ledgers, plan }: Progress, is_leaf: bool, out: &Outbox) {
    if job.is_running() {
        // A leaf reports all that it holds with every beat, so it holds only its own paths.
        let ledgers = if is_leaf { ledgers.without_codes() } else { ledgers };
        job.plans.take_up(ledgers, plan, &job.fit, out);
    } else {
        job.kept.keep(Progress { ledgers, plan }, out);
    }
}

/// A forgotten job's progress stays until its successor has had time to store it, and its proof fragments
/// until the last of the line is forgotten too.
pub fn release_if_useless(job: &mut Job, successor: Option<&Job>, out: &mut Outbox) {
    let mark = job.verdict().mark();
    let is_awaited = mark.is_forgotten() && successor.is_some() && !job.kept.is_at_rest();
    if successor.is_some_and(|successor| successor.kept.is_released()) || (mark.is_final() && !is_awaited) {
        job.kept.release();
    }
    if mark.is_forgotten() && successor.is_none() {
        job.discard_proofs(out);
    }
}
