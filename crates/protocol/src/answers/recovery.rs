//! Operators that wait for `gridwise recover`. Their word holds only while they wait, never for a later outage.

use crate::base::outbox::Outbox;
use crate::base::tuning::MOST_OPERATORS;
use crate::{Effect, Reply, RequestId, Time};

#[derive(Default)]
pub struct Operators(Vec<(RequestId, Time)>);

impl Operators {
    pub fn add(&mut self, request: RequestId, out: &mut Outbox) {
        if self.0.len() < MOST_OPERATORS {
            self.0.push((request, out.now() + out.timing.recovery()));
        } else {
            out.emit(Effect::Reply(request, Reply::Unavailable("a recovery is under way".into())));
        }
    }

    pub fn are_waiting(&self) -> bool {
        !self.0.is_empty()
    }

    pub fn tell(&mut self, reply: &Reply, out: &mut Outbox) {
        self.0.drain(..).for_each(|(request, _)| out.emit(Effect::Reply(request, reply.clone())));
    }

    pub fn expire(&mut self, out: &mut Outbox) {
        let late: Vec<_> = self.0.extract_if(.., |(_, deadline)| out.is_due(*deadline)).collect();
        for (request, _) in late {
            let why = "the new keepers are still copying the jobs: run `gridwise recover` again".into();
            out.emit(Effect::Reply(request, Reply::Unavailable(why)));
        }
    }
}
