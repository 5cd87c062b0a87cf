//! Revocations on the network.
//!
//! Every message begins with a fingerprint of its sender's revocations, and is held back until the receiver has
//! them all. So no news of the fleet ever overtakes a revocation: not at an empty disk, and not after a partition.
//! A message is dropped if its sender still admits a machine that is revoked, since it may be passing on that one's word.
//! So is one whose sender counts the sites differently, or is [late](crate::access::Revocations::is_late).

use super::questions::{Answerers, Topic, exchange};
use crate::access::{Fingerprint, Revocations};
use crate::clock::Moment;
use crate::lock;
use api::Serial;
use protocol::Bytes;
use quinn::{Connection, ConnectionError, VarInt};
use rustls::pki_types::CertificateDer;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};
use tokio::sync::watch;

/// Why a connection was closed.
const REVOKED: VarInt = VarInt::from_u32(1);

/// Late peers that are a quorum each find that out by themselves, within a canvass or two.
const TIME_TO_FOLLOW: Duration = Duration::from_secs(7);

/// The other end of a connection.
pub struct Machine {
    pub connection: Connection,
    serial: Option<Serial>,
    /// Held while its revocations are fetched, so that a burst of messages asks once.
    fetching: tokio::sync::Mutex<()>,
}

impl Machine {
    pub fn at(connection: Connection, revocations: &Revocations) -> Arc<Self> {
        let chain = connection.peer_identity().and_then(|chain| chain.downcast::<Vec<CertificateDer>>().ok());
        let serial = chain.and_then(|chain| revocations.meet_machine(chain.first()?));
        Arc::new(Self { connection, serial, fetching: tokio::sync::Mutex::new(()) })
    }

    pub fn address(&self) -> SocketAddr {
        let remote = self.connection.remote_address();
        SocketAddr::new(remote.ip().to_canonical(), remote.port())
    }
}

/// Whom this peer listens to.
pub struct Admission {
    revocations: Arc<Revocations>,
    /// While this peer is late: the last one that it has heard which is not.
    pub in_time: watch::Sender<Option<SocketAddr>>,
    /// When it first took a message that might be a revoked machine's word, since 1970.
    pub first_heard: OnceLock<Duration>,
    /// When it last took one, or else when it started.
    last_heard: Mutex<Moment>,
    excused: Mutex<Option<Instant>>,
    /// With machines that are revoked.
    pub revoked_connections: AtomicU64,
    /// How often others have said that of this one.
    rejections: AtomicU64,
}

impl Admission {
    pub(super) fn new(revocations: Arc<Revocations>) -> Self {
        Self {
            revocations,
            in_time: watch::Sender::default(),
            first_heard: OnceLock::new(),
            last_heard: Mutex::new(Moment::now()),
            excused: Mutex::default(),
            revoked_connections: AtomicU64::default(),
            rejections: AtomicU64::default(),
        }
    }

    /// Hangs up on a machine that is revoked.
    pub(super) fn admits(&self, machine: &Machine) -> bool {
        let revoked = machine.serial.map(|serial| self.revocations.holder(serial));
        if revoked == Some(None) {
            return true;
        }
        machine.connection.close(REVOKED, b"");
        let count = self.revoked_connections.fetch_add(1, Ordering::Relaxed) + 1;
        if count.is_power_of_two() {
            let (address, name) =
                (machine.connection.remote_address(), revoked.flatten().map(|one| one.name));
            tracing::warn!(%address, machine = name, count, "connection refused: that machine is revoked");
        }
        false
    }

    pub(super) fn note_rejection(&self, by: SocketAddr, reason: &ConnectionError) {
        if matches!(reason, ConnectionError::ApplicationClosed(close) if close.error_code == REVOKED)
            && (self.rejections.fetch_add(1, Ordering::Relaxed) + 1).is_power_of_two()
        {
            tracing::error!(%by, "another peer says that this machine's credential is revoked");
        }
    }

    /// What the protocol may see of a message, once this peer holds its sender's revocations.
    /// A sender that is behind is given a `nudge`.
    pub(super) async fn clear(
        &self,
        machine: &Machine,
        message: &[u8],
        nudge: impl FnOnce(),
    ) -> Option<Bytes> {
        let (&theirs, message): (&Fingerprint, _) = message.split_first_chunk()?;
        if !self.revocations.includes(theirs) {
            let _fetching = machine.fetching.lock().await;
            if !self.revocations.includes(theirs) {
                let topic = Topic::Revocations;
                self.learn(exchange(&machine.connection, topic, &[], topic.into()).await?).await?;
            }
        }
        if !self.admits(machine) || self.revocations.have_sites_changed() {
            return None;
        }
        let (is_sender_late, is_late) = (self.revocations.is_holder_late(theirs), self.revocations.is_late());
        if is_late && is_sender_late == Some(false) {
            self.in_time.send_replace(Some(machine.address()));
        }
        if message.is_empty() {
            return None;
        }
        if !is_sender_late.is_some_and(|is_sender_late| !is_sender_late || is_late || self.is_excusing()) {
            nudge();
            return None;
        }
        if !self.is_being_judged() {
            self.first_heard.get_or_init(crate::since_1970);
        }
        if !is_late || is_sender_late != Some(false) {
            *lock(&self.last_heard) = Moment::now();
        }
        Some(message.into())
    }

    /// For how long it has taken no message that might be a revoked machine's word.
    pub fn alone_for(&self) -> Duration {
        lock(&self.last_heard).elapsed()
    }

    /// For a late peer that keeps all that it has. It goes on hearing those that are about to do the same.
    pub fn excuse(&self) {
        *lock(&self.excused) = Some(Instant::now());
        self.revocations.end_lateness();
        self.put_off_judgement();
    }

    /// Whether this peer is late and has found the fleet, and so is about to drop what no quorum holds.
    pub fn is_being_judged(&self) -> bool {
        self.revocations.is_late() && self.in_time.borrow().is_some()
    }

    /// Until it hears of another that was in time. It may now store what it has heard meanwhile.
    pub fn put_off_judgement(&self) {
        self.first_heard.get_or_init(crate::since_1970);
        self.in_time.send_replace(None);
    }

    pub fn is_excusing(&self) -> bool {
        lock(&self.excused).is_some_and(|since| since.elapsed() < TIME_TO_FOLLOW)
    }

    pub(super) async fn learn(&self, text: Vec<u8>) -> Option<()> {
        let revocations = self.revocations.clone();
        tokio::task::spawn_blocking(move || revocations.learn(&String::from_utf8_lossy(&text))).await.ok()
    }

    pub(super) fn answer_about_revocations(&self, answerers: &Answerers) {
        let revocations = self.revocations.clone();
        answerers.add(Topic::Revocations, move |_| revocations.text().into_bytes());
        let revocations = self.revocations.clone();
        answerers.add(Topic::Revoke, move |line| {
            revocations.learn(&String::from_utf8_lossy(line));
            vec![u8::from(revocations.save().is_ok())]
        });
    }
}
