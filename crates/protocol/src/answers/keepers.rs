//! What this peer knows of the keepers, and its own identity. It spreads the first, and keeps both on its disk.

use super::arrears::Arrears;
use super::asking::Pace;
use super::digests::Digests;
use super::disks::Disks;
use super::identity::Identities;
use super::margin::margin;
use super::record::KeepersRecord;
use crate::base::epoch::Epoch;
use crate::base::epochs::Epochs;
use crate::base::message::{Body, Call, Change, Echo, Past};
use crate::base::outbox::Outbox;
use crate::base::tuning::MOST_EPOCHS;
use crate::overlay::Overlay;
use crate::truth::Jobs;
use crate::{Bytes, Founding, Health, Incarnation, KeepersView, Key, Note, PeerId, Process, Ticket, Time};
use std::collections::BTreeSet;

#[derive(Default)]
pub struct Keepers {
    pub(super) epochs: Epochs,
    digest: u64,
    known: Digests,
    pub arrears: Arrears,
    pub pace: Pace,
    /// When another keeper last said that it has floors which it cannot reach.
    stranded_heard: Time,
    /// What the disk has, beside the identity, and what is on its way there.
    stored: Option<Saved>,
    writing: Option<Saved>,
    next_write: Time,
    /// An epoch has been installed since the neighbours were told. Of a proposal, those who need to hear from votes.
    is_untold: bool,
    /// The epochs or the disk have changed since the registers last looked.
    is_news: bool,
    /// The first epoch, if this peer founded it and no quorum is yet known to have heard of it.
    pub(super) unconfirmed: Option<Epoch>,
    /// Of tickets that clients have brought since the boot, and whose keepers were unknown. `recover` takes over those too.
    strange: BTreeSet<Founding>,
    /// The first epochs that such tickets carried, until their keepers are seen to exist.
    alleged: BTreeSet<Epoch>,
    /// Whether any of the epochs names this peer.
    is_keeper: bool,
    pub identities: Identities,
    pub disks: Disks,
}

struct Saved {
    /// Of the epochs and the floors.
    version: (u64, u64),
    foundings: BTreeSet<Founding>,
}

impl Keepers {
    /// Also gives the peer its identity. `jobs` are those of the `records` that could be read.
    pub fn boot(records: &[(Key, Bytes)], jobs: &Jobs, out: &mut Outbox) -> Self {
        let record = records.iter().find(|(key, _)| *key == Key::Keepers);
        let record = record.and_then(|(_, bytes)| KeepersRecord::unseal(bytes));
        let (last, epochs, floors) = match record.filter(|record| record.epochs.is_valid(out.config())) {
            Some(KeepersRecord { identity, epochs, floors }) => (Some(identity), epochs, floors),
            None => Default::default(),
        };
        let arrears = Arrears::new(floors, out);
        let identities = Identities::boot(last, &epochs, records, jobs, out);
        let (digest, disks) = (epochs.digest(), Disks::new(&out.config().retired));
        let mut keepers =
            Self { epochs, digest, identities, disks, arrears, is_news: true, ..Self::default() };
        keepers.stored = (last == Some(out.identity())).then(|| keepers.saved());
        keepers
    }

    /// What it cannot tell others, it does not tell itself.
    pub fn past(&self, out: &Outbox) -> Past {
        let mut ancestors = out.config().ancestors.clone();
        ancestors
            .retain(|&boot| self.epochs.all().flat_map(Epoch::keepers).any(|one| one.incarnation == boot));
        Past { formers: self.identities.named_in(&self.epochs), ancestors }
    }

    pub fn epochs(&self) -> &Epochs {
        &self.epochs
    }

    /// All that are known here, if only from the ticket of a job that still needs its keepers.
    pub fn foundings_with(&self, jobs: &Jobs) -> BTreeSet<Founding> {
        let of_jobs = jobs.all().filter(|job| !job.is_settled()).map(|job| job.spec.ticket.founding);
        self.epochs.foundings().into_iter().chain(of_jobs).chain(self.strange.iter().copied()).collect()
    }

    pub fn is_any_stranded(&self, out: &Outbox) -> bool {
        self.arrears.is_stranded(out) || out.since(self.stranded_heard) < out.timing.lag_memory()
    }

    /// Neighbours whose digests differ tell each other their epochs.
    pub fn digest(&self) -> u64 {
        self.digest
    }

    pub fn learn(&mut self, told: &Epochs, out: &mut Outbox) {
        let before: Vec<Epoch> = self.epochs.installed().cloned().collect();
        if !told.is_valid(out.config()) {
            return;
        }
        self.known.on_merged(told.digest());
        if !self.epochs.merge(told) {
            return;
        }
        debug_assert!(
            before
                .iter()
                .all(|old| old.foundings().iter().all(|&one| self.epochs.chain(one).first() >= Some(&old))),
            "an installed epoch gives way only to a greater one"
        );
        self.known.on_merged(self.digest);
        (self.digest, self.is_news) = (self.epochs.digest(), true);
        for epoch in self.epochs.installed().filter(|epoch| !before.contains(epoch)) {
            self.is_untold = true;
            let keepers = epoch.keepers().iter().map(|keeper| keeper.peer);
            let (silent, keepers) = keepers.partition(|keeper| epoch.is_silent(keeper.site));
            out.note(Note::Keepers {
                epoch: epoch.number(),
                recoveries: epoch.recoveries(),
                keepers,
                silent,
            });
        }
    }

