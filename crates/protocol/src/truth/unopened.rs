//! A plan that this peer holds and has not opened, as when it has no memory to parse the job's file.
//!
//! Its ledgers merge without the file, so the peer can still store a copy of the search, and hand it to one that has
//! lost its own. They are verified when the plan is opened (rule 2).
//!
//! Once it is on the disk it can be **shelved**: the ledgers stay in memory, and the plan is read back when it is needed.

use super::checkpoints::Progress;
use crate::Bytes;
use crate::base::message::Reach;
use crate::base::snapshot::{PlanOffer, Snapshot};

pub struct Unopened {
    offer: PlanOffer,
    /// `None` while it is shelved.
    bytes: Option<Bytes>,
    ledgers: Option<Snapshot>,
    nodes: u64,
    exact_nodes: u64,
    is_unsaved: bool,
}

impl Unopened {
    pub fn new(offer: PlanOffer, bytes: Bytes) -> Self {
        Self { offer, bytes: Some(bytes), ledgers: None, nodes: 0, exact_nodes: 0, is_unsaved: false }
    }

    pub fn offer(&self) -> PlanOffer {
        self.offer
    }

    pub fn raise_offer(&mut self, offer: PlanOffer) {
        self.offer = self.offer.max(offer);
    }

    pub fn bytes(&self) -> Option<&Bytes> {
        self.bytes.as_ref()
    }

    pub fn shelve(&mut self) {
        self.bytes = None;
    }

    pub fn unshelve(&mut self, bytes: Bytes) {
        self.bytes.get_or_insert(bytes);
    }

    pub fn reach(&self) -> Reach {
        Reach { plan: self.offer, nodes: self.nodes, exact_nodes: self.exact_nodes }
    }

    /// They must be of this plan.
    pub fn add(&mut self, mut ledgers: Snapshot) {
        let before = self.ledgers.as_ref().map(Snapshot::fingerprint);
        self.ledgers.take().into_iter().for_each(|held| ledgers.merge(held));
        self.raise_offer(ledgers.plan);
        self.is_unsaved |= before != Some(ledgers.fingerprint());
        self.exact_nodes = ledgers.finished_nodes();
        (self.nodes, self.ledgers) = (ledgers.nodes(), Some(ledgers));
    }

    pub fn ledgers(&self) -> Option<Snapshot> {
        let mut ledgers = self.ledgers.clone()?;
        ledgers.plan = self.offer;
        Some(ledgers)
    }

    pub fn progress(&self) -> Option<Progress> {
        Some(Progress { plan: self.bytes.clone()?, ledgers: self.ledgers()? })
    }

    pub fn into_ledgers(self) -> Option<Snapshot> {
        self.ledgers
    }

    /// `None` while it has no ledgers.
    pub fn is_unsaved(&self) -> Option<bool> {
        self.ledgers.is_some().then_some(self.is_unsaved)
    }

    pub fn on_checkpoint(&mut self) {
        self.is_unsaved = false;
    }
}
