//! Jobs that this peer has not heard of. Only a quorum can say that there is none. If some keeper lists one that a client
//! names, this peer asks for it at once, since its own passes may have a long history to go through first.

use crate::answers::Share;
use crate::base::job_set::Bucket;
use crate::base::message::{Body, Buckets};
use crate::context::{Context, Handled};
use crate::{JobId, Reply, Ticket, Time};
use rand::seq::IteratorRandom;

#[derive(Default)]
pub struct Unheard {
    share: Share,
    next_ask: Time,
}

impl Unheard {
    /// Returns the reply for when the client's time is up.
    pub fn advance(&mut self, job: JobId, Context { answers, out, .. }: &mut Context) -> Reply {
        let canvass = answers.canvasses.ask(&mut self.share, Bucket::of(job).bit());
        let listers = canvass.into_iter().flat_map(|canvass| canvass.marks(job));
        let listers = Vec::from_iter(listers.filter_map(|(keeper, mark)| mark.map(|_| keeper.peer)));
        if !listers.is_empty() && out.is_due(self.next_ask) {
            self.next_ask = out.timer(out.timing.retry());
            let lister = listers.iter().choose(&mut out.rng);
            lister.into_iter().for_each(|&lister| out.send(lister, Body::WantSummary(job)));
        }
        let why = if !listers.is_empty() {
            let advice = answers.advice_on_missing_job(out);
            &format!("the keepers list this job, but its record has not reached this peer. {advice}")
        } else if canvass.is_some_and(|canvass| canvass.has_all_quorums()) {
            "the fleet knows of no such job"
        } else {
            "this peer has not heard of the job, and reaches no quorum that could say whether it exists"
        };
        Reply::Unavailable(why.into())
    }
}

/// For the host, which must find the job that an earlier release made of a submission that is now retried.
#[derive(Default)]
pub struct Hearing {
    share: Share,
    /// Set once the quorum has answered.
    unheard: Option<Vec<JobId>>,
}

impl Hearing {
    /// Waits until this peer has heard of every job that a quorum of the ticket's keepers lists, and that is not lost.
    pub fn advance(&mut self, ticket: &Ticket, at: &mut Context) -> Handled {
        let Context { jobs, answers, overlay, out, .. } = at;
        if self.share.is_new() {
            answers.keepers.want(ticket, overlay, out);
        }
        let canvass = answers.canvasses.ask(&mut self.share, Buckets::MAX);
        if let Some(canvass) = canvass.filter(|it| self.unheard.is_none() && it.has_quorum(ticket.founding)) {
            let may_come = |&job: &JobId| !answers.keepers.arrears.despairs_of(job, canvass.mark(job), out);
            self.unheard =
                Some(canvass.jobs().into_iter().filter(|&job| !jobs.knows(job)).filter(may_come).collect());
        }
        let Some(unheard) = &mut self.unheard else { return Handled::NoQuorum(Some(ticket.founding)) };
        while unheard.pop_if(|job| jobs.knows(*job)).is_some() {}
        match unheard.is_empty() {
            true => Handled::Replied(Reply::Quorum),
            false => Handled::NotYet(Reply::Unavailable(
                "this peer has yet to hear of some jobs, and one of them may have this ticket".into(),
            )),
        }
    }
}
