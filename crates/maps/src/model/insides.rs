//! A site is served by any cable within its reach, but it has edges only to the *rim*, where the roads enter its circle. Any
//! plan that is partly outside the circle passes the rim. So the vertices inside get edges only where a best plan might
//! never cross it: where the whole plan might be that small, or beside an exchange. There only the ways in need them.

use super::draft::Draft;
use super::legend::{Entry, Stretch};
use super::slots::Slots;
use super::spurs::{self, Spurs};
use super::tips;
use crate::earth::{self, Plane, Position};
use crate::hashing::HashSet;
use crate::join::Index;
use crate::read::site::Demand;
use crate::{Budget, ImportError};
use pathfinding::directed::dijkstra::dijkstra_all;
use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;
use steiner::format::Amount;

const BYTES_PER_EDGE: usize = 200;
/// A plan is tried from so many sites.
const STARTS: usize = 5;
/// For distances and sums that are not exact.
const MARGIN: f64 = 1.01;

struct Map<'a> {
    draft: &'a Draft,
    /// Vertex by vertex, with the edges' costs in units.
    neighbours: Vec<(usize, u64)>,
    /// Where each vertex's begin, and where the last end.
    firsts: Vec<usize>,
    slots: Slots,
    reach: f64,
    spurs: OnceLock<Spurs>,
}

/// It may be called again after a change, and adds only what is missing.
pub fn complete(draft: &mut Draft, reach: Option<f64>, budget: &Budget) -> Result<(), ImportError> {
    reach.iter().try_for_each(|&reach| add_edges(draft, reach, budget))?;
    if reach.is_some() || !draft.fees.is_empty() {
        spurs::anchor(draft, |draft| Map::new(draft, reach.unwrap_or(0.0)).has_a_rich_spur());
    }
    Ok(())
}

fn add_edges(draft: &mut Draft, reach: f64, budget: &Budget) -> Result<(), ImportError> {
    let map = Map::new(draft, reach);
    let roots = draft.exchanges();
    let trunk = LazyCell::new(|| trunk(draft, &tips::all(draft), &roots));
    let (mut added, is_rooted) = (Vec::new(), !roots.is_empty());
    let exchanges = roots.iter().filter_map(|&root| draft.positions[root]);
    let exchanges = HashSet::from_iter(exchanges.map(earth::key));
    // A drop is forced by being its site's only edge.
    let held = HashSet::<usize>::from_iter(draft.legend.iter().filter_map(|entry| match *entry {
        Entry::Forced(edge, stub) if edge == stub => Some(draft.edges.get(edge.checked_sub(1)?)?.ends[0]),
        _ => None,
    }));
    for site in map.may_hold_a_plan(&roots, budget)?.into_iter().filter(|site| !held.contains(site)) {
        budget.go_on()?;
        let (plane, known) = (Plane::at(map.at(site)), map.neighbours(site));
        // A drop may lead to a vertex that is within reach too.
        let fee = draft.units(&draft.edge([site; 2], 0).cost);
        let known: HashSet<_> = known.iter().filter(|next| next.1 <= fee).map(|next| next.0).collect();
        // A site at an exchange's own point needs no cable.
        if known.iter().any(|vertex| roots.contains(vertex)) {
            continue;
        }
        let mut inside = trunk.around(map.at(site), reach).map_err(|crowded| crowded.by_reach(reach))?;
        inside.retain(|vertex| !known.contains(vertex) && plane.metres(map.at(*vertex)) <= reach);
        inside.sort_unstable();
        if is_rooted {
            inside = map.ways_in(site, &inside, |vertex| exchanges.contains(&earth::key(map.at(vertex))));
        }
        budget.spend(BYTES_PER_EDGE * inside.len())?;
        added.extend(inside.into_iter().map(|vertex| [site, vertex]));
    }
    drop(trunk);
    added.into_iter().for_each(|ends| draft.add_edge(ends, 0));
    Ok(())
}

/// The vertices of the cable that serves sites. A tip has its own edges, and an exchange alone is no cable.
fn trunk(draft: &Draft, tips: &BTreeMap<usize, Vec<usize>>, roots: &BTreeSet<usize>) -> Index<usize> {
    let mut vertices = Vec::new();
    for entry in &draft.legend {
        if let Entry::Stretch(Stretch((first, count), ..)) = entry {
            let edges = draft.edges.iter().skip(first.saturating_sub(1)).take(*count);
            vertices.extend(edges.flat_map(|edge| edge.ends));
        }
    }
    vertices.sort_unstable();
    vertices.dedup();
    vertices.retain(|own| !draft.groups.contains(own) && !tips.contains_key(own) && !roots.contains(own));
    let places = vertices.into_iter().filter_map(|vertex| Some(([draft.positions[vertex]?; 2], vertex)));
    Index::new(places).for_wide_searches()
}

