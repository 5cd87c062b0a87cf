//! How what one peer holds of a job reaches the others. A message that is lost here is made up for by a later one.

use crate::PeerId;
use crate::base::message::{JobState, Summary};
use crate::base::outbox::Outbox;
use crate::overlay::Overlay;
use crate::truth::{Job, Jobs};
use catalog::Catalog;
use gossip::Gossip;
use solutions::send_second_copies;
use stopped::Stopped;

mod catalog;
pub mod catch_up;
mod crossing;
mod download;
mod drafts;
mod excerpts;
mod files;
mod gossip;
mod outputs;
pub mod patches;
mod solutions;
mod spares;
mod stopped;
mod trees;

pub use catalog::{summary, takes_ends_on_trust};
pub use files::Files;
pub use gossip::tell_all;
pub use outputs::{rescuer, send_wanted};
pub use solutions::{flood_solution, send_solution};
pub use trees::send_verdict;

#[derive(Default)]
pub struct Spread {
    pub catalog: Catalog,
    pub files: Files,
    pub gossip: Gossip,
    pub stopped: Stopped,
}

impl Spread {
    /// Asks for whatever the sender has more of.
    pub fn on_summary(
        &mut self,
        from: PeerId,
        summary: Summary,
        jobs: &mut Jobs,
        overlay: &Overlay,
        out: &mut Outbox,
    ) {
        let Summary { job, spec, elapsed, state, is_stored, was_stored_twice, acknowledged } = summary;
        let JobState { has_file, plan, kept, outgrown, ended, settled, priority, has_crossed } = state;
        if let Some(spec) = spec {
            jobs.learn(spec, out);
        }
        let Some(job) = jobs.wake(job) else { return };
        job.fit.merge(outgrown);
        job.fit.keeps_a_spare |= plan.is_some() && !job.fit.holds_plans() && spares::is_wanted(job, overlay);
        if overlay.is_parent(from, out) {
            self.catalog.on_parents_state(job.id, state);
        }
        job.was_submitted_ago(elapsed, out);
        job.merge_priority(priority);
        acknowledged.into_iter().for_each(|mark| job.acknowledged.raise(mark));
        if has_crossed {
            job.on_crossed();
        }
        if was_stored_twice {
            job.on_stored_twice();
        } else if is_stored {
            job.on_stored_at(from, out);
        }
        if has_file {
            job.on_file_at(from, out);
            self.files.on_file_offer(from, job, out);
        }
        if let Some(offer) = plan.filter(|&offer| job.plans.on_offer(offer, &job.fit, out)) {
            self.files.fetch_plan(from, job.id, offer.id, out);
        }
        if let Some(offer) = kept {
            self.stopped.on_offer(from, offer, job, &mut self.files, out);
        }
        if let Some(mark) = ended {
            job.take_ballot_of(mark);
            if !job.verdict().mark().covers(mark) {
                job.hints.ended_at = Some((from, mark));
            }
            if settled {
                job.acknowledged.raise(mark);
            }
        }
    }

    /// A summary that this peer has asked for.
    fn on_listing(
        &mut self,
        from: PeerId,
        summary: Summary,
        jobs: &mut Jobs,
        overlay: &Overlay,
        out: &mut Outbox,
    ) {
        let (id, state) = (summary.job, summary.state);
        let is_old_news = state.ended.is_some() && !jobs.knows(id);
        self.on_summary(from, summary, jobs, overlay, out);
        if is_old_news && jobs.get(id).is_some() {
            self.catalog.on_old_news(id, state);
        }
    }

    /// Gives a job its own turn, and asks for or sends what is due. Returns whether there is more to wait for.
    pub fn advance_job(&mut self, job: &mut Job, overlay: &Overlay, out: &mut Outbox) -> bool {
        // What neighbours want decides what the job reads from the disk in its turn.
        self.stopped.judge_need(job, out);
        outputs::store_outputs(job, overlay, out);
        let is_waiting = job.advance(overlay.is_leaf(), out);
        if let Some(search) = job.plans.search_mut().filter(|_| !overlay.is_leaf()) {
            search.forget_holders();
        }
        if job.plans.declined().is_some() && spares::is_wanted(job, overlay) {
            job.plans.reconsider();
        }
        send_second_copies(job, overlay, out);
        outputs::send_outputs(job, overlay, out);
        job.plans.is_put_off = drafts::can_wait(job, overlay, out);
        crossing::offer(job, overlay, out);
        self.files.advance_job(job, overlay, out);
        self.stopped.exchange(job, out);
        trees::exchange(job, overlay, out);
        is_waiting | self.catalog.fetch_verdict(job, overlay, out) | patches::exchange(job, overlay, out)
    }
}
