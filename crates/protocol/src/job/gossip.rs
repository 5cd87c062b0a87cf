//! How ledgers and claims travel.
//!
//! News goes up: a peer sends its parents what it and its children have added, merged into one trie. The first
//! gateways exchange whole ledgers, and whole ledgers come back down. A collapsed ledger is little more than
//! its workers' current paths, so sending it whole costs about as much as a difference would, and repairs
//! every loss. Solutions do not wait for any of this: they are flooded at once.

use super::{Job, Jobs, Search};
use crate::fleet::{Audience, Overlay};
use crate::message::{Body, JobGossip, PartGossip, PartId};
use crate::outbox::Outbox;
use crate::{Note, PeerId, Time};
use search::{Solution, Trie};
use std::sync::Arc;

const AUDIENCES: [Audience; 3] = [Audience::Parents, Audience::Abroad, Audience::Children];

/// When a job's ledger is next sent to each audience.
#[derive(Default)]
pub struct Cadence {
    /// No sooner than this, to stay within the link's budget.
    rested: [Time; 3],
    /// Whether to send as soon as rested, or only with the next beat.
    hurry: [bool; 3],
    ledger_bytes: usize,
}

impl Cadence {
    pub fn measured(&mut self, bytes: usize, out: &mut Outbox) {
        self.ledger_bytes = bytes;
        out.stats.ledger_bytes_max = out.stats.ledger_bytes_max.max(bytes);
    }
}

impl Audience {
    /// The bytes a beat that one link may carry, and the longest rest in beats, which overrides that.
    fn budget(self) -> (usize, u32) {
        match self {
            Self::Parents => (40_000, 1),
            Self::Abroad => (40_000, 2),
            Self::Children => (25_000, 3),
        }
    }
}

impl Jobs {
    pub fn gossip(&mut self, on_beat: bool, last_chance: bool, overlay: &Overlay, out: &mut Outbox) {
        let running = self.running().count();
        for audience in AUDIENCES {
            let (index, mut batch, mut peers) = (audience as usize, Vec::new(), None);
            self.for_each_running(|job| {
                let Cadence { rested, hurry, .. } = job.cadence;
                let beat_is_near = on_beat && rested[index] <= out.now + out.timing.beat / 4;
                if !(last_chance || beat_is_near || (hurry[index] && out.is_due(rested[index]))) {
                    return;
                }
                job.cadence.hurry[index] = false;
                if peers.get_or_insert_with(|| overlay.audience(audience, out)).is_empty() {
                    return job.forget_news(audience);
                }
                let gossip = job.gossip(audience, hurry[index], out);
                let (per_beat, longest) = audience.budget();
                let beats = (gossip.size() * running) as f64 / per_beat as f64;
                let rest = out.timing.beat.mul_f64(beats.min(longest.into())).max(out.timing.moment());
                if gossip.size() > 0 {
                    job.cadence.rested[index] = out.now + rest;
                    batch.push(gossip);
                }
            });
            if let Some(peers) = peers.filter(|_| !batch.is_empty()) {
                out.multicast(peers, Body::Gossip(batch));
            }
        }
    }
}

impl JobGossip {
    /// Roughly, in bytes.
    fn size(&self) -> usize {
        let parts = self.parts.iter().map(|part| part.trie.len() + 20 * part.claims.len());
        parts.sum::<usize>() + 20 * self.presolve_claims.len()
    }
}

impl Job {
    /// Sends this peer's news on without waiting for the beat.
    pub fn hurry(&mut self) {
        self.cadence.hurry[Audience::Parents as usize] = true;
        self.cadence.hurry[Audience::Abroad as usize] = true;
    }

    /// As last encoded.
    pub fn ledger_bytes(&self) -> usize {
        self.cadence.ledger_bytes
    }

    fn forget_news(&mut self, audience: Audience) {
        if audience == Audience::Parents {
            self.search
                .iter_mut()
                .flat_map(|search| &mut search.parts)
                .for_each(|part| part.news = Trie::default());
        }
    }

    fn gossip(&mut self, audience: Audience, hurry: bool, out: &mut Outbox) -> JobGossip {
        let whole = audience != Audience::Parents;
        let (mut parts, mut ledger_bytes) = (Vec::new(), 0);
        for (index, part) in (0..).zip(self.search.iter_mut().flat_map(|search| &mut search.parts)) {
            let (trie, claims) = if whole {
                part.claims.drop_unwanted(part.ledger.trie());
                (part.ledger.trie().to_bytes(), part.claims.all_for_sending(out))
            } else {
                let (news, claims) = (std::mem::take(&mut part.news), part.claims.take_news(out));
                if news.is_blank() && claims.is_empty() {
                    continue;
                }
                (news.to_bytes(), claims)
            };
            ledger_bytes += trie.len() + part.ledger.best().bytes.len();
            parts.push(PartGossip {
                part: index,
                cutoff: part.ledger.best().cost,
                trie: trie.into(),
                claims,
            });
        }
        let presolve_claims = match (&self.search, whole) {
            (Some(_), _) => Vec::new(),
            (None, true) => self.presolve_claims.all_for_sending(out),
            (None, false) => self.presolve_claims.take_news(out),
        };
        if whole {
            self.cadence.measured(ledger_bytes, out);
        }
        let (job, plan, presolve_bound) = (self.id, self.plan(), self.presolve_bound);
        JobGossip { job, plan, whole, hurry, presolve_bound, presolve_claims, parts }
    }

    pub fn on_gossip(&mut self, from: PeerId, gossip: JobGossip, overlay: &Overlay, out: &mut Outbox) {
        let from_below = !gossip.whole;
        self.disturbed = true;
        self.presolve_bound = self.presolve_bound.max(gossip.presolve_bound);
        if gossip.hurry && from_below {
            self.hurry();
        }
        let (job, plan) = (self.id, self.plan());
        let Some(search) = &mut self.search else {
            return self.presolve_claims.merge(&gossip.presolve_claims, from_below, out);
        };
        let Some(plan) = plan.filter(|_| plan == gossip.plan) else { return };
        let from_above = gossip.whole && overlay.is_parent(from, out);
        for part in gossip.parts {
            search.on_part_gossip(
                from,
                PartId { job, plan, part: part.part },
                part,
                from_below,
                from_above,
                out,
            );
        }
    }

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
            onward.sort_by_key(|&peer| (!out.is_abroad(peer), peer.rank()));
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

impl Search {
    fn on_part_gossip(
        &mut self,
        from: PeerId,
        id: PartId,
        gossip: PartGossip,
        from_below: bool,
        from_above: bool,
        out: &mut Outbox,
    ) {
        let (Some(part), Some(trie)) = (self.parts.get_mut(id.part as usize), Trie::from_bytes(&gossip.trie))
        else {
            out.stats.messages_refused += 1;
            return;
        };
        part.claims.merge(&gossip.claims, from_below, out);
        if from_above {
            // Whatever the parent lacks was lost on the way up, or is still on its way.
            part.news = part.ledger.trie().beyond(&trie);
        }
        if part.ledger.best().cost < gossip.cutoff {
            out.send(from, Body::Solution(id, part.ledger.best().clone()));
        }
        if self.merge(id.part, &trie, gossip.cutoff, from_below).is_err() {
            self.parts[id.part as usize].early = Some((trie, gossip.cutoff, from_below));
            out.send(from, Body::WantSolution(id));
        }
    }
}
