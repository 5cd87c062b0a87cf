//! The fleet's state at every moment of a history.

use crate::fleet::Fleet;
use crate::{Event, PeerIndex, Record, Seconds};

pub struct Timeline<'a> {
    /// Each state with the time at which it began. The first has always held.
    states: Vec<(Seconds, Fleet)>,
    /// The records of every fault and repair.
    pub changes: Vec<&'a Record>,
    pub losses: Vec<DiskLoss>,
}

pub struct DiskLoss {
    pub at: Seconds,
    pub peer: PeerIndex,
    /// What the peer stored after this time is gone.
    pub keeps_until: Seconds,
}

impl<'a> Timeline<'a> {
    pub fn of(records: &'a [Record]) -> Self {
        let mut fleet = Fleet::default();
        let mut timeline =
            Self { states: vec![(Seconds::MIN, fleet.clone())], changes: vec![], losses: vec![] };
        for record in records {
            if fleet.apply(record) {
                timeline.states.push((record.at, fleet.clone()));
                timeline.changes.push(record);
            }
            let (peers, keeps_until) = match &record.event {
                Event::Wiped { peers } => (peers, Seconds::MIN),
                Event::RolledBack { peers, to } => (peers, *to),
                _ => continue,
            };
            timeline.losses.extend(peers.iter().map(|&peer| DiskLoss { at: record.at, peer, keeps_until }));
        }
        timeline
    }

    pub fn at(&self, time: Seconds) -> &Fleet {
        &self.states[self.index(time)].1
    }

    pub fn last(&self) -> &Fleet {
        self.at(Seconds::MAX)
    }

    /// Every state that held at some moment of a span, with the time at which it gave way or the span ended.
    pub fn during(&self, from: Seconds, to: Seconds) -> impl Iterator<Item = (&Fleet, Seconds)> {
        (self.index(from)..=self.index(to)).map(move |index| {
            (&self.states[index].1, self.states.get(index + 1).map_or(to, |next| next.0.min(to)))
        })
    }

    pub fn throughout(&self, from: Seconds, to: Seconds, holds: impl Fn(&Fleet) -> bool) -> bool {
        self.during(from, to).all(|(fleet, _)| holds(fleet))
    }

    fn index(&self, time: Seconds) -> usize {
        self.states.partition_point(|state| state.0 <= time).saturating_sub(1)
    }
}
