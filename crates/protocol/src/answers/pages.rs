//! Answers canvasses. A handover's waits for this peer's disk, and any other is answered at once.

use super::holdings::held;
use super::keepers::Keepers;
use crate::base::job_set::{Bucket, JobSet};
use crate::base::message::{Body, Echo, Page, Question};
use crate::base::outbox::Outbox;
use crate::base::tuning::{MOST_WAITING_HANDOVERS, PAGE_MARKS};
use crate::base::verdict::Mark;
use crate::truth::Jobs;
use crate::{PeerId, Process};
use std::collections::BTreeMap;

/// The questions that wait.
#[derive(Default)]
pub struct Pages(BTreeMap<PeerId, Question>);

impl Pages {
    pub fn are_owed(&self) -> bool {
        !self.0.is_empty()
    }

    pub fn on_question(
        &mut self,
        from: PeerId,
        question: Question,
        keepers: &mut Keepers,
        jobs: &mut Jobs,
        out: &mut Outbox,
    ) {
        match &question.charge {
            // Like a vote, it is not given by a peer that has just stood still.
            None if keepers.is_awake(out) => answer(from, &question, keepers, jobs, out),
            Some(charge) if charge.epochs.is_valid(out.config()) && self.0.len() < MOST_WAITING_HANDOVERS => {
                keepers.learn(&charge.epochs, out);
                charge
                    .flooring
                    .iter()
                    .for_each(|it| keepers.arrears.on_flooring(question.call.round, it, jobs, out));
                for &(id, mark, holder) in &charge.fetch {
                    let Some(job) = jobs.wake(id) else { continue };
                    job.assemble_if_short_of(mark, out);
                    if (job.file.is_held() || job.is_too_large()) && !job.verdict().mark().covers(mark) {
                        out.send(holder, Body::WantVerdict(id));
                    }
                }
                self.0.insert(from, question);
            }
            _ => {}
        }
    }

    /// A keeper that forgot a proposal in a crash could let a rival one through, so the epochs are synced first,
    /// and the floors with them.
    pub fn advance(&mut self, keepers: &Keepers, jobs: &Jobs, out: &mut Outbox) {
        while keepers.is_synced()
            && let Some((asker, question)) = self.0.pop_first()
        {
            debug_assert!(
                question.charge.iter().all(|it| !keepers.epochs().clone().merge(&it.epochs)),
                "a seal binds"
            );
            answer(asker, &question, keepers, jobs, out);
        }
    }
}

fn answer(asker: PeerId, question: &Question, keepers: &Keepers, jobs: &Jobs, out: &mut Outbox) {
    let held = held(question.marks, question.buckets, jobs, keepers.arrears.floors(), out);
    let page = page(&held, question, out.process(), keepers.echo(asker, question.call, out));
    out.send(asker, Body::Canvassed(Box::new(page)));
}

/// The answer of the process `me`, which has these verdicts on its disk.
pub fn page(held: &JobSet<Mark>, question: &Question, me: Process, echo: Echo) -> Page {
    let (other, mut listed, mut marks) =
        (held.differing_buckets(question.buckets, &question.digests), 0, Vec::new());
    for bucket in Bucket::all().filter(|bucket| question.lists && bucket.is_in(other)) {
        if marks.len() < PAGE_MARKS {
            listed |= bucket.bit();
            marks.extend(held.within(bucket));
        }
    }
    let (Process { identity, incarnation, .. }, is_for_handover) = (me, question.charge.is_some());
    Page { echo, identity, incarnation, same: question.buckets & !other, listed, marks, is_for_handover }
}
