//! The progress of a job that stopped unproved: its plan and its ledgers (rule 11).
//!
//! It lies on every peer's disk, and only its fingerprint is in memory and in the job's summary. It is read when
//! somebody needs it, written back if it has grown, and let go again.

use super::checkpoints::{Checkpoint, Found, Progress};
use crate::base::message::KeptOffer;
use crate::base::outbox::Outbox;
use crate::base::snapshot::{PlanOffer, Snapshot};
use crate::{BlobId, Bytes, Digest, MAX_PACKED_BYTES, Time};

#[derive(Clone, Copy, Default, PartialEq)]
enum Stage {
    /// The disk has not been looked at since the boot. That waits for its turn, unless somebody needs it.
    Unseen,
    /// The disk is to be looked at now.
    #[default]
    Unknown,
    OnDisk,
    Reading,
    InMemory,
    /// Nobody can use it any more.
    Released,
}

#[derive(Default)]
pub struct Kept {
    stage: Stage,
    offer: Option<KeptOffer>,
    stored: Option<KeptOffer>,
    /// The fingerprint that a neighbour offered last.
    heard: Option<u64>,
    progress: Option<Box<Progress>>,
    /// Ledgers that wait for their plan, which may be on the disk.
    planless: Option<Box<Snapshot>>,
    needed_until: Time,
    /// Until when they wait.
    awaited_until: Time,
}

impl Kept {
    /// Of a job that had ended before the boot.
    pub(super) fn unseen() -> Self {
        Self { stage: Stage::Unseen, ..Self::default() }
    }

    /// Whether it has yet to learn what the disk holds.
    pub(super) fn is_looking(&self) -> bool {
        matches!(self.stage, Stage::Unknown | Stage::Reading)
    }

    pub(super) fn is_unread(&self) -> bool {
        self.stage == Stage::Unseen || self.is_looking()
    }

    /// Has the disk looked at, unless this boot has done that. Returns whether that is under way.
    pub(super) fn looks_once(&mut self) -> bool {
        if self.stage == Stage::Unseen {
            self.check();
        }
        self.is_looking()
    }

    pub fn offer(&self) -> Option<KeptOffer> {
        self.offer
    }

    /// Has it read from the disk, if need be. Returns whether it has been.
    pub fn load(&mut self, out: &Outbox) -> bool {
        self.needed_until = out.now() + out.timing.linger();
        matches!(self.stage, Stage::InMemory | Stage::Released)
    }

    pub fn progress(&self) -> Option<&Progress> {
        self.progress.as_deref().filter(|_| self.stage == Stage::InMemory)
    }

    /// Whether the disk has been looked at, and nothing has been needed of it for a while.
    pub fn is_at_rest(&self) -> bool {
        self.stage == Stage::OnDisk && self.progress.is_none() && self.planless.is_none()
    }

    pub(super) fn release(&mut self) {
        *self = Self { stage: Stage::Released, ..Self::default() };
    }

    pub fn is_released(&self) -> bool {
        self.stage == Stage::Released
    }

    pub(super) fn keep(&mut self, Progress { mut ledgers, plan }: Progress, out: &Outbox) {
        if self.is_released() {
            return;
        }
        let id = ledgers.plan.id;
        if let Some(waiting) = self.planless.take_if(|waiting| waiting.plan.id == id) {
            ledgers.merge(*waiting);
        }
        match &mut self.progress {
            Some(held) => {
                held.ledgers.merge(ledgers);
                if held.ledgers.plan.id == id {
                    held.plan = plan;
                }
            }
            None => self.progress = Some(Box::new(Progress { ledgers, plan })),
        }
        self.load(out);
        self.renew_offer();
    }

    /// What a worker had found or finished when it was stopped.
    pub fn amend(&mut self, plan: Digest, add: impl FnOnce(&mut Snapshot)) {
        if let Some(held) = self.progress.as_mut().filter(|held| held.ledgers.plan.id.digest == plan) {
            add(&mut held.ledgers);
            self.renew_offer();
        }
    }