    /// A fleet's first tickets carry its first epoch, so a job does not depend on the peer that founded it.
    pub fn learn_from(&mut self, ticket: &Ticket, out: &mut Outbox) {
        if !ticket.founders.is_empty() && self.epochs.chain(ticket.founding).is_empty() {
            self.learn(&Epochs::with_installed(Epoch::first(ticket.founders.clone())), out);
        }
    }

    /// For a client's ticket, which may have outlived every disk of its founding. Its epoch would then spread, and no list
    /// could have a quorum of it. So its keepers are only asked, and those that know the epoch tell it.
    pub fn want(&mut self, ticket: &Ticket, overlay: &mut Overlay, out: &mut Outbox) {
        if !self.epochs.chain(ticket.founding).is_empty() {
            return;
        }
        if self.strange.len() < MOST_EPOCHS {
            self.strange.insert(ticket.founding);
        }
        overlay.probes.ask(ticket.founders.iter().map(|founder| founder.peer), out);
        if !ticket.founders.is_empty() && self.alleged.len() < MOST_EPOCHS {
            self.alleged.insert(Epoch::first(ticket.founders.clone()));
        }
    }

    /// A blackout may have left the keepers without their epoch.
    fn learn_alleged(&mut self, overlay: &Overlay, out: &mut Outbox) {
        let exists = |keeper: &Process| overlay.detector(out).has_live_disk_of(keeper);
        let real = Vec::from_iter(self.alleged.extract_if(.., |first| first.is_quorum(exists)));
        for first in real {
            self.learn(&Epochs::with_installed(first), out);
        }
    }

    /// A quorum has acknowledged something.
    pub fn confirm(&mut self) {
        self.unconfirmed = None;
    }

    /// The epochs, for a peer whose digest of them is another.
    pub fn unless_known(&self, theirs: u64) -> Option<Epochs> {
        (theirs != self.digest).then(|| self.epochs.clone())
    }

    pub fn call(&self, round: u64) -> Call {
        Call { round, epochs: self.digest, is_brief: true }
    }

    pub fn echo(&self, asker: PeerId, call: Call, out: &Outbox) -> Echo {
        let (epochs, named_epochs) = match call.is_brief && out.is_site_large && out.is_abroad(asker) {
            true => (None, Some(self.digest).filter(|&mine| mine != call.epochs)),
            false => (self.unless_known(call.epochs), None),
        };
        Echo { round: call.round, epochs, named_epochs, is_stranded: self.arrears.is_stranded(out) }
    }

    /// Every answer passes through this first. It may count only if this peer now knows every epoch that its keeper did.
    #[must_use]
    pub fn heed(&mut self, from: PeerId, echo: &Echo, out: &mut Outbox) -> bool {
        self.pace.on_answer(echo.round, from, out);
        if echo.is_stranded {
            self.stranded_heard = out.now();
        }
        echo.epochs.iter().for_each(|epochs| self.learn(epochs, out));
        echo.named_epochs.is_none_or(|theirs| self.known.know(from, theirs, self.digest, out))
    }

    pub fn tell_if_different(&self, to: PeerId, theirs: u64, out: &mut Outbox) {
        if let Some(epochs) = self.unless_known(theirs).filter(|epochs| epochs.all().next().is_some()) {
            out.send(to, Body::Change(Change::Epochs(epochs)));
        }
    }

    /// Whether it should be a keeper from now on. `None` until a restart would leave it its identity, and it has tried
    /// its disk since it booted or stood still.
    pub fn is_able(&self, out: &Outbox) -> Option<bool> {
        let is_unable = out.writes.trouble().is_some();
        let has_tried = out.writes.last_ended() > out.woke;
        (is_unable || (self.stored.is_some() && has_tried)).then_some(!is_unable)
    }

    pub fn has_stored_identity(&self) -> bool {
        self.stored.is_some()
    }

    pub fn is_synced(&self) -> bool {
        self.stored.as_ref().is_some_and(|stored| stored.version == self.version())
    }

    /// What to sign a vote with, if it may count. After a blackout the disk must say whose vote it was, and in which
    /// fleet.
    pub fn signature(&self, founding: Founding, out: &mut Outbox) -> Option<Incarnation> {
        (self.has_stored(founding) && self.is_awake(out)).then_some(out.config().incarnation)
    }

