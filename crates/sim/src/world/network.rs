//! Fast links inside a site, one slow link each way between two sites, and what can go wrong with them.

use crate::dice::Dice;
use protocol::{Lane, Site, Time};
use scenario::Shape;
use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::time::Duration;

const NEAR: Duration = Duration::from_micros(100);
/// 10 Gbit/s, roughly.
const NEAR_NANOS_PER_BYTE: u64 = 1;
/// A message that would wait longer than this for a slow link is dropped.
const LONGEST_QUEUE: Duration = Duration::from_secs(5);

/// What a message of this length takes on the wire, with IP, UDP and QUIC headers and an acknowledgement.
fn wire_bytes(length: usize) -> u64 {
    (length + 70 * (length / 1200 + 2)) as u64
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Weather {
    pub loss_percent: u32,
    pub duplicate_percent: u32,
    /// This many messages in a hundred are held back for up to `delay`, so that others overtake them.
    pub delay_percent: u32,
    pub delay: Duration,
}

/// Machines that cannot reach each other.
#[derive(Clone, Debug)]
pub(crate) struct Partition {
    /// Each machine's side. One with no side reaches all.
    pub sides: Vec<Option<u8>>,
    /// Only messages to a higher side are lost.
    pub one_way: bool,
    /// The partition comes and goes with this half-period.
    pub flapping: Option<Duration>,
    /// Only one of three sides is cut off at a time, each for this long.
    pub revolving: Option<Duration>,
}

impl Partition {
    fn separates(&self, from: usize, to: usize, now: Time) -> bool {
        let (Some(Some(from)), Some(Some(to))) = (self.sides.get(from), self.sides.get(to)) else {
            return false;
        };
        let in_force =
            self.flapping.is_none_or(|period| (now.as_nanos() / period.as_nanos()).is_multiple_of(2));
        let turn = self.revolving.map(|turn| (now.as_nanos() / turn.as_nanos() % 3) as u8);
        in_force
            && turn.is_none_or(|turn| turn == *from || turn == *to)
            && if self.one_way { from < to } else { from != to }
    }
}

#[derive(Clone, Default)]
pub(crate) struct Link {
    /// When each lane's queue is empty.
    free_at: [Time; 3],
    pub bytes: u64,
}

impl Link {
    /// When the last byte has left. The message delays those of later lanes, and never of earlier ones.
    fn transmit(&mut self, lane: Lane, bytes: u64, mbit: NonZeroU32, now: Time) -> Option<Time> {
        let duration = Duration::from_nanos(bytes * 8000 / u64::from(mbit.get()));
        if self.free_at[lane as usize] > now + LONGEST_QUEUE {
            return None;
        }
        for free_at in &mut self.free_at[lane as usize..] {
            *free_at = now.max(*free_at) + duration;
        }
        self.bytes += bytes;
        Some(self.free_at[lane as usize])
    }
}

pub(crate) struct Network {
    sites: usize,
    pub links: Vec<Link>,
    pub shape: Shape,
    pub weather: Weather,
    /// What one machine can send in all, if that is limited, and each one's queue.
    pub machine_mbit: Option<NonZeroU32>,
    machines: BTreeMap<usize, Link>,
    /// Each with the time at which it heals.
    partitions: Vec<(Partition, Time)>,
    dice: Dice,
}

impl Network {
    pub fn new(sites: u8, dice: Dice) -> Self {
        let sites = usize::from(sites);
        let links = vec![Link::default(); sites * sites];
        Self {
            sites,
            links,
            shape: Shape::default(),
            weather: Weather::default(),
            machine_mbit: None,
            machines: BTreeMap::new(),
            partitions: Vec::new(),
            dice,
        }
    }

    pub fn partition(&mut self, partition: Partition, until: Time) {
        self.partitions.push((partition, until));
    }

    pub fn heal(&mut self) {
        self.partitions.clear();
        self.weather = Weather::default();
    }

    pub fn connects(&self, from: usize, to: usize, now: Time) -> bool {
        !self.partitions.iter().any(|(partition, until)| now < *until && partition.separates(from, to, now))
    }

    /// Whether the machine is on the smaller side of a partition.
    pub fn is_cut_off(&self, machine: usize, now: Time) -> bool {
        self.partitions.iter().filter(|(_, until)| now < *until).any(|(Partition { sides, .. }, _)| {
            let beside = |mine| sides.iter().filter(|&side| side == mine).count();
            sides.get(machine).is_some_and(|mine| 2 * beside(mine) <= sides.len())
        })
    }

    /// How long the message takes to leave its machine. `None` if it is dropped there.
    pub fn leave(&mut self, machine: usize, lane: Lane, length: usize, now: Time) -> Option<Duration> {
        let Some(mbit) = self.machine_mbit else { return Some(Duration::ZERO) };
        Some(self.machines.entry(machine).or_default().transmit(lane, wire_bytes(length), mbit, now)? - now)
    }

    /// When the message arrives, and when its duplicate does.
    pub fn carry(&mut self, from: Site, to: Site, lane: Lane, length: usize, now: Time) -> [Option<Time>; 2] {
        let bytes = wire_bytes(length);
        let arrival = if from == to {
            Some(now + NEAR + Duration::from_nanos(bytes * NEAR_NANOS_PER_BYTE))
        } else {
            let link = &mut self.links[usize::from(from) * self.sites + usize::from(to)];
            let delay = Duration::from_millis(self.shape.round_trip_ms.into()) / 2;
            link.transmit(lane, bytes, self.shape.mbit, now).map(|sent| sent + delay)
        };
        let Weather { loss_percent, duplicate_percent, delay_percent, delay } = self.weather;
        let Some(arrival) = arrival.filter(|_| !self.dice.percent(loss_percent)) else { return [None; 2] };
        let jitter = if self.dice.percent(delay_percent) { delay } else { NEAR / 4 };
        let duplicate = self.dice.percent(duplicate_percent).then(|| arrival + self.dice.up_to(delay));
        [Some(arrival + self.dice.up_to(jitter)), duplicate]
    }
}
