//! What a file lists, whatever its form. It refuses whatever might change the problem.

use crate::network::{Edge, Limits, MANY_EDGES, Network, both, each};
use crate::rejection::ensure;
use crate::sites::Sites;
use crate::terms::{Listed, Terms};
use crate::trenches::Trenches;
use crate::units::Ends;
use crate::{Checked, Cost, Vertex};
use bigdecimal::BigDecimal;
use rayon::prelude::*;
use std::collections::{BTreeMap, BTreeSet};

pub(crate) const MAX_VERTICES: usize = 150_000_000;
/// A file that declares more than this many vertices that it cannot have named keeps only those that it does name.
pub(crate) const SPARE_VERTICES: usize = 1 << 16;
pub(crate) const MAX_PLACES: i64 = 400;

/// The file's numbers, less one, of the vertices that were kept, unless all were.
#[derive(Default)]
pub(crate) struct Kept(Option<Vec<Vertex>>);

impl Kept {
    pub fn vertex(&self, number: u32) -> Option<Vertex> {
        let index = number.checked_sub(1)?;
        self.0
            .as_ref()
            .map_or(Some(index), |kept| kept.binary_search(&index).ok().map(|place| place as Vertex))
    }

    pub fn number(&self, vertex: Vertex) -> u32 {
        1 + self.0.as_ref().map_or(vertex, |kept| kept[vertex as usize])
    }
}

/// A cost or a prize.
pub(crate) trait Number: Send + Sync {
    /// How many decimal places it needs.
    fn places(&self) -> i64;
    /// Rounded down, and [`crate::MAX_COST`] at most.
    fn in_units(&self, places: i64) -> Cost;
    fn exactly(&self) -> Checked<BigDecimal>;
}

#[derive(Default)]
pub(crate) struct Listing<N> {
    pub vertex_count: usize,
    /// Its numbers count in this decimal place.
    pub scale: i64,
    pub edges: Vec<(Ends, N)>,
    pub terminals: Vec<Vertex>,
    pub roots: Vec<Vertex>,
    pub prizes: Vec<(Vertex, N)>,
    pub groups: Vec<Vertex>,
    pub limit: Option<u32>,
    pub lengths: Vec<u32>,
    pub allowances: BTreeMap<Vertex, u32>,
    pub protected: Vec<Vertex>,
    /// Junctions, each with the number of its shared trench.
    pub shared: Vec<(Vertex, u32)>,
    pub terms: Option<Listed>,
}

/// A file, counted in so many decimal places.
pub(crate) struct Counted {
    pub sites: Sites,
    pub routes: Option<Network>,
    pub rings: Option<Trenches>,
    pub terms: Option<Terms>,
    pub places: i64,
    pub kept: Kept,
}

impl<N: Number> Listing<N> {
    pub fn finish(mut self, decimals: Option<u32>) -> Checked<Counted> {
        let vertex_count = self.vertex_count;
        ensure!(vertex_count <= MAX_VERTICES, "no usable count of vertices");
        let is_in_range = self.shared.iter().all(|own| (own.0 as usize) < vertex_count);
        let has_a_rule = self.shared.is_empty() || !self.protected.is_empty();
        ensure!(is_in_range && has_a_rule, "a shared trench is out of range, or no site is protected");
        ensure!(self.named().all(|vertex| (*vertex as usize) < vertex_count), "a vertex is out of range");
        let in_terms = self
            .terms
            .iter()
            .map(|own| own.capacities.len() + own.premises.len() + own.gates.len() + 2 * own.yards.len());
        let in_terms: usize = in_terms.sum();
        let is_sparse = vertex_count > self.named().count() - in_terms + SPARE_VERTICES;
        let kept = is_sparse.then(|| self.keep_named_vertices());
        let vertex_count = kept.as_ref().map_or(vertex_count, Vec::len);

        let costs = self.edges.iter().map(|(_, cost)| cost).chain(self.prizes.iter().map(|(_, prize)| prize));
        let places = costs.fold(0, |places, cost| places.max(cost.places())) + self.scale;
        ensure!(places <= MAX_PLACES, "a cost has too many decimal places");
        let places = decimals.map_or(places, |decimals| places.min(decimals.into()));
        let (kept, shift) = (Kept(kept), places - self.scale);
        let routes = self.limit.map(|limit| self.routes(limit, shift, &kept)).transpose()?;
        let protected = BTreeSet::from_iter(self.protected.iter().copied());
        ensure!(protected.is_empty() || routes.is_none(), "it has both protected sites and a longest route");
        let trenches = self.edges.iter().filter(|_| !protected.is_empty());
        let trenches = trenches.map(|(ends, cost)| (*ends, cost.in_units(shift))).collect();
        let shared = self.shared.iter().filter_map(|&(own, trench)| Some((kept.vertex(own + 1)?, trench)));
        let shared = Vec::from_iter(shared);
        let listed = self.terms.take();
        let is_alone = |own: &Listed| protected.is_empty() && (routes.is_none() || own.capacities.is_empty());
        ensure!(listed.iter().all(is_alone), "its Exchanges section does not go with its other rule");
        let (is_large, (edges, limits)) = (self.edges.len() >= MANY_EDGES, routes.unzip());
        let network = || edges.map(|edges| Network::of_edges(edges, vertex_count));
        let (sites, network) = both(is_large, || self.into_sites(vertex_count, shift), network);
        let sites = sites?;
        let terms = listed.map(|own| Terms::new(own, &sites)).transpose()?;
        let is_site = |site| sites.required.contains(site) || sites.prizes.contains_key(site);
        ensure!(protected.iter().all(is_site), "a protected vertex is no site");
        let rings = (!protected.is_empty())
            .then(|| Trenches::of_file(trenches, &sites, &protected, &shared))
            .transpose()?;
        let routes = network
            .zip(limits)
            .map(|(own, limits)| own.with_sites(&sites, &limits, terms.as_ref()))
            .transpose()?;
        Ok(Counted { sites, routes, rings, terms, places, kept })
    }

