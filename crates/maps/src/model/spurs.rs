//! With a reach or with fees, some vertices of drops have free edges to sites: a [tip](super::tips), a site that cable may pass through, and
//! the cuts of its drops. Those of one site are a *spur*. With no exchange, a spur alone would pass for a plan that meets no road.

use super::draft::Draft;
use super::legend::{Entry, Stretch};
use super::tips;
use crate::earth;
use crate::hashing::HashMap;
use crate::price::role::Role;
use crate::read::site::Demand;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct Spur {
    /// That it may serve.
    pub sites: BTreeSet<usize>,
    /// That its drops begin at.
    own: Option<usize>,
    /// Where it meets the roads.
    feet: BTreeSet<usize>,
}

#[derive(Default)]
pub struct Spurs {
    /// By their first vertices.
    all: BTreeMap<usize, Spur>,
    of_vertex: HashMap<usize, usize>,
}

fn edges_of(draft: &Draft, is_wanted: fn(Role) -> bool) -> impl Iterator<Item = [usize; 2]> {
    let stretches = draft.legend.iter().filter_map(move |entry| match *entry {
        Entry::Stretch(Stretch(edges, role, ..)) if is_wanted(role) => Some(edges),
        _ => None,
    });
    stretches
        .flat_map(|(first, count)| draft.edges.iter().skip(first.saturating_sub(1)).take(count))
        .map(|edge| edge.ends)
}

impl Spurs {
    pub fn of(draft: &Draft) -> Self {
        let (mut spurs, mut drops) =
            (Self::default(), Vec::from_iter(edges_of(draft, |role| role == Role::Drop)));
        // A drop's edges are in order, from its site to its road.
        drops.retain(|ends| !draft.groups.contains(&ends[0]));
        let mut reached = HashMap::default();
        for &[from, to] in &drops {
            let spur = *spurs.of_vertex.entry(from).or_insert(*reached.get(&from).unwrap_or(&from));
            reached.insert(to, spur);
        }
        for [from, to] in drops.into_iter().filter(|ends| !spurs.of_vertex.contains_key(&ends[1])) {
            spurs.all.entry(spurs.of_vertex[&from]).or_default().feet.insert(to);
        }
        let is_site = |vertex: usize| draft.groups.contains(&vertex) && draft.positions[vertex].is_some();
        for [site, vertex] in draft.edges.iter().map(|edge| edge.ends).filter(|ends| is_site(ends[0])) {
            if let Some(&spur) = spurs.of_vertex.get(&vertex) {
                let entry = spurs.all.entry(spur).or_default();
                entry.sites.insert(site);
                entry.own = entry.own.or((vertex == spur).then_some(site));
            }
        }
        spurs
    }

    pub fn has(&self, vertex: usize) -> bool {
        self.of_vertex.contains_key(&vertex)
    }

    /// Those that serve several sites. One site that cable may pass through is a plan by itself, as a town is.
    pub fn shared(&self) -> impl Iterator<Item = &Spur> {
        self.all.values().filter(|spur| spur.sites.len() > 1)
    }
}

/// Where a spur alone might be the best plan, a site with no place is added, which must be served, and is from any spot of a road
/// that a plan may need. `is_best` is asked only if nothing else must be served.
///
/// It may be called again after a change, and adds only what is missing.
pub fn anchor(draft: &mut Draft, is_best: impl Fn(&Draft) -> bool) {
    let known = draft.anchor();
    if known.is_none() && draft.those(&Demand::Root).next().is_some() {
        return;
    }
    let spurs = Spurs::of(draft);
    let required = Vec::from_iter(draft.those(&Demand::Required).filter(|&site| Some(site) != known));
    let serves_all = |spur: &Spur| required.iter().all(|site| spur.sites.contains(site));
    let is_needed = || spurs.shared().any(serves_all) && (!required.is_empty() || is_best(draft));
    if known.is_none() && !is_needed() {
        return;
    }
    let next_to = |vertex: Option<usize>| {
        let ends = draft.edges.iter().map(|edge| edge.ends).filter(|ends| Some(ends[0]) == vertex);
        BTreeSet::from_iter(ends.map(|ends| ends[1]))
    };
    let mut spots = match required.iter().find(|site| draft.groups.contains(site)) {
        Some(site) => {
            let feet =
                spurs.all.values().filter(|spur| spur.sites.contains(site)).flat_map(|spur| &spur.feet);
            feet.copied().chain(next_to(Some(*site))).collect()
        }
        None => BTreeSet::from_iter(0..draft.positions.len()),
    };
    let had = next_to(known);
    spots.retain(|spot| !had.contains(spot) && !draft.groups.contains(spot) && !spurs.has(*spot));
    // What a ban has left of a spur has an end that meets no road. The roads' vertices, banned or not, come before those of all drops.
    if draft.legend.iter().any(|entry| matches!(entry, Entry::Banned(_))) {
        let feet =
            edges_of(draft, |role| role == Role::Drop).filter(|[from, to]| to < from).map(|[_, to]| to);
        let last = edges_of(draft, |role| role != Role::Drop).flatten().chain(feet).max();
        spots.retain(|&spot| Some(spot) <= last);
    }
    let anchor = known.unwrap_or_else(|| {
        for parties in lone_points(draft, &spurs, &required) {
            let alone = draft.add_vertex(draft.positions[parties[0]]);
            parties.into_iter().for_each(|site| draft.add_edge([site, alone], 0));
            spots.insert(alone);
        }
        let anchor = draft.add_vertex(None);
        draft.demands.insert(anchor, Demand::Required);
        draft.groups.insert(anchor);
        draft.legend.push(Entry::Anchor(anchor + 1));
        anchor
    });
    spots.into_iter().for_each(|spot| draft.add_edge([anchor, spot], 0));
}

/// A point that cable may pass through is still a plan by itself, on a vertex that leads nowhere else. These are the parties of each.
fn lone_points(draft: &Draft, spurs: &Spurs, required: &[usize]) -> Vec<Vec<usize>> {
    let (tips, place) = (tips::all(draft), |site: usize| draft.positions[site].map(earth::key));
    let mut points = HashMap::<_, Vec<_>>::default();
    draft.groups.iter().for_each(|site| points.entry(place(site)).or_default().push(site));
    let passed = spurs.all.iter().filter(|(first, _)| !tips.contains_key(first));
    let sites = passed.filter_map(|(_, spur)| spur.own);
    let has_all = |parties: &Vec<usize>| required.iter().all(|site| parties.binary_search(site).is_ok());
    sites.filter_map(|site| points.remove(&place(site))).filter(has_all).collect()
}
