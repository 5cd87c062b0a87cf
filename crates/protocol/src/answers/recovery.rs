//! Operators that wait for `gridwise recover`. Their word holds only while they wait, never for a later outage.

use crate::base::outbox::Outbox;
use crate::base::tuning::MOST_OPERATORS;
use crate::overlay::Overlay;
use crate::{Effect, Reply, RequestId, Time};

#[derive(Default)]
pub struct Operators {
    /// Each with the time at which it asked.
    waiting: Vec<(RequestId, Time)>,
    /// Whether the recovery that has just succeeded was needed.
    pub outcome: Option<bool>,
}

impl Operators {
    pub fn add(&mut self, request: RequestId, out: &mut Outbox) {
        if self.waiting.len() < MOST_OPERATORS {
            self.waiting.push((request, out.now()));
        } else {
            out.emit(Effect::Reply(request, Reply::Unavailable("a recovery is under way".into())));
        }
    }

    pub fn are_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// A survivor that has missed a revocation is not heard for some seconds, and must not be given up meanwhile.
    pub fn await_a_survivor(&self, overlay: &Overlay, out: &Outbox) -> bool {
        overlay.seeds.is_anybody_unheeded(out)
            && self.waiting.iter().all(|&(_, asked)| out.since(asked) < out.timing.late_survivor())
    }

    pub fn tell(&mut self, reply: &Reply, out: &mut Outbox) {
        if let Reply::Recovered { was_needed, .. } = *reply {
            self.outcome = self.outcome.max(Some(was_needed));
        }
        self.waiting.drain(..).for_each(|(request, _)| out.emit(Effect::Reply(request, reply.clone())));
    }

    pub fn expire(&mut self, out: &mut Outbox) {
        let late: Vec<_> =
            self.waiting.extract_if(.., |(_, asked)| out.is_due(*asked + out.timing.recovery())).collect();
        for (request, _) in late {
            let why = "the new keepers are still copying the jobs: run `gridwise recover` again".into();
            out.emit(Effect::Reply(request, Reply::Unavailable(why)));
        }
    }
}