    /// Whether it is in memory, and will stay there for now.
    pub fn is_in_use(&self, out: &Outbox) -> bool {
        self.stage == Stage::InMemory && out.now() < self.needed_until
    }

    /// Ledgers that come without their plan.
    pub fn on_ledgers(&mut self, ledgers: Snapshot, out: &Outbox) {
        if !self.is_released() && ledgers.plan.id.length as usize <= MAX_PACKED_BYTES {
            self.merge(ledgers);
            self.load(out);
            self.await_plan(out);
        }
    }

    pub fn await_plan(&mut self, out: &Outbox) {
        self.awaited_until = out.now() + out.timing.linger();
    }

    pub fn wanted_plan(&self) -> Option<BlobId> {
        self.awaited_plan().map(|plan| plan.id)
    }

    pub fn awaited_plan(&self) -> Option<PlanOffer> {
        let is_beyond =
            |plan: &PlanOffer| self.offer.is_none_or(|own| own.plan.id != plan.id && own.plan < *plan);
        self.planless.as_ref().map(|ledgers| ledgers.plan).filter(is_beyond)
    }

    pub fn on_plan(&mut self, id: BlobId, plan: Bytes, out: &Outbox) {
        if let Some(ledgers) = self.planless.take_if(|ledgers| ledgers.plan.id == id) {
            self.keep(Progress { ledgers: *ledgers, plan }, out);
        }
    }

    pub fn plan(&self, id: BlobId) -> Option<&Bytes> {
        self.progress().filter(|held| held.ledgers.plan.id == id).map(|held| &held.plan)
    }

    /// What it finds is stored, unless it `is_being_written`.
    pub(super) fn on_found(
        &mut self,
        Found { checkpoint, plan }: Found,
        is_being_written: bool,
        out: &Outbox,
    ) {
        if self.stage != Stage::Reading {
            return;
        }
        let (mut stored, needed_until) = (None, self.needed_until);
        let came_first = self.planless.take();
        match (checkpoint, plan) {
            (Some(Checkpoint { ledgers, .. }), Some(plan)) => {
                stored = Some(KeptOffer::of(&ledgers)).filter(|_| !is_being_written);
                self.keep(Progress { ledgers, plan }, out);
            }
            (Some(Checkpoint { ledgers, .. }), None) => self.merge(ledgers),
            (None, _) => {}
        }
        came_first.into_iter().for_each(|ledgers| self.merge(*ledgers));
        // A boot only looks, and lets go again.
        (self.stage, self.stored, self.needed_until) = (Stage::InMemory, stored, needed_until);
        self.renew_offer();
    }

    /// Has the disk looked at again.
    pub(super) fn check(&mut self) {
        if matches!(self.stage, Stage::Unseen | Stage::OnDisk) {
            self.stage = Stage::Unknown;
        }
    }

    /// True once, when the disk is to be read.
    pub(super) fn begins_to_read(&mut self, out: &Outbox) -> bool {
        if out.now() < self.needed_until {
            self.check();
        }
        let begins = self.stage == Stage::Unknown;
        if begins {
            self.stage = Stage::Reading;
        }
        begins
    }

    /// What the disk has yet to get.
    pub(super) fn unsaved(&self) -> Option<(KeptOffer, &Progress)> {
        self.offer.filter(|_| self.offer != self.stored).zip(self.progress())
    }

    /// Whether the disk has all that is here. Until the disk has been read, nobody can tell.
    pub(super) fn is_saved(&self) -> bool {
        match self.stage {
            Stage::InMemory => self.unsaved().is_none(),
            Stage::OnDisk if self.awaited_plan().is_some() => self.progress.is_none(),
            _ => self.progress.is_none() && self.planless.is_none(),
        }
    }

