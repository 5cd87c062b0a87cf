//! What every part of a peer needs: the time, the settings, chance, and somewhere to put effects.

use super::looks::Looks;
use super::read_backs::ReadBacks;
use super::reads::Reads;
use super::router::Router;
use super::writes::Writes;
use crate::base::message::{Age, Body, Envelope, Parcel};
use crate::base::tuning::{LINGERING_WORKERS, LONGEST_TREE_IN_VOTES, MOST_SEEDS};
use crate::base::wire;
use crate::{Bytes, Config, Effect, Identity, Key, Note, PeerId, Process, Stats, Time, Timing, WriteId};
use rand::SeedableRng;
use rand::seq::IndexedRandom;
use rand_pcg::Pcg64Mcg;
use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

pub struct Outbox {
    pub timing: Timing,
    pub rng: Pcg64Mcg,
    /// Nothing is decided by these.
    pub stats: Stats,
    /// By its workers, and by their presolves' pools.
    pub threads_in_use: usize,
    /// By the machines that it is known to have, since a peer that has just booted has yet to hear from most.
    pub is_site_large: bool,
    /// Its disk may lack something that the fleet has held for a while. The others do not count on it meanwhile.
    pub is_behind: bool,
    /// When it last went on after a pause.
    pub woke: Time,
    pub router: Router,
    pub looks: Looks,
    pub read_backs: ReadBacks,
    pub reads: Reads,
    pub writes: Writes,
    config: Config,
    /// A new one, until the boot finds one on the disk.
    identity: Identity,
    threads: usize,
    now: Time,
    next_tick: Time,
    effects: Vec<Effect>,
    /// A peer can be its own keeper. Such messages take the same path as any other, minus the network.
    to_self: VecDeque<Body>,
}

/// The peer and its settings.
impl Outbox {
    pub fn new(config: Config, now: Time) -> Self {
        Self {
            timing: config.timing,
            rng: Pcg64Mcg::seed_from_u64(config.incarnation),
            stats: Stats { threads: config.threads, ..Stats::default() },
            threads_in_use: 0,
            is_site_large: false,
            is_behind: true,
            identity: Identity(search::mix(config.incarnation)),
            threads: config.threads,
            now,
            next_tick: now,
            woke: Time::ZERO,
            router: Router::new(config.me, config.sites),
            looks: Looks::default(),
            read_backs: ReadBacks::default(),
            reads: Reads::default(),
            writes: Writes::default(),
            effects: Vec::new(),
            to_self: VecDeque::new(),
            config,
        }
    }

    pub fn config(&self) -> &Config {
        &self.config
    }

    pub fn add_seed(&mut self, address: SocketAddr) {
        if !self.config.join.contains(&address) && self.config.join.len() < MOST_SEEDS {
            self.config.join.push(address);
        }
    }

    pub fn identity(&self) -> Identity {
        self.identity
    }

    pub fn restore_identity(&mut self, identity: Identity) {
        self.identity = identity;
    }

    /// The threads that can be counted on now. They are fewer than configured while memory is short.
    pub fn threads(&self) -> usize {
        self.threads
    }

    /// Only a lone peer's host changes them.
    pub fn configure_threads(&mut self, threads: usize) {
        self.config.threads = threads;
    }

    pub fn set_threads(&mut self, threads: usize) {
        self.threads = threads;
    }

    pub fn most_workers(&self) -> usize {
        self.threads + LINGERING_WORKERS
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
}

/// The time. No timer is stored or cancelled. Whoever waits for a moment asks whether it is due at every tick, and the
/// earliest that was not is the next tick.
impl Outbox {
    pub fn now(&self) -> Time {
        self.now
    }

    /// It never goes back, whatever the host's does.
    pub fn set_time(&mut self, now: Time) {
        if now > self.now() + self.timing.pause() {
            self.woke = now;
        }
        self.now = self.now.max(now);
    }

    /// Whether what it reads now may have been sent at any time in a pause.
    pub fn has_just_woken(&self) -> bool {
        self.since(self.woke) < self.timing.backlog()
    }

    pub fn since(&self, moment: Time) -> Duration {
        self.now().saturating_sub(moment)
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
        self.is_due(self.now() + wait);
        self.now() + wait
    }

