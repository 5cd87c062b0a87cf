//! A stopped job stays stopped (rule 7). Resuming it makes another job, its successor, whose id every peer can
//! derive, so that there is never more than one.
//!
//! Each peer that knows both hands its own copy of the tree, the file and the progress from one to the other.
//! Nothing of that is sent, and what reaches the stopped job late still reaches its successor.

use super::kept::Progress;
use super::{Job, Jobs};
use crate::base::message::KeptOffer;
use crate::base::outbox::Outbox;
use crate::base::verdict::Verdict;
use crate::{Effect, JobId};

/// What a stopped job's successor has been given.
#[derive(Default)]
pub struct Handover {
    /// With whether the successor was running, since one that stops may not have opened the plan yet.
    last: Option<(KeptOffer, bool)>,
}

impl Jobs {
    /// For a job that has just been heard of. It must have its predecessor's tree before it can vote: both have the
    /// same keepers, so then no quorum can show it worse than one has shown the predecessor.
    pub(crate) fn follow_predecessor(&self, job: &mut Job, out: &mut Outbox) {
        if let Some(predecessor) = job.predecessor().and_then(|id| self.all.get(&id)) {
            job.take_verdict(predecessor, out);
        }
    }

    /// Hands on what the job's successor lacks, and releases what nobody can use any more.
    /// Returns the successor if it got anything.
    pub(crate) fn hand_over(&mut self, id: JobId, is_leaf: bool, out: &mut Outbox) -> Option<JobId> {
        let next = self.all.get(&id).filter(|job| !job.is_running())?.successor();
        let mut successor = next.and_then(|next| self.all.remove(&next));
        let job = self.all.get_mut(&id)?;
        let got_any = successor.as_mut().is_some_and(|successor| job.give_to(successor, is_leaf, out));
        job.release_if_useless(successor.as_ref(), out);
        self.all.extend(successor.map(|successor| (successor.id, successor)));
        next.filter(|_| got_any)
    }
}

impl Job {
    pub fn predecessor(&self) -> Option<JobId> {
        self.spec.options.predecessors().next_back()
    }

    fn successor(&self) -> Option<JobId> {
        self.spec.options.next_in_line(self.id).map(|lineage| lineage.id())
    }

    /// Both have the same file, so what this peer has verified for one holds for the other.
    fn take_verdict(&mut self, predecessor: &Self, out: &mut Outbox) {
        let (mine, theirs) = (self.verdict.mark(), predecessor.verdict.mark());
        if mine.is_unbeatable() || theirs.is_forgotten() {
            return;
        }
        if theirs.is_cheaper_than(mine) {
            self.verdict.merge_unread(&Verdict { end: None, ..predecessor.verdict.clone() });
        }
        let bound = predecessor.verdict.end.as_ref().map_or(0, |end| end.lower_bound);
        self.presolve_bound = self.presolve_bound.max(bound);
        if theirs.is_final() {
            self.merge(&predecessor.verdict, out);
        }
    }

    /// Returns whether there was anything to give.
    fn give_to(&mut self, successor: &mut Self, is_leaf: bool, out: &mut Outbox) -> bool {
        let before = successor.verdict.mark();
        successor.take_verdict(self, out);
        let mut gave = successor.verdict.mark() != before;
        if !successor.file.is_held() && self.file.is_held() && !successor.verdict.mark().is_forgotten() {
            self.file.need_bytes(out);
            successor.file.bytes.clone_from(&self.file.bytes);
            gave |= successor.file.is_held();
        }
        let due = self.kept.offer().map(|offer| (offer, successor.is_running()));
        if due.is_some() && due != self.handover.last && !successor.kept.is_released() && self.kept.load(out)
        {
            self.handover.last = due;
            self.kept
                .progress()
                .into_iter()
                .for_each(|progress| successor.inherit(progress.clone(), is_leaf, out));
            gave = true;
        }
        gave
    }

    fn inherit(&mut self, Progress { ledgers, plan }: Progress, is_leaf: bool, out: &Outbox) {
        if !self.is_running() {
            self.kept.keep(Progress { ledgers, plan }, out);
        } else if is_leaf {
            // A leaf reports all that it holds with every beat, so it holds only its own paths.
            self.take_up(ledgers.without_codes(), plan, out);
        } else {
            self.take_up(ledgers, plan, out);
        }
    }

    /// A forgotten job's progress stays until its successor has had time to store it, and its proof fragments
    /// until the last of the line is forgotten too.
    fn release_if_useless(&mut self, successor: Option<&Self>, out: &mut Outbox) {
        let mark = self.verdict.mark();
        let is_awaited = mark.is_forgotten() && successor.is_some() && !self.kept.is_at_rest();
        if successor.is_some_and(|successor| successor.kept.is_released()) || (mark.is_final() && !is_awaited)
        {
            self.kept.release();
        }
        if mark.is_forgotten() && successor.is_none() && self.disk.discard_proof_once() {
            self.spec
                .options
                .predecessors()
                .chain([self.id])
                .for_each(|job| out.emit(Effect::DiscardProof(job)));
        }
    }
}
