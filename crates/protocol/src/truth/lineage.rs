//! A stopped job stays stopped (rule 7). Resuming it makes another job, its successor, whose id every peer can
//! derive, so that there is never more than one.
//!
//! Each peer that knows both hands its own copy of the tree, the priority, the file and the progress from one to the
//! other. Nothing of that is sent, and what reaches the stopped job late still reaches its successor.

use super::checkpoints::Progress;
use super::{Job, Need, SavePoint};
use crate::JobId;
use crate::base::message::KeptOffer;
use crate::base::outbox::Outbox;
use std::collections::BTreeMap;

/// What each stopped job's successor has been given.
#[derive(Default)]
pub struct Inheritances(BTreeMap<JobId, Inheritance>);

struct Inheritance {
    offer: KeptOffer,
    was_running: bool,
    /// What the successor's disk must reach to hold it.
    point: SavePoint,
}

impl Inheritances {
    /// Hands on what the successor lacks. Returns whether there was anything.
    pub fn hand_on(&mut self, job: &mut Job, successor: &mut Job, is_leaf: bool, out: &mut Outbox) -> bool {
        let before = (successor.verdict().mark(), successor.tree.awaits_predecessor);
        successor.take_verdict(job, out);
        let mut gave = (successor.verdict().mark(), successor.tree.awaits_predecessor) != before;
        if successor.tree.awaits_predecessor {
            job.tree.need(Need::Now);
        }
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
        let can_hold = !successor.is_running() || successor.search().is_some() || successor.fit.holds_plans();
        // A successor that stops keeps only its own ledgers, which at a leaf have no codes.
        let given =
            self.0.get(&job.id).filter(|given| can_hold && given.was_running == successor.is_running());
        if let Some(offer) = job.kept.offer().filter(|&offer| given.is_none_or(|given| given.offer != offer))
            && can_hold
            && !successor.kept.is_released()
            && job.kept.load(out)
        {
            job.kept.progress().into_iter().for_each(|held| inherit(successor, held.clone(), is_leaf, out));
            let (was_running, point) = (successor.is_running(), successor.save_point(false));
            self.0.insert(job.id, Inheritance { offer, was_running, point });
            gave = true;
        }
        gave
    }

    /// A forgotten job's progress stays until its successor has stored it, and its proof fragments
    /// until the last of the line is forgotten too.
    pub fn release_if_useless(
        &mut self,
        job: &mut Job,
        successor: Option<&Job>,
        is_next_buried: bool,
        out: &mut Outbox,
    ) {
        let mark = job.verdict().mark();
        let is_useless = match successor {
            Some(successor) if successor.has_deleted_progress() => true,
            Some(successor) if mark.is_forgotten() => {
                job.kept.is_at_rest() && self.has_stored(job, successor)
            }
            _ => mark.is_final() || is_next_buried,
        };
        if is_useless {
            job.kept.release();
            self.0.remove(&job.id);
        }
        if mark.is_forgotten() && successor.is_none() && !is_next_buried {
            job.discard_proofs(out);
        }
    }

    fn has_stored(&self, job: &Job, successor: &Job) -> bool {
        let Some(offer) = job.kept.offer() else { return true };
        let given =
            self.0.get(&job.id).filter(|it| it.offer == offer && it.was_running == successor.is_running());
        given.is_some_and(|given| successor.has_saved(given.point) && successor.has_stored_plan(offer.plan))
    }
}

fn inherit(job: &mut Job, Progress { ledgers, plan }: Progress, is_leaf: bool, out: &Outbox) {
    if job.is_running() {
        // A leaf reports all that it holds with every beat, so it holds only its own paths.
        let ledgers = if is_leaf { ledgers.without_codes() } else { ledgers };
        job.plans.take_up(Progress { ledgers, plan });
    } else {
        job.kept.keep(Progress { ledgers, plan }, out);
    }
}
