//! A map with drops as junctions and the streets between them, and which of its places a tree has.
//!
//! Most vertices are points at which a drop leaves a street. A tree has all of a street but for one *gap*, and the best
//! gap can be found in one pass along it, whatever the other streets are.

use crate::graph::{EdgeId, Graph, Vertex};
use crate::tuning::GAPS_LONGEST_SPAN;
use std::ops::Range;

pub(super) const NOWHERE: u32 = u32::MAX;
/// A site's further drops are ignored. The next bit stands for having none.
const MOST_DROPS: usize = 31;

/// The edges of a street that the tree lacks. The points between them are out too.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Gap(pub u32, pub u32);

pub(super) const WHOLE: Gap = Gap(0, 0);

pub(super) struct Street {
    pub ends: [u32; 2],
    /// Its places. The first stands for no vertex, and each other one is the point after the edge of the one before.
    first: u32,
    pub length: u32,
    pub gap: Gap,
}

/// A junction or a point.
#[derive(Clone, Copy)]
struct Place {
    /// The edge that leads on from it.
    edge: EdgeId,
    cost: f64,
    street: u32,
    first_drop: u32,
    vertex: Vertex,
}

#[derive(Clone, Copy, Default)]
struct Drop {
    cost: f64,
    /// Where its site's costs begin.
    costs: u32,
    site: u32,
    bit: u32,
    /// The bits of all its site's drops from this street.
    siblings: u32,
}

/// The first places are the junctions.
pub(super) struct Streets {
    pub streets: Vec<Street>,
    places: Vec<Place>,
    drops: Vec<Drop>,
    /// For each site its drops' costs, cheapest first, and then that of having none.
    costs: Vec<f64>,
    /// Beside those, the places that they start from.
    starts: Vec<u32>,
    /// For each site, the drops that start in the tree.
    served: Vec<u32>,
    pub junction_count: usize,
    pub work: u64,
    /// The streets with a site whose drop has changed.
    pub touched: Vec<u32>,
    is_touched: Vec<bool>,
    /// For each start of a gap. It only keeps its memory.
    losses: Vec<f64>,
}

impl Streets {
    /// The tree has nothing yet.
    pub fn new(graph: &Graph) -> Self {
        let ways =
            |vertex: Vertex| graph.neighbours(vertex).iter().filter(|link| !graph.is_leaf(link.vertex));
        let is_junction =
            |&at: &Vertex| !graph.is_leaf(at) && (graph.is_terminal(at) || ways(at).count() != 2);
        let place = |vertex| Place { edge: 0, cost: 0.0, street: NOWHERE, first_drop: 0, vertex };
        let mut places = Vec::from_iter((0..graph.vertex_count() as Vertex).filter(is_junction).map(place));
        let (junction_count, mut numbers) = (places.len(), vec![NOWHERE; graph.vertex_count()]);
        (0..).zip(&places).for_each(|(number, place)| numbers[place.vertex as usize] = number);
        let (mut streets, mut is_passed) = (vec![], vec![false; graph.edges().len()]);
        for start in 0..junction_count as u32 {
            for mut way in ways(places[start as usize].vertex) {
                if is_passed[way.edge as usize] {
                    continue;
                }
                let (first, street) = (places.len() as u32, streets.len() as u32);
                places.push(Place { edge: way.edge, cost: way.cost as f64, street, ..place(NOWHERE) });
                while numbers[way.vertex as usize] == NOWHERE
                    && let Some(next) = ways(way.vertex).find(|next| next.edge != way.edge)
                {
                    numbers[way.vertex as usize] = places.len() as u32;
                    places.push(Place {
                        edge: next.edge,
                        cost: next.cost as f64,
                        street,
                        ..place(way.vertex)
                    });
                    way = next;
                }
                is_passed[way.edge as usize] = true;
                let length = places.len() as u32 - first;
                streets.push(Street {
                    ends: [start, numbers[way.vertex as usize]],
                    first,
                    length,
                    gap: Gap(0, length),
                });
            }
        }
        places.push(place(NOWHERE));
        let ((drops, costs, starts, served, touched, losses), is_touched) =
            (Default::default(), vec![false; streets.len()]);
        let mut own = Self {
            streets,
            places,
            drops,
            costs,
            starts,
            served,
            junction_count,
            work: 0,
            touched,
            is_touched,
            losses,
        };
        own.add_sites(graph, &numbers);
        own
    }

