//! Everything on its way to one address.

use super::latest::Topics;
use crate::access::{Fingerprint, Revocations};
use protocol::{Bytes, Lane};
use quinn::Connection;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;
use tokio::sync::{Mutex, OwnedMutexGuard, OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{Instant, sleep, sleep_until};

/// A connection that leaves a message unacknowledged and says nothing for this long is given up. QUIC would
/// back off for ever longer, and be slow to notice that a partition has healed.
const SILENCE: Duration = Duration::from_secs(3);
/// A message that has found no connection, or no room in its lane, by now is stale.
const SHELF_LIFE: Duration = Duration::from_secs(3);
/// The least time from one dial to the next, for an address that refuses at once.
const REDIAL: Duration = Duration::from_millis(500);

/// Each lane may have this much unacknowledged, or one message of any size. It is about what a slow link holds.
/// QUIC delivers whatever it is given, however late, so a longer queue would outlast the overload that made it.
const LANE_BYTES: u32 = 384 << 10;
/// Whoever fetches a file sets its pace, by the chunks that it asks for. This holds them all, or the link would stand idle.
const BULK_LANE_BYTES: u32 = 480 << 10;
/// A message counts as at least this large, which gives each lane its own share of a connection's streams.
const LEAST_BYTES: [u32; 4] = [LANE_BYTES / 256, LANE_BYTES / 256, LANE_BYTES / 128, BULK_LANE_BYTES / 128];
/// An urgent message that fits in one, such as a vote, has a lane of its own, ahead of the solutions. It hardly delays them.
const PACKET_BYTES: usize = 1200;
/// Of the room for all links together, longer messages leave this much to that lane.
const ROOM_FOR_VOTES: usize = 32 << 20;
const PRIORITIES_A_LANE: u32 = 1 << 28;
pub const MOST_STREAMS: u32 = 768;

/// The right to dial a link, which holds the earliest time for that.
pub type DialTurn = OwnedMutexGuard<Instant>;

pub struct Link {
    pub address: SocketAddr,
    pub topics: Topics,
    newest: watch::Sender<Option<Connection>>,
    dialling: Arc<Mutex<Instant>>,
    lanes: [Semaphore; LEAST_BYTES.len()],
    messages: AtomicU32,
}

/// A message, and the room that it takes until it is acknowledged.
pub struct Parcel {
    /// The first is the most urgent.
    lane: usize,
    revocations: Fingerprint,
    message: bytes::Bytes,
    _room: OwnedSemaphorePermit,
}

impl Parcel {
    pub fn admit(
        room: &Arc<Semaphore>,
        lane: Lane,
        revocations: Fingerprint,
        message: Bytes,
    ) -> Option<Self> {
        let length = u32::try_from(message.len()).ok()?;
        let lane = if lane == Lane::Urgent && message.len() <= PACKET_BYTES { 0 } else { 1 + lane as usize };
        if lane > 0 && room.available_permits() < message.len() + ROOM_FOR_VOTES {
            return None;
        }
        let room = room.clone().try_acquire_many_owned(length.max(4096)).ok()?;
        Some(Self { lane, revocations, message: bytes::Bytes::from_owner(message), _room: room })
    }

    fn bytes_in_lane(&self) -> u32 {
        (self.message.len() as u32).clamp(LEAST_BYTES[self.lane], LANE_BYTES)
    }

    /// Returns once the peer has acknowledged the whole message.
    async fn write(&self, connection: &Connection, number: u32) -> Option<()> {
        let mut stream = connection.open_uni().await.ok()?;
        // A message is of no use until it is whole, so those of one lane go one after the other. Switching quinn's
        // fairness off would do that too, but then a solution could not interrupt a ledger that has begun.
        let place = self.lane as u32 * PRIORITIES_A_LANE + number % PRIORITIES_A_LANE;
        stream.set_priority(-(place as i32)).ok()?;
        stream.write_all_chunks(&mut [self.revocations.to_vec().into(), self.message.clone()]).await.ok()?;
        stream.finish().ok()?;
        stream.stopped().await.ok().map(drop)
    }
}

impl Link {
    pub fn new(address: SocketAddr) -> Self {
        Self {
            address,
            topics: Topics::default(),
            newest: watch::Sender::new(None),
            dialling: Arc::new(Mutex::new(Instant::now())),
            lanes: [LANE_BYTES, LANE_BYTES, LANE_BYTES, BULK_LANE_BYTES]
                .map(|bytes| Semaphore::new(bytes as usize)),
            messages: AtomicU32::new(0),
        }
    }

    pub fn prefer(&self, connection: Connection) {
        self.newest.send_replace(Some(connection));
    }

    /// How much longer a round trip now takes than with no queue on the way.
    pub fn queueing(&self) -> Duration {
        self.newest.borrow().as_ref().map_or(Duration::ZERO, |it| it.rtt().saturating_sub(it.min_rtt()))
    }

    /// A message that meets a dead connection is sent again on a new one, so even the first message to a
    /// restarted peer arrives.
    pub async fn deliver(&self, parcel: Parcel, revocations: &Revocations, dial: impl Fn(DialTurn)) -> bool {
        let stale = Instant::now() + SHELF_LIFE;
        let in_lane = self.lanes[parcel.lane].acquire_many(parcel.bytes_in_lane());
        let Ok(_in_lane) = tokio::time::timeout_at(stale, in_lane).await else { return false };
        let number = self.messages.fetch_add(1, Ordering::Relaxed);
        while Instant::now() < stale {
            let Ok(connection) = tokio::time::timeout_at(stale, self.connection(&dial)).await else {
                break;
            };
            // Whoever hears it would take itself for up to date. A newer fingerprint would vouch for too much.
            if parcel.revocations != revocations.fingerprint() {
                break;
            }
            tokio::select! {
                biased;
                written = parcel.write(&connection, number) => if written.is_some() { return true },
                () = silence(&connection) => {}
            }
            connection.close(0u32.into(), b"");
        }
        false
    }

    /// While there is none, it has its owner `dial`.
    pub async fn connection(&self, dial: impl Fn(DialTurn)) -> Connection {
        let mut newest = self.newest.subscribe();
        loop {
            let open = newest.borrow_and_update().clone().filter(|open| open.close_reason().is_none());
            if let Some(open) = open {
                return open;
            }
            tokio::select! {
                biased;
                _ = newest.changed() => {}
                turn = self.dialling.clone().lock_owned() => dial(turn),
            }
        }
    }

    /// Waits until a dial is allowed, and says whether one is still needed.
    pub async fn is_dial_due(&self, earliest: &mut Instant) -> bool {
        let mut newest = self.newest.subscribe();
        if *earliest > Instant::now() {
            sleep_until(*earliest).await;
        }
        if newest.borrow_and_update().as_ref().is_some_and(|open| open.close_reason().is_none()) {
            return false;
        }
        *earliest = Instant::now() + REDIAL;
        true
    }
}

async fn silence(connection: &Connection) {
    loop {
        let heard = connection.stats().udp_rx.datagrams;
        sleep(SILENCE).await;
        // If this process was the one that stood still, let it read its socket first.
        sleep(SILENCE / 30).await;
        if connection.stats().udp_rx.datagrams == heard {
            return;
        }
    }
}