    /// Forgets the timers. Whoever still waits asks again during the tick.
    pub fn begin_tick(&mut self) {
        self.next_tick = Time::MAX;
    }

    pub fn next_tick(&self) -> Time {
        self.next_tick
    }
}

/// Messages.
impl Outbox {
    pub fn send(&mut self, to: PeerId, body: Body) {
        self.send_to_all(&[to], body);
    }

    /// What goes by the gateways crosses once for each site, however many it is for. So does a long tree, by one of them.
    pub fn send_to_all(&mut self, to: &[PeerId], body: Body) {
        let me = self.me();
        if to.iter().any(|&peer| peer != me) {
            let (lane, message) = (body.lane(), self.encode(&body));
            let is_long =
                body.verdict().is_some_and(|verdict| verdict.bytes() > LONGEST_TREE_IN_VOTES as u64);
            let is_routed =
                |peer| self.router.routes(&body, peer) || (is_long && to.len() > 1 && self.is_abroad(peer));
            let (routed, direct): (Vec<PeerId>, Vec<PeerId>) =
                to.iter().filter(|&&peer| peer != me).partition(|&&peer| is_routed(peer));
            for site in 0..self.config.sites {
                let to: Vec<PeerId> = routed.iter().copied().filter(|peer| peer.site == site).collect();
                if let Some(&first) = if is_long { to.choose(&mut self.rng) } else { to.first() } {
                    let hop = self.router.first_hop(&body, first, &mut self.rng);
                    self.multicast(
                        [hop],
                        Body::Forward(Parcel { to, lane, message: message.to_vec().into() }),
                    );
                }
            }
            direct.into_iter().for_each(|peer| self.post(peer, &body, &message));
        }
        if to.contains(&me) {
            self.to_self.push_back(body);
        }
    }

    /// Sends directly, and encodes once for all receivers, none of which may be this peer.
    pub fn multicast(&mut self, to: impl IntoIterator<Item = PeerId>, body: Body) {
        let mut to = to.into_iter().peekable();
        if to.peek().is_some() {
            let message = self.encode(&body);
            to.for_each(|peer| self.post(peer, &body, &message));
        }
    }

    /// For a seed, whose site is not known yet.
    pub fn send_to_address(&mut self, to: SocketAddr, body: &Body) {
        self.post_to_address(to, false, body, &self.encode(body));
    }

    /// Passes a parcel on. Returns its message if it is for this peer too.
    pub fn on_forward(&mut self, from: PeerId, mut parcel: Parcel) -> Option<Envelope> {
        let (next, mine) = self.router.forward(from, &mut parcel);
        if self.is_abroad(from) && next.iter().any(|&peer| self.is_abroad(peer)) {
            // This is the third site. Nobody passes these on, so no parcel goes round in circles.
            for to in next {
                let body = Body::Forward(Parcel { to: vec![to], message: parcel.message.clone(), ..parcel });
                self.post_straight(to, &body, &self.encode(&body));
            }
        } else {
            self.multicast(next, Body::Forward(parcel));
        }
        mine
    }

    pub fn next_message_to_self(&mut self) -> Option<Body> {
        self.to_self.pop_front()
    }

    pub fn encode(&self, body: &Body) -> Bytes {
        debug_assert!(body.verdict().is_none_or(|verdict| !verdict.is_abridged()), "a stub is no tree");
        wire::encode(&Envelope { from: self.me(), body }).into()
    }

    fn post(&mut self, to: PeerId, body: &Body, message: &Bytes) {
        let Some(via) = self.router.detour(to, &mut self.rng) else {
            return self.post_straight(to, body, message);
        };
        match body {
            Body::Forward(_) => return self.post_straight(via, body, message),
            // The first that arrives shows that the link is mended.
            Body::Beat(_) => self.post_straight(to, body, message),
            _ => {}
        }
        let parcel =
            Body::Forward(Parcel { to: vec![to], lane: body.lane(), message: message.to_vec().into() });
        let message = self.encode(&parcel);
        self.post_straight(via, &parcel, &message);
        // A gateway that stands still looks like a dead link. A change of keepers must not wait for a third site's too.
        if matches!(body, Body::Change(_) | Body::Canvass(_) | Body::Canvassed(_)) && !body.is_occasional() {
            self.post_straight(to, &parcel, &message);
        }
    }

