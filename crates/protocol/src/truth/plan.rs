//! Which plan to search.
//!
//! A job may be presolved twice, and the two ledgers never merge (rule 3). Every peer moves to the greatest
//! [`PlanOffer`] that it can get hold of, so all converge on the plan with the most work behind it.

use super::{Admission, Job, Search};
use crate::base::activity::Activity;
use crate::base::load::{Input, Load, Output};
use crate::base::message::{PlanOffer, Reach};
use crate::base::outbox::Outbox;
use crate::base::snapshot::Snapshot;
use crate::spread::Downloads;
use crate::{BlobId, Bytes, Effect, Key, MAX_BLOB_BYTES, PeerId, Time};
use search::{Failure, Plan};
use std::sync::Arc;

#[derive(Default)]
pub struct Adoption {
    /// The best offer not yet adopted, and when it was last made.
    wanted: Option<(PlanOffer, Time)>,
    bytes: Option<(BlobId, Bytes)>,
    opening: bool,
    /// This peer's ledgers from before the boot, or from the job that this one resumes, until their plan is adopted.
    checkpoint: Option<Snapshot>,
    pub reading_disk: bool,
}

impl Job {
    /// Whether a plan is on its way, so that presolving again would be a waste.
    pub fn awaits_plan(&self) -> bool {
        let Adoption { wanted, bytes, opening, reading_disk, .. } = &self.adoption;
        wanted.is_some() || bytes.is_some() || *opening || *reading_disk
    }

    pub fn reach(&self) -> Option<Reach> {
        self.search.as_ref().map(|search| Reach { plan: search.offer, nodes: search.standing().nodes })
    }

    pub fn has_reached(&self, theirs: &Reach) -> bool {
        let is_as_far = |Reach { plan, nodes }| {
            if plan.id == theirs.plan.id { nodes >= theirs.nodes } else { plan > theirs.plan }
        };
        let has_no_room = !self.fit.suits_peers_like_this() || self.fit.admission == Admission::Waiting;
        !self.is_running() || has_no_room || self.reach().is_some_and(is_as_far)
    }

    pub(crate) fn on_plan_offer(
        &mut self,
        from: PeerId,
        offer: PlanOffer,
        downloads: &mut Downloads,
        out: &Outbox,
    ) {
        if self.want_plan(offer, out) && self.adoption.bytes.is_none() && !self.adoption.opening {
            downloads.offer(self.id, offer.id, from, out);
        }
    }

    fn want_plan(&mut self, offer: PlanOffer, out: &Outbox) -> bool {
        if let Some(search) = &mut self.search
            && (search.offer.id == offer.id || search.offer > offer)
        {
            search.offer = search.offer.max(offer);
            return false;
        }
        if self.search.is_none() && !self.fit.suits_peers_like_this() {
            self.fit.declined_plan = Some(offer.id);
            return false;
        }
        let wanted = self.adoption.wanted.map(|(wanted, _)| wanted);
        let beaten = wanted.is_some_and(|wanted| wanted > offer && wanted.id != offer.id);
        if beaten || !self.is_running() || offer.id.length as usize > MAX_BLOB_BYTES {
            return false;
        }
        self.adoption.wanted = Some((wanted.map_or(offer, |wanted| wanted.max(offer)), out.now()));
        true
    }

    pub(crate) fn on_checkpoint(&mut self, checkpoint: Option<Snapshot>, out: &mut Outbox) {
        self.adoption.reading_disk = checkpoint.as_ref().is_some_and(|saved| self.want_plan(saved.plan, out));
        if self.adoption.reading_disk {
            out.emit(Effect::Read(Key::Plan(self.id)));
        }
        checkpoint.into_iter().for_each(|saved| self.add_checkpoint(saved));
    }

    /// Carries on from a stopped job's ledgers, unless a greater plan is known.
    pub(crate) fn take_up(&mut self, ledgers: Snapshot, plan: Bytes, out: &Outbox) {
        if self.want_plan(ledgers.plan, out) {
            self.on_plan_bytes(ledgers.plan.id, plan);
        }
        self.add_checkpoint(ledgers);
    }

    fn add_checkpoint(&mut self, ledgers: Snapshot) {
        match (&mut self.search, &mut self.adoption.checkpoint) {
            (Some(search), _) if search.offer.id == ledgers.plan.id => search.restore(ledgers),
            (_, Some(held)) => held.merge(ledgers),
            (_, held) => *held = Some(ledgers),
        }
    }

    /// A plan from the disk or from a download.
    pub fn on_plan_bytes(&mut self, id: BlobId, bytes: Bytes) {
        if self.adoption.wanted.is_some_and(|(wanted, _)| wanted.id == id) {
            self.adoption.bytes = Some((id, bytes));
        }
    }

    pub fn on_loaded(&mut self, output: Result<Output, Failure>, out: &mut Outbox) {
        match output {
            Ok(Output::Instance(instance)) => self.file.on_loaded(instance, out),
            Ok(Output::Plan(id, bytes, plan)) => {
                self.adoption.opening = false;
                self.adoption.bytes.take_if(|(held, _)| *held == id);
                self.adopt(id, bytes, plan, out);
            }
            Err(failure) => {
                (self.file.loading, self.adoption.opening) = (false, false);
                self.set_back(Activity::Load, failure);
            }
        }
    }

    /// Switches to the plan unless a greater one is held. Returns whether it did.
    pub fn adopt(&mut self, id: BlobId, bytes: Bytes, plan: Arc<dyn Plan>, out: &mut Outbox) -> bool {
        let wanted = self.adoption.wanted.take_if(|(wanted, _)| wanted.id == id);
        let offer = wanted.map_or(PlanOffer { work: 0, id }, |(wanted, _)| wanted);
        let held = self.search.as_ref().map(|search| search.offer);
        if !self.is_running() || held.is_some_and(|held| held.id == id || held > offer) {
            return false;
        }
        self.assemble_best(out);
        self.search = Some(Search::new(offer, bytes, plan));
        self.watched_since = out.now();
        self.restore_checkpoint();
        self.hurry();
        true
    }

    fn restore_checkpoint(&mut self) {
        if let Some(search) = &mut self.search
            && let Some(checkpoint) =
                self.adoption.checkpoint.take_if(|saved| saved.plan.id == search.offer.id)
        {
            search.restore(checkpoint);
        }
    }

    pub(crate) fn advance_plan(&mut self, downloads: &mut Downloads, out: &mut Outbox) {
        if !self.is_running() || (self.search.is_none() && !self.fit.suits_peers_like_this()) {
            self.adoption = Adoption::default();
        }
        let adoption = &mut self.adoption;
        // An offer that nobody repeats came from peers that are gone.
        let in_hand = adoption.bytes.is_some() || adoption.opening;
        let held = self.search.as_ref().map(|search| search.offer);
        adoption.wanted.take_if(|(wanted, offered)| {
            held >= Some(*wanted) || (!in_hand && out.since(*offered) > out.timing.lease())
        });
        let downloading = adoption.wanted.filter(|_| !in_hand).map(|(wanted, _)| wanted.id);
        downloads.keep_only(self.id, [Some(self.spec.file), downloading.or(self.kept.wanted_plan())]);
        if let (Some(instance), false) = (&self.file.instance, adoption.opening || self.restrictions.unloaded)
            && self.fit.admission == Admission::Admitted
            && let Some((id, bytes)) = adoption.bytes.clone()
        {
            adoption.opening = true;
            let input = Input::Plan { id, bytes, instance: instance.clone() };
            out.emit(Effect::Load(Load { job: self.id, input }));
        }
    }
}
