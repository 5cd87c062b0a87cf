//! Which machines' revocations a peer has missed, and when it saw the others succeed.
//!
//! A revocation that opens an [era](super::eras) says that the one before has succeeded. So in time they come one by one.

use super::eras::era;
use super::statement::Statement;
use api::{Ended, Holder, Kind, Serial};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Each is named by its first line that opened an era.
#[derive(Clone, Default, PartialEq)]
pub struct Lateness {
    pub missed: BTreeSet<u64>,
    /// In milliseconds since 1970, by this peer's clock.
    seen: BTreeMap<u64, u64>,
}

impl Lateness {
    /// From the file of revocations. These lines are saved with those that made them true.
    pub fn read(text: &str) -> Self {
        let mut this = Self::default();
        for line in text.lines() {
            let (word, numbers) = line.split_once(' ').unwrap_or_default();
            match (word, &Vec::from_iter(numbers.split(' ').flat_map(str::parse))[..]) {
                ("missed", &[number]) => _ = this.missed.insert(number),
                ("seen", &[number, time]) => _ = this.seen.insert(number, time),
                _ => {}
            }
        }
        this
    }

    pub fn text(&self) -> String {
        let seen = self.seen.iter().map(|(number, time)| format!("seen {number} {time}\n"));
        self.missed.iter().map(|number| format!("missed {number}\n")).chain(seen).collect()
    }

    /// `new` have come together, and `ended` is what was held before.
    pub fn on_news<'a>(&mut self, new: impl Iterator<Item = &'a Statement>, ended: &Ended) {
        let mut names: BTreeMap<&str, Vec<Serial>> = BTreeMap::new();
        for statement in new {
            if let Statement::Revoked(Holder { kind: Kind::Machine, name, serial }) = statement {
                names.entry(name).or_default().push(*serial);
            }
        }
        for (name, serials) in names {
            let opens_era = |number: &u64| era(Some(*number)) > era(ended.last(Kind::Machine, name));
            // A damaged disk may have lost the lines, and not that they came in time.
            let is_news = |number: &u64| opens_era(number) && !self.seen.contains_key(number);
            match serials.iter().filter_map(|serial| serial.number()).filter(is_news).min() {
                Some(number) if serials.len() > 1 => _ = self.missed.insert(number),
                Some(number) => _ = self.seen.insert(number, crate::since_1970().as_millis() as u64),
                None => {}
            }
        }
    }

    /// How long ago the first of these succeeded. `None` unless this peer saw them all do so.
    pub fn age_of(&self, numbers: &[u64]) -> Option<Duration> {
        let first = numbers.iter().map(|number| self.seen.get(number)).min()??;
        crate::since_1970().checked_sub(Duration::from_millis(*first))
    }
}
