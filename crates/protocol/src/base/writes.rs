//! The writes that the host has yet to confirm, and what they say of the disk.

use crate::{JobId, Key, Time, Timing, WriteId};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The host ends its error with this if the disk is full, and small records can still be replaced.
pub const ONLY_SPARE_ROOM: &str = ". Only the room that was held back is left";
const STUCK: &str = "writes to the disk do not end";
const SLOW: &str = "writes to the disk take longer than any client waits";

#[derive(Default)]
pub struct Writes {
    /// Each with the time at which it began.
    pending: BTreeMap<WriteId, (Key, Time)>,
    last: WriteId,
    last_ended: Time,
    /// The disk's last error, until a write succeeds.
    error: Option<String>,
    /// The records that the disk has refused and that are still being tried, each with when it last did. A disk that is
    /// nearly full takes every small write.
    refused: BTreeMap<Key, Time>,
    /// The last pulse failed with [`ONLY_SPARE_ROOM`].
    has_spare_room: bool,
    /// What is wrong, and since when.
    trouble: Option<(String, Time)>,
    is_stuck: bool,
    /// How long the last two writes of the peer's own records took. Those are small, and wait for no other.
    own_times: [Duration; 2],
}

impl Writes {
    pub fn begin(&mut self, key: Key, now: Time) -> WriteId {
        self.last += 1;
        self.pending.insert(self.last, (key, now));
        self.last
    }

    /// `None` if there is no such write.
    pub fn end(&mut self, id: WriteId, result: Result<(), String>, now: Time) -> Option<Key> {
        let (key, began) = self.pending.remove(&id)?;
        (self.error, self.last_ended) = (result.err(), now);
        if key == Key::Pulse {
            self.has_spare_room = self.error.as_ref().is_some_and(|error| error.ends_with(ONLY_SPARE_ROOM));
        }
        if key.job().is_none() {
            self.own_times = [self.own_times[1], now - began];
        }
        if let Some(error) = &self.error {
            self.refused.insert(key, now);
            self.trouble = Some((error.clone(), self.trouble_since().unwrap_or(began)));
        } else {
            self.refused.remove(&key);
        }
        Some(key)
    }

    /// A disk is stuck if no write ends at all, or if one never does. Writes that overlap keep ending however slow it is.
    pub fn watch(&mut self, now: Time, timing: &Timing) {
        let stuck_since = self.pending.values().next().and_then(|&(_, began)| {
            let last_sign = began.max(self.last_ended);
            (now >= last_sign + timing.stuck_disk() || now >= began + timing.wedged()).then_some(last_sign)
        });
        self.is_stuck = stuck_since.is_some();
        if !self.refused.is_empty() {
            let tried_again: BTreeSet<Key> = self.pending().collect();
            self.refused.retain(|key, last| now < *last + timing.silence() || tried_again.contains(key));
        }
        if self.error.is_none() && self.refused.is_empty() {
            let is_slow = self.own_times.iter().all(|&time| time > timing.slow_disk());
            let trouble = stuck_since.map(|since| (STUCK, since)).or(is_slow.then_some((SLOW, now)));
            self.trouble = trouble.map(|(what, since)| (what.into(), self.trouble_since().unwrap_or(since)));
        }
    }

    pub fn is_pending(&self, key: Key) -> bool {
        self.pending().any(|pending| pending == key)
    }

    pub fn has_pending_of(&self, job: JobId) -> bool {
        self.pending().any(|key| key.job() == Some(job))
    }

    pub fn has_refused(&self, key: Key) -> bool {
        self.refused.contains_key(&key)
    }

    pub fn have_ended(&self) -> bool {
        self.pending.is_empty()
    }

    fn pending(&self) -> impl Iterator<Item = Key> {
        self.pending.values().map(|&(key, _)| key)
    }

    pub fn is_stuck(&self) -> bool {
        self.is_stuck
    }

    /// How long a few bytes have lately taken, at worst.
    pub fn own_time(&self) -> Duration {
        self.own_times[0].max(self.own_times[1])
    }

    /// Well or not.
    pub fn last_ended(&self) -> Time {
        self.last_ended
    }

    /// Why this peer cannot store: an error, or writes that hang.
    pub fn trouble(&self) -> Option<&str> {
        self.trouble.as_ref().map(|(what, _)| what.as_str())
    }

    pub fn trouble_since(&self) -> Option<Time> {
        self.trouble.as_ref().map(|&(_, since)| since)
    }

    /// Whether what is on the disk may be counted on. A disk that fails or hangs is about to be replaced.
    pub fn keeps_what_it_has(&self) -> bool {
        !self.is_stuck && (self.error.is_none() || self.refused.is_empty() || self.lacks_only_room())
    }

    /// Whether the trouble is only with jobs' records.
    pub fn lacks_only_room(&self) -> bool {
        let is_excused = |&key: &Key| key.job().is_some() || (key == Key::Pulse && self.has_spare_room);
        !self.is_stuck && !self.refused.is_empty() && self.refused.keys().all(is_excused)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Digest;

    /// After a minute in which a write begins every second, and each takes so long.
    fn trouble(seconds: u64) -> Option<String> {
        let (mut writes, at) = (Writes::default(), Duration::from_secs);
        for now in 1..60 {
            writes.begin(if now % 10 == 0 { Key::Pulse } else { Key::Job(Digest([now as u8; 16])) }, at(now));
            writes.end(now.saturating_sub(seconds), Ok(()), at(now));
            writes.watch(at(now), &Timing::default());
        }
        writes.trouble().map(String::from)
    }

    #[test]
    fn a_full_disk_with_room_held_back_is_in_trouble_and_can_still_change_keepers() {
        for (error, can_sync) in [("full".into(), false), (format!("full{ONLY_SPARE_ROOM}"), true)] {
            let mut writes = Writes::default();
            let pulse = writes.begin(Key::Pulse, Time::ZERO);
            writes.end(pulse, Err(error), Time::ZERO);
            assert_eq!((writes.trouble().is_some(), writes.lacks_only_room()), (true, can_sync));
        }
    }

    #[test]
    fn writes_that_overlap_do_not_hide_a_disk_that_is_too_slow() {
        assert_eq!([4, 6].map(trouble), [None, Some(SLOW.into())]);
    }
}
