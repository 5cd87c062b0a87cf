//! Which plan to search.
//!
//! A job's plans are a chain: drafts, which only a presolve opens, and then one that is searched.
//! Rival chains may grow, and the ledgers of two plans never merge (rule 3). Every peer moves to the greatest [`PlanOffer`] that it can
//! get hold of, so all converge on the plan with the most work behind it.

use super::checkpoints::Progress;
use super::fit::Fit;
use super::unopened::Unopened;
use super::{Outputs, Search};
use crate::base::load::Input;
use crate::base::message::Reach;
use crate::base::outbox::Outbox;
use crate::base::snapshot::{PlanOffer, Snapshot};
use crate::{BlobId, Bytes, Effect, JobId, Load, MAX_PACKED_BYTES, Time};
use search::Instance;
use search::flaws::{Flaw, is_planted};
use search::tasks::{Name, Output};
use std::sync::Arc;

#[derive(Default)]
pub struct Plans {
    /// A draft is held as a search of no parts.
    latest: Option<Search>,
    /// A greater plan than that.
    unopened: Option<Unopened>,
    /// The best offer of a still greater one, and when it was last made.
    wanted: Option<(PlanOffer, Time)>,
    /// That is a draft which is not fetched for now, so nothing waits for it.
    pub is_put_off: bool,
    /// The plan that the host is opening.
    opening: Option<PlanOffer>,
    /// Ledgers that wait for their plan.
    planless: Option<Snapshot>,
    /// From the boot until the disk has said what it holds.
    pub(super) awaits_disk: bool,
    /// The plan that others are searching, if this peer has no memory for it.
    declined: Option<PlanOffer>,
    /// Until when a neighbour is likely to ask for more of the plan.
    served_until: Time,
    has_ended: bool,
}

impl Plans {
    pub fn search(&self) -> Option<&Search> {
        self.latest().filter(|latest| !latest.offer().is_draft() || is_planted(Flaw::DraftsFinish))
    }

    pub fn search_mut(&mut self) -> Option<&mut Search> {
        self.latest.as_mut().filter(|latest| !latest.offer().is_draft())
    }

    /// Those since its draft.
    pub fn outputs(&self) -> Option<&Outputs> {
        self.latest().map(|latest| &latest.outputs)
    }

    pub fn outputs_mut(&mut self) -> Option<&mut Outputs> {
        self.latest.as_mut().map(|latest| &mut latest.outputs)
    }

    /// With the boot of a planner that has it.
    pub fn add_output(&mut self, task: Name, output: Output, planner: Option<u32>) {
        if let Some(draft) = self.latest.as_mut().filter(|latest| latest.offer().is_draft()) {
            draft.add_output(task, output, planner);
        }
    }

    pub fn draft(&self) -> Option<(BlobId, Bytes)> {
        let draft = self.latest().filter(|latest| latest.offer().is_draft())?;
        Some((draft.offer().id, draft.plan_bytes().clone()))
    }

    /// The search or the draft, which are stored and copied alike.
    pub fn latest(&self) -> Option<&Search> {
        self.latest.as_ref()
    }

    /// A plan that has come and is not open yet. It is passed on meanwhile, or peers would parse the file one after another.
    pub fn unopened(&self) -> Option<PlanOffer> {
        self.unopened.as_ref().map(Unopened::offer)
    }

    /// The greatest that is here, open or not.
    pub fn held(&self) -> Option<PlanOffer> {
        self.unopened().or(self.latest().map(Search::offer))
    }

    pub fn reach(&self) -> Option<Reach> {
        self.unopened.as_ref().map(Unopened::reach).or_else(|| self.latest().map(Search::reach))
    }

    pub fn bytes_of(&self, plan: BlobId) -> Option<&Bytes> {
        let latest = self.latest().filter(|latest| latest.offer().id == plan).map(Search::plan_bytes);
        latest.or(self.unopened.as_ref().filter(|held| held.offer().id == plan).and_then(Unopened::bytes))
    }

    /// For a neighbour that is fetching it.
    pub fn need_bytes(&mut self, out: &Outbox) {
        self.served_until = out.now() + out.timing.linger();
    }

    pub(super) fn served_until(&self) -> Time {
        self.served_until
    }

    /// Whether the greatest plan or draft is only on the disk.
    pub fn is_shelved(&self) -> bool {
        self.unopened.as_ref().is_some_and(|unopened| unopened.bytes().is_none())
    }

    /// Of those that are in memory, and not searched.
    pub(super) fn idle_bytes(&self) -> u64 {
        let (draft, unopened) = (self.draft(), self.unopened.as_ref().and_then(Unopened::bytes));
        let plans = draft.iter().map(|(_, bytes)| bytes).chain(unopened).map(|bytes| bytes.len());
        plans.chain(self.outputs().map(Outputs::bytes)).sum::<usize>() as u64
    }

    /// The greatest must be on the disk. A lesser draft is of no more use.
    pub(super) fn shelve(&mut self) {
        if self.draft().is_some() {
            self.close();
        }
        self.unopened.iter_mut().for_each(Unopened::shelve);
        self.served_until = Time::ZERO;
    }