    /// A peer that has stood still listens first. What it then reads is old, and an operator may have given up on it.
    pub fn is_awake(&self, out: &mut Outbox) -> bool {
        out.is_due(out.woke + out.timing.silence())
    }

    /// Whether it has run for long enough to know who is silent. After a boot or a pause all look so.
    pub fn has_listened(&self, overlay: &Overlay, out: &Outbox) -> bool {
        out.since(out.woke.max(overlay.roster.booted)) >= out.timing.silence()
    }

    pub(super) fn has_stored(&self, founding: Founding) -> bool {
        self.stored.as_ref().is_some_and(|stored| stored.foundings.contains(&founding))
    }

    pub fn on_written(&mut self, key: Key, synced: bool, out: &Outbox) {
        if key == Key::Identities {
            return self.identities.on_written(synced, out);
        }
        debug_assert!(self.writing.is_some(), "only its own writes are confirmed");
        match self.writing.take() {
            Some(saved) if synced => (self.stored, self.is_news) = (Some(saved), true),
            _ => self.next_write = out.now() + out.timing.back_off(),
        }
    }

    /// Returns whether there is news for the registers.
    pub fn advance(&mut self, owes_pages: bool, jobs: &Jobs, overlay: &Overlay, out: &mut Outbox) -> bool {
        self.identities.advance(self.stored.is_some(), jobs, out);
        self.learn_alleged(overlay, out);
        if self.is_news {
            let mut keepers = self.epochs.all().flat_map(Epoch::keepers);
            self.is_keeper = keepers.any(|keeper| keeper.identity == out.identity());
        }
        if std::mem::take(&mut self.is_untold) {
            out.multicast(overlay.links(), Body::Change(Change::Epochs(self.epochs.clone())));
        }
        if !self.is_synced() && self.writing.is_none() {
            // Hundreds of leaves need not sync at every change. Their old epochs do no harm.
            let is_wanted = owes_pages
                || !overlay.is_leaf()
                || self.is_keeper
                || self.stored.as_ref().is_none_or(|stored| stored.foundings != self.epochs.foundings());
            if is_wanted && out.is_due(self.next_write) {
                self.writing = Some(self.saved());
                out.write(
                    Key::Keepers,
                    KeepersRecord::seal(out.identity(), &self.epochs, self.arrears.floors()),
                );
            }
        }
        std::mem::take(&mut self.is_news)
    }

    fn saved(&self) -> Saved {
        Saved { version: self.version(), foundings: self.epochs.foundings() }
    }

    fn version(&self) -> (u64, u64) {
        (self.digest, self.arrears.version())
    }

    /// Whether enough of the keepers are alive for a poll to be worth sending. It may find them better than they look.
    pub fn look_reachable(&self, founding: Founding, overlay: &Overlay, out: &Outbox) -> bool {
        let detector = overlay.detector(out);
        self.epochs.has_quorums(founding, |keeper| detector.health_of(keeper) != Health::Dead)
    }

    /// Whether there are keepers, and a quorum of each epoch's has a live peer in its place.
    pub fn may_answer(&self, overlay: &Overlay, out: &Outbox) -> bool {
        let detector = overlay.detector(out);
        let is_there =
            |keeper: &Process| overlay.roster.get(keeper.peer).is_some_and(|one| detector.is_alive(one));
        self.epochs.all().next().is_some() && self.epochs.all().all(|epoch| epoch.is_quorum(is_there))
    }

    /// The founding that new jobs should belong to.
    pub(super) fn current(&self, overlay: &Overlay, out: &Outbox) -> Option<Founding> {
        let foundings = self.epochs.installed().filter_map(|epoch| epoch.foundings().first().copied());
        foundings.max_by_key(|&founding| self.look_reachable(founding, overlay, out))
    }

    /// Of that founding.
    pub fn current_chain(&self, overlay: &Overlay, out: &Outbox) -> Vec<&Epoch> {
        self.current(overlay, out).map_or(Vec::new(), |founding| self.epochs.chain(founding))
    }

    pub fn found(&mut self, first: Epoch, out: &mut Outbox) {
        debug_assert!(self.epochs.installed().next().is_none() && first.spans_enough_sites(out.config()));
        self.learn(&Epochs::with_installed(first.clone()), out);
        self.unconfirmed = Some(first);
    }

    pub fn view(&self, overlay: &Overlay, out: &Outbox) -> Option<KeepersView> {
        let founding = self.current(overlay, out)?;
        let chain = self.epochs.chain(founding);
        let epoch = chain.first()?;
        // A list needs a quorum of every founding.
        let all = Vec::from_iter(self.epochs.all());
        Some(KeepersView {
            epoch: epoch.number(),
            recoveries: epoch.recoveries(),
            keepers: epoch.keepers().to_vec(),
            margin: margin(&all, overlay, out),
            is_changing: chain.len() > 1,
            has_quorum: self.epochs.foundings().into_iter().all(|one| self.look_reachable(one, overlay, out)),
        })
    }
}