impl<'a> Map<'a> {
    fn new(draft: &'a Draft, reach: f64) -> Self {
        let slots = Slots::new(draft);
        let mut firsts = vec![0; slots.count + 1];
        draft.edges.iter().flat_map(|edge| edge.ends).for_each(|end| firsts[slots.of(end)] += 1);
        (1..firsts.len()).for_each(|vertex| firsts[vertex] += firsts[vertex - 1]);
        let mut neighbours = vec![(0, 0); 2 * draft.edges.len()];
        for edge in draft.edges.iter().rev() {
            let ([from, to], cost) = (edge.ends, draft.units(&edge.cost));
            for (own, other) in [(slots.of(to), from), (slots.of(from), to)] {
                firsts[own] -= 1;
                neighbours[firsts[own]] = (other, cost);
            }
        }
        Self { draft, neighbours, firsts, slots, reach, spurs: OnceLock::new() }
    }

    fn neighbours(&self, vertex: usize) -> &[(usize, u64)] {
        let slot = self.slots.of(vertex);
        &self.neighbours[self.firsts[slot]..self.firsts[slot + 1]]
    }

    fn spurs(&self) -> &Spurs {
        self.spurs.get_or_init(|| Spurs::of(self.draft))
    }

    fn at(&self, vertex: usize) -> Position {
        self.draft.positions[vertex].unwrap_or_default()
    }

    fn apart(&self, one: usize, other: usize) -> f64 {
        1e3 * earth::kilometres(self.at(one), self.at(other))
    }

    /// A vertex that every plan has, and how near to it a site must be for that plan to come within reach there.
    fn anchor(&self, vertex: usize) -> (usize, f64) {
        let places = self.neighbours(vertex).iter().filter(|next| self.draft.positions[next.0].is_some());
        let radius = places.map(|next| self.apart(vertex, next.0)).fold(self.reach, f64::max);
        (vertex, MARGIN * (self.reach + radius))
    }

    /// Those of the sorted vertices `inside` that cable can come to from where it does not yet serve the site.
    /// At an exchange's own point there is no cable to show, so a plan must be able to go a step further.
    fn ways_in(
        &self,
        site: usize,
        inside: &[usize],
        is_at_an_exchange: impl Fn(usize) -> bool,
    ) -> Vec<usize> {
        let rim = self.neighbours(site).iter().filter(|next| next.1 == 0).map(|next| next.0);
        let serving = rim.chain(inside.iter().copied()).filter(|&vertex| !is_at_an_exchange(vertex));
        let serving = HashSet::<usize>::from_iter(serving);
        let is_outside =
            |&(next, _): &(usize, u64)| !serving.contains(&next) && !self.draft.groups.contains(&next);
        inside.iter().copied().filter(|&vertex| self.neighbours(vertex).iter().any(is_outside)).collect()
    }

    fn may_hold_a_plan(&self, roots: &BTreeSet<usize>, budget: &Budget) -> Result<Vec<usize>, ImportError> {
        let is_placed = |&at: &usize| at < self.draft.positions.len() && self.draft.positions[at].is_some();
        let required = Vec::from_iter(self.draft.those(&Demand::Required).filter(is_placed));
        let farthest =
            |&from: &usize| required.iter().copied().max_by_key(|&site| self.apart(from, site) as u64);
        let outposts = std::iter::successors(required.first().copied(), farthest).skip(1).take(2);
        let outposts: Vec<_> = outposts.map(|site| self.anchor(site)).collect();
        // The outposts rule out all but a few sites in the middle.
        let others = LazyCell::new(|| Vec::from_iter(required.iter().map(|&site| self.anchor(site))));
        let roots: Vec<_> = roots.iter().copied().filter(is_placed).map(|root| self.anchor(root)).collect();
        let rich = if roots.is_empty() && required.is_empty() {
            self.rich_enough(budget)?
        } else {
            HashSet::default()
        };
        let may_hold = |&site: &usize| {
            let is_near = |&(anchor, metres): &(usize, f64)| self.apart(site, anchor) <= metres;
            match (&roots[..], &outposts[..]) {
                ([], []) => rich.contains(&site),
                ([], _) => outposts.iter().all(is_near) && others.iter().all(is_near),
                _ => roots.iter().any(is_near),
            }
        };
        Ok(self
            .draft
            .groups
            .iter()
            .filter(|&site| self.draft.positions[site].is_some())
            .filter(may_hold)
            .collect())
    }

