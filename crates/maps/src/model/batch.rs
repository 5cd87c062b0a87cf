//! The edges of a few streets or sites, and their prices. Any thread makes a batch, and the [graph](super::graph) takes them in order.

use super::draft::{Cost, Draft, Edge};
use super::legend::{Entry, Stretch};
use super::straights::{Straight, Straights};
use crate::earth::{self, Plane, Position};
use crate::hashing::HashMap;
use crate::price::ground::Rate;
use crate::price::role::Role;
use crate::price::row::{CROSSES, DROP};
use crate::read::gis::{Attributes, Fields, RATE};
use crate::roads::access::Access;
use crate::roads::points::Point;
use crate::roads::streets::Streets;
use crate::{Budget, ImportError};

const BYTES_PER_RIM: usize = 800;

/// What all batches read.
pub struct Given<'a> {
    /// It has only the vertices of the sites that are part of the problem.
    pub sites: Draft,
    /// The other [parties](super::parties) at a site's point.
    pub others: HashMap<usize, Vec<usize>>,
    pub straights: &'a Straights<'a>,
}

/// Its edges are numbered as if there were none before.
#[derive(Default)]
pub struct Made {
    /// Its own vertices are numbered from this on.
    pub first: usize,
    pub places: Vec<Option<Position>>,
    pub edges: Vec<Edge>,
    pub legend: Vec<Entry>,
    /// From each site to its rim.
    pub rims: Vec<[usize; 2]>,
    /// Counted from 1.
    pub tips: Vec<usize>,
    pub groups: Vec<usize>,
}

pub struct Batch<'b, 'a> {
    pub made: Made,
    given: &'b Given<'a>,
    /// The site that each stands for.
    passages: HashMap<usize, usize>,
    budget: &'b Budget<'b>,
}

impl<'b, 'a> Batch<'b, 'a> {
    /// No vertex so far has a number from `first` on.
    pub fn new(given: &'b Given<'a>, first: usize, budget: &'b Budget) -> Self {
        Self { made: Made { first, ..Made::default() }, given, passages: HashMap::default(), budget }
    }

    fn add_vertex(&mut self, place: Option<Position>) -> usize {
        self.made.places.push(place);
        self.made.first + self.made.places.len() - 1
    }

    fn add_edge(&mut self, ends: [usize; 2], units: u64) {
        self.made.edges.push(self.given.sites.edge(ends, units));
    }

    /// Only the running total is rounded, so a piece costs the same however it is cut. Its edges lead between nodes of the streets.
    pub fn add_piece(&mut self, streets: &Streets, piece: usize, price: f64) -> usize {
        let (polyline, metres) = (&streets.pieces[piece].polyline, streets.pieces[piece].metres());
        let stops: Vec<_> = streets.stops(piece, 0.0..=metres).collect();
        let mut bends = polyline[1..polyline.len() - 1].iter().peekable();
        for pair in stops.windows(2) {
            let ends = [pair[0].0, pair[1].0];
            let [from, to] = [pair[0].1, pair[1].1].map(|along| self.units(price * along));
            self.made.edges.push(Edge { ends, cost: Cost::Units(to.saturating_sub(from)) });
            let passed = std::iter::from_fn(|| bends.next_if(|bend| bend.1 <= pair[1].1));
            let passed: Vec<_> = passed.map(|bend| bend.0).collect();
            if !passed.is_empty() {
                self.made.legend.push(Entry::Bends(self.made.edges.len(), passed));
            }
        }
        stops.len() - 1
    }

    /// All at the point of this one, which is the first.
    fn parties(&self, site: usize) -> smallvec::SmallVec<[usize; 2]> {
        [site].iter().chain(self.given.others.get(&site).into_iter().flatten()).copied().collect()
    }

    /// Where cable passes through a site. For one that other cable may serve too, that is a vertex of its own.
    pub fn passage(&mut self, site: usize) -> usize {
        if !self.given.sites.groups.contains(&site) {
            return site;
        }
        let passage = self.add_vertex(self.given.sites.positions[site]);
        self.made.rims.extend(self.parties(site).into_iter().map(|party| [party, passage]));
        self.passages.insert(passage, site);
        passage
    }

    fn leg(&self, ends: [usize; 2]) -> [Position; 2] {
        ends.map(|end| {
            end.checked_sub(self.made.first)
                .map_or_else(|| self.given.sites.positions[end], |own| self.made.places[own])
                .unwrap_or_default()
        })
    }

    fn units(&self, amount: f64) -> u64 {
        (amount * self.given.straights.units).round() as u64
    }

    /// For the edges from `first` on.
    pub fn describe(&mut self, first: usize, role: Role, class: &str, attributes: Attributes) {
        if first < self.made.edges.len() {
            let edges = (first + 1, self.made.edges.len() - first);
            self.made.legend.push(Entry::Stretch(Stretch(edges, role, class.to_owned(), attributes)));
        }
    }

