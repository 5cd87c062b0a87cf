//! How ledgers and claims travel.
//!
//! News goes up: a peer sends its parents what it and its children have added, merged into one trie. The first
//! gateways exchange whole ledgers, and whole ledgers come back down as far as the relays. A collapsed ledger is
//! little more than its workers' current paths, so sending it whole costs about as much as a difference would, and
//! repairs every loss. Large sites mostly send each other only their own news, since each hears the rest at first hand.
//! Leaves get [excerpts](super::excerpts). Solutions wait for none of this: they are flooded.

use super::excerpts;
use crate::base::holder::WireLease;
use crate::base::message::{Body, JobGossip, PartGossip, PartId, Scope, Totals};
use crate::base::outbox::Outbox;
use crate::base::tuning::{
    GOSSIP_ABROAD, GOSSIP_TO_CHILDREN, GOSSIP_TO_LEAVES, GOSSIP_TO_PARENTS, SHRUNKEN_SEARCH,
    WHOLE_LEDGER_EVERY,
};
use crate::overlay::{Audience, Overlay};
use crate::truth::{Job, Jobs, Search};
use crate::{Digest, JobId, PeerId, Time};
use search::Trie;
use search::flaws::{Flaw, is_planted};
use std::collections::BTreeMap;

const AUDIENCES: [Audience; 4] = [Audience::Parents, Audience::Abroad, Audience::Children, Audience::Leaves];

#[derive(Default)]
pub struct Gossip(BTreeMap<JobId, Cadence>);

/// When a job's ledger is next sent to each audience.
#[derive(Default)]
struct Cadence {
    /// No sooner than this, to stay within the link's budget.
    rested: [Time; AUDIENCES.len()],
    /// Whether to send as soon as rested, or only with the next beat.
    hurry: [bool; AUDIENCES.len()],
    /// How many peers held work when it was last sent abroad, and when they are next counted.
    holders: usize,
    next_count: Time,
    /// Counts what goes abroad, and begins again with each whole ledger.
    crossings: u32,
}

impl Cadence {
    /// A search's end must not wait out the rest after a large ledger. The ledgers shrink with the holders, so all
    /// that go sooner come to a few whole ones.
    fn end_rest_if_shrinking(&mut self, job: &mut Job, out: &mut Outbox) {
        let rested = &mut self.rested[Audience::Abroad as usize];
        if out.now() < *rested && out.is_due(self.next_count) {
            self.next_count = out.timer(out.timing.gossip_slack());
            drop_finished_claims(job);
            if (job.holders(out) as f64) < SHRUNKEN_SEARCH * self.holders as f64 {
                *rested = out.now();
            }
        }
    }
}

impl Gossip {
    /// At its `last_chance` a peer sends everything, whatever the budgets.
    pub fn advance(
        &mut self,
        on_beat: bool,
        last_chance: bool,
        jobs: &mut Jobs,
        overlay: &Overlay,
        out: &mut Outbox,
    ) {
        if on_beat {
            self.0.retain(|&job, _| jobs.get(job).is_some_and(Job::is_running));
        }
        let has_rivals = jobs.running().nth(1).is_some();
        jobs.for_each_running(|job| {
            job.hints.has_rivals = has_rivals;
            if on_beat {
                job.hints.leaves_at_work.retain(|&leaf, _| overlay.is_own_leaf(leaf));
            }
            if job.hints.take_urgency() {
                let hurry = &mut self.0.entry(job.id).or_default().hurry;
                (hurry[Audience::Parents as usize], hurry[Audience::Abroad as usize]) = (true, true);
            }
        });
        if on_beat || last_chance || self.0.values().any(|cadence| cadence.hurry.contains(&true)) {
            for audience in AUDIENCES {
                self.send(audience, on_beat, last_chance, jobs, overlay, out);
            }
        }
    }

