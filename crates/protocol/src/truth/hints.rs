//! What the layers above note about a job. It is kept with the job because it lasts as long as the job or its plan,
//! and no verdict, ledger or record rests on any of it.

use crate::base::claims::Claims;
use crate::base::holder::Holder;
use crate::base::message::Subtree;
use crate::base::outbox::Outbox;
use crate::base::tuning::{LEAST_PART_HERE, TURN_PER_LOSS};
use crate::base::verdict::Mark;
use crate::{PeerId, Time};
use search::outlook::{Forecast, Share};
use search::tasks::{Name, Output};
use std::collections::BTreeMap;
use std::time::Duration;

#[derive(Default)]
pub struct Hints {
    /// For each part of the plan, or for `None`, the presolve, while there is no plan.
    claims: BTreeMap<Option<u32>, Claims>,
    watched_since: Time,
    forecast: Option<Forecast>,
    pub share: Share,
    is_plan_new: bool,
    is_urgent: bool,
    is_disturbed: bool,
    pub service: Service,
    /// As of the last beat. It is blank unless other jobs are running too.
    pub portion: Portion,
    /// When this peer last took its presolve back from a rival.
    pub reclaimed: Time,
    /// Whether this peer has ever claimed any of it.
    pub was_held: bool,
    /// Who had the file when its presolve was placed here.
    pub file_at: Option<PeerId>,
    /// When a large draft or plan last came from another peer.
    pub took_plan: Time,
    /// Of its file, to the first gateways.
    pub next_offer: Time,
    /// A hash of its user's name, once it has been weighed.
    pub owner: Option<u64>,
    pub weight: f64,
    /// For each part, when its best solution is due at the leaves whose second parent this peer is.
    pub second_copies: BTreeMap<u32, Time>,
    /// When each of this peer's leaves last told of work on the job.
    pub leaves_at_work: BTreeMap<PeerId, Time>,
    /// Whether other jobs are running too.
    pub has_rivals: bool,
    pub restrictions: Restrictions,
    /// This peer stays out of its search, to help with another job's root.
    pub is_left_to_others: bool,
    /// When its planner last had tasks for this peer.
    pub invited: Option<Time>,
    /// Outputs that the cache takes at the end of the job's turn.
    pub reusable: Vec<(Name, Output)>,
    /// It is said to have ended and nobody is waiting for it, so its file would only make one more copy.
    pub is_history: bool,
    /// A neighbour that says that the job has ended, with a verdict that this peer lacks.
    pub ended_at: Option<(PeerId, Mark)>,
    /// A peer has said that it is cancelled or forgotten, and the keepers are being asked whether to believe that one.
    pub has_order: bool,
}

/// The threads that a job gets.
#[derive(Clone, Copy, Default)]
pub struct Portion {
    pub here: f64,
    pub elsewhere: f64,
    /// The logarithm of its part of any machine that it shares, but for a factor that is the same for all jobs there.
    pub pull: f64,
}

impl Portion {
    pub fn threads(self) -> f64 {
        self.here + self.elsewhere
    }

    /// How much of the job's weight lies on this peer. Work that has come since the beat may use all of it.
    pub fn part_here(self, out: &Outbox) -> f64 {
        let part = |threads: f64| threads / (threads + self.elsewhere);
        let most = part(out.threads().max(1) as f64);
        if self.here > 0.0 { part(self.here).max(LEAST_PART_HERE * most) } else { most }
    }
}

/// The time that a job has had of this peer's workers.
#[derive(Clone, Copy, Default)]
pub struct Service {
    pub total: Duration,
    /// Of that, as its planner or deputy. Its tasks count for nothing in a contest of two.
    pub planned: Duration,
    /// What its presolve would lose by beginning again from its last draft.
    pub undrafted: Duration,
    /// What it has lost so, since that draft.
    lost: Duration,
}

impl Service {
    pub fn add(&mut self, time: Duration) {
        (self.total, self.undrafted) = (self.total + time, self.undrafted + time);
    }

    pub fn on_draft(&mut self) {
        *self = Self { total: self.total, planned: self.planned, ..Self::default() };
    }

    pub fn on_loss(&mut self) {
        self.lost += std::mem::take(&mut self.undrafted);
    }

