//! Better solutions are flooded at once on every link of the overlay, ahead of all other traffic.

use super::Job;
use crate::fleet::Overlay;
use crate::message::{Body, PartId};
use crate::outbox::Outbox;
use crate::{Note, PeerId};
use search::Solution;
use std::sync::Arc;

impl Job {
    /// A solution for one part, from a neighbour or from this peer's own worker. Returns whether it is better.
    pub fn on_solution(
        &mut self,
        from: Option<PeerId>,
        id: PartId,
        solution: &Arc<Solution>,
        overlay: &Overlay,
        out: &mut Outbox,
    ) -> bool {
        let better =
            self.plan() == Some(id.plan) && self.search.as_mut().is_some_and(|s| s.offer(id.part, solution));
        if better {
            // What came from abroad was sent to the other sites by its own gateways.
            let from_abroad = from.is_some_and(|from| out.is_abroad(from));
            let onward =
                overlay.links().filter(|&peer| Some(peer) != from && !(from_abroad && out.is_abroad(peer)));
            let mut onward: Vec<PeerId> = onward.collect();
            onward.sort_by_key(|&peer| (!out.is_abroad(peer), overlay.is_backup(peer), peer.rank()));
            out.multicast(onward, Body::Solution(id, solution.clone()));
            let (job, part, cost) = (self.id.to_string(), id.part, solution.cost);
            out.note(Note::Solution { job, part, cost, found: from.is_none() });
        }
        better
    }

    pub fn send_solution(&self, to: PeerId, id: PartId, out: &mut Outbox) {
        let search = self.search.as_ref().filter(|_| self.plan() == Some(id.plan));
        if let Some(part) = search.and_then(|search| search.parts.get(id.part as usize)) {
            out.send(to, Body::Solution(id, part.ledger.best().clone()));
        }
    }
}