    fn add_sites(&mut self, graph: &Graph, numbers: &[u32]) {
        // No move gains that much.
        let unserved = self.places.iter().map(|place| place.cost).sum::<f64>() + 1.0;
        let (mut own, mut all) = (vec![], vec![]);
        for (site, leaf) in (0..).zip(graph.leaves()) {
            let links = graph.neighbours(leaf).iter().map(|link| (link.cost, numbers[link.vertex as usize]));
            own.clear();
            own.extend(links.filter(|link| link.1 != NOWHERE));
            own.sort_unstable();
            own.truncate(MOST_DROPS);
            let costs = self.costs.len() as u32;
            for (rank, &(cost, place)) in own.iter().enumerate() {
                let is_sibling =
                    |other: u32| self.places[other as usize].street == self.places[place as usize].street;
                let siblings =
                    own.iter().rev().fold(0, |bits, other| 2 * bits + u32::from(is_sibling(other.1)));
                let cost = (cost - own[0].0) as f64;
                all.push((place, Drop { cost, costs, site, bit: 1 << rank, siblings }));
                self.costs.push(cost);
                self.starts.push(place);
                self.places[place as usize].first_drop += 1;
            }
            self.costs.push(
                self.costs.last().filter(|_| !own.is_empty()).map_or(0.0, |dearest| dearest + unserved),
            );
            self.starts.push(NOWHERE);
            self.served.push(1 << own.len());
        }
        let mut end = 0;
        for place in &mut self.places {
            end += place.first_drop;
            place.first_drop = end;
        }
        self.drops.resize(all.len(), Drop::default());
        for (place, drop) in all {
            self.places[place as usize].first_drop -= 1;
            self.drops[self.places[place as usize].first_drop as usize] = drop;
        }
    }

    pub fn vertex(&self, place: u32) -> Vertex {
        self.places[place as usize].vertex
    }

    pub fn laid_points(&self) -> impl Iterator<Item = Vertex> {
        let places = |&Street { first, length, gap, .. }: &Street| {
            (1..length).filter(move |&at| at <= gap.0 || at >= gap.1).map(move |at| first + at)
        };
        self.streets.iter().flat_map(places).map(|place| self.vertex(place))
    }

    /// From the first of its edges that is not laid to the last.
    pub fn gap_among(&self, street: u32, is_laid: &[bool]) -> Gap {
        let Street { first, length, .. } = self.streets[street as usize];
        let mut missing = (0..length).filter(|at| !is_laid[self.places[(first + at) as usize].edge as usize]);
        missing.next().map_or(WHOLE, |start| Gap(start, missing.next_back().unwrap_or(start) + 1))
    }

    pub fn serves_all(&self) -> bool {
        self.served.iter().all(|served| served.count_ones() > 1)
    }

    #[inline]
    pub fn touch(&mut self, street: u32) {
        if self.is_touched.get_mut(street as usize).is_some_and(|is| !std::mem::replace(is, true)) {
            self.touched.push(street);
        }
    }

    pub fn forget_touched(&mut self) {
        self.touched.drain(..).for_each(|street| self.is_touched[street as usize] = false);
    }

    #[inline]
    fn drops_at(&self, place: u32) -> Range<usize> {
        self.places[place as usize].first_drop as usize..self.places[place as usize + 1].first_drop as usize
    }

    /// Takes a place into the tree, or out of it. Returns what its sites then pay more.
    #[inline]
    pub fn flip(&mut self, place: u32) -> f64 {
        let mut rise = 0.0;
        self.work += 4 * self.drops_at(place).len() as u64;
        for drop in self.drops_at(place) {
            let Drop { costs, site, bit, .. } = self.drops[drop];
            let served = &mut self.served[site as usize];
            let [old, new] =
                [*served, *served ^ bit].map(|served| (costs + served.trailing_zeros()) as usize);
            *served ^= bit;
            if old != new {
                rise += self.costs[new] - self.costs[old];
                for rival in costs as usize..old.max(new) + 1 {
                    self.touch(
                        self.places.get(self.starts[rival] as usize).map_or(NOWHERE, |start| start.street),
                    );
                }
            }
        }
        rise
    }