    /// Drops or links, from their first ends. Returns what each crosses, in order.
    pub fn add_straights(
        &mut self,
        ends: Vec<[usize; 2]>,
        straights: Vec<Option<Straight<'a>>>,
        role: Role,
        class: &str,
    ) -> Result<Vec<Option<&'a str>>, ImportError> {
        let allowed = ends.into_iter().zip(&straights).filter_map(|(ends, own)| Some((ends, own.as_ref()?)));
        let mut rated = Vec::from_iter(allowed.map(|(ends, own)| (own.rate, ends, own)));
        rated.sort_by_key(|&(rate, ends, _)| (rate.crosses, ends));
        for alike in rated.chunk_by(|one, other| one.0 == other.0) {
            let (first, Rate { crosses, price, .. }) = (self.made.edges.len(), alike[0].0);
            alike.iter().try_for_each(|&(_, ends, own)| self.add_straight(ends, own))?;
            self.describe(
                first,
                role,
                class,
                Fields::default().with(CROSSES, crosses).with(RATE, crosses.map(|_| price)).into(),
            );
        }
        Ok(rated.into_iter().map(|(rate, ..)| rate.crosses).collect())
    }

    /// It is cut where it comes within reach of a site, as a road is. A drop that leads only to its own site is laid whole or
    /// not at all, so it gets a [tip](super::tips) instead. So does one that several parties share.
    fn add_straight(
        &mut self,
        mut ends: [usize; 2],
        &Straight { leg, rate, metres, has_door, ref passed }: &Straight,
    ) -> Result<(), ImportError> {
        let (mut passed, mut cuts, first) = (passed.clone(), Vec::new(), self.made.edges.len());
        let own = self.parties(*self.passages.get(&ends[0]).unwrap_or(&ends[0]));
        passed.retain(|(site, _)| own.binary_search(site).is_err());
        if !self.given.sites.groups.contains(&ends[0]) {
            cuts.extend(
                passed.iter().flat_map(|&(site, span)| Plane::rim(span).map(move |share| (share, site))),
            );
        } else if !passed.is_empty() || own.len() > 1 {
            passed.sort_by_key(|&(site, _)| site);
            let tip = self.add_vertex(Some(leg[0]));
            self.made
                .rims
                .extend(own.iter().copied().chain(passed.iter().map(|pass| pass.0)).map(|site| [site, tip]));
            self.made.tips.push(tip + 1);
            ends[0] = tip;
        }
        self.budget.spend(BYTES_PER_RIM * cuts.len().max(passed.len()))?;
        cuts.sort_by(|one, other| one.0.total_cmp(&other.0).then(one.1.cmp(&other.1)));
        let (whole, mut last, mut paid) = (rate.price * metres, ends[0], 0);
        for (share, site) in cuts {
            let next = self.add_vertex(Some(earth::to_centimetres(earth::between(leg, share))));
            let due = self.units(whole * share);
            self.add_edge([last, next], due - paid);
            self.made.rims.push([site, next]);
            let [middle, end] = self.leg([own[0], next]);
            if self.passages.contains_key(&ends[0])
                && self.given.straights.reach.is_some_and(|reach| Plane::at(middle).metres(end) <= reach)
            {
                self.made.rims.extend(own.iter().map(|&party| [party, next]));
            }
            (last, paid) = (next, due);
        }
        self.add_edge([last, ends[1]], self.units(whole) - paid);
        // A tip is at the door itself.
        if has_door && self.made.tips.last() != Some(&(ends[0] + 1)) {
            self.made.legend.push(Entry::Bends(first + 1, vec![leg[0]]));
        }
        Ok(())
    }

    /// Its drops begin at `start`. Returns what they cross, in words.
    pub fn add_site(
        &mut self,
        [vertex, start]: [usize; 2],
        point: &Point,
        access: &Access,
        straights: Vec<Option<Straight<'a>>>,
        vertex_of: impl Fn(usize) -> usize,
    ) -> Result<Option<String>, ImportError> {
        let parties = self.parties(vertex);
        self.budget.spend(BYTES_PER_RIM * (parties.len() - 1) * (access.drops.len() + access.rim.len()))?;
        let drops = Vec::from_iter(access.drops.iter().map(|&node| [start, vertex_of(node)]));
        let mut tapping = &parties[..];
        if point.is_source() {
            // They become groups only now, so that no cable within reach serves them in their exchange's stead.
            self.made.groups.extend(&parties[1..]);
            self.made.rims.extend(parties[1..].iter().map(|&party| [party, vertex]));
        }
        if point.is_source() || (start != vertex && !access.is_in_reach) {
            tapping = std::slice::from_ref(&start);
        }
        for &node in &access.rim {
            let end = vertex_of(node);
            self.made.rims.extend(tapping.iter().map(|&own| [own, end]));
        }
        let crossed = self.add_straights(drops, straights, Role::Drop, DROP)?;
        Ok(crossed.last().copied().flatten().map(|what| {
            let share = if crossed[0].is_some() { "every one" } else { "one" };
            format!("{share} of its drops crosses a {what}")
        }))
    }
}