    fn send(
        &mut self,
        audience: Audience,
        on_beat: bool,
        last_chance: bool,
        jobs: &mut Jobs,
        overlay: &Overlay,
        out: &mut Outbox,
    ) {
        let (running, mut batch, mut peers) = (jobs.running().count(), Vec::new(), None);
        let is_first = overlay.place() == 0;
        jobs.for_each_running(|job| {
            let cadence = self.0.entry(job.id).or_default();
            if audience == Audience::Abroad {
                cadence.end_rest_if_shrinking(job, out);
            }
            let (rested, hurry) =
                (&mut cadence.rested[audience as usize], &mut cadence.hurry[audience as usize]);
            let beat_is_near = on_beat && *rested <= out.now() + out.timing.gossip_slack();
            if !(last_chance || beat_is_near || (*hurry && out.is_due(*rested))) {
                return;
            }
            let hurry = std::mem::take(hurry);
            if peers.get_or_insert_with(|| overlay.audience(audience, out)).is_empty() {
                // With nobody to tell, news would pile up for ever.
                if audience == Audience::Abroad {
                    job.plans.search_mut().filter(|_| is_first).map(Search::take_news);
                    cadence.crossings = 0;
                }
                return;
            }
            let news =
                (is_first && audience == Audience::Abroad).then(|| take_news(job, Scope::Excerpt, out));
            let news =
                news.filter(|_| cadence.crossings > 0 && overlay.has_relays(out) && job.search().is_some());
            // It rests as long as the whole would, or it would only go more often.
            let shares = if news.is_some() { out.config().sites_in_use().count() } else { 1 };
            let gossip = JobGossip { hurry, ..news.unwrap_or_else(|| compose(job, audience, overlay, out)) };
            let (per_beat, longest) = budget(audience);
            let beats = (gossip.size() * running * shares) as f64 / per_beat as f64;
            if gossip.size() > 0 {
                *rested =
                    out.now() + out.timing.beat.mul_f64(beats.min(longest.into())).max(out.timing.moment());
                batch.push(gossip);
            }
            if audience == Audience::Abroad {
                cadence.crossings = (cadence.crossings + 1) % WHOLE_LEDGER_EVERY;
                (cadence.holders, cadence.next_count) =
                    (job.holders(out), out.now() + out.timing.gossip_slack());
            }
        });
        if let Some(peers) = peers.filter(|_| !batch.is_empty()) {
            out.multicast(peers, Body::Gossip(batch));
        }
    }

    pub fn on_gossip(
        &mut self,
        from: PeerId,
        batch: Vec<JobGossip>,
        jobs: &mut Jobs,
        overlay: &Overlay,
        out: &mut Outbox,
    ) {
        let (mut answers, mut unknown) = (Vec::new(), Vec::new());
        for gossip in batch {
            match jobs.wake(gossip.job) {
                Some(job) if job.is_running() => answers.extend(self.merge(from, gossip, job, overlay, out)),
                // A job's first claim may overtake the news of the job, and would not be repeated for a beat.
                None if gossip.hurry && !gossip.presolve_claims.is_empty() => unknown.push(gossip.job),
                _ => {}
            }
        }
        if !answers.is_empty() {
            out.send(from, Body::Gossip(answers));
        }
        if !unknown.is_empty() {
            out.send(from, Body::RollCall(unknown));
        }
    }

    /// Returns the excerpt that a leaf is owed.
    fn merge(
        &mut self,
        from: PeerId,
        gossip: JobGossip,
        job: &mut Job,
        overlay: &Overlay,
        out: &mut Outbox,
    ) -> Option<JobGossip> {
        let scope = gossip.scope;
        job.hints.set_disturbed(true);
        job.raise_bound(gossip.bound);
        if gossip.hurry && scope.is_from_below() {
            job.hints.hurry();
        }
        if let Some(claims) = job.hints.claims_mut(None) {
            // A submission that reached two peers at once: one must give way before both have a plan to search.
            let loser = claims
                .loser_of_root(&gossip.presolve_claims, out)
                .and_then(|loser| overlay.roster.peer_of(loser));
            claims.merge(&gossip.presolve_claims, scope.is_from_below(), out);
            // What the loser is told is in no hurry, and names the winner, so two peers never answer each other without end.
            if let Some(loser) = loser.filter(|&loser| loser != out.me() && !overlay.is_leaf()) {
                tell(loser, job, false, overlay, out);
            }
        }
        // The ledgers of two plans never merge (rule 3).
        let plan =
            job.plan().filter(|&plan| Some(plan) == gossip.plan || is_planted(Flaw::GossipCrossesPlans))?;
        job.hints.note_forecast(gossip.forecast);
        job.hints.share.merge(gossip.share);
        match scope {
            Scope::Whole => job.plans.search_mut()?.set_totals(Totals::default()),
            Scope::Sample(totals) => job.plans.search_mut()?.set_totals(totals),
            Scope::Paths if gossip.parts.iter().any(|part| !part.claims.is_empty()) => {
                job.hints.leaves_at_work.insert(from, out.now());
            }
            _ => {}
        }
        let merge = |part: PartGossip| merge_part(from, plan, scope, part, job, overlay, out);
        let parts: Vec<PartGossip> = gossip.parts.into_iter().filter_map(merge).collect();
        (!parts.is_empty()).then(|| JobGossip { parts, ..blank(job, Scope::Excerpt) })
    }
}

/// Sends one peer the ledgers and claims, out of turn. A new presolve's claim says that it is in a hurry, so that a peer
/// which has yet to hear of the job asks for it again.
pub fn tell_all(to: PeerId, job: &Job, overlay: &Overlay, out: &mut Outbox) {
    tell(to, job, job.hints.is_urgent() && job.plan().is_none(), overlay, out);
}

fn tell(to: PeerId, job: &Job, hurry: bool, overlay: &Overlay, out: &mut Outbox) {
    let scope = if overlay.is_leaf() { Scope::Paths } else { Scope::Whole };
    out.send(to, Body::Gossip(vec![JobGossip { hurry, ..whole(job, scope, out) }]));
}