    fn post_straight(&mut self, to: PeerId, body: &Body, message: &Bytes) {
        debug_assert!(to != self.me(), "what a peer says to itself takes no network");
        if self.is_abroad(to) {
            self.stats.bytes_sent_across_sites += message.len() as u64;
        }
        self.post_to_address(to.address, self.is_abroad(to), body, message);
    }

    fn post_to_address(&mut self, to: SocketAddr, is_abroad: bool, body: &Body, message: &Bytes) {
        self.stats.messages_sent += 1;
        self.stats.bytes_sent += message.len() as u64;
        self.emit(Effect::Send {
            to,
            lane: body.lane(),
            topic: body.topic(),
            is_abroad,
            message: message.clone(),
        });
    }
}

/// The disk, and other effects.
impl Outbox {
    /// Counts as a write that has failed, for one that is not even tried.
    pub fn refuse(&mut self, key: Key, why: String) {
        let id = self.writes.begin(key, self.now());
        self.on_written(id, Err(why));
    }

    pub fn read(&mut self, key: Key) {
        self.reads.begin(key, self.now());
        self.emit(Effect::Read(key));
    }

    /// With its error, if the read has failed. A block or a piece is sooner made or fetched again than waited for.
    pub fn on_read(&mut self, key: Key, error: Option<&str>) {
        let Some(error) = error.filter(|_| !key.is_of_blocks() && !key.is_of_pieces()) else {
            return self.reads.succeed(key);
        };
        if self.reads.fail(key, error.into(), self.now() + self.timing.back_off()) {
            self.note(Note::Trouble { job: key.job().map(|job| job.to_string()), message: error.into() });
        }
    }

    pub fn retry_reads(&mut self) {
        self.reads.take_due(self.now()).into_iter().for_each(|key| self.read(key));
    }

    /// Why this peer cannot store, or cannot read something that it has stored.
    pub fn any_disk_trouble(&self) -> Option<&str> {
        self.writes.trouble().or(self.reads.error())
    }

    pub fn write(&mut self, key: Key, bytes: Bytes) {
        debug_assert!(!self.writes.is_pending(key), "{key} is written one version at a time");
        let id = self.writes.begin(key, self.now());
        self.emit(Effect::Write(id, key, bytes));
    }

    /// Returns what was written, if this boot asked for it.
    pub fn on_written(&mut self, id: WriteId, result: Result<(), String>) -> Option<Key> {
        let was_well = self.writes.trouble().is_none();
        let key = self.writes.end(id, result, self.now());
        self.judge_disk(was_well);
        key
    }

    /// Looks for writes and reads that are overdue.
    pub fn watch_disk(&mut self) {
        self.judge_disk(self.writes.trouble().is_none());
        if let Some(message) = self.reads.watch(self.now(), &self.timing) {
            self.note(Note::Trouble { job: None, message: message.into() });
        }
    }

    fn judge_disk(&mut self, was_well: bool) {
        self.writes.watch(self.now(), &self.timing);
        if let Some(message) = self.writes.trouble().filter(|_| was_well).map(String::from) {
            self.note(Note::Trouble { job: None, message });
        }
    }

    pub fn note(&mut self, note: Note) {
        self.emit(Effect::Note(note));
    }

    pub fn emit(&mut self, effect: Effect) {
        self.effects.push(effect);
    }

    pub fn take_effects(&mut self) -> Vec<Effect> {
        std::mem::take(&mut self.effects)
    }
}

#[cfg(test)]
impl Outbox {
    /// For the peer with this number in a fleet of three sites.
    pub fn for_test(site: crate::Site, number: u16) -> Self {
        let me = PeerId::for_test(site, number);
        let config = Config { me, sites: 3, memory: 4096, ..Config::alone(me.rank()) };
        Self::new(config, crate::base::tuning::CLOCK_OFFSET)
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

impl Age {
    pub fn new(age: Duration, out: &Outbox) -> Self {
        Self(age.div_duration_f32(out.timing.age_step()) as u16)
    }

    pub fn get(self, out: &Outbox) -> Duration {
        out.timing.age_step() * u32::from(self.0)
    }
}
