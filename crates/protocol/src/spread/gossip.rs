//! How ledgers and claims travel.
//!
//! News goes up: a peer sends its parents what it and its children have added, merged into one trie. The first
//! gateways exchange whole ledgers, and whole ledgers come back down as far as the relays. A collapsed ledger is
//! little more than its workers' current paths, so sending it whole costs about as much as a difference would, and
//! repairs every loss. Leaves get [excerpts](super::excerpts). Solutions wait for none of this: they are flooded.

use crate::base::claims::WireLease;
use crate::base::message::{Body, JobGossip, PartGossip, PartId, Scope, Totals};
use crate::base::outbox::Outbox;
use crate::base::tuning::{GOSSIP_ABROAD, GOSSIP_TO_CHILDREN, GOSSIP_TO_LEAVES, GOSSIP_TO_PARENTS};
use crate::overlay::{Audience, Overlay};
use crate::truth::search::{Early, Part};
use crate::truth::{Job, Jobs, Search};
use crate::{PeerId, Time};
use search::Trie;

const AUDIENCES: [Audience; 4] = [Audience::Parents, Audience::Abroad, Audience::Children, Audience::Leaves];

/// When a job's ledger is next sent to each audience.
#[derive(Default)]
pub struct Cadence {
    /// No sooner than this, to stay within the link's budget.
    rested: [Time; AUDIENCES.len()],
    /// Whether to send as soon as rested, or only with the next beat.
    hurry: [bool; AUDIENCES.len()],
    ledger_bytes: usize,
}

impl Cadence {
    pub fn measured(&mut self, bytes: usize, out: &mut Outbox) {
        self.ledger_bytes = bytes;
        out.stats.ledger_bytes_max = out.stats.ledger_bytes_max.max(bytes);
    }
}

impl Jobs {
    pub fn gossip(&mut self, on_beat: bool, last_chance: bool, overlay: &Overlay, out: &mut Outbox) {
        if !(on_beat || last_chance || self.running().any(|job| job.cadence.hurry.contains(&true))) {
            return;
        }
        let running = self.running().count();
        for audience in AUDIENCES {
            let (index, mut batch, mut peers) = (audience as usize, Vec::new(), None);
            self.for_each_running(|job| {
                let Cadence { rested, hurry, .. } = job.cadence;
                let beat_is_near = on_beat && rested[index] <= out.now() + out.timing.gossip_slack();
                if !(last_chance || beat_is_near || (hurry[index] && out.is_due(rested[index]))) {
                    return;
                }
                job.cadence.hurry[index] = false;
                if peers.get_or_insert_with(|| overlay.audience(audience, out)).is_empty() {
                    return job.forget_news(audience);
                }
                let gossip = job.gossip(audience, hurry[index], overlay, out);
                let (per_beat, longest) = budget(audience);
                let beats = (gossip.size() * running) as f64 / per_beat as f64;
                let rest = out.timing.beat.mul_f64(beats.min(longest.into())).max(out.timing.moment());
                if gossip.size() > 0 {
                    job.cadence.rested[index] = out.now() + rest;
                    batch.push(gossip);
                }
            });
            if let Some(peers) = peers.filter(|_| !batch.is_empty()) {
                out.multicast(peers, Body::Gossip(batch));
            }
        }
    }

    pub fn on_gossip(&mut self, from: PeerId, batch: Vec<JobGossip>, overlay: &Overlay, out: &mut Outbox) {
        let mut answers = Vec::new();
        for gossip in batch {
            if let Some(job) = self.wake(gossip.job).filter(|job| job.is_running()) {
                answers.extend(job.on_gossip(from, gossip, overlay, out));
            }
        }
        if !answers.is_empty() {
            out.send(from, Body::Gossip(answers));
        }
    }
}

impl Job {
    /// Sends this peer's news on without waiting for the beat.
    pub fn hurry(&mut self) {
        self.cadence.hurry[Audience::Parents as usize] = true;
        self.cadence.hurry[Audience::Abroad as usize] = true;
    }

