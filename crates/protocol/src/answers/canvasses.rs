//! Sends for the [`Canvass`]es that this peer wants. Those who ask together share one.

use super::asking::{Asking, Pace};
use super::canvass::Canvass;
use super::keepers::Keepers;
use crate::base::message::{Buckets, Marks, Page};
use crate::base::outbox::Outbox;
use crate::base::tuning::MOST_SLOW_CANVASSES;
use crate::overlay::Overlay;
use crate::truth::Jobs;
use crate::{Health, PeerId, Process, Site, Time};
use rand::seq::IndexedRandom;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// A share in a canvass that begins after it was first asked for. The canvass ends once nobody has one.
#[derive(Default)]
pub struct Share(Option<Arc<()>>);

impl Share {
    pub fn is_new(&self) -> bool {
        self.0.is_none()
    }
}

#[derive(Default)]
pub struct Canvasses {
    entries: Vec<Entry>,
    last_began: Time,
}

struct Entry {
    shares: Arc<()>,
    buckets: Buckets,
    marks: Marks,
    /// Whether a client waits for it.
    is_hurried: bool,
    guests: BTreeSet<PeerId>,
    /// `None` until it has begun.
    canvass: Option<Canvass>,
    asking: Asking,
}

impl Canvasses {
    /// For the marks of the jobs in these buckets. Call it at every turn: it gives the canvass once that has begun.
    pub fn ask(&mut self, share: &mut Share, buckets: Buckets) -> Option<&Canvass> {
        self.ask_for(share, buckets, Marks::All, true)
    }

    /// Unless it `is_hurried`, it is sent once a beat at most. That is for what every peer of the fleet asks at once.
    pub fn ask_for(
        &mut self,
        share: &mut Share,
        buckets: Buckets,
        marks: Marks,
        is_hurried: bool,
    ) -> Option<&Canvass> {
        let suits = |entry: &Entry| match &share.0 {
            Some(share) => Arc::ptr_eq(share, &entry.shares),
            None => entry.canvass.is_none() && (entry.buckets, entry.marks) == (buckets, marks),
        };
        let index = self.entries.iter().position(suits).unwrap_or_else(|| {
            let (shares, guests, asking) = (Arc::default(), BTreeSet::new(), Asking::from(Time::ZERO));
            self.entries.push(Entry { shares, buckets, marks, is_hurried, guests, canvass: None, asking });
            self.entries.len() - 1
        });
        let entry = &mut self.entries[index];
        debug_assert!((entry.buckets, entry.marks) == (buckets, marks), "a share is for one question");
        share.0.get_or_insert_with(|| entry.shares.clone());
        entry.is_hurried |= is_hurried;
        entry.canvass.as_ref()
    }

    /// Has these peers asked too. The share must be of this very turn.
    pub fn invite(&mut self, Share(share): &Share, guests: &[PeerId]) {
        let is_its = |entry: &&mut Entry| share.as_ref().is_some_and(|it| Arc::ptr_eq(it, &entry.shares));
        self.entries.iter_mut().filter(is_its).for_each(|entry| entry.guests.extend(guests));
    }

    /// The keepers must already have learnt the page's epochs.
    pub fn on_page(&mut self, from: PeerId, page: &Page, keepers: &Keepers, out: &mut Outbox) {
        let canvasses = self.entries.iter_mut().filter_map(|entry| entry.canvass.as_mut());
        for canvass in canvasses.filter(|canvass| canvass.epochs() == keepers.epochs()) {
            if canvass.on_page(from, page, out) {
                canvass.left_for(from).into_iter().for_each(|left| canvass.ask(&[from], left, out));
            }
        }
    }

    pub fn advance(&mut self, keepers: &mut Keepers, jobs: &Jobs, overlay: &Overlay, out: &mut Outbox) {
        self.entries.retain(|entry| Arc::strong_count(&entry.shares) > 1);
        for index in 0..self.entries.len() {
            let must_begin = match &self.entries[index].canvass {
                Some(canvass) => {
                    canvass.epochs() != keepers.epochs() && self.entries[index].may_be_repeated(out)
                }
                None => self.may_begin(&self.entries[index], out),
            };
            let entry = &mut self.entries[index];
            if must_begin {
                let canvass = Canvass::new(entry.buckets, entry.marks, keepers.epochs(), jobs, out);
                entry.canvass.insert(canvass).guests.clone_from(&entry.guests);
                (entry.asking, self.last_began) = (Asking::new(out), out.now());
            }
            entry.send(&mut keepers.pace, overlay, out);
        }
    }

    /// The slower the keepers answer, the less often they are asked.
    fn may_begin(&self, entry: &Entry, out: &mut Outbox) -> bool {
        let alike =
            self.entries.iter().filter(|other| other.canvass.is_some() && other.buckets == entry.buckets);
        let is_slow = |other: &&Entry| {
            out.since(other.asking.began()) > out.timing.retry()
                && other.canvass.as_ref().is_some_and(|canvass| !canvass.has_met_every_quorum())
        };
        if alike.clone().filter(is_slow).count() >= MOST_SLOW_CANVASSES {
            return false;
        }
        let began = alike.map(|other| other.asking.began());
        match began.clone().min().zip(began.max()) {
            None => entry.is_hurried || out.is_due(self.last_began + out.timing.beat),
            Some((first, last)) => {
                let gap = (last - first).clamp(out.timing.poll_gap(), out.timing.beat);
                entry.is_hurried && out.is_due(last + gap)
            }
        }
    }
}

impl Entry {
    fn may_be_repeated(&self, out: &mut Outbox) -> bool {
        self.is_hurried || self.asking.is_due(out)
    }

    fn send(&mut self, pace: &mut Pace, overlay: &Overlay, out: &mut Outbox) {
        let Some(canvass) = self.canvass.as_ref().filter(|_| self.asking.is_due(out)) else { return };
        let least_gap = if self.is_hurried { out.timing.retry() } else { out.timing.silence() };
        let (is_first, unheard) = (!self.asking.is_repeat(), Vec::from_iter(canvass.witnesses(overlay, out)));
        let mut peers = self.asking.choose(canvass.round(), unheard, least_gap, pace, out);
        let detector = overlay.detector(out);
        if is_first && self.buckets == 0 {
            // Each answer from behind the gateways takes three hops, so a site is left out if the rest look enough.
            let is_spare = |&site: &Site| {
                let is_asked =
                    |keeper: &Process| keeper.peer.site != site && detector.health_of(keeper) == Health::Well;
                canvass.epochs().all().all(|epoch| epoch.spare(is_asked) > Some(0))
            };
            let far = peers.iter().filter(|&&peer| out.router.is_behind_gateways(peer)).map(|peer| peer.site);
            let spare = Vec::from_iter(BTreeSet::from_iter(far).into_iter().filter(is_spare));
            let left_out = spare.choose(&mut out.rng);
            peers.retain(|peer| Some(&peer.site) != left_out);
        }
        let mut due: BTreeMap<Buckets, Vec<PeerId>> = BTreeMap::new();
        for (peer, left) in peers.into_iter().filter_map(|peer| Some((peer, canvass.left_for(peer)?))) {
            due.entry(left).or_default().push(peer);
        }
        due.into_iter().for_each(|(left, peers)| canvass.ask(&peers, left, out));
    }
}
