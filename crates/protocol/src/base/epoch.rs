//! One set of keepers, and which of them are enough.
//!
//! Each site's weight is shared equally by its keepers, and a quorum has more than half of all weight. So any two
//! quorums meet, and each spans two sites.

use crate::base::codec;
use crate::base::config::Config;
use crate::base::tuning::{KEEPERS_PER_SITE, SILENT_SITE_WEIGHT, SITE_WEIGHT};
use crate::{Digest, Founding, Process, Site};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// Epochs are totally ordered, by their fields in turn, so rival proposals need no agreement: the greatest wins.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Epoch {
    /// However far the keepers that an operator gave up on have counted since, they stay behind.
    recoveries: u32,
    number: u64,
    /// It answers for the jobs whose tickets name one of these.
    foundings: BTreeSet<Founding>,
    /// Each is one boot of one peer. Only that boot's votes count, since any later one may have an old disk.
    keepers: Vec<Process>,
    silent_sites: BTreeSet<Site>,
}

impl Epoch {
    /// Peers that found a fleet with the same keepers found the same one.
    pub fn first(mut keepers: Vec<Process>) -> Self {
        keepers.sort();
        let founding = Founding(Digest::of(&codec::encode(&keepers)).short());
        Self { recoveries: 0, number: 1, foundings: [founding].into(), keepers, silent_sites: [].into() }
    }

    /// The epoch after this one, with the `chosen` keepers. A site that has none among them keeps those that it had, as silent ones.
    pub fn next(&self, foundings: BTreeSet<Founding>, mut chosen: Vec<Process>) -> Self {
        let stays = |old: &&Process| {
            chosen.iter().all(|new| new.peer.site != old.peer.site && new.identity != old.identity)
        };
        let staying: Vec<Process> = self.keepers.iter().filter(stays).copied().collect();
        let silent_sites = staying.iter().map(|keeper| keeper.peer.site).collect();
        chosen.extend(staying);
        chosen.sort();
        let (recoveries, number) = (self.recoveries, self.number.saturating_add(1));
        let next = Self { recoveries, number, foundings, keepers: chosen, silent_sites };
        // Or that one keeper could never restart, since no other disk would be sure to hold all that it held.
        let needs_only = |one: &Process| next.is_quorum(|it| it == one || next.is_silent(it.peer.site));
        let gone =
            Vec::from_iter(next.silent_sites.iter().copied().filter(|_| next.keepers.iter().any(needs_only)));
        next.without_sites(&gone)
    }

    /// This epoch, as an operator's recovery. The keepers of silent sites are gone, and get no say if they return.
    pub fn recovered(mut self) -> Self {
        let silent = std::mem::take(&mut self.silent_sites);
        self.keepers.retain(|keeper| !silent.contains(&keeper.peer.site));
        Self { recoveries: self.recoveries.saturating_add(1), ..self }
    }

    /// For working out the next one.
    pub fn without_sites(mut self, retired: &[Site]) -> Self {
        self.keepers.retain(|keeper| !retired.contains(&keeper.peer.site));
        self.silent_sites.retain(|site| !retired.contains(site));
        self
    }

    pub fn number(&self) -> u64 {
        self.number
    }

    pub fn recoveries(&self) -> u32 {
        self.recoveries
    }

    pub fn foundings(&self) -> &BTreeSet<Founding> {
        &self.foundings
    }

    pub fn keepers(&self) -> &[Process] {
        &self.keepers
    }

    /// Those of the sites that are not silent.
    pub fn weighty_keepers(&self) -> impl Iterator<Item = &Process> {
        self.keepers.iter().filter(|keeper| !self.is_silent(keeper.peer.site))
    }

    pub fn is_silent(&self, site: Site) -> bool {
        self.silent_sites.contains(&site)
    }

    /// Whether only their numbers differ.
    pub fn is_like(&self, other: &Self) -> bool {
        (&self.foundings, &self.keepers, &self.silent_sites)
            == (&other.foundings, &other.keepers, &other.silent_sites)
    }

    /// Whether its quorums satisfy rule 8 in this fleet.
    pub fn spans_enough_sites(&self, config: &Config) -> bool {
        let sites: BTreeSet<Site> = self.keepers.iter().map(|keeper| keeper.peer.site).collect();
        self.is_valid(config) && sites.difference(&self.silent_sites).count() >= config.sites_to_store()
    }

    /// A fleet that has grown may still have to take over from the keepers of its first site alone.
    pub fn is_valid(&self, config: &Config) -> bool {
        let identities: BTreeSet<_> = self.keepers.iter().map(|keeper| keeper.identity).collect();
        let sites: BTreeSet<Site> = self.keepers.iter().map(|keeper| keeper.peer.site).collect();
        identities.len() == self.keepers.len()
            && !self.foundings.is_empty()
            && sites.iter().all(|&site| site < config.sites && self.count_at(site) <= KEEPERS_PER_SITE)
            && (sites.difference(&self.silent_sites).count() >= 2
                || (sites == [0].into() && !self.is_silent(0)))
    }

    pub fn is_quorum(&self, among: impl Fn(&Process) -> bool) -> bool {
        2 * self.weight(among) > self.weight(|_| true)
    }

    /// Whether these keepers share one with every quorum. Exactly half of the weight does, and is none itself.
    pub fn meets_every_quorum(&self, among: impl Fn(&Process) -> bool) -> bool {
        !self.is_quorum(|keeper| !among(keeper))
    }

