//! Whether any one neighbour could be wiped now with nothing lost.
//!
//! A peer **owes** a copy of all that each neighbour holds, for as long as it runs. Whoever holds the only copy of
//! something has a neighbour that owes it, and so is not ready.
//!
//! A neighbour that is new, or back from a silence, may hold anything, so all is due at once. Later news has a few seconds
//! to arrive, since a busy fleet always has some. A leaf owes no progress. Nor does a peer owe what it has no memory for,
//! as long as two sites have: their gateways hold it, and owe it to each other.

use super::passes::Outcome;
use super::readiness::NotReady;
use super::withheld;
use crate::base::message::{Body, Reach};
use crate::base::outbox::Outbox;
use crate::overlay::Overlay;
use crate::spread::spares::{two_can_fetch, two_suit};
use crate::truth::{Job, Jobs, SavePoint};
use crate::{JobId, PeerId, Time};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct Debts {
    accounts: BTreeMap<PeerId, Account>,
    /// What the disk has yet to get of the debts that were due. `None` while some still are.
    unsaved: Option<Vec<(JobId, SavePoint)>>,
    /// When each job's ledgers were last asked for.
    asked: BTreeMap<JobId, Time>,
    was_leaf: bool,
}

#[derive(Default)]
struct Account {
    /// When its last beat came.
    heard: Time,
    /// What is left of what one pass found.
    owed: Option<Outcome>,
    /// When the latest pass began whose findings are all here.
    paid_up_to: Option<Time>,
    /// A pass that began before this may have missed a loss.
    opened: Time,
    /// The lines of jobs whose searches every pass since then has found [withheld]. `None` before the first.
    withheld: Option<BTreeSet<JobId>>,
}

impl Debts {
    /// Returns whether to compare the searches with that neighbour, and the catalogs even if they look alike.
    pub fn on_beat(&mut self, from: PeerId, is_alike: bool, jobs: &Jobs, out: &Outbox) -> bool {
        let account = self.accounts.entry(from).or_default();
        if out.since(account.heard) > out.timing.lease() {
            *account = Account { opened: out.now(), ..Account::default() };
        }
        account.heard = out.now();
        if is_alike && account.has_seen_all() && jobs.running().next().is_none() {
            (account.owed, account.paid_up_to) = (None, Some(out.now()));
        }
        // No gossip reaches a plan that is not open, or carries exact work through a gap.
        let is_stale = |paid| {
            out.since(paid) > out.timing.silence()
                && !self.was_leaf
                && jobs.running().any(|job| job.plans.unopened().is_some() || inherits_through_gap(job))
        };
        account.owed.is_some() || account.paid_up_to.is_none_or(is_stale)
    }

    /// The neighbours to compare with unprompted. A link that its other end has given up lasts while any message comes.
    pub fn silent_creditors(&mut self, overlay: &Overlay, out: &Outbox) -> Vec<PeerId> {
        let is_due = |&peer: &PeerId| {
            let account = self.accounts.entry(peer).or_default();
            out.since(account.heard) > out.timing.silence()
                && (account.owed.is_some() || account.paid_up_to.is_none())
        };
        overlay.links().filter(is_due).collect()
    }

    pub fn on_outcome(&mut self, from: PeerId, mut outcome: Outcome, jobs: &Jobs, out: &mut Outbox) {
        let Some(account) = self.accounts.get_mut(&from) else { return };
        let needs_searches =
            account.paid_up_to.is_none() || account.owed.as_ref().is_some_and(|it| it.has_searches);
        if outcome.began < account.opened || (needs_searches && !outcome.has_searches) {
            return;
        }
        if !account.has_seen_all() {
            let lines = outcome.withheld.iter().filter_map(|&job| withheld::line(job, jobs));
            let is_old = |line: &JobId| account.withheld.as_ref().is_none_or(|old| old.contains(line));
            account.withheld = Some(lines.filter(|line| !self.was_leaf && is_old(line)).collect());
            // What it has come to offer must not pass for later news.
            if account.has_seen_all() {
                account.owed = None;
            }
        }
        let first = account.owed.take();
        first.iter().for_each(|first| outcome.narrow_to(first));
        outcome.reach.retain(|&job, reach| !self.was_leaf && !has_reached(job, jobs, *reach));
        self.asked.retain(|_, &mut at| out.since(at) < out.timing.stopped_ledgers_gap());
        for job in outcome.reach.keys().filter_map(|&job| jobs.get(job)) {
            // Gossip gets a beat to bring an open search level. But two that are level may count differently.
            let is_wanted = job.plans.unopened().is_some() || first.is_some();
            let has_plan = job.plans.held().is_some_and(|held| held.id == outcome.reach[&job.id].plan.id);
            if is_wanted && has_plan && !self.asked.contains_key(&job.id) {
                self.asked.insert(job.id, out.now());
                out.send(from, Body::WantKept(job.id, None));
            }
        }
        account.owed = Some(outcome);
    }

    /// That neighbour's ledgers of a running job have been merged.
    pub fn on_ledgers(&mut self, from: PeerId, job: JobId) {
        let owed = self.accounts.get_mut(&from).and_then(|account| account.owed.as_mut());
        owed.and_then(|owed| owed.reach.get_mut(&job))
            .into_iter()
            .for_each(|reach| (reach.nodes, reach.exact_nodes) = (0, 0));
    }

