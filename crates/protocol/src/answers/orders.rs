//! That a job is cancelled or forgotten is an **order**: no peer can verify it, and the sender may have been revoked.
//!
//! So a peer that hears one first canvasses the keepers, which brings it their revocations, and then asks the sender
//! again. The host lets no revoked machine answer. What a revoked machine has ordered thus gets no further than itself.

use super::canvasses::{Canvasses, Share};
use crate::base::message::Marks;
use crate::base::outbox::Outbox;
use crate::base::tuning::MOST_ORDERS;
use crate::base::verdict::{EndKind, Verdict};
use crate::spread::patches;
use crate::truth::Job;
use crate::{Digest, Founding, JobId, PeerId, Time};
use search::flaws::{Flaw, is_planted};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Orders(BTreeMap<(JobId, EndKind), Order>);

struct Order {
    /// Who told of it last.
    from: PeerId,
    founding: Founding,
    /// If the job is large, the trees that need not be sent again.
    bases: Option<Vec<Digest>>,
    /// `None` once the revocations are here.
    share: Option<Share>,
    /// Whether a client waits for it.
    is_polled: bool,
    until: Time,
}

impl Orders {
    /// Takes out of another peer's verdict an end that may not be obeyed yet. Returns whether it left it whole.
    pub fn screen(
        &mut self,
        from: PeerId,
        verdict: &mut Verdict,
        job: &Job,
        is_polled: bool,
        out: &Outbox,
    ) -> bool {
        let is_news = verdict.mark().end > job.verdict().mark().end && !is_planted(Flaw::ObeysUnasked);
        let Some(kind @ (EndKind::Cancelled | EndKind::Forgotten)) = verdict.mark().end.filter(|_| is_news)
        else {
            return true;
        };
        if self.0.len() < MOST_ORDERS {
            let (founding, until) = (job.spec.ticket.founding, out.now() + out.timing.linger());
            let first =
                || Order { from, founding, bases: None, share: Some(Share::default()), is_polled, until };
            self.0.entry((job.id, kind)).or_insert_with(first);
        }
        let is_cleared = self.0.get_mut(&(job.id, kind)).is_some_and(|order| {
            order.from = from;
            order.bases = patches::bases(job);
            order.is_polled |= is_polled;
            order.share.is_none()
        });
        match is_cleared {
            true => _ = self.0.remove(&(job.id, kind)),
            false => verdict.end = None,
        }
        is_cleared
    }

    pub fn has(&self, job: JobId) -> bool {
        [EndKind::Cancelled, EndKind::Forgotten].into_iter().any(|kind| self.0.contains_key(&(job, kind)))
    }

    /// One that is dropped here is heard again from the catalog.
    pub fn advance(&mut self, canvasses: &mut Canvasses, out: &mut Outbox) {
        self.0.retain(|&(job, _), Order { from, founding, bases, share, is_polled, until }| {
            let is_over = |share: &mut Share| {
                canvasses
                    .ask_for(share, 0, Marks::All, *is_polled)
                    .is_some_and(|it| it.has_revocations(*founding))
            };
            if share.take_if(is_over).is_some() {
                out.send(*from, patches::request(job, bases.take()));
            }
            out.now() < *until
        });
    }
}