    /// A presolve's turns at memory grow with what it has lost, so it does end.
    pub fn can_afford_a_loss(&self) -> bool {
        self.undrafted >= self.lost * TURN_PER_LOSS
    }

    pub fn is_long(&self, out: &Outbox) -> bool {
        self.total >= out.timing.long_presolve()
    }
}

/// What this peer's setbacks forbid it to do with a job.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Restrictions {
    /// It starts no work.
    pub resting: bool,
    /// It does not even load the file or the plan.
    pub unloaded: bool,
    /// The job may have killed a peer. It takes turns with the others, so that the next death has one suspect.
    pub alone: bool,
}

impl Hints {
    pub(super) fn new(now: Time) -> Self {
        let claims = [(None, Claims::default())].into();
        Self { claims, watched_since: now, weight: 1.0, ..Self::default() }
    }

    /// New work on it would likely be a waste.
    pub fn may_have_ended(&self) -> bool {
        self.ended_at.is_some() || self.has_order
    }

    pub(super) fn on_plan(&mut self, parts: u32, out: &Outbox) {
        self.claims = (0..parts).map(|part| (Some(part), Claims::default())).collect();
        self.watched_since = out.now();
        self.second_copies.clear();
        (self.is_plan_new, self.forecast, self.share) = (true, None, self.share.for_next_plan());
        self.hurry();
    }

    /// As if the plan had never been opened.
    pub(super) fn on_close(&mut self) {
        self.on_end();
        self.claims = [(None, Claims::default())].into();
    }

    pub fn was_invited_within(&self, time: Duration, out: &Outbox) -> bool {
        self.invited.is_some_and(|invited| out.since(invited) < time)
    }

    /// Who holds the presolve.
    pub fn presolver(&self, out: &Outbox) -> Option<Holder> {
        self.claims(None)?.live(out).next().map(|(_, lease)| lease.holder)
    }

    pub(super) fn on_end(&mut self) {
        self.claims.clear();
        self.leaves_at_work.clear();
        self.second_copies.clear();
    }

    /// `None` if the job has no such part now.
    pub fn claims(&self, part: Option<u32>) -> Option<&Claims> {
        self.claims.get(&part)
    }

    pub fn claims_mut(&mut self, part: Option<u32>) -> Option<&mut Claims> {
        self.claims.get_mut(&part)
    }

    pub fn all_claims(&self) -> impl Iterator<Item = &Claims> {
        self.claims.values()
    }

    /// Claims the subtree for this peer, or renews the claim.
    pub fn claim(&mut self, Subtree { part, code }: &Subtree, generation: u32, out: &Outbox) {
        debug_assert!(part.is_some() || code.is_empty(), "a presolve has no subtrees");
        self.was_held = true;
        self.claims_mut(*part).into_iter().for_each(|claims| claims.claim(code, generation, out));
    }

    pub fn drop_claims_expired_before(&mut self, moment: Time) {
        self.claims.values_mut().for_each(|claims| claims.drop_expired_before(moment));
    }

    /// When this peer first could have seen claims on the present plan, or on the presolve.
    pub fn watched_since(&self) -> Time {
        self.watched_since
    }

    /// The latest of the present plan's search.
    pub fn forecast(&self) -> Option<Forecast> {
        self.forecast
    }

    pub fn note_forecast(&mut self, forecast: Option<Forecast>) {
        self.forecast = self.forecast.into_iter().chain(forecast).max_by_key(|forecast| forecast.done);
    }

    /// True once for each plan.
    pub fn take_is_plan_new(&mut self) -> bool {
        std::mem::take(&mut self.is_plan_new)
    }

    /// Has this peer's news sent on without waiting for the beat.
    pub fn hurry(&mut self) {
        self.is_urgent = true;
    }

    pub fn is_urgent(&self) -> bool {
        self.is_urgent
    }

    pub fn take_urgency(&mut self) -> bool {
        std::mem::take(&mut self.is_urgent)
    }

    /// Whether other peers' ledgers or claims have come in since this peer's workers were last reviewed.
    pub fn is_disturbed(&self) -> bool {
        self.is_disturbed
    }

    pub fn set_disturbed(&mut self, is_disturbed: bool) {
        self.is_disturbed = is_disturbed;
    }
}