    pub fn advance(&mut self, jobs: &mut Jobs, overlay: &Overlay, out: &mut Outbox) {
        let is_promoted = std::mem::replace(&mut self.was_leaf, overlay.is_leaf()) && !overlay.is_leaf();
        if jobs.take_has_lost() || is_promoted {
            for account in self.accounts.values_mut() {
                *account = Account { heard: account.heard, opened: out.now(), ..Account::default() };
            }
        }
        self.accounts.retain(|&peer, _| overlay.is_linked(peer));
        self.accounts.values_mut().for_each(|account| account.settle(jobs, overlay, out));
        if self.due(jobs, overlay, out).is_err() {
            self.unsaved = None;
            return;
        }
        let unsaved = self.unsaved.get_or_insert_with(|| jobs.save_now(overlay.is_leaf(), out));
        while unsaved.pop_if(|(job, point)| jobs.get(*job).is_none_or(|job| job.has_saved(*point))).is_some()
        {
        }
    }

    pub fn check(&self, jobs: &Jobs, overlay: &Overlay, out: &Outbox) -> Result<(), NotReady> {
        self.due(jobs, overlay, out)?;
        match self.unsaved.as_ref().map(Vec::len) {
            Some(0) => Ok(()),
            count => Err(count.map_or(NotReady::Comparing, NotReady::Saving)),
        }
    }

    fn due(&self, jobs: &Jobs, overlay: &Overlay, out: &Outbox) -> Result<(), NotReady> {
        overlay.links().try_for_each(|peer| {
            let account = self.accounts.get(&peer);
            // Leaves come and go all the time, and hold nothing for long that their parents lack.
            let is_new = account.is_none_or(|it| it.paid_up_to.is_none()) && !overlay.is_own_leaf(peer);
            match account.and_then(|account| account.owed.as_ref()) {
                Some(owed) if is_new || out.since(owed.began) > out.timing.news_due() => Err(why(owed, jobs)),
                None if is_new => Err(NotReady::Comparing),
                _ => Ok(()),
            }
        })
    }
}

impl Account {
    fn has_seen_all(&self) -> bool {
        self.withheld.as_ref().is_some_and(BTreeSet::is_empty)
    }

    fn settle(&mut self, jobs: &Jobs, overlay: &Overlay, out: &Outbox) {
        let has_seen_all = self.has_seen_all();
        let Some(owed) = &mut self.owed else { return };
        while let Some((&id, &reach)) = owed.reach.first_key_value()
            && let job = jobs.get(id)
            && (overlay.is_leaf()
                || has_reached(id, jobs, reach)
                || job.is_some_and(|it| is_excused(it, overlay)))
        {
            owed.reach.pop_first();
        }
        while let Some(&(job, blob)) = owed.too_large.first()
            && (overlay.is_leaf() || jobs.get(job).is_none_or(|job| two_can_fetch(job, blob, overlay)))
        {
            owed.too_large.pop_first();
        }
        if owed.lacking.is_empty() && owed.reach.is_empty() && owed.too_large.is_empty() {
            if out.since(owed.began) > out.timing.news_due() {
                // What took that long says little of what the neighbour has now.
                self.paid_up_to = None;
            } else if owed.has_searches && has_seen_all {
                self.paid_up_to = Some(owed.began);
            }
            self.owed = None;
        }
    }
}

fn why(owed: &Outcome, jobs: &Jobs) -> NotReady {
    let has_no_room = |job: &Job| !job.fit.suits_peers_like_this() && !job.plans.is_awaited();
    let is_declined = |&job: &JobId| jobs.get(job).is_some_and(has_no_room);
    let too_large = Vec::from_iter(owed.too_large.iter().map(|&(job, _)| job));
    let mut all = owed.lacking.iter().chain(owed.reach.keys()).chain(&too_large).copied();
    match all.next() {
        Some(job) if !owed.lacking.contains(&job) && (too_large.contains(&job) || is_declined(&job)) => {
            NotReady::NoRoom(job)
        }
        Some(first) => NotReady::Lacking { first, others: owed.lacking.len().saturating_sub(1) },
        None => NotReady::Comparing,
    }
}

fn inherits_through_gap(job: &Job) -> bool {
    job.spec.options.gap_ppm.is_some() && job.spec.options.lineage.is_some()
}

fn is_excused(job: &Job, overlay: &Overlay) -> bool {
    !job.fit.suits_peers_like_this() && two_suit(job, overlay)
}

fn has_reached(job: JobId, jobs: &Jobs, theirs: Reach) -> bool {
    let Some(job) = jobs.get(job) else { return jobs.knows(job) };
    // A draft's nodes are tiles, whose results stay with the presolve.
    let has_no_ledgers = theirs.plan.is_draft();
    let is_as_far = |Reach { plan, nodes, exact_nodes }| match plan.id == theirs.plan.id {
        true if inherits_through_gap(job) && exact_nodes < theirs.exact_nodes => false,
        true => has_no_ledgers || nodes >= theirs.nodes,
        false => plan > theirs.plan,
    };
    !job.is_running()
        || (has_no_ledgers && job.plans.put_off().is_some())
        || job.plans.reach().is_some_and(is_as_far)
}