fn compose(job: &mut Job, audience: Audience, overlay: &Overlay, out: &mut Outbox) -> JobGossip {
    if audience == Audience::Parents {
        return take_news(job, if overlay.is_leaf() { Scope::Paths } else { Scope::News }, out);
    }
    drop_finished_claims(job);
    if audience == Audience::Leaves {
        let scope = Scope::Sample(excerpts::totals(job, out));
        let presolve_claims = presolve_claims(job, out);
        return JobGossip { presolve_claims, parts: excerpts::sample(job, out), ..blank(job, scope) };
    }
    let gossip = whole(job, Scope::Whole, out);
    if let Some(search) = job.plans.search_mut() {
        let tries: usize = gossip.parts.iter().map(|part| part.trie.len()).sum();
        let solutions: usize = search.ledgers().map(|ledger| ledger.best().bytes.len()).sum();
        search.set_encoded_bytes(tries + solutions, out);
    }
    gossip
}

fn drop_finished_claims(job: &mut Job) {
    for (part, ledger) in (0..).zip(job.plans.search().into_iter().flat_map(Search::ledgers)) {
        job.hints.claims_mut(Some(part)).into_iter().for_each(|claims| claims.drop_unwanted(ledger.trie()));
    }
}

fn blank(job: &Job, scope: Scope) -> JobGossip {
    let (plan, (presolve_claims, parts)) = (job.plan(), Default::default());
    let bound =
        if let Scope::Sample(totals) = scope { totals.lower_bound } else { job.held_verdict().heard_bound() };
    JobGossip {
        job: job.id,
        plan,
        scope,
        hurry: false,
        bound,
        presolve_claims,
        parts,
        forecast: job.hints.forecast(),
        share: job.hints.share,
    }
}

fn presolve_claims(job: &Job, out: &Outbox) -> Vec<WireLease> {
    job.hints.claims(None).map_or_else(Vec::new, |claims| claims.all_for_sending(out))
}

fn whole(job: &Job, scope: Scope, out: &Outbox) -> JobGossip {
    let parts = excerpts::parts(job).map(|(part, ledger, claims)| {
        PartGossip::new(part, ledger, ledger.trie(), claims.all_for_sending(out))
    });
    JobGossip { presolve_claims: presolve_claims(job, out), parts: parts.collect(), ..blank(job, scope) }
}

fn take_news(job: &mut Job, scope: Scope, out: &Outbox) -> JobGossip {
    let mut gossip = blank(job, scope);
    let mut new_claims =
        |part| job.hints.claims_mut(part).map_or_else(Vec::new, |claims| claims.take_news(out));
    gossip.presolve_claims = new_claims(None);
    let Some(search) = job.plans.search_mut() else { return gossip };
    let is_new = search.take_is_new();
    for ((part, news), ledger) in (0..).zip(search.take_news()).zip(search.ledgers()) {
        let claims = new_claims(Some(part));
        if is_new || !news.is_blank() || !claims.is_empty() {
            let trie = if matches!(scope, Scope::Paths) { ledger.trie() } else { &news };
            gossip.parts.push(PartGossip::new(part, ledger, trie, claims));
        }
    }
    gossip
}

/// Returns the excerpt that a leaf is owed.
fn merge_part(
    from: PeerId,
    plan: Digest,
    scope: Scope,
    gossip: PartGossip,
    job: &mut Job,
    overlay: &Overlay,
    out: &mut Outbox,
) -> Option<PartGossip> {
    let (part, cutoff, from_below) = (gossip.part, gossip.cutoff, scope.is_from_below());
    let search = job.plans.search_mut()?;
    let id = PartId { job: job.id, plan, part };
    let (Some(claims), Some(trie)) = (job.hints.claims_mut(Some(part)), Trie::from_bytes(&gossip.trie))
    else {
        out.stats.messages_refused += 1;
        return None;
    };
    claims.merge(&gossip.claims, from_below, out);
    if matches!(scope, Scope::Whole | Scope::Sample(_)) && overlay.is_parent(from, out) {
        search.compare_with_parent(part, &trie);
    }
    let ledger = search.ledger(part)?;
    if ledger.cutoff() < cutoff {
        out.send(from, Body::Solution(id, ledger.best().clone()));
    }
    if search.merge(part, &trie, cutoff, from_below).is_err() {
        search.hold_back(part, trie, cutoff, from_below);
        out.send(from, Body::WantSolution(id));
        return None;
    }
    let is_owed = matches!(scope, Scope::Paths) && overlay.is_in(Audience::Leaves, from, out);
    search
        .ledger(part)
        .filter(|_| is_owed)
        .map(|ledger| excerpts::excerpt(ledger, claims, &gossip, trie, out))
}

fn budget(audience: Audience) -> (usize, u32) {
    match audience {
        Audience::Parents => GOSSIP_TO_PARENTS,
        Audience::Abroad => GOSSIP_ABROAD,
        Audience::Children => GOSSIP_TO_CHILDREN,
        Audience::Leaves => GOSSIP_TO_LEAVES,
    }
}
