//! No keeper reads a large job's tree, so its planner shows none until the deputy has verified it too (rule 2).
//!
//! While no deputy has the file parsed, a tree stands on its finder's word. To wait for one would stop a small fleet's answers.

use super::Pool;
use super::deputies::Unseconded;
use crate::base::message::{Body, Following, Patched, Tasks};
use crate::base::outbox::Outbox;
use crate::base::verdict::Verdict;
use crate::truth::{Job, Jobs};
use crate::{JobId, PeerId};
use search::Cost;

/// The planner's side.
impl Pool {
    /// Its own worker has verified it.
    pub(super) fn on_whole_tree(&mut self, tree: Verdict, job: &mut Job) {
        match self.deputies.verifier(job.id) {
            Some(_) => self.deputies.unseconded.entry(job.id).or_default().next = Some(tree),
            None => {
                self.do_without_seconding(job);
                job.found_whole(&tree);
            }
        }
    }

    pub(super) fn do_without_seconding(&mut self, job: &mut Job) {
        let Some(Unseconded { sent, next }) = self.deputies.unseconded.remove(&job.id) else { return };
        sent.map(|(tree, _)| tree).into_iter().chain(next).for_each(|tree| job.found_whole(&tree));
    }

    pub(super) fn have_trees_seconded(&mut self, jobs: &mut Jobs, out: &mut Outbox) {
        self.deputies.unseconded.retain(|&id, _| jobs.get(id).is_some_and(Job::is_running));
        for id in Vec::from_iter(self.deputies.unseconded.keys().copied()) {
            match (self.deputies.verifier(id), jobs.wake(id)) {
                (Some((deputy, word)), Some(job)) => self.send_next_tree(deputy, word, job, out),
                (None, Some(job)) => self.do_without_seconding(job),
                (_, None) => {}
            }
        }
    }

    fn send_next_tree(&mut self, deputy: PeerId, word: Following, job: &mut Job, out: &mut Outbox) {
        let Some(Unseconded { sent, next }) = self.deputies.unseconded.get_mut(&job.id) else { return };
        let verified = word.verified.unwrap_or(Cost::MAX);
        if let Some((tree, _)) = sent.take_if(|(tree, _)| verified <= tree.mark().cost)
            && verified == tree.mark().cost
        {
            job.found_whole(&tree);
        }
        // It was lost, or found wanting.
        let overdue = sent.take_if(|(_, at)| !word.is_reading && out.since(*at) > out.timing.silence());
        *next = next.take().or(overdue.map(|(tree, _)| tree));
        if let Some(tree) = next.take_if(|_| sent.is_none() && !word.is_reading) {
            let patched = job.tree.pull(out).bases.patch(job.id, &tree, &word.bases);
            out.send(deputy, Body::Tasks(job.id, Tasks::Second(Box::new(patched))));
            *sent = Some((tree, out.now()));
        } else if sent.is_none() && next.is_none() {
            self.deputies.unseconded.remove(&job.id);
        }
    }
}

/// The deputy's side.
impl Pool {
    pub(super) fn on_second(&self, id: JobId, patched: Patched, jobs: &mut Jobs, out: &mut Outbox) {
        if let Some(job) = jobs.wake(id).filter(|_| self.deputies.duty() == Some(id))
            && let Some(tree) = job.tree.pull(out).bases.apply(patched)
        {
            job.verify_and_take(tree, out);
        }
    }
}

pub(super) fn following(job: &Job) -> Following {
    let held = job.held_verdict();
    Following {
        verified: job.file.instance().map(|_| held.verified_best().map_or(Cost::MAX, |best| best.cost)),
        is_reading: held.is_being_read(),
        bases: crate::spread::patches::bases(job).unwrap_or_default(),
    }
}
