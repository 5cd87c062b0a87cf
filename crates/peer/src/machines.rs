//! The operator's list of machines: every disk that has been in the fleet, until an admin removes it.
//!
//! The protocol's roster says how a machine is, but it forgets the dead, and knows no names. This list decides only that
//! copied disks need not wait for a machine that is off it.
//! Copies merge in any order. A machine that is removed and comes back, or whose name changes, outbids its old entry.

use crate::access::files;
use crate::lock;
use protocol::{Identity, MemberView, PeerId, WIRE_VERSION};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

pub const FILE: &str = "machines";
/// A removal is remembered for at least this many seconds. A disk that is older may bring its machine back, as dead.
const REMOVAL_LASTS: u64 = 90 * 86_400;
/// In so many seconds a copy hears of an original that runs beside it. If not, that one lists itself again.
const TIME_TO_MEET: u64 = 5;
/// A sighting can be dated so many seconds late: its time and its age are both rounded down, and its message may have waited.
const LATE_SIGHTING: u64 = 2;
/// They must fit in one of the network's questions.
const MOST_ENTRIES: usize = 10_000;

pub struct Machines {
    path: PathBuf,
    entries: Mutex<Entries>,
    /// Held for the whole of a write.
    saving: Mutex<()>,
}

pub type Entries = BTreeMap<Identity, Entry>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub standing: Standing,
    pub sighting: Sighting,
}

/// The greatest wins. Times are in seconds since 1970.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Standing {
    /// Only the machine itself raises it. It is 0 for one of 0.2.
    generation: u32,
    pub removed: Option<u64>,
    pub own_word: OwnWord,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct OwnWord {
    /// That of its credential, unless it has the shared one.
    pub name: Option<String>,
    pub release: Option<String>,
    /// The serial and the number of its credential.
    #[serde(default)]
    pub credential: Option<(u64, u64)>,
    /// Where its disk first ran.
    #[serde(default)]
    pub first_place: Option<PeerId>,
    /// Whose disk it began as a copy of, and when.
    #[serde(default)]
    pub copy_of: Option<(Identity, u64)>,
}

/// The latest wins, unless it is from the future.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Sighting {
    pub at: u64,
    pub peer: PeerId,
    pub api_port: Option<u16>,
    pub protocol: u8,
}

impl Entry {
    pub fn name(&self) -> Option<&str> {
        self.standing.own_word.name.as_deref()
    }
}

impl Machines {
    /// A damaged file costs nothing that other peers have.
    pub fn open(data: &Path) -> Self {
        let path = data.join(FILE);
        let stored = crate::reading::read_at_start(&path)
            .and_then(|text| serde_json::from_slice::<Vec<_>>(&text).ok());
        Self { path, entries: Mutex::new(stored.into_iter().flatten().collect()), saving: Mutex::default() }
    }

    pub fn save(&self) -> io::Result<()> {
        let _saving = lock(&self.saving);
        files::replace(&self.path, &serde_json::to_string(&Vec::from_iter(self.all()))?, files::PRIVATE)
    }

    pub fn all(&self) -> Entries {
        lock(&self.entries).clone()
    }

    pub fn removed(&self) -> BTreeSet<Identity> {
        let entries = lock(&self.entries);
        entries.iter().filter_map(|(&identity, entry)| entry.standing.removed.map(|_| identity)).collect()
    }

    /// Those that are off the list, though their disks may still hold all that they did.
    pub fn removed_unwiped(&self) -> Entries {
        let (mut removed, listed): (Entries, Entries) =
            self.all().into_iter().partition(|(_, entry)| entry.standing.removed.is_some());
        let places = listed.iter().map(|(&identity, entry)| (identity, entry.sighting.peer)).collect();
        let is_replaced = is_replaced_by(&places, &listed);
        removed.retain(|_, entry| !is_replaced(entry));
        removed
    }

    /// The removal of the machine that this one is a copy of, if that has not been seen since: its directory has moved.
    pub fn removal_of_original(&self, own: Identity, now: u64) -> Option<Entries> {
        let entries = lock(&self.entries);
        let (original, since) = entries.get(&own)?.standing.own_word.copy_of?;
        let mut entry = entries.get(&original)?.clone();
        let has_moved = entry.sighting.at <= since.saturating_add(LATE_SIGHTING)
            && now > since.saturating_add(TIME_TO_MEET);
        (entry.standing.removed.replace(now).is_none() && has_moved).then(|| [(original, entry)].into())
    }

    /// Of the standings, so that it changes only when the list does.
    pub fn digest(&self) -> [u8; 32] {
        let entries = lock(&self.entries);
        let standings = Vec::from_iter(entries.iter().map(|(identity, entry)| (identity, &entry.standing)));
        blake3::hash(&postcard::to_stdvec(&standings).unwrap_or_default()).into()
    }

    pub fn merge(&self, told: Entries) {
        self.merge_at(told, crate::since_1970().as_secs());
    }

    /// It takes no name and no address, since nobody has vouched for the sender.
    pub fn merge_removals(&self, told: Entries) {
        let mut entries = lock(&self.entries);
        for (identity, Entry { standing, .. }) in told {
            if let Some(known) =
                entries.get_mut(&identity).filter(|it| it.standing.generation == standing.generation)
            {
                known.standing.removed = known.standing.removed.max(standing.removed);
            }
        }
    }