    /// Whether any `count` of the other's keepers are a quorum of this one, whichever they are.
    pub fn is_content_with_any(&self, count: usize, other: &Self) -> bool {
        let mut all = other.keepers.clone();
        all.sort_by_cached_key(|one| self.weight(|keeper| keeper == one));
        all.truncate(count);
        self.is_quorum(|keeper| all.contains(keeper))
    }

    /// How many of these keepers could be lost, whichever they are, and leave a quorum. `None` if they are none.
    pub fn spare(&self, among: impl Fn(&Process) -> bool) -> Option<usize> {
        let mut present: Vec<&Process> = self.keepers.iter().filter(|keeper| among(keeper)).collect();
        present.sort_by_key(|keeper| std::cmp::Reverse(self.weight_at(keeper.peer.site)));
        (0..present.len())
            .take_while(|&lost| self.is_quorum(|keeper| present[lost..].contains(&keeper)))
            .last()
    }

    fn weight(&self, among: impl Fn(&Process) -> bool) -> usize {
        self.keepers
            .iter()
            .filter(|keeper| among(keeper))
            .map(|keeper| self.weight_at(keeper.peer.site))
            .sum()
    }

    /// Of each keeper there.
    fn weight_at(&self, site: Site) -> usize {
        (if self.is_silent(site) { SILENT_SITE_WEIGHT } else { SITE_WEIGHT }) / self.count_at(site)
    }

    pub fn count_at(&self, site: Site) -> usize {
        self.keepers.iter().filter(|keeper| keeper.peer.site == site).count()
    }
}

#[cfg(test)]
impl Epoch {
    /// With so many keepers in each site.
    pub fn keepers_for_test(per_site: [u16; 3]) -> Vec<Process> {
        let site = |(site, count)| (0..count).map(move |number| Process::for_test(site, number));
        (0..).zip(per_site).flat_map(site).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn first(per_site: [u16; 3]) -> Epoch {
        Epoch::first(Epoch::keepers_for_test(per_site))
    }

    fn without_site_c(per_site: [u16; 3]) -> Epoch {
        first(per_site)
            .next(first(per_site).foundings, Epoch::keepers_for_test([per_site[0], per_site[1], 0]))
    }

    /// Each as the bits of a number.
    fn quorums(epoch: &Epoch) -> Vec<u32> {
        (0..1 << epoch.keepers.len())
            .filter(|&set| epoch.is_quorum(|keeper| has(epoch, set, keeper)))
            .collect()
    }

    fn has(epoch: &Epoch, set: u32, keeper: &Process) -> bool {
        epoch.keepers.iter().position(|other| other == keeper).is_some_and(|index| set >> index & 1 == 1)
    }

    #[test]
    fn the_margin_counts_the_heaviest_keepers_first() {
        let spare = |per_site, among: fn(&Process) -> bool| {
            Epoch::first(Epoch::keepers_for_test(per_site)).spare(among)
        };
        assert_eq!(
            [[5, 5, 5], [1, 1, 1], [1, 5, 5], [1, 1, 0]].map(|sites| spare(sites, |_| true)),
            [7, 1, 3, 0].map(Some)
        );
        assert_eq!(spare([5, 5, 5], |keeper| keeper.peer.site > 0), Some(2));
        assert_eq!(spare([5, 5, 5], |keeper| keeper.peer.site > 1), None);
    }

    #[test]
    fn quorums_meet_and_span_two_sites_however_uneven_the_sites_are() {
        let shapes = [[3, 3, 3], [5, 1, 1], [4, 2, 0], [1, 1, 1], [2, 3, 4]];
        for epoch in shapes.into_iter().flat_map(|shape| [first(shape), without_site_c(shape)]) {
            let sets = quorums(&epoch);
            for &set in &sets {
                assert!(sets.iter().all(|other| other & set != 0), "{epoch:?}");
                let members = epoch.keepers.iter().filter(|keeper| has(&epoch, set, keeper));
                assert!(
                    members.map(|keeper| keeper.peer.site).collect::<BTreeSet<_>>().len() >= 2,
                    "{epoch:?}"
                );
            }
        }
    }

    #[test]
    fn any_site_or_any_four_of_nine_may_die() {
        assert!((0..3).all(|lost| first([5, 1, 1]).is_quorum(|keeper| keeper.peer.site != lost)));
        assert_eq!(quorums(&first([3, 3, 3])).iter().filter(|set| set.count_ones() == 5).count(), 126);
    }

    #[test]
    fn a_silent_site_is_dropped_if_it_would_make_a_quorum_with_one_keeper() {
        let left = [[1, 1, 1], [1, 3, 3], [2, 2, 2]].map(|shape| without_site_c(shape).count_at(2));
        assert_eq!(left, [0, 0, 2]);
    }

    #[test]
    fn a_small_site_can_fall_silent_and_leave_every_majority_a_quorum() {
        let shapes = [[5, 5, 1], [5, 5, 2], [5, 5, 3], [3, 3, 3], [1, 1, 1]];
        let suits = shapes.map(|shape| {
            without_site_c(shape).is_content_with_any(first(shape).keepers.len() / 2 + 1, &first(shape))
        });
        assert_eq!(suits, [true, true, false, false, false]);
    }

    #[test]
    fn a_silent_site_is_no_burden_and_still_breaks_a_tie() {
        let survives = |keeper: &Process| keeper.peer.site != 2 && *keeper != Process::for_test(0, 0);
        assert!(!first([2, 2, 2]).is_quorum(survives));
        assert!(without_site_c([2, 2, 2]).is_quorum(survives));
        assert!((0..3).all(|lost| without_site_c([2, 2, 2]).is_quorum(|keeper| keeper.peer.site != lost)));
    }
}