    fn prize(&self, site: usize) -> f64 {
        let amount = |prize: &Amount| prize.to_string().parse().unwrap_or(f64::INFINITY);
        let Some(Demand::Prize(prize)) = self.draft.demands.get(&site) else { return 0.0 };
        amount(prize) * 10f64.powi(self.draft.scale.places as i32)
    }

    /// A plan that may lie anywhere is inside a circle only if all the revenue about there is as much as some plan gains.
    fn rich_enough(&self, budget: &Budget) -> Result<HashSet<usize>, ImportError> {
        let prizes = (self.draft.groups.iter()).flat_map(|site| {
            let drops = self.neighbours(site).iter().filter(|next| next.1 > 0).map(|next| next.0);
            let prize = self.prize(site);
            drops.chain([site]).map(move |place| ([self.at(place); 2], prize))
        });
        let (prizes, sites) =
            (Index::new(prizes).for_wide_searches(), Vec::from_iter(self.draft.groups.iter()));
        let revenue = |&site: &usize| {
            let near = prizes.around(self.at(site), 2.0 * self.reach);
            near.map(|all| (site, all.into_iter().sum())).map_err(|crowded| crowded.by_reach(self.reach))
        };
        let revenues: Vec<(usize, f64)> = budget.map(&sites, revenue).collect::<Result<_, _>>()?;
        let richest = revenues.iter().max_by(|one, other| one.1.total_cmp(&other.1));
        let Some(&(richest, most)) = richest else { return Ok(HashSet::default()) };
        let starts = self.neighbours(richest).first().map(|next| next.0).into_iter().chain(self.starts());
        let gain = starts
            .fold(0.0, |best, start| if best > MARGIN * most { best } else { self.gain(start).max(best) });
        Ok(revenues
            .into_iter()
            .filter(|&(_, revenue)| MARGIN * revenue >= gain)
            .map(|(site, _)| site)
            .collect())
    }

    /// Whether the sites of some spur are worth more than any plan is known to gain.
    fn has_a_rich_spur(&self) -> bool {
        let worths = self.spurs().shared().map(|spur| spur.sites.iter().map(|&site| self.prize(site)).sum());
        let richest = worths.fold(0.0, f64::max);
        self.starts().all(|start| MARGIN * richest >= self.gain(start))
    }

    /// Several, since some of the sites may lie on islands.
    fn starts(&self) -> impl Iterator<Item = usize> {
        let sites = self.draft.groups.iter().step_by(1 + self.draft.groups.iter().count() / STARTS);
        sites.filter_map(|site| Some(self.neighbours(site).first()?.0))
    }

    /// What the best part of a tree of shortest paths gains.
    fn gain(&self, start: usize) -> f64 {
        let is_site = |vertex: usize| self.draft.groups.contains(&vertex);
        let onward =
            |&vertex: &usize| if is_site(vertex) { &[][..] } else { self.neighbours(vertex) }.iter().copied();
        let tree = dijkstra_all(&start, onward);
        let (mut children, slot) = (vec![Vec::new(); self.slots.count], |vertex| self.slots.of(vertex));
        tree.iter().for_each(|(&vertex, &(parent, _))| children[slot(parent)].push(vertex));
        let (mut order, mut next) = (vec![start], 0);
        while let Some(&vertex) = order.get(next) {
            children[slot(vertex)].sort_unstable();
            order.extend(&children[slot(vertex)]);
            next += 1;
        }
        let distance = |vertex: usize| tree.get(&vertex).map_or(0, |&(_, distance)| distance) as f64;
        let (mut worth, mut best) = (vec![0.0; children.len()], 0.0);
        for vertex in order.into_iter().rev() {
            let branch =
                |&child: &usize| f64::max(0.0, worth[slot(child)] - (distance(child) - distance(vertex)));
            worth[slot(vertex)] = self.prize(vertex) + children[slot(vertex)].iter().map(branch).sum::<f64>();
            best = if is_site(vertex) || self.spurs().has(vertex) {
                best
            } else {
                f64::max(best, worth[slot(vertex)])
            };
        }
        best
    }
}
