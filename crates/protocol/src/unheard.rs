//! Jobs that this peer has not heard of. Only a quorum can say that there is none. If some keeper lists one that a client
//! names, this peer asks for it at once, since its own passes may have a long history to go through first.

use crate::answers::Share;
use crate::base::job_set::Bucket;
use crate::base::message::Body;
use crate::context::Context;
use crate::{JobId, Reply, Time};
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
