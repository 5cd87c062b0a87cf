//! Best-effort messages between the authenticated peers of one fleet, over QUIC.
//!
//! Each message is a stream of its own, so that a lost packet of a file never holds up a solution.
//! Connections are dialled when a message needs one, used in both directions, and left to time out.

mod admission;
mod backlog;
mod compression;
mod config;
mod connections;
mod latest;
mod link;
mod questions;
mod window;

pub use questions::{Limits, Topic};

use crate::access::Revocations;
use crate::{FleetFile, lock};
use admission::Admission;
use anyhow::{Context, Result};
use link::{Link, Parcel};
use protocol::{Bytes, Event, Lane};
use questions::{Answerers, exchange};
use quinn::Endpoint;
use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::sync::{Semaphore, broadcast, mpsc};
use tokio::time::{Instant, timeout};

/// Unacknowledged bytes to all peers together.
const MOST_BYTES_IN_FLIGHT: usize = 512 << 20;
/// A seed is called again and again, so it does not matter if some are missed.
const MOST_UNHEEDED: usize = 64;

pub struct Network {
    endpoint: Endpoint,
    version: u8,
    /// Only addresses with a connection or a message in flight have a link.
    links: Mutex<HashMap<SocketAddr, Arc<Link>>>,
    room: Arc<Semaphore>,
    backlog: backlog::Backlog,
    next_dial: Mutex<Instant>,
    events: mpsc::Sender<Event>,
    answerers: Arc<Answerers>,
    peer_name: String,
    pub revocations: Arc<Revocations>,
    pub(crate) admission: Admission,
    /// The last that refused a call for its version, and when. Callers do not count, since anyone can be one.
    other_release: Mutex<Option<(SocketAddr, Instant)>>,
    unheeded: broadcast::Sender<SocketAddr>,
    /// For threads that ask questions.
    pub runtime: tokio::runtime::Handle,
    pub counters: Counters,
}

#[derive(Default)]
pub struct Counters {
    pub connections: AtomicU64,
    pub handshakes_refused: AtomicU64,
    pub messages_dropped: AtomicU64,
    /// By compression.
    pub bytes_saved: AtomicU64,
}

impl Network {
    /// Starts to deliver what arrives as [`Event::Received`]. Peers of another `version` are refused.
    pub fn open(
        fleet: &FleetFile,
        revocations: Arc<Revocations>,
        version: u8,
        socket: std::net::UdpSocket,
        advertised: SocketAddr,
        events: mpsc::Sender<Event>,
    ) -> Result<Arc<Self>> {
        let endpoint = config::endpoint(fleet, version, socket, advertised).context("cannot set up QUIC")?;
        let network = Arc::new(Self {
            endpoint,
            version,
            links: Mutex::default(),
            room: Arc::new(Semaphore::new(MOST_BYTES_IN_FLIGHT)),
            backlog: backlog::Backlog::new(),
            next_dial: Mutex::new(Instant::now()),
            events,
            answerers: Arc::default(),
            peer_name: fleet.peer_name(),
            admission: Admission::new(revocations.clone()),
            revocations,
            other_release: Mutex::default(),
            unheeded: broadcast::Sender::new(MOST_UNHEEDED),
            runtime: tokio::runtime::Handle::current(),
            counters: Counters::default(),
        });
        network.admission.answer_about_revocations(&network.answerers);
        tokio::spawn(network.clone().accept());
        Ok(network)
    }

    /// Delivers [`Event::Unheeded`] too, for as long as it runs.
    pub(crate) async fn report_unheeded(self: Arc<Self>) {
        let mut addresses = self.unheeded.subscribe();
        loop {
            if let Ok(address) = addresses.recv().await {
                let _ = self.events.send(Event::Unheeded(address)).await;
            }
        }
    }

    /// For the long messages that wait to be sent.
    pub fn limit_backlog(&self, bytes: u64) {
        self.backlog.limit.store(bytes, Ordering::Relaxed);
    }

    /// For a message to another site.
    pub fn compress(&self, message: Bytes) -> Bytes {
        let (length, message) = (message.len(), compression::compress(message));
        self.counters.bytes_saved.fetch_add((length - message.len()) as u64, Ordering::Relaxed);
        message
    }