    /// After the disk has been read. If it has lost a shelved plan, the ledgers wait for another copy.
    pub(super) fn give_up_if_shelved(&mut self) {
        let lost = self.unopened.take_if(|unopened| unopened.bytes().is_none());
        lost.and_then(Unopened::into_ledgers).into_iter().for_each(|ledgers| self.add_ledgers(ledgers));
    }

    /// Whether what is on its way is to be searched.
    pub fn awaits_search(&self) -> bool {
        self.wanted.map_or(self.is_awaited(), |(wanted, _)| !wanted.is_draft())
    }

    pub fn add_draft(&mut self, id: BlobId, bytes: Bytes) {
        self.take(PlanOffer::draft(id, self.latest().map(Search::offer)), bytes);
    }

    /// Of the greatest plan that has any here.
    pub fn ledgers(&self) -> Option<Snapshot> {
        self.unopened.as_ref().and_then(Unopened::ledgers).or_else(|| self.latest().map(Search::snapshot))
    }

    /// A plan is stored only with ledgers, and no gossip reaches one that is not open.
    pub(super) fn make_storable(&mut self) {
        if let Some(unopened) = self.unopened.as_mut().filter(|it| it.is_unsaved().is_none()) {
            unopened.add(Snapshot::of(unopened.offer(), [].into_iter()));
        }
    }

    pub(super) fn plan_of_progress(&self) -> Option<BlobId> {
        let unopened = self.unopened.as_ref().filter(|unopened| unopened.is_unsaved().is_some());
        unopened.map(Unopened::offer).or(self.latest().map(Search::offer)).map(|offer| offer.id)
    }

    /// Whether that has changed since the last checkpoint. `None` if there is none.
    pub(super) fn is_unsaved(&self) -> Option<bool> {
        self.unopened.as_ref().and_then(Unopened::is_unsaved).or(self.latest().map(Search::is_unsaved))
    }

    pub(super) fn take_checkpoint(&mut self) -> Option<Progress> {
        debug_assert!(!self.is_shelved(), "ledgers are written only beside a plan that is known to be there");
        self.unopened.iter_mut().for_each(Unopened::on_checkpoint);
        self.latest.iter_mut().for_each(Search::on_checkpoint);
        self.unopened.as_ref().and_then(Unopened::progress).or_else(|| self.latest().map(Search::progress))
    }

    /// Whether a plan is on its way or about to be opened, so that presolving again would be a waste.
    pub fn is_awaited(&self) -> bool {
        self.missing().is_some() || self.unopened().is_some_and(|offer| !offer.is_draft()) || self.awaits_disk
    }

    pub fn declined(&self) -> Option<PlanOffer> {
        self.declined
    }

    /// Its neighbours will then offer the plan again.
    pub fn reconsider(&mut self) {
        self.declined = None;
    }

    /// The plan to fetch from other peers.
    pub fn missing(&self) -> Option<BlobId> {
        self.wanted.map(|(wanted, _)| wanted.id).filter(|_| self.put_off().is_none())
    }

    pub fn offered_draft(&self) -> Option<BlobId> {
        self.wanted.filter(|(wanted, _)| wanted.is_draft()).map(|(wanted, _)| wanted.id)
    }

    pub fn put_off(&self) -> Option<BlobId> {
        self.offered_draft().filter(|_| self.is_put_off)
    }

    /// Returns whether it should be fetched.
    pub fn on_offer(&mut self, offer: PlanOffer, fit: &Fit, out: &Outbox) -> bool {
        if !self.is_news(offer) {
            return false;
        }
        self.declined = (!self.has_room_for(offer, fit)).then_some(offer);
        let wanted = self.wanted.map(|(wanted, _)| wanted);
        let is_beaten = wanted.is_some_and(|wanted| wanted > offer && wanted.id != offer.id);
        if self.declined.is_some() || is_beaten || offer.id.length as usize > MAX_PACKED_BYTES {
            return false;
        }
        self.wanted = Some((wanted.map_or(offer, |wanted| wanted.max(offer)), out.now()));
        true
    }

    /// A plan from a download.
    pub fn on_bytes(&mut self, id: BlobId, bytes: Bytes) {
        if let Some((wanted, _)) = self.wanted.take_if(|(wanted, _)| wanted.id == id) {
            self.take(wanted, bytes);
        }
    }

    /// Carries on from the disk's progress or a stopped job's, unless a greater plan is here.
    pub(super) fn take_up(&mut self, Progress { ledgers, plan }: Progress) {
        self.take(ledgers.plan, plan);
        self.add_ledgers(ledgers);
    }

    /// Ledgers as they are stored.
    pub fn add_ledgers(&mut self, ledgers: Snapshot) {
        match (&mut self.latest, &mut self.unopened, &mut self.planless) {
            (Some(search), ..) if search.offer().id == ledgers.plan.id => search.restore(ledgers),
            (_, Some(unopened), _) if unopened.offer().id == ledgers.plan.id => unopened.add(ledgers),
            (.., Some(planless)) => planless.merge(ledgers),
            (.., planless) => *planless = Some(ledgers),
        }
    }