    fn routes(&self, usual: u32, places: i64, kept: &Kept) -> Checked<(Vec<Edge>, Limits)> {
        ensure!(self.lengths.len() == self.edges.len(), "the count of lengths is wrong");
        let own = self.allowances.iter().filter_map(|(&site, &limit)| Some((kept.vertex(site + 1)?, limit)));
        let edges = each(self.edges.len() >= MANY_EDGES, self.edges.len(), |edge| {
            let (ends, cost) = &self.edges[edge];
            Edge { ends: *ends, cost: cost.in_units(places), length: self.lengths[edge] }
        });
        Ok((edges, Limits { usual, own: own.collect() }))
    }

    fn into_sites(self, vertex_count: usize, places: i64) -> Checked<Sites> {
        let is_large = self.edges.len() >= MANY_EDGES;
        let edges =
            || simplified(self.edges.into_iter().map(|(ends, cost)| (ends, cost.in_units(places))).collect());
        let sites = || Sites {
            vertex_count,
            edges: Vec::new(),
            required: self.terminals.iter().chain(&self.roots).copied().collect(),
            roots: self.roots.iter().copied().collect(),
            prizes: self.prizes.iter().map(|(site, prize)| (*site, prize.in_units(places))).collect(),
            groups: self.groups.into_iter().collect(),
        };
        let (edges, sites) = both(is_large, edges, sites);
        let mut sites = Sites { edges, ..sites };
        ensure!(sites.prizes.len() == self.prizes.len(), "a site has two prizes");
        ensure!(sites.roots.is_disjoint(&sites.groups), "a root is a group");
        let mut are_groups = vec![false; vertex_count];
        sites.groups.iter().for_each(|&group| are_groups[group as usize] = true);
        let is_group = |&end: &Vertex| are_groups[end as usize];
        ensure!(!sites.edges.iter().any(|(ends, _)| ends.iter().all(is_group)), "an edge joins two groups");
        sites.prizes.retain(|site, _| !sites.required.contains(site));
        Ok(sites)
    }

    fn named(&mut self) -> impl Iterator<Item = &mut Vertex> {
        let ends = self.edges.iter_mut().flat_map(|(ends, _)| ends);
        let prized = self.prizes.iter_mut().map(|(site, _)| site);
        let sites = self.terminals.iter_mut().chain(&mut self.roots).chain(prized);
        let of_terms = self.terms.iter_mut().flat_map(|Listed { capacities, premises, gates, yards }| {
            capacities
                .iter_mut()
                .chain(premises)
                .map(|own| &mut own.0)
                .chain(gates)
                .chain(yards.as_flattened_mut())
        });
        ends.chain(sites).chain(&mut self.groups).chain(&mut self.protected).chain(of_terms)
    }

    fn keep_named_vertices(&mut self) -> Vec<Vertex> {
        let kept = Vec::from_iter(self.named().map(|vertex| *vertex).chain([0]).collect::<BTreeSet<_>>());
        for vertex in self.named() {
            *vertex = kept.partition_point(|other| other < vertex) as Vertex;
        }
        kept
    }
}

pub(crate) fn simplified(mut edges: Vec<(Ends, Cost)>) -> Vec<(Ends, Cost)> {
    edges.retain(|([a, b], _)| a != b);
    edges.iter_mut().for_each(|(ends, _)| ends.sort_unstable());
    if edges.len() < MANY_EDGES {
        edges.sort_unstable()
    } else {
        edges.par_sort_unstable()
    }
    edges.dedup_by_key(|&mut (ends, _)| ends);
    edges
}