    /// Of what is in memory.
    pub(super) fn bytes(&self) -> u64 {
        let held = self.progress.as_ref().map_or(0, |held| held.plan.len() as u64 + held.ledgers.bytes());
        held + self.planless.as_ref().map_or(0, |ledgers| ledgers.bytes())
    }

    /// `None` if it cannot be let go.
    pub(super) fn lingers_until(&self) -> Option<Time> {
        (self.stage == Stage::InMemory && self.is_saved()).then_some(self.needed_until)
    }

    pub(super) fn let_go(&mut self) {
        (self.stage, self.progress, self.needed_until) = (Stage::OnDisk, None, Time::ZERO);
    }

    pub(super) fn saved(&mut self, offer: KeptOffer) {
        self.stored = Some(offer);
    }

    /// For a job that has ended. Returns whether anything is still in memory or on its way.
    pub(super) fn advance(&mut self, out: &Outbox) -> bool {
        // Whoever waits for it to come to rest looks once more.
        let was_busy = !self.is_at_rest() && !matches!(self.stage, Stage::Unseen | Stage::Released);
        if self.lingers_until().is_some_and(|until| out.now() >= until) {
            self.let_go();
        }
        self.planless.take_if(|_| self.stage == Stage::OnDisk && out.now() >= self.awaited_until);
        was_busy
    }

    pub fn on_offer(&mut self, theirs: KeptOffer) {
        self.heard = Some(theirs.fingerprint);
    }

    /// Whether a neighbour is known to have had the same.
    pub(super) fn is_shared(&self) -> bool {
        self.offer.is_none_or(|own| Some(own.fingerprint) == self.heard)
    }

    pub fn could_gain_from(&self, theirs: KeptOffer) -> bool {
        let is_other =
            |mine: KeptOffer| mine != theirs && (mine.plan.id == theirs.plan.id || mine.plan < theirs.plan);
        !self.is_released() && self.offer.is_none_or(is_other)
    }

    fn merge(&mut self, ledgers: Snapshot) {
        match (&mut self.progress, &mut self.planless) {
            (Some(held), _)
                if held.ledgers.plan.id == ledgers.plan.id || held.ledgers.plan > ledgers.plan =>
            {
                held.ledgers.merge(ledgers);
                self.renew_offer();
            }
            (_, Some(planless)) if planless.plan.id == ledgers.plan.id => planless.merge(ledgers),
            // Without their plan, even the ledgers of a greater one are of no use.
            (_, planless) => *planless = Some(Box::new(ledgers)),
        }
    }

    fn renew_offer(&mut self) {
        if self.stage == Stage::InMemory {
            self.offer = self.progress.as_ref().map(|held| KeptOffer::of(&held.ledgers));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ledgers_whose_plan_is_lost_give_way_to_those_of_a_lesser_plan() {
        let ledgers = |work: u8| {
            Snapshot::of(
                PlanOffer { work, id: BlobId::of(&[work]), serial: Default::default() },
                [].into_iter(),
            )
        };
        let mut kept = Kept { stage: Stage::InMemory, ..Kept::default() };
        [2, 1].into_iter().for_each(|work| kept.on_ledgers(ledgers(work), &Outbox::for_test(0, 0)));
        assert_eq!(kept.wanted_plan(), Some(ledgers(1).plan.id));
    }

    #[test]
    fn ledgers_whose_plan_was_torn_are_kept_when_it_comes_back_with_older_ones() {
        let (id, out) = (BlobId::of(b"plan"), Outbox::for_test(0, 0));
        let ledgers = |work| Snapshot::of(PlanOffer { work, id, serial: None }, [].into_iter());
        let mut kept = Kept { stage: Stage::InMemory, ..Kept::default() };
        kept.on_ledgers(ledgers(2), &out);
        kept.keep(Progress { ledgers: ledgers(1), plan: b"plan"[..].into() }, &out);
        assert_eq!(kept.unsaved().map(|(_, progress)| progress.ledgers.plan.work), Some(2));
    }
}
