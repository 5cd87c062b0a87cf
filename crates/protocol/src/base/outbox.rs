//! What every part of a peer needs: the time, the settings, chance, and somewhere to put effects.

use crate::base::codec;
use crate::base::message::{Body, Envelope};
use crate::overlay::Routes;
use crate::{
    Assignment, Bytes, Config, Effect, Identity, Key, Lane, Note, PeerId, Process, Stats, Time, Timing,
    WriteId,
};
use rand::SeedableRng;
use rand_pcg::Pcg64Mcg;
use search::Failure;
use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

/// Added to the host's time, so that moments before the boot can be named, and `Time::ZERO` is long ago.
pub const EPOCH: Duration = Duration::from_secs(365 * 24 * 3600);

pub struct Outbox {
    pub config: Config,
    /// A new one, until the boot finds one on the disk.
    pub identity: Identity,
    pub timing: Timing,
    pub now: Time,
    pub rng: Pcg64Mcg,
    pub stats: Stats,
    pub effects: Vec<Effect>,
    /// A peer can be its own keeper. Such messages take the same path as any other, minus the network.
    pub to_self: VecDeque<Body>,
    /// This peer's own, on their way to [`Setbacks`](crate::schedule::Setbacks).
    pub failures: Vec<(Assignment, Failure)>,
    /// Whether this peer has failed to load a running job, so that others should take its roles.
    pub is_unfit: bool,
    pub routes: Routes,
    /// Who brought the last message from abroad.
    pub last_bearer: Option<PeerId>,
    pub next_tick: Time,
    pub writes: BTreeMap<WriteId, Key>,
    last_write: WriteId,
}

impl Outbox {
    pub fn new(config: Config, now: Time) -> Self {
        Self {
            identity: Identity(search::mix(config.incarnation)),
            timing: config.timing,
            now,
            rng: Pcg64Mcg::seed_from_u64(config.incarnation),
            stats: Stats { threads: config.threads, ..Stats::default() },
            effects: Vec::new(),
            to_self: VecDeque::new(),
            failures: Vec::new(),
            is_unfit: false,
            routes: Routes::default(),
            last_bearer: None,
            next_tick: now,
            writes: BTreeMap::new(),
            last_write: 0,
            config,
        }
    }

    pub fn me(&self) -> PeerId {
        self.config.me
    }

    pub fn process(&self) -> Process {
        Process { peer: self.me(), identity: self.identity, incarnation: self.config.incarnation }
    }

    pub fn is_abroad(&self, peer: PeerId) -> bool {
        peer.site != self.me().site
    }

    /// How many sites must store what is acknowledged (rule 8).
    pub fn sites_to_store(&self) -> usize {
        usize::from(self.config.sites).min(2)
    }

    pub fn since(&self, moment: Time) -> Duration {
        self.now.saturating_sub(moment)
    }

    /// Whether `moment` has come. If not, the peer is woken then.
    pub fn is_due(&mut self, moment: Time) -> bool {
        if moment > self.now {
            self.next_tick = self.next_tick.min(moment);
        }
        moment <= self.now
    }

    /// The moment `wait` from now, at which the peer is woken.
    pub fn timer(&mut self, wait: Duration) -> Time {
        self.is_due(self.now + wait);
        self.now + wait
    }

    /// Sends directly, and encodes once for all receivers, none of which may be this peer.
    pub fn multicast(&mut self, to: impl IntoIterator<Item = PeerId>, body: Body) {
        let mut to = to.into_iter().peekable();
        if to.peek().is_some() {
            let message = self.encode(&body);
            to.for_each(|peer| self.post(peer, body.lane(), &message));
        }
    }

    pub fn encode(&self, body: &Body) -> Bytes {
        codec::encode(&Envelope { from: self.me(), body }).into()
    }

    pub fn post(&mut self, to: PeerId, lane: Lane, message: &Bytes) {
        if self.is_abroad(to) {
            self.stats.bytes_sent_across_sites += message.len() as u64;
        }
        self.post_to_address(to.address, lane, message);
    }

    /// For a seed, whose site is not known yet.
    pub fn post_to_address(&mut self, to: SocketAddr, lane: Lane, message: &Bytes) {
        self.stats.messages_sent += 1;
        self.stats.bytes_sent += message.len() as u64;
        self.effects.push(Effect::Send { to, lane, message: message.clone() });
    }

    pub fn write(&mut self, key: Key, bytes: Bytes) {
        self.last_write += 1;
        self.writes.insert(self.last_write, key);
        self.effects.push(Effect::Write(self.last_write, key, bytes));
    }

    pub fn note(&mut self, note: Note) {
        self.effects.push(Effect::Note(note));
    }
}

#[cfg(test)]
impl Outbox {
    /// For the peer with this number in a fleet of three sites.
    pub fn for_test(site: crate::Site, number: u16) -> Self {
        let (me, timing) = (PeerId::for_test(site, number), Timing::default());
        let incarnation = me.rank();
        Self::new(
            Config { me, incarnation, sites: 3, threads: 1, memory: 4096, join: Vec::new(), timing },
            EPOCH,
        )
    }
}

#[cfg(test)]
impl Process {
    pub fn for_test(site: crate::Site, number: u16) -> Self {
        Outbox::for_test(site, number).process()
    }
}

#[cfg(test)]
impl PeerId {
    pub fn for_test(site: crate::Site, number: u16) -> Self {
        Self { site, address: ([127, 0, 0, site], number).into() }
    }
}
