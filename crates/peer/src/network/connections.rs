//! A connection's life: it is dialled or accepted, and then read until it ends.

use super::Network;
use super::admission::Machine;
use super::link::{DialTurn, Link};
use crate::access::Fingerprint;
use crate::lock;
use protocol::{Bytes, Event, Lane, MAX_MESSAGE_BYTES};
use quinn::{Connection, Incoming};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep_until, timeout};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(4);

/// Dials are spaced out after a burst, since handshakes that starve each other of CPU all time out.
const DIAL_SPACING: Duration = Duration::from_millis(2);

const DIAL_BURST: u32 = 32;

const MOST_HANDSHAKES: usize = 512;

/// Beyond this many handshakes at once, a caller must first prove that it owns its address.
const TRUSTED_HANDSHAKES: usize = 64;

/// Longer than a peer waits between two calls to an address that it has lost.
const OTHER_RELEASE_REMEMBERED: Duration = Duration::from_secs(60);

/// TLS's alert 120, as QUIC reports it.
const NO_APPLICATION_PROTOCOL: u64 = 0x178;

fn tls_alert(error: &quinn::ConnectionError) -> Option<u64> {
    let code = match error {
        quinn::ConnectionError::TransportError(error) => error.code,
        quinn::ConnectionError::ConnectionClosed(close) => close.error_code,
        _ => return None,
    };
    // QUIC's range for them.
    Some(u64::from(code)).filter(|code| (0x100..0x200).contains(code))
}

impl Network {
    /// A dial is a task of its own, since it serves later messages too.
    pub(crate) fn start_dial(self: &Arc<Self>, link: &Arc<Link>, mut turn: DialTurn) {
        let (network, link) = (self.clone(), link.clone());
        tokio::spawn(async move {
            if link.is_dial_due(&mut turn).await {
                let _ = timeout(HANDSHAKE_TIMEOUT, network.dial(link.address)).await;
            }
            network.release(link);
        });
    }

    async fn dial(self: &Arc<Self>, address: SocketAddr) -> Option<Connection> {
        let turn = {
            let mut next = lock(&self.next_dial);
            *next = Instant::now().max(*next) + DIAL_SPACING;
            next.checked_sub(DIAL_SPACING * DIAL_BURST)
        };
        if let Some(turn) = turn.filter(|&turn| turn > Instant::now()) {
            sleep_until(turn).await;
        }
        match self.endpoint.connect(address, &self.peer_name).ok()?.await {
            Ok(connection) => self.adopt(connection),
            Err(error) => {
                if tls_alert(&error) == Some(NO_APPLICATION_PROTOCOL) {
                    *lock(&self.other_release) = Some((address, Instant::now()));
                }
                if tls_alert(&error).is_some() {
                    self.note_unheeded(address);
                }
                self.note_refusal(address, &error);
                None
            }
        }
    }

    fn note_unheeded(&self, address: SocketAddr) {
        let _ = self.unheeded.send(address);
    }

    pub fn peer_of_another_release(&self) -> Option<SocketAddr> {
        let (address, refused) = (*lock(&self.other_release))?;
        (refused.elapsed() < OTHER_RELEASE_REMEMBERED).then_some(address)
    }

    pub(crate) async fn accept(self: Arc<Self>) {
        let handshakes = Arc::new(Semaphore::new(MOST_HANDSHAKES));
        while let Some(incoming) = self.endpoint.accept().await {
            let crowded = MOST_HANDSHAKES - handshakes.available_permits() >= TRUSTED_HANDSHAKES;
            match handshakes.clone().try_acquire_owned() {
                Err(_) => incoming.ignore(),
                Ok(_) if crowded && !incoming.remote_address_validated() => drop(incoming.retry()),
                Ok(permit) => {
                    let network = self.clone();
                    tokio::spawn(async move {
                        network.greet(incoming).await;
                        drop(permit);
                    });
                }
            }
        }
    }

    async fn greet(self: &Arc<Self>, incoming: Incoming) {
        let address = incoming.remote_address();
        match timeout(HANDSHAKE_TIMEOUT, incoming).await {
            Ok(Ok(connection)) => drop(self.adopt(connection)),
            Ok(Err(error)) => self.note_refusal(address, &error),
            Err(_late) => {}
        }
    }

    /// Logs ever more rarely, so that a stranger cannot fill the log.
    fn note_refusal(&self, address: SocketAddr, error: &quinn::ConnectionError) {
        if let Some(alert) = tls_alert(error) {
            let count = self.counters.handshakes_refused.fetch_add(1, Ordering::Relaxed) + 1;
            if count.is_power_of_two() && alert == NO_APPLICATION_PROTOCOL {
                let version = self.version;
                tracing::warn!(%address, count, "handshake refused: that peer is of another release, and does not speak protocol version {version}. Restart every peer with the same release");
            } else if count.is_power_of_two() {
                tracing::warn!(%address, %error, count, "handshake refused: another fleet, or other keys?");
            }
        }
    }

    /// The newest connection is the one to send on, since a peer that dials again has likely restarted.
    fn adopt(self: &Arc<Self>, connection: Connection) -> Option<Connection> {
        let machine = Some(Machine::at(connection.clone(), &self.revocations))
            .filter(|machine| self.admission.admits(machine))?;
        lock(&self.other_release).take_if(|(other, _)| *other == machine.address());
        let link = self.link(machine.address());
        link.prefer(connection.clone());
        let network = self.clone();
        tokio::spawn(async move {
            network.counters.connections.fetch_add(1, Ordering::Relaxed);
            tokio::join!(network.receive(&machine), network.watch_over(&machine, link.address));
            network.counters.connections.fetch_sub(1, Ordering::Relaxed);
            network.release(link);
        });
        Some(connection)
    }

    /// Returns when the connection is over. Until then it passes each revocation on at once.
    async fn watch_over(self: &Arc<Self>, machine: &Machine, address: SocketAddr) {
        loop {
            let count = self.revocations.count();
            if !self.admission.admits(machine) {
                return;
            }
            tokio::select! {
                () = self.revocations.more_than(count) => self.nudge(address),
                reason = machine.connection.closed() => return self.admission.note_rejection(address, &reason),
            }
        }
    }

    /// An empty message, which only shows this peer's revocations.
    fn nudge(self: &Arc<Self>, address: SocketAddr) {
        self.send(address, Lane::Urgent, Bytes::default());
    }

    async fn receive(self: &Arc<Self>, machine: &Arc<Machine>) {
        loop {
            let mut stream = tokio::select! {
                Ok(stream) = machine.connection.accept_uni() => stream,
                Ok(streams) = machine.connection.accept_bi() => {
                    tokio::spawn(self.answerers.clone().answer(streams));
                    continue;
                }
                else => break,
            };
            let (network, machine) = (self.clone(), machine.clone());
            // The stream stays open until the host has room, which holds the sender back.
            tokio::spawn(async move {
                let turn_away = || {
                    network.note_unheeded(machine.address());
                    network.nudge(machine.address());
                };
                if network.events.reserve().await.is_ok()
                    && let Ok(message) =
                        stream.read_to_end(size_of::<Fingerprint>() + MAX_MESSAGE_BYTES).await
                    && let Some(message) = network.admission.clear(&machine, &message, turn_away).await
                    && let Some(message) = super::compression::expand(message)
                {
                    let _ = network.events.send(Event::Received(message)).await;
                }
            });
        }
    }
}
