//! Which plan to search.
//!
//! A job's plans are a chain: drafts, which only a presolve opens, then one that is searched, and perhaps others that
//! a challenger has found far better. Rival chains may grow, and the ledgers of two plans never merge (rule 3). Every peer moves to the greatest [`PlanOffer`] that it can
//! get hold of, so all converge on the plan with the most work behind it.

use super::fit::Fit;
use super::{Results, Search};
use crate::base::load::Input;
use crate::base::message::PlanOffer;
use crate::base::outbox::Outbox;
use crate::base::round::TileResult;
use crate::base::snapshot::Snapshot;
use crate::{BlobId, Bytes, Effect, JobId, Key, Load, MAX_BLOB_BYTES, Time};
use search::flaws::{Flaw, is_planted};
use search::{Instance, Round};
use std::sync::Arc;

#[derive(Default)]
pub struct Plans {
    /// A draft is held as a search of no parts.
    latest: Option<Search>,
    /// The best offer not yet adopted, and when it was last made.
    wanted: Option<(PlanOffer, Time)>,
    bytes: Option<(BlobId, Bytes)>,
    opening: bool,
    /// This peer's ledgers from before the boot, or from the job that this one resumes, until their plan is adopted.
    checkpoint: Option<Snapshot>,
    reading_disk: bool,
    /// The plan that others are searching, if this peer has no memory for it.
    declined: Option<BlobId>,
    has_ended: bool,
}

impl Plans {
    pub fn search(&self) -> Option<&Search> {
        self.latest().filter(|latest| !latest.offer().is_draft() || is_planted(Flaw::DraftsFinish))
    }

    pub fn search_mut(&mut self) -> Option<&mut Search> {
        self.latest.as_mut().filter(|latest| !latest.offer().is_draft())
    }

    /// The search or the round, whose work is shared out alike.
    pub fn shared(&self) -> Option<&Search> {
        self.search().or(self.latest().filter(|latest| latest.results().is_some()))
    }

    pub fn shared_mut(&mut self) -> Option<&mut Search> {
        self.latest.as_mut().filter(|latest| !latest.offer().is_draft() || latest.results().is_some())
    }

    pub fn round(&self) -> Option<(BlobId, &Results)> {
        self.latest().and_then(|latest| Some((latest.offer().id, latest.results()?)))
    }

    /// The results of two rounds never merge (rule 3).
    pub fn add_result(&mut self, round: BlobId, result: TileResult, is_own: bool) {
        let is_its_round =
            |latest: &&mut Search| latest.offer().id == round || is_planted(Flaw::ResultsCrossRounds);
        if let Some(latest) = self.latest.as_mut().filter(is_its_round) {
            latest.add_result(result, is_own);
        }
    }

