//! Some vertices of a network with every arc into them, so that a machine with no file can check their cuts.
//!
//! An arc from outside comes from the root [`OUTSIDE`], and is longer by the shortest route to its tail. So the last
//! stretch of any route is a route here, and no longer. A cut that passes here is sealed for the whole network.

use super::cut::{PassedCut, Ways, distances_to};
use crate::format::RouteCut;
use crate::network::{FAR, Network};
use crate::rejection::ensure;
use crate::{Checked, Cost, Vertex};
use receipt::hash;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

pub const OUTSIDE: Vertex = 0;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Place {
    /// In the file.
    number: Vertex,
    pub is_root: bool,
    pub is_group: bool,
    /// Of a site.
    pub limit: Option<u32>,
    /// The cost of leaving it out, if that is allowed.
    pub absence: Option<Cost>,
    shortest: u64,
    /// How many arcs enter it.
    pub arcs: u32,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Way {
    /// Its choice in the file.
    pub number: u32,
    pub tail: Vertex,
    pub length: u32,
    pub cost: Cost,
}

/// Like a receipt, it guards against bugs and damage, and not against forgery.
#[derive(Serialize, Deserialize)]
pub struct Excerpt {
    whole: u64,
    places: Vec<Place>,
    /// By their heads.
    ways: Vec<Way>,
    check: u64,
}

/// Says that a cut has passed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal(u32);

impl Seal {
    /// The order of the arcs does not matter.
    fn new(network: u64, site: Vertex, arcs: impl Iterator<Item = u32>) -> Self {
        let arcs = arcs.map(|arc| hash(network, arc.into())).fold(0, u64::wrapping_add);
        Self(hash(hash(network, site.into()), arcs) as u32)
    }

    /// The cut has the file's numbers.
    pub fn open(self, network: &Network, cut: RouteCut) -> Checked<PassedCut> {
        let own = Self::new(network.fingerprint, cut.site, cut.weights.iter().map(|own| own.0));
        ensure!(self == own && cut.weights.iter().all(|own| own.1 == cut.margin), "a cut has another's seal");
        PassedCut::if_well_formed(network, cut)
    }
}

impl Excerpt {
    /// The vertices are numbered from 1, in this order.
    pub fn new(network: &Network, vertices: &[Vertex]) -> Checked<Self> {
        ensure!(
            vertices.iter().all(|&own| (own as usize) < network.points.len()),
            "a vertex is out of range"
        );
        let numbers: FxHashMap<Vertex, Vertex> = vertices.iter().copied().zip(1..).collect();
        let outside = Place { is_root: true, absence: Some(0), ..Place::default() };
        let (mut places, mut ways) = (vec![outside], Vec::new());
        for &number in vertices {
            let (point, before) = (network.point(number), ways.len());
            for (arc, tail, length) in network.ways_into(number) {
                let (tail, length) = match numbers.get(&tail) {
                    Some(&inside) => (inside, length),
                    None => (OUTSIDE, network.point(tail).shortest + length),
                };
                let (length, cost) =
                    (length.min(u32::MAX.into()) as u32, network.edges[arc as usize / 2].cost);
                ways.push(Way { number: arc, tail, length, cost });
            }
            places.push(Place {
                number,
                is_root: point.is_root,
                is_group: point.is_group,
                limit: point.limit.try_into().ok(),
                absence: point.absence,
                shortest: point.shortest,
                arcs: (ways.len() - before) as u32,
            });
        }
        let own = Self { whole: network.fingerprint, places, ways, check: 0 };
        Ok(Self { check: own.checksum(), ..own })
    }

    /// Of all that a seal rests on.
    fn checksum(&self) -> u64 {
        let pair = |a: u32, b: u32| u64::from(a) << 32 | u64::from(b);
        let of_places = self.places.iter().flat_map(|own| {
            [
                pair(own.number, own.arcs),
                own.limit.map_or(FAR, u64::from),
                own.shortest << 1 | u64::from(own.is_root),
            ]
        });
        let of_ways = self.ways.iter().flat_map(|own| [pair(own.number, own.tail), own.length.into()]);
        of_places.chain(of_ways).fold(self.whole, hash)
    }

    pub fn places(&self) -> &[Place] {
        &self.places
    }

    pub fn ways(&self) -> &[Way] {
        &self.ways
    }

    pub fn notary(&self) -> Checked<Notary<'_>> {
        ensure!(self.check == self.checksum(), "an excerpt is damaged");
        let mut first = vec![0];
        self.places.iter().for_each(|place| first.push(first[first.len() - 1] + place.arcs));
        Ok(Notary { excerpt: self, first })
    }
}

/// Checks cuts in an excerpt's own numbers.
pub struct Notary<'a> {
    excerpt: &'a Excerpt,
    first: Vec<u32>,
}

impl Notary<'_> {
    /// If every route to the site that keeps its limit has one of these ways. They are in rising order.
    pub fn seal(&self, site: Vertex, closed: &[u32]) -> Checked<Seal> {
        let Excerpt { whole, places, ways, .. } = self.excerpt;
        ensure!((site as usize) < places.len(), "a cut has no site");
        ensure!(
            closed.iter().all(|&way| (way as usize) < ways.len()),
            "a cut has an arc that is out of range"
        );
        let (place, added) = (places[site as usize], |way| closed.binary_search(&way).is_err().then_some(0));
        let reached = distances_to(self, site, place.limit.map_or(FAR - 1, u64::from), added);
        ensure!(reached.keys().all(|&vertex| !places[vertex as usize].is_root), "a short route avoids a cut");
        Ok(Seal::new(*whole, place.number, closed.iter().map(|&way| ways[way as usize].number)))
    }
}

impl Ways for Notary<'_> {
    fn ways_into(&self, vertex: Vertex) -> impl Iterator<Item = (u32, Vertex, u64)> {
        let own = self.first[vertex as usize]..self.first[vertex as usize + 1];
        own.map(|at| (at, self.excerpt.ways[at as usize].tail, self.excerpt.ways[at as usize].length.into()))
    }

    fn shortest(&self, vertex: Vertex) -> u64 {
        self.excerpt.places[vertex as usize].shortest
    }
}