    /// After the host's answer has been dealt with.
    pub(super) fn on_opened(&mut self) {
        self.opening = None;
    }

    /// Returns the offer of a plan that is open now, if it should replace the one that is searched.
    pub(super) fn weigh(&self, id: BlobId) -> Option<PlanOffer> {
        let offers = [self.wanted.map(|(wanted, _)| wanted), self.unopened(), self.opening];
        let known = offers.into_iter().flatten().filter(|offer| offer.id == id).max();
        let offer = known.unwrap_or(PlanOffer::searched(id));
        let is_better = self.latest().map(Search::offer).is_none_or(|held| held.id != id && held < offer);
        (is_better && !self.has_ended).then_some(offer)
    }

    pub(super) fn adopt(&mut self, search: Search) {
        let offer = search.offer();
        debug_assert!(
            !self.has_ended && self.latest().map(Search::offer) < Some(offer),
            "plans only grow, so peers converge"
        );
        self.latest = Some(search);
        let opened = self.unopened.take_if(|held| held.offer() <= offer).and_then(Unopened::into_ledgers);
        opened.into_iter().filter(|it| it.plan.id == offer.id).for_each(|ledgers| self.add_ledgers(ledgers));
        self.on_arrival(offer);
    }

    /// Keeps of the search only what a checkpoint would, unless a greater plan is here.
    pub(super) fn close(&mut self) {
        let Some(search) = self.latest.take() else { return };
        self.unopened.get_or_insert_with(|| {
            let mut unopened = Unopened::new(search.offer(), search.plan_bytes().clone());
            unopened.add(search.snapshot());
            if !search.is_unsaved() {
                unopened.on_checkpoint();
            }
            unopened
        });
    }

    /// Returns what was searched, and what was never opened.
    pub(super) fn end(&mut self) -> (Option<Search>, Option<Unopened>) {
        let last = std::mem::replace(self, Self { has_ended: true, ..Self::default() });
        (last.latest, last.unopened)
    }

    /// A plan is opened with the `instance`, if the peer may do that now.
    pub(super) fn advance(
        &mut self,
        job: JobId,
        instance: Option<&Arc<dyn Instance>>,
        fit: &Fit,
        out: &mut Outbox,
    ) {
        if self.search().is_none() && !fit.holds_plans() {
            (self.latest, self.unopened, self.wanted, self.planless) = Default::default();
        }
        // An offer that nobody repeats came from peers that are gone.
        let held = self.held();
        self.wanted.take_if(|(wanted, at)| held >= Some(*wanted) || out.since(*at) > out.timing.lease());
        let may_open = self.opening.is_none() && (self.search().is_some() || fit.suits_peers_like_this());
        let Some(instance) = instance.filter(|_| may_open).cloned() else { return };
        let Some(plan) = &self.unopened else { return };
        let Some(bytes) = plan.bytes().cloned() else { return };
        let input = Input::Plan { id: plan.offer().id, bytes, instance };
        self.opening = held;
        out.emit(Effect::Load(Load { job, input }));
    }

    fn has_room_for(&self, offer: PlanOffer, fit: &Fit) -> bool {
        self.search().is_some()
            || fit.suits_peers_like_this()
            || (fit.holds_plans() && fit.can_fetch(offer.id))
    }

    /// Whether it beats all that is here. An offer of a plan that is here raises its rank.
    fn is_news(&mut self, offer: PlanOffer) -> bool {
        match (&mut self.latest, &mut self.unopened) {
            (_, Some(unopened)) if unopened.offer().id == offer.id => unopened.raise_offer(offer),
            (Some(search), _) if search.offer().id == offer.id => search.raise_offer(offer),
            _ => return !self.has_ended && self.held() < Some(offer),
        }
        let searched = self.latest().map(Search::offer);
        self.unopened.take_if(|unopened| Some(unopened.offer()) < searched);
        false
    }

    fn take(&mut self, offer: PlanOffer, bytes: Bytes) {
        if self.is_news(offer) {
            self.take_new(offer, bytes);
        } else if let Some(shelved) = self.unopened.as_mut().filter(|held| held.offer().id == offer.id) {
            shelved.unshelve(bytes.clone());
            if let Some(draft) = self.unopened().filter(|held| held.is_draft()) {
                self.take_new(draft, bytes);
            }
        }
    }

    fn take_new(&mut self, offer: PlanOffer, bytes: Bytes) {
        if offer.is_draft() {
            self.adopt(Search::of_draft(offer, bytes));
        } else {
            self.unopened = Some(Unopened::new(offer, bytes));
            self.on_arrival(offer);
        }
    }

    fn on_arrival(&mut self, offer: PlanOffer) {
        self.declined = None;
        if let Some((wanted, _)) = self.wanted.take_if(|(wanted, _)| wanted.id == offer.id) {
            self.is_news(wanted);
        }
        if let Some(ledgers) = self.planless.take_if(|ledgers| ledgers.plan.id == offer.id) {
            self.add_ledgers(ledgers);
        }
    }
}