    pub fn on_round_opened(&mut self, id: BlobId, round: Arc<dyn Round>) {
        if let Some(results) =
            self.latest.as_mut().filter(|it| it.offer().id == id).and_then(Search::results_mut)
        {
            results.opened = Some(round);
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
    pub(super) fn unopened(&self) -> Option<PlanOffer> {
        self.wanted
            .map(|(offer, _)| offer)
            .filter(|offer| self.bytes.as_ref().is_some_and(|(id, _)| *id == offer.id))
    }

    pub fn bytes_of(&self, plan: BlobId) -> Option<&Bytes> {
        let latest = self.latest().filter(|latest| latest.offer().id == plan).map(Search::plan_bytes);
        latest.or(self.bytes.as_ref().filter(|(id, _)| *id == plan).map(|(_, bytes)| bytes))
    }

    /// Whether what is on its way is to be searched.
    pub fn awaits_search(&self) -> bool {
        self.wanted.map_or(self.is_awaited(), |(wanted, _)| !wanted.is_draft())
    }

    pub(super) fn add_draft(&mut self, id: BlobId, bytes: Bytes) {
        let offer = PlanOffer::draft(id, self.held());
        if self.held() < Some(offer) && !self.has_ended {
            self.adopt(Search::of_draft(offer, bytes));
        }
    }

    /// A neighbour's plan may come before this peer's own ledgers have been read. A checkpoint would then replace them.
    pub(super) fn search_to_save(&mut self) -> Option<&mut Search> {
        self.latest.as_mut().filter(|_| !self.reading_disk)
    }

    /// Whether a plan is on its way, so that presolving again would be a waste.
    pub fn is_awaited(&self) -> bool {
        self.wanted.is_some() || self.is_in_hand() || self.reading_disk
    }

    pub fn declined(&self) -> Option<BlobId> {
        self.declined
    }

    /// The plan to fetch from other peers.
    pub fn missing(&self) -> Option<BlobId> {
        self.wanted.filter(|_| !self.is_in_hand()).map(|(wanted, _)| wanted.id)
    }

    /// Returns whether it should be fetched.
    pub fn on_offer(&mut self, offer: PlanOffer, fit: &Fit, out: &Outbox) -> bool {
        self.want(offer, fit, out) && !self.is_in_hand()
    }

    /// A plan from the disk or from a download.
    pub fn on_bytes(&mut self, id: BlobId, bytes: Bytes) {
        match self.wanted.filter(|(wanted, _)| wanted.id == id) {
            Some((wanted, _)) if wanted.is_draft() => self
                .weigh(id)
                .into_iter()
                .for_each(|offer| self.adopt(Search::of_draft(offer, bytes.clone()))),
            Some(_) => self.bytes = Some((id, bytes)),
            None => {}
        }
    }

    /// After a boot: first the ledgers, and then the plan that they name.
    pub(super) fn read_disk(&mut self, job: JobId, out: &mut Outbox) {
        self.reading_disk = true;
        out.emit(Effect::Read(Key::Ledgers(job)));
    }

    pub(super) fn on_ledgers_read(
        &mut self,
        job: JobId,
        ledgers: Option<Snapshot>,
        fit: &Fit,
        out: &mut Outbox,
    ) {
        self.reading_disk = ledgers.as_ref().is_some_and(|saved| self.want(saved.plan, fit, out));
        if self.reading_disk {
            out.emit(Effect::Read(Key::Plan(job)));
        }
        ledgers.into_iter().for_each(|saved| self.add_checkpoint(saved));
    }

    pub(super) fn on_plan_read(&mut self, bytes: Option<Bytes>) {
        self.reading_disk = false;
        bytes.into_iter().for_each(|bytes| self.on_bytes(BlobId::of(&bytes), bytes));
    }

    /// Carries on from a stopped job's ledgers, unless a greater plan is known.
    pub(super) fn take_up(&mut self, ledgers: Snapshot, plan: Bytes, fit: &Fit, out: &Outbox) {
        if self.want(ledgers.plan, fit, out) {
            self.on_bytes(ledgers.plan.id, plan);
        }
        self.add_checkpoint(ledgers);
    }

    /// With the plan that has opened, if one has.
    pub(super) fn on_opened(&mut self, id: Option<BlobId>) {
        self.opening = false;
        self.bytes.take_if(|(held, _)| Some(*held) == id);
    }

    /// A plan that is open now is no longer wanted. Returns its offer if it should replace the one that is searched.
    pub(super) fn weigh(&mut self, id: BlobId) -> Option<PlanOffer> {
        let wanted = self.wanted.take_if(|(wanted, _)| wanted.id == id);
        let offer = wanted
            .map_or(PlanOffer::searched(id, self.search().map(Search::offer_now)), |(wanted, _)| wanted);
        let is_better = self.held().is_none_or(|held| held.id != id && held < offer);
        (is_better && !self.has_ended).then_some(offer)
    }

    pub(super) fn adopt(&mut self, mut search: Search) {
        debug_assert!(
            !self.has_ended && self.held() < Some(search.offer()),
            "plans only grow, so peers converge"
        );
        if let Some(checkpoint) = self.checkpoint.take_if(|saved| saved.plan.id == search.offer().id) {
            search.restore(checkpoint);
        }
        self.latest = Some(search);
    }

    /// Returns what was searched.
    pub(super) fn end(&mut self) -> Option<Search> {
        std::mem::replace(self, Self { has_ended: true, ..Self::default() }).latest
    }

    /// A plan is opened with the `instance`, if the peer may do that now.
    pub(super) fn advance(
        &mut self,
        job: JobId,
        instance: Option<&Arc<dyn Instance>>,
        runs_tiles: bool,
        fit: &Fit,
        out: &mut Outbox,
    ) {
        if self.search().is_none() && !fit.suits_peers_like_this() {
            *self = Self { declined: self.declined, has_ended: self.has_ended, ..Self::default() };
        }
        // An offer that nobody repeats came from peers that are gone.
        let (in_hand, held) = (self.is_in_hand(), self.held());
        self.wanted.take_if(|(wanted, offered)| {
            held >= Some(*wanted) || (!in_hand && out.since(*offered) > out.timing.lease())
        });
        if let (Some(instance), Some((id, bytes)), false) = (instance, self.bytes.clone(), self.opening) {
            self.opening = true;
            out.emit(Effect::Load(Load {
                job,
                input: Input::Plan { id, bytes, instance: instance.clone() },
            }));
        }
        let is_closed = self.round().is_some_and(|(_, results)| results.opened.is_none());
        if let (Some(instance), Some((id, bytes)), false) = (instance, self.draft(), self.opening)
            && is_closed
            && runs_tiles
        {
            self.opening = true;
            out.emit(Effect::Load(Load {
                job,
                input: Input::Round { id, bytes, instance: instance.clone() },
            }));
        }
    }

    fn held(&self) -> Option<PlanOffer> {
        self.latest().map(Search::offer)
    }

    fn is_in_hand(&self) -> bool {
        self.bytes.is_some()
    }

    fn want(&mut self, offer: PlanOffer, fit: &Fit, out: &Outbox) -> bool {
        if let Some(search) = &mut self.latest
            && (search.offer().id == offer.id || search.offer() > offer)
        {
            search.raise_offer(offer);
            return false;
        }
        if self.search().is_none() && !fit.suits_peers_like_this() {
            self.declined = Some(offer.id);
            return false;
        }
        let wanted = self.wanted.map(|(wanted, _)| wanted);
        let beaten = wanted.is_some_and(|wanted| wanted > offer && wanted.id != offer.id);
        if beaten || self.has_ended || offer.id.length as usize > MAX_BLOB_BYTES {
            return false;
        }
        self.wanted = Some((wanted.map_or(offer, |wanted| wanted.max(offer)), out.now()));
        true
    }

    fn add_checkpoint(&mut self, ledgers: Snapshot) {
        match (&mut self.latest, &mut self.checkpoint) {
            (Some(search), _) if search.offer().id == ledgers.plan.id => search.restore(ledgers),
            (_, Some(held)) => held.merge(ledgers),
            (_, held) => *held = Some(ledgers),
        }
    }
}