    /// Never waits. The message is dropped if it finds no room or no connection within seconds.
    pub fn send(self: &Arc<Self>, to: SocketAddr, lane: Lane, message: Bytes) {
        self.send_on(None, to, lane, message);
    }

    /// The same, but it is also dropped if it has to wait, and a later one on its topic comes meanwhile.
    pub fn send_on(
        self: &Arc<Self>,
        topic: Option<protocol::Topic>,
        to: SocketAddr,
        lane: Lane,
        message: Bytes,
    ) {
        let Some(held) = self.backlog.admit(&message) else {
            self.counters.messages_dropped.fetch_add(1, Ordering::Relaxed);
            return;
        };
        let (network, link) = (self.clone(), self.link(to));
        let turn = topic.map(|topic| link.topics.join(topic, message.len()));
        let is_empty = message.is_empty();
        let parcel = Parcel::admit(&self.room, lane, self.revocations.fingerprint(), message);
        // Only after the fingerprint is read, which would vouch for the message.
        let parcel = parcel.filter(|_| is_empty || !self.revocations.have_sites_changed());
        tokio::spawn(async move {
            let turn = match turn {
                Some(turn) => match turn.await {
                    Ok(turn) => Some(turn),
                    Err(_outdated) => return network.release(link),
                },
                None => None,
            };
            let delivered = match parcel {
                Some(parcel) => {
                    link.deliver(parcel, &network.revocations, |turn| network.start_dial(&link, turn)).await
                }
                None => false,
            };
            drop(held);
            network.counters.messages_dropped.fetch_add(u64::from(!delivered), Ordering::Relaxed);
            if let Some(turn) = turn.filter(|_| delivered) {
                turn.rest(link.queueing()).await;
            }
            network.release(link);
        });
    }

    /// Until this is called, such questions get no answer. The answerer may block.
    pub fn answer_with(&self, topic: Topic, answerer: impl Fn(&[u8]) -> Vec<u8> + Send + Sync + 'static) {
        self.answerers.add(topic, answerer);
    }

    /// `None` if the peer is out of reach. Any runtime may await it.
    pub async fn ask(
        self: &Arc<Self>,
        address: SocketAddr,
        topic: Topic,
        question: &[u8],
    ) -> Option<Vec<u8>> {
        self.ask_within(topic.into(), address, topic, question).await
    }

    pub async fn ask_within(
        self: &Arc<Self>,
        limits: Limits,
        address: SocketAddr,
        topic: Topic,
        question: &[u8],
    ) -> Option<Vec<u8>> {
        let (network, question) = (self.clone(), question.to_vec());
        let ask = async move {
            let link = network.link(address);
            let ask = async {
                exchange(
                    &link.connection(|turn| network.start_dial(&link, turn)).await,
                    topic,
                    &question,
                    limits,
                )
                .await
            };
            let answer = timeout(limits.time, ask).await.ok().flatten();
            network.release(link);
            answer
        };
        self.runtime.spawn(ask).await.ok()?
    }

    /// `None` if that peer does not answer.
    pub async fn fetch_revocations(self: &Arc<Self>, address: SocketAddr) -> Option<()> {
        self.admission.learn(self.ask(address, Topic::Revocations, &[]).await?).await
    }

    /// Whether that peer now has the revocation on its disk.
    pub async fn hand_over(self: &Arc<Self>, address: SocketAddr, revocation: &str) -> bool {
        self.ask(address, Topic::Revoke, revocation.as_bytes()).await.is_some_and(|answer| answer == [1])
    }

    /// Gives the messages in flight a moment to arrive, and tells every peer that the connection is over.
    pub async fn close(&self, grace: Duration) {
        let _ = timeout(grace, self.room.acquire_many(MOST_BYTES_IN_FLIGHT as u32)).await;
        self.endpoint.close(0u32.into(), b"");
        let _ = timeout(grace / 10, self.endpoint.wait_idle()).await;
    }

    fn link(&self, address: SocketAddr) -> Arc<Link> {
        lock(&self.links).entry(address).or_insert_with(|| Arc::new(Link::new(address))).clone()
    }

    fn release(&self, link: Arc<Link>) {
        let mut links = lock(&self.links);
        // The map's reference and this one.
        if Arc::strong_count(&link) == 2 {
            links.remove(&link.address);
        }
    }
}