    fn merge_at(&self, told: Entries, now: u64) {
        let mut entries = lock(&self.entries);
        for (identity, Entry { standing, sighting }) in told {
            if let Some(known) = entries.get_mut(&identity) {
                known.standing = standing.max(known.standing.clone());
                known.sighting = std::cmp::max_by_key(sighting, known.sighting, |one| (one.at <= now, *one));
            } else if entries.len() < MOST_ENTRIES {
                entries.insert(identity, Entry { standing, sighting });
            }
        }
    }

    /// Takes in what the protocol knows.
    pub fn observe(&self, members: &[MemberView], me: PeerId, own_word: &OwnWord, now: u64) {
        let alive = || members.iter().filter(|member| member.alive);
        let seen = |member: &MemberView| {
            let (at, peer) = (now.saturating_sub(member.silent_for.as_secs()), member.peer);
            let sighting = Sighting { at, peer, api_port: member.api_port, protocol: WIRE_VERSION };
            (member.identity, Entry { standing: Standing::default(), sighting })
        };
        self.merge_at(alive().map(seen).collect(), now);
        let mut entries = lock(&self.entries);
        let own =
            alive().find(|member| member.peer == me).and_then(|member| entries.get_mut(&member.identity));
        if let Some(Entry { standing, .. }) = own
            && let own_word = (OwnWord {
                first_place: standing.own_word.first_place.or(Some(me)),
                copy_of: standing.own_word.copy_of.or(own_word.copy_of),
                ..own_word.clone()
            })
            && (standing.removed.is_some() || standing.own_word != own_word)
        {
            *standing =
                Standing { generation: standing.generation.saturating_add(1), removed: None, own_word };
        }
        retire_the_replaced(
            &mut entries,
            alive().map(|member| (member.identity, member.peer)).collect(),
            now,
        );
        // A removal's date is by its remover's clock, so none goes until the room is wanted.
        if entries.len() > MOST_ENTRIES / 2 {
            entries.retain(|_, entry| {
                entry.standing.removed.is_none_or(|at| now.saturating_sub(at) < REMOVAL_LASTS)
            });
        }
    }
}

fn retire_the_replaced(entries: &mut Entries, alive: BTreeMap<Identity, PeerId>, now: u64) {
    let is_replaced = is_replaced_by(&alive, entries);
    for (_, entry) in entries.iter_mut().filter(|(identity, _)| !alive.contains_key(identity)) {
        if entry.standing.removed.is_none() && is_replaced(entry) {
            entry.standing.removed = Some(now);
        }
    }
}

/// A wiped machine returns with a new identity. It is known by its name, or else by its address, unless it has moved there.
fn is_replaced_by(others: &BTreeMap<Identity, PeerId>, entries: &Entries) -> impl Fn(&Entry) -> bool + use<> {
    let name_of = |identity| Some(entries.get(identity)?.name()?.to_owned());
    let names: HashSet<_> = others.keys().filter_map(name_of).collect();
    let first_place = |identity| entries.get(identity)?.standing.own_word.first_place;
    let natives: HashSet<_> = others
        .iter()
        .filter_map(|(identity, peer)| first_place(identity).filter(|first| first == peer))
        .collect();
    move |entry| match entry.name() {
        Some(name) => names.contains(name),
        None => natives.contains(&entry.sighting.peer),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_original_that_stopped_just_before_its_copy_began_has_moved() {
        let (original, copy) = (Identity(1), Identity(2));
        for (seen, has_moved) in [(100, true), (101, true), (103, false)] {
            let peer = PeerId { site: 0, address: ([127, 0, 0, 1], 7400).into() };
            let entry = |copy_of| Entry {
                standing: Standing {
                    own_word: OwnWord { copy_of, ..OwnWord::default() },
                    ..Standing::default()
                },
                sighting: Sighting { at: seen, peer, api_port: None, protocol: WIRE_VERSION },
            };
            let machines = Machines::open(tempfile::tempdir().unwrap().path());
            machines.merge_at([(original, entry(None)), (copy, entry(Some((original, 100))))].into(), 110);
            assert_eq!(machines.removal_of_original(copy, 110).is_some(), has_moved, "seen at {seen}");
        }
    }

    #[test]
    fn a_wrong_clock_neither_pins_a_sighting_nor_undoes_a_removal() {
        let (data, now) = (tempfile::tempdir().unwrap(), crate::since_1970().as_secs());
        let machines = Machines::open(data.path());
        let peer = |port| PeerId { site: 0, address: ([127, 0, 0, 1], port).into() };
        let told = |at, port, removed| {
            let sighting = Sighting { at, peer: peer(port), api_port: None, protocol: 0 };
            Entries::from([(
                Identity(7),
                Entry { standing: Standing { removed, ..Standing::default() }, sighting },
            )])
        };
        machines.merge(told(now * 2, 1, None));
        machines.merge(told(now - 5, 2, None));
        machines.merge(told(now * 2, 1, Some(1)));
        machines.observe(&[], peer(3), &OwnWord::default(), now);
        assert_eq!(machines.all(), told(now - 5, 2, Some(1)));
    }
}
