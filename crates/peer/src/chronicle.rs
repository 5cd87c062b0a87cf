//! Logs what becomes of the other peers, and of the keepers' quorum.

use protocol::{Incarnation, MemberView, Peer, PeerId, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// A little under a beat, so that it needs no timer of its own.
const BETWEEN_LOOKS: Duration = Duration::from_millis(450);
/// When more of one site share a fate at once, they share a line. Otherwise 900 peers would log 810,000 joins.
const MOST_LINES: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Fate {
    Joined,
    Restarted,
    Returned,
    Died,
}

pub struct Chronicle {
    sites: Vec<String>,
    me: PeerId,
    /// Those that have been seen alive, and whether they still are.
    known: BTreeMap<PeerId, (Incarnation, bool)>,
    /// Of the live members at the last look. Most looks find no change, and need go no further.
    fingerprint: u64,
    has_quorum: bool,
    next_look: Time,
}

impl Chronicle {
    pub fn new(sites: Vec<String>, me: PeerId) -> Self {
        Self { sites, me, known: BTreeMap::new(), fingerprint: 0, has_quorum: true, next_look: Time::ZERO }
    }

    pub fn look(&mut self, peer: &Peer, now: Time) {
        if now < self.next_look {
            return;
        }
        self.next_look = now + BETWEEN_LOOKS;
        for ((fate, site), peers) in self.changes(&peer.members()) {
            let site = &self.sites[usize::from(site)];
            for peers in peers.chunks(if peers.len() > MOST_LINES { peers.len() } else { 1 }) {
                let count = Some(peers.len()).filter(|&count| count > 1);
                let address = peers.iter().map(|peer| peer.address.to_string()).collect::<Vec<_>>().join(",");
                match fate {
                    Fate::Joined => tracing::info!(site, %address, count, "peer joined"),
                    Fate::Restarted => tracing::info!(site, %address, count, "peer restarted"),
                    Fate::Returned => tracing::info!(site, %address, count, "peer is back in reach"),
                    Fate::Died => tracing::warn!(site, %address, count, "peer died, or is cut off"),
                }
            }
        }
        // A peer that has only just started knows of nobody yet.
        let has_quorum =
            self.known.is_empty() || peer.keepers().is_none_or(|keepers| keepers.margin.is_some());
        match (std::mem::replace(&mut self.has_quorum, has_quorum), has_quorum) {
            (true, false) => tracing::warn!("too few keepers look alive for a quorum"),
            (false, true) => tracing::info!("the keepers have a quorum again"),
            _ => {}
        }
    }

    fn changes(&mut self, members: &[MemberView]) -> BTreeMap<(Fate, protocol::Site), Vec<PeerId>> {
        let mut changes = BTreeMap::<_, Vec<_>>::new();
        let live = members.iter().filter(|member| member.alive);
        let fingerprint = live.fold(0u64, |sum, member| sum.wrapping_add(member.incarnation));
        if std::mem::replace(&mut self.fingerprint, fingerprint) == fingerprint {
            return changes;
        }
        for member in members.iter().filter(|member| member.peer != self.me) {
            let fate = match (self.known.get(&member.peer), member.alive) {
                (None, true) => Fate::Joined,
                (Some(&(boot, _)), true) if boot != member.incarnation => Fate::Restarted,
                (Some((_, false)), true) => Fate::Returned,
                (Some((_, true)), false) => Fate::Died,
                _ => continue,
            };
            self.known.insert(member.peer, (member.incarnation, member.alive));
            changes.entry((fate, member.peer.site)).or_default().push(member.peer);
        }
        if self.known.len() > 2 * members.len() {
            self.known.retain(|_, &mut (_, is_alive)| is_alive);
        }
        changes
    }
}