    /// Returns what the tree then costs more.
    pub fn open(&mut self, street: u32, gap: Gap) -> f64 {
        let old = std::mem::replace(&mut self.streets[street as usize].gap, gap);
        let (first, mut rise) = (self.streets[street as usize].first, 0.0);
        let mut toggle = |from: u32, to: u32, sign: f64, points: Range<u32>| {
            rise += sign * (from..to).map(|at| self.places[(first + at) as usize].cost).sum::<f64>();
            self.work += 4 + 2 * points.len() as u64;
            points.for_each(|at| rise += self.flip(first + at));
        };
        if old.0.max(gap.0) < old.1.min(gap.1) {
            let [starts, ends] = [[old.0, gap.0], [old.1, gap.1]].map(|[a, b]| (a.min(b), a.max(b)));
            toggle(starts.0, starts.1, if gap.0 > old.0 { 1.0 } else { -1.0 }, starts.0 + 1..starts.1 + 1);
            toggle(ends.0, ends.1, if gap.1 < old.1 { 1.0 } else { -1.0 }, ends.0..ends.1);
        } else {
            toggle(old.0, old.1, 1.0, old.0 + 1..old.1);
            toggle(gap.0, gap.1, -1.0, gap.0 + 1..gap.1);
        }
        rise
    }

    /// The best gap, with what that costs more than the whole street. No tip can grow from an end that is not `held`.
    pub fn best_gap(&mut self, street: u32, held: [bool; 2]) -> (Gap, f64) {
        let Street { first, length, .. } = self.streets[street as usize];
        self.work += 10 + 2 * u64::from(length);
        self.losses.clear();
        // What it costs to leave out all up to here, and the best start so far.
        let (mut sum, mut start, mut best) = (0.0, (0, f64::INFINITY), (WHOLE, f64::INFINITY));
        for at in 0..length {
            let place = first + at;
            self.work += 3 * self.drops_at(place).len() as u64;
            for &drop in &self.drops[self.drops_at(place)] {
                let others = self.served[drop.site as usize] & !drop.siblings;
                let elsewhere = self.costs[(drop.costs + others.trailing_zeros()) as usize];
                if drop.siblings == drop.bit {
                    sum += (elsewhere - drop.cost).max(0.0);
                    continue;
                }
                // A site loses more once the gap holds all of its cheapest few drops from this street.
                let (mut left, mut span) = (drop.siblings, (NOWHERE, 0));
                while left > 0 {
                    let own = (drop.costs + left.trailing_zeros()) as usize;
                    (left, span) =
                        (left & (left - 1), (span.0.min(self.starts[own]), span.1.max(self.starts[own])));
                    let next = if left > 0 {
                        self.costs[(drop.costs + left.trailing_zeros()) as usize]
                    } else {
                        elsewhere
                    };
                    let loss = next.min(elsewhere) - self.costs[own];
                    if span.1 == place && loss > 0.0 {
                        // A gap that starts among those is spared it.
                        sum += loss;
                        for later in (span.0 - first..at).rev().take(GAPS_LONGEST_SPAN) {
                            let own = &mut self.losses[later as usize];
                            *own -= loss;
                            start = if *own < start.1 { (later, *own) } else { start };
                        }
                    }
                }
            }
            let own = if held[0] || at == 0 { -sum } else { f64::INFINITY };
            self.losses.push(own);
            start = if own < start.1 { (at, own) } else { start };
            sum -= self.places[place as usize].cost;
            let total = if held[1] || at + 1 == length { start.1 + sum } else { f64::INFINITY };
            best = if total < best.1 { (Gap(start.0, at + 1), total) } else { best };
        }
        best
    }
}
