//! For the host, which must find the job that an earlier release made of a submission that is now retried.

use crate::answers::Share;
use crate::base::message::Buckets;
use crate::requests::{Context, Handled};
use crate::{JobId, Reply, Ticket};

/// Waits until this peer has heard of every job that a quorum of the ticket's keepers lists.
pub struct Hearing {
    ticket: Ticket,
    share: Option<Share>,
    /// Set once the quorum has answered.
    unheard: Option<Vec<JobId>>,
}

impl Hearing {
    pub fn new(ticket: Ticket) -> Self {
        Self { ticket, share: None, unheard: None }
    }

    pub fn advance(&mut self, Context { jobs, answers, overlay, out, .. }: &mut Context) -> Handled {
        let share = self.share.get_or_insert_with(|| {
            answers.seek_keepers_of(&self.ticket, overlay, out);
            answers.join_canvass(Buckets::MAX)
        });
        if self.unheard.is_none() {
            let canvass = answers.canvass(share).filter(|it| it.has_quorum(self.ticket.founding));
            self.unheard = canvass.map(|canvass| answers.unheard(canvass, jobs, out));
        }
        let Some(unheard) = &mut self.unheard else { return Handled::NoQuorum(Some(self.ticket.founding)) };
        while unheard.pop_if(|job| jobs.knows(*job)).is_some() {}
        match unheard.is_empty() {
            true => Handled::Replied(Reply::Quorum),
            false => Handled::NotYet(Reply::Unavailable(
                "this peer has yet to hear of some jobs, and one of them may have this ticket".into(),
            )),
        }
    }
}
