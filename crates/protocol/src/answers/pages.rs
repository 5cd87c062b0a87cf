//! Answers canvasses. A handover's waits for a sync, and an inventory's for a survey. Any other is answered at once.

use super::holdings::held;
use super::keepers::Keepers;
use crate::base::job_set::{Bucket, JobSet};
use crate::base::message::{Body, Echo, Marks, Page, Question};
use crate::base::outbox::Outbox;
use crate::base::read_backs::Occasion;
use crate::base::tuning::{MOST_INVENTORIES, MOST_WAITING_HANDOVERS, PAGE_MARKS};
use crate::base::verdict::Mark;
use crate::truth::Jobs;
use crate::{PeerId, Process, Time};
use std::collections::BTreeMap;

/// The questions that wait.
#[derive(Default)]
pub struct Pages {
    handovers: BTreeMap<PeerId, Question>,
    /// By asker and round. One survey serves all the pages of a round.
    inventories: BTreeMap<(PeerId, u64), Surveyed>,
}

struct Surveyed {
    survey: u64,
    occasion: Option<Occasion>,
    question: Option<Question>,
    asked: Time,
}

impl Pages {
    pub fn are_owed(&self) -> bool {
        !self.handovers.is_empty()
    }

    pub fn on_question(
        &mut self,
        from: PeerId,
        question: Question,
        keepers: &mut Keepers,
        jobs: &mut Jobs,
        out: &mut Outbox,
    ) {
        if self.inventories.len() >= MOST_INVENTORIES {
            // A further page of one that has been answered only costs another survey.
            self.inventories.retain(|_, it| it.question.is_some());
        }
        if let (None, Marks::Files(occasion)) = (&question.charge, question.marks) {
            if self.inventories.len() < MOST_INVENTORIES {
                let asked = out.now();
                occasion.into_iter().for_each(|occasion| out.read_backs.want(occasion, asked));
                let new = || Surveyed { survey: out.looks.want_survey(), occasion, question: None, asked };
                let entry = self.inventories.entry((from, question.call.round)).or_insert_with(new);
                entry.question = Some(question);
            }
            return;
        }
        match &question.charge {
            // Like a vote, it is not given by a peer that has just stood still.
            None if keepers.is_awake(out) => answer(from, &question, keepers, jobs, out),
            Some(charge)
                if charge.epochs.is_valid(out.config()) && self.handovers.len() < MOST_WAITING_HANDOVERS =>
            {
                keepers.learn(&charge.epochs, out);
                charge
                    .flooring
                    .iter()
                    .for_each(|it| keepers.arrears.on_flooring(question.call.round, it, jobs, out));
                for &(id, mark, holder) in &charge.fetch {
                    let Some(job) = jobs.wake(id) else { continue };
                    job.assemble_if_short_of(mark, out);
                    if job.fit.is_large() && job.does_without_file() {
                        job.tree.fetch(mark, holder, out);
                    } else if (job.file.is_held() || job.is_too_large()) && !job.verdict().mark().covers(mark)
                    {
                        out.send(holder, Body::WantVerdict(id));
                    }
                }
                self.handovers.insert(from, question);
            }
            _ => {}
        }
    }

    /// A keeper that forgot a proposal in a crash could let a rival one through, so the epochs are synced first,
    /// and the floors with them.
    pub fn advance(&mut self, keepers: &Keepers, jobs: &Jobs, out: &mut Outbox) {
        while keepers.is_synced()
            && let Some((asker, question)) = self.handovers.pop_first()
        {
            debug_assert!(
                question.charge.iter().all(|it| !keepers.epochs().clone().merge(&it.epochs)),
                "a seal binds"
            );
            answer(asker, &question, keepers, jobs, out);
        }
        self.inventories.retain(|&(asker, _), Surveyed { survey, occasion, question, asked }| {
            // A short read-back is waited for, which spares asking again.
            let is_read = occasion.is_none_or(|it| {
                out.read_backs.has_served(it, out.now()) || out.is_due(*asked + out.timing.retry())
            });
            // A disk that hangs would never end its survey, and all that it has is in doubt anyway.
            let is_due = (is_read && out.looks.has_surveyed(*survey)) || out.writes.is_stuck();
            if let Some(question) = question.take_if(|_| is_due).filter(|_| keepers.is_awake(out)) {
                answer(asker, &question, keepers, jobs, out);
            }
            out.since(*asked) < out.timing.lease()
        });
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