    /// Sends one peer the ledgers and claims, out of turn.
    pub fn tell_all(&self, to: PeerId, overlay: &Overlay, out: &mut Outbox) {
        let mut gossip = self.blank_gossip(if overlay.is_leaf() { Scope::Paths } else { Scope::Whole });
        match &self.search {
            Some(search) => gossip.parts = search.whole(out),
            None => gossip.presolve_claims = self.presolve_claims.all_for_sending(out),
        }
        out.send(to, Body::Gossip(vec![gossip]));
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

    fn gossip(&mut self, audience: Audience, hurry: bool, overlay: &Overlay, out: &mut Outbox) -> JobGossip {
        if audience != Audience::Parents {
            self.search.iter_mut().for_each(Search::drop_unwanted_claims);
        }
        let scope = match audience {
            Audience::Parents if overlay.is_leaf() => Scope::Paths,
            Audience::Parents => Scope::News,
            Audience::Children | Audience::Abroad => Scope::Whole,
            Audience::Leaves => Scope::Sample(self.totals(out)),
        };
        let mut gossip = JobGossip { hurry, ..self.blank_gossip(scope) };
        match (&mut self.search, audience) {
            (None, Audience::Parents) => gossip.presolve_claims = self.presolve_claims.take_news(out),
            (None, _) => gossip.presolve_claims = self.presolve_claims.all_for_sending(out),
            (Some(search), Audience::Parents) => gossip.parts = search.take_news(scope, out),
            (Some(search), Audience::Leaves) => gossip.parts = search.sample(out),
            (Some(search), Audience::Children | Audience::Abroad) => {
                gossip.parts = search.whole(out);
                let tries: usize = gossip.parts.iter().map(|part| part.trie.len()).sum();
                let solutions: usize = search.ledgers().map(|ledger| ledger.best().bytes.len()).sum();
                self.cadence.measured(tries + solutions, out);
            }
        }
        gossip
    }

    fn blank_gossip(&self, scope: Scope) -> JobGossip {
        let (job, plan, presolve_bound) = (self.id, self.plan(), self.presolve_bound);
        JobGossip {
            job,
            plan,
            scope,
            hurry: false,
            presolve_bound,
            presolve_claims: Vec::new(),
            parts: Vec::new(),
        }
    }

    /// Returns the excerpt that a leaf is owed.
    fn on_gossip(
        &mut self,
        from: PeerId,
        gossip: JobGossip,
        overlay: &Overlay,
        out: &mut Outbox,
    ) -> Option<JobGossip> {
        let JobGossip { job, scope, .. } = gossip;
        self.disturbed = true;
        self.presolve_bound = self.presolve_bound.max(gossip.presolve_bound);
        if gossip.hurry && scope.is_from_below() {
            self.hurry();
        }
        let plan = self.plan().filter(|&plan| Some(plan) == gossip.plan);
        let Some(search) = &mut self.search else {
            // A submission that reached two peers at once: one must give way before both have a plan to search.
            if self.presolve_claims.root_is_disputed_by(&gossip.presolve_claims, out) {
                self.cadence.hurry = [true; AUDIENCES.len()];
            }
            self.presolve_claims.merge(&gossip.presolve_claims, scope.is_from_below(), out);
            return None;
        };
        let plan = plan?;
        match scope {
            Scope::Whole => search.totals = Totals::default(),
            Scope::Sample(totals) => search.totals = totals,
            _ => {}
        }
        let merge = |part: PartGossip| {
            let id = PartId { job, plan, part: part.part };
            search.on_part_gossip(from, id, scope, part, overlay, out)
        };
        let parts: Vec<PartGossip> = gossip.parts.into_iter().filter_map(merge).collect();
        (!parts.is_empty()).then(|| JobGossip { parts, ..self.blank_gossip(Scope::Excerpt) })
    }
}

impl Part {
    pub(crate) fn gossip(&self, part: u32, trie: &Trie, claims: Vec<WireLease>) -> PartGossip {
        PartGossip { part, cutoff: self.ledger.best().cost, trie: trie.to_bytes().into(), claims }
    }
}

impl Search {
    fn drop_unwanted_claims(&mut self) {
        self.parts.iter_mut().for_each(|part| part.claims.drop_unwanted(part.ledger.trie()));
    }

    fn whole(&self, out: &Outbox) -> Vec<PartGossip> {
        let whole = |(index, part): (u32, &Part)| {
            part.gossip(index, part.ledger.trie(), part.claims.all_for_sending(out))
        };
        (0..).zip(&self.parts).map(whole).collect()
    }

    fn take_news(&mut self, scope: Scope, out: &Outbox) -> Vec<PartGossip> {
        let is_new = std::mem::take(&mut self.is_new);
        let take = |(index, part): (u32, &mut Part)| {
            let (news, claims) = (std::mem::take(&mut part.news), part.claims.take_news(out));
            let trie = if matches!(scope, Scope::Paths) { part.ledger.trie() } else { &news };
            (is_new || !news.is_blank() || !claims.is_empty()).then(|| part.gossip(index, trie, claims))
        };
        (0..).zip(&mut self.parts).filter_map(take).collect()
    }

    fn on_part_gossip(
        &mut self,
        from: PeerId,
        id: PartId,
        scope: Scope,
        gossip: PartGossip,
        overlay: &Overlay,
        out: &mut Outbox,
    ) -> Option<PartGossip> {
        let (Some(part), Some(trie)) = (self.parts.get_mut(id.part as usize), Trie::from_bytes(&gossip.trie))
        else {
            out.stats.messages_refused += 1;
            return None;
        };
        part.claims.merge(&gossip.claims, scope.is_from_below(), out);
        if matches!(scope, Scope::Whole | Scope::Sample(_)) && overlay.is_parent(from, out) {
            // Whatever the parent does not show may have been lost on the way up.
            part.news = part.ledger.trie().beyond(&trie);
        }
        if part.ledger.best().cost < gossip.cutoff {
            out.send(from, Body::Solution(id, part.ledger.best().clone()));
        }
        let (cutoff, from_below) = (gossip.cutoff, scope.is_from_below());
        if self.merge(id.part, &trie, cutoff, from_below).is_err() {
            self.parts[id.part as usize].early = Some(Early { trie, cutoff, from_below });
            out.send(from, Body::WantSolution(id));
            return None;
        }
        let is_owed = matches!(scope, Scope::Paths) && overlay.is_in(Audience::Leaves, from, out);
        is_owed.then(|| self.parts[id.part as usize].excerpt(&gossip, trie, out))
    }
}

fn budget(audience: Audience) -> (usize, u32) {
    match audience {
        Audience::Parents => GOSSIP_TO_PARENTS,
        Audience::Abroad => GOSSIP_ABROAD,
        Audience::Children => GOSSIP_TO_CHILDREN,
        Audience::Leaves => GOSSIP_TO_LEAVES,
    }
}
