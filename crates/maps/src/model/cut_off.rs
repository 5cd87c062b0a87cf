//! The sites that no route leads to.

use super::draft::Draft;
use super::legend::Entry;
use super::limit::Fate;
use super::slots::Slots;
use crate::read::site::Demand;
use disjoint::DisjointSet;
use rayon::prelude::*;
use std::collections::{BTreeMap, BTreeSet};

pub const NO_PLAN: &str = "No plan can exist";

impl Draft {
    /// The sites that no plan can serve along with most of those that must be.
    pub fn cut_off(&self) -> BTreeSet<usize> {
        let no_sites = BTreeSet::from_iter(self.stubs().chain(self.anchor()).chain(self.bypassed()));
        let (mut homes, of_roots) = self.homes();
        homes.retain(|(site, _)| !no_sites.contains(site));
        let (is_required, mut sizes) =
            (self.marks(self.those(&Demand::Required)), BTreeMap::<usize, usize>::new());
        for &(_, part) in homes.iter().filter(|&&(site, _)| is_required[site]) {
            *sizes.entry(part).or_default() += 1;
        }
        let mainland = of_roots.or(sizes.iter().rev().max_by_key(|(_, size)| **size).map(|(part, _)| *part));
        let housed = homes.iter().filter(|&&(_, part)| mainland.is_none_or(|mainland| part == mainland));
        let is_housed = self.marks(housed.map(|&(site, _)| site));
        self.demands.keys().copied().filter(|site| !is_housed[*site] && !no_sites.contains(site)).collect()
    }

    /// Whether every plan lies on the same part of the graph, so that no plan serves what is [cut off](Self::cut_off).
    pub fn has_one_mainland(&self) -> bool {
        let ((homes, of_roots), mut sizes) = (self.homes(), BTreeMap::<usize, usize>::new());
        let anchor = self.anchor();
        let required = Vec::from_iter(self.those(&Demand::Required).filter(|&site| Some(site) != anchor));
        let (is_required, count) = (self.marks(required.iter().copied()), required.len());
        homes
            .iter()
            .filter(|home| is_required[home.0])
            .for_each(|home| *sizes.entry(home.1).or_default() += 1);
        of_roots.is_some() || (count > 0 && sizes.values().filter(|&&size| size == count).count() <= 1)
    }

    /// Each site, with each part of the graph that it can be served from. Also the part that has the exchanges.
    fn homes(&self) -> (Vec<(usize, usize)>, Option<usize>) {
        let slots = Slots::new(self);
        let (is_group, mut parts) = (self.marks(self.groups.iter()), DisjointSet::with_len(slots.count));
        let mut homes =
            Vec::from_iter(self.demands.keys().filter(|&&site| !is_group[site]).map(|&site| (site, site)));
        for [one, other] in self.edges.iter().map(|edge| edge.ends) {
            match (is_group[one], is_group[other]) {
                (true, _) => homes.push((one, other)),
                (_, true) => homes.push((other, one)),
                _ => _ = parts.join(slots.of(one), slots.of(other)),
            }
        }
        let roots = Vec::from_iter(self.those(&Demand::Root).map(|root| slots.of(root)));
        roots.windows(2).for_each(|pair| _ = parts.join(pair[0], pair[1]));
        homes.iter_mut().for_each(|(_, place)| *place = parts.root_of(slots.of(*place)));
        homes.dedup();
        homes.par_sort_unstable();
        homes.dedup();
        (homes, roots.first().map(|&root| parts.root_of(root)))
    }

    /// For each vertex, whether it is one of these.
    fn marks(&self, vertices: impl Iterator<Item = usize>) -> Vec<bool> {
        let mut marks = vec![false; self.positions.len()];
        vertices.for_each(|vertex| marks[vertex] = true);
        marks
    }

    /// They have no edges, but only since they are too far.
    fn bypassed(&self) -> impl Iterator<Item = usize> {
        self.legend.iter().filter_map(|entry| match *entry {
            Entry::TooFar(town, Fate::Bypassed(_)) => (town as usize).checked_sub(1),
            _ => None,
        })
    }

    /// The vertices that bear the costs of forced routes.
    fn stubs(&self) -> impl Iterator<Item = usize> {
        self.legend.iter().filter_map(|entry| match *entry {
            Entry::Forced(edge, stub) if edge != stub => Some(self.edges.get(stub.checked_sub(1)?)?.ends[1]),
            _ => None,
        })
    }

    /// The solver would only say `infeasible`. Here the towns have names.
    pub fn obstacle(&self, cut_off: &BTreeSet<usize>) -> Option<String> {
        let stranded: Vec<_> = self.those(&Demand::Required).filter(|site| cut_off.contains(site)).collect();
        let rest = if self.those(&Demand::Root).next().is_some() { "an exchange" } else { "the others" };
        let (names, count) = (self.names(&stranded), stranded.len());
        (count > 0).then(|| format!("{NO_PLAN}: no routes lead from {names} to {rest}. Cut off: {count}."))
    }
}
