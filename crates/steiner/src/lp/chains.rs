//! The graph as junctions, and the chains of edges between them.
//!
//! Where sites have a long reach, each cuts the streets on its rim, and those points are nine vertices in ten. A tree
//! goes some way into a chain from either end, so its values can only fall along the chain. The LP has that built in,
//! and needs no rows for it: a cut crosses a chain at its last arc, or else where it first serves the cut's sink.
//! So flows can run on the junctions alone, and an arc that is in no row needs no variable.

use super::digraph::{Arc, Digraph};
use super::rims::{Chain, Inlet, Rims};
use crate::effort::Effort;
use crate::graph::{Edge, Graph, Vertex};
use crate::tuning::CHAINS_LEAST_STRETCH;
use std::borrow::Cow;
use std::ops::Range;

const NOWHERE: u32 = u32::MAX;

/// They travel whole. Their graph may have lost edges since, and would then give others.
#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub(super) struct Chains {
    /// Its arcs are the chains. It has no leaves, and nothing is ever ruled out in it.
    pub junctions: Digraph,
    /// The arcs of all chains, each from its tail to its head, and where each chain's begin.
    arcs: Vec<Arc>,
    starts: Vec<u32>,
    tails: Vec<Vertex>,
    /// The tail of each of `arcs`.
    vertices: Vec<Vertex>,
    /// For each arc, its chain and its place in `arcs`.
    homes: Vec<(Chain, u32)>,
    /// For each vertex, its number as a junction.
    numbers: Vec<Vertex>,
    /// Those of each leaf, and where each vertex's begin.
    inlets: Vec<Inlet>,
    first_inlets: Vec<u32>,
    are_long: bool,
    has_taps: bool,
}

impl Chains {
    /// Unless `may_join`, every edge is a chain of its own.
    pub fn new(digraph: &Digraph, may_join: bool) -> Self {
        let is_along = |vertex: Vertex| {
            let ways = || digraph.links(vertex).iter().filter(|link| !digraph.is_leaf(link.0));
            may_join
                && !digraph.required[vertex as usize]
                && ways().count() == 2
                && digraph.links(vertex).len() > 2
                && ways().all(|way| way.0 != digraph.root)
        };
        let is_on_rims = |vertex| is_along(vertex) && !has_drops(digraph, vertex);
        let streets = digraph.vertices().filter(|&vertex| !digraph.is_leaf(vertex));
        let ends = streets.flat_map(|vertex| digraph.links(vertex)).filter(|link| !digraph.is_leaf(link.0));
        let has_reach = 4 * digraph.vertices().filter(|&vertex| is_on_rims(vertex)).count() > ends.count();
        let may_tap = !has_reach && !digraph.is_swept;
        let is_inner = |vertex| if may_tap { is_along(vertex) } else { is_on_rims(vertex) };
        let is_junction = |vertex| !(digraph.is_leaf(vertex) || is_inner(vertex));
        Self::with_junctions(digraph, digraph.vertices().map(is_junction).collect())
    }

    /// Those of a place that has some of these chains whole.
    pub fn of_place(&self, place: &Digraph, is_junction: Vec<bool>) -> Self {
        Self { are_long: self.are_long, ..Self::with_taps(place, is_junction, self.has_taps) }
    }

    /// Every other vertex is a leaf, or lies along a street.
    pub fn with_junctions(digraph: &Digraph, is_junction: Vec<bool>) -> Self {
        let is_inner = |&vertex: &Vertex| !is_junction[vertex as usize] && !digraph.is_leaf(vertex);
        let has_taps = digraph.vertices().filter(is_inner).any(|vertex| has_drops(digraph, vertex));
        Self::with_taps(digraph, is_junction, has_taps)
    }

    fn with_taps(digraph: &Digraph, is_junction: Vec<bool>, has_taps: bool) -> Self {
        let mut own = Self::between(digraph, is_junction);
        (own.has_taps, own.are_long) = (has_taps, own.are_long && !has_taps);
        let effort = &mut Effort::new(u64::MAX, &|| false);
        let stretch = effort.stretch(digraph.vertex_count()).max(CHAINS_LEAST_STRETCH);
        let found = effort.share(digraph.vertices().step_by(stretch), |first, _| {
            let (mut rims, mut all, mut ends) =
                (own.are_long().then(|| Rims::new(&own.junctions)), vec![], vec![]);
            for vertex in (first..digraph.vertices().end).take(stretch) {
                if digraph.is_leaf(vertex) {
                    let mut inlets =
                        own.inlets_by(digraph, digraph.incoming(vertex).map(|(tail, arc)| (tail, Some(arc))));
                    rims.iter_mut().for_each(|rims| rims.keep_outer(&mut inlets));
                    all.extend(inlets);
                }
                ends.push(all.len() as u32);
            }
            (all, ends)
        });
        for (inlets, ends) in found {
            own.first_inlets.extend(ends.into_iter().map(|end| own.inlets.len() as u32 + end));
            own.inlets.extend(inlets);
        }
        own
    }

    fn between(digraph: &Digraph, mut is_junction: Vec<bool>) -> Self {
        let ways = |vertex: Vertex| digraph.links(vertex).iter().filter(|link| !digraph.is_leaf(link.0));
        let vertices: Vec<Vertex> =
            digraph.vertices().filter(|&vertex| is_junction[vertex as usize]).collect();
        let mut numbers = vec![NOWHERE; is_junction.len()];
        (0..).zip(&vertices).for_each(|(number, &vertex)| numbers[vertex as usize] = number);
        let mut homes = vec![(NOWHERE, 0); digraph.alive.len()];
        let (mut arcs, mut starts, mut tails, mut edges, mut loops) =
            (vec![], vec![0], vec![], vec![], vec![]);
        let mut passed = vec![];
        for (start, &first) in vertices.iter().flat_map(|&start| ways(start).map(move |way| (start, way))) {
            if homes[first.1 as usize].0 != NOWHERE {
                continue;
            }
            let (begun, (mut head, mut back)) = (arcs.len(), first);
            arcs.push(back ^ 1);
            passed.push(start);
            while let Some(&next) = ways(head).find(|way| way.1 != back ^ 1 && !is_junction[head as usize]) {
                passed.push(head);
                (head, back) = next;
                arcs.push(back ^ 1);
            }
            let length = arcs.len() - begun;
            (0..length).rev().for_each(|step| arcs.push(arcs[begun + step] ^ 1));
            passed.push(head);
            (1..length).rev().for_each(|step| passed.push(passed[begun + step]));
            for place in begun..arcs.len() {
                homes[arcs[place] as usize] =
                    ((tails.len() + (place - begun) / length) as Chain, place as u32);
            }
            let ends = [start, head].map(|end| numbers[end as usize]);
            loops.extend((head == start).then_some(first.0));
            starts.extend([begun + length, arcs.len()].map(|end| end as u32));
            tails.extend(ends);
            edges.push(Edge { ends, cost: 0 });
        }
        if !loops.is_empty() {
            loops.into_iter().for_each(|vertex| is_junction[vertex as usize] = true);
            return Self::between(digraph, is_junction);
        }
        let root = numbers[digraph.root as usize];
        let junctions = Digraph::new(&Graph::new(vertices.len(), edges, vec![root]), root);
        let (inlets, first_inlets) = (vec![], vec![0]);
        Self {
            are_long: arcs.len() > 2 * tails.len(),
            has_taps: false,
            junctions,
            arcs,
            starts,
            tails,
            vertices: passed,
            homes,
            numbers,
            inlets,
            first_inlets,
        }
    }

    /// For a sink that is served at these vertices, by these arcs if they are junctions.
    fn inlets_by(&self, digraph: &Digraph, ways: impl Iterator<Item = (Vertex, Option<Arc>)>) -> Vec<Inlet> {
        let (mut inlets, mut along) = (vec![], vec![]);
        for (vertex, arc) in ways {
            match self.junction(vertex) {
                Some(junction) => inlets.push(Inlet { junction, arc, chain: None, tap: None }),
                None if self.has_taps && arc.is_some() => {
                    let homes = digraph.links(vertex).iter().map(|link| self.homes[link.1 as usize]);
                    inlets.extend(homes.filter(|home| home.0 != NOWHERE).min().map(|(chain, place)| {
                        let (chain, tap) = (chain & !1, self.arcs[place as usize]);
                        let tap = if self.chain_of(tap) == Some(chain) { tap } else { self.facing(tap) };
                        Inlet { junction: self.tail(chain), arc, chain: None, tap: Some(tap) }
                    }));
                }
                None => along.extend(digraph.links(vertex).iter().map(|link| self.homes[link.1 as usize])),
            }
        }
        if self.has_taps {
            inlets.sort_by_key(|inlet| inlet.tap.map(|tap| self.homes[tap as usize]));
        }
        along.sort_unstable();
        along.dedup_by_key(|&mut (chain, _)| chain);
        inlets.extend(along.into_iter().filter(|home| home.0 != NOWHERE).map(|(chain, place)| Inlet {
            junction: self.tails[chain as usize],
            arc: Some(self.arcs[place as usize]),
            chain: Some(chain),
            tap: None,
        }));
        inlets
    }

    pub fn inlets(&self, digraph: &Digraph, sink: Vertex) -> Cow<'_, [Inlet]> {
        match digraph.is_leaf(sink) {
            true => self.inlets_of_leaf(sink).into(),
            false => self.inlets_by(digraph, [(sink, None)].into_iter()).into(),
        }
    }

    #[inline]
    pub fn inlets_of_leaf(&self, leaf: Vertex) -> &[Inlet] {
        &self.inlets[span(&self.first_inlets, leaf)]
    }

    #[inline]
    pub fn junction(&self, vertex: Vertex) -> Option<Vertex> {
        Some(self.numbers[vertex as usize]).filter(|&number| number != NOWHERE)
    }

    pub fn count(&self) -> usize {
        self.tails.len()
    }

    /// Whether most arcs are within chains, whose points serve their sites for nothing.
    pub fn are_long(&self) -> bool {
        self.are_long
    }

    /// The vertices within them.
    pub fn point_count(&self) -> usize {
        (self.arcs.len() - self.count()) / 2
    }

    /// Whether drops start within chains.
    pub fn has_taps(&self) -> bool {
        self.has_taps
    }

    /// The other arc into the point that this one enters.
    #[inline]
    pub fn facing(&self, arc: Arc) -> Arc {
        self.arcs[self.homes[arc as usize].1 as usize + 1] ^ 1
    }

    /// The arc that any way to the sink has if it has this one, and beyond which it may leave their chain.
    pub fn exit(&self, arc: Arc, sink: Vertex) -> Arc {
        let (chain, place) = self.homes[arc as usize];
        if chain == NOWHERE {
            return arc;
        }
        let taps = self.inlets_of_leaf(sink).iter().filter_map(|inlet| inlet.tap);
        let ahead = taps.map(|tap| self.homes[if chain % 2 == 0 { tap } else { self.facing(tap) } as usize]);
        let next = ahead.filter(|home| home.0 == chain && home.1 >= place).min();
        next.map_or(self.last(chain), |home| self.arcs[home.1 as usize])
    }

    /// Those of several arcs.
    pub fn long_ones(&self) -> impl Iterator<Item = &[Arc]> {
        (0..self.count() as Chain).map(|chain| self.arcs_of(chain)).filter(|arcs| arcs.len() > 1)
    }

    #[inline]
    pub fn arcs_of(&self, chain: Chain) -> &[Arc] {
        &self.arcs[span(&self.starts, chain)]
    }

    /// The junction that it starts from, and then its inner vertices.
    pub fn vertices_of(&self, chain: Chain) -> &[Vertex] {
        &self.vertices[span(&self.starts, chain)]
    }

    /// `None` for an arc of a leaf.
    #[inline]
    pub fn chain_of(&self, arc: Arc) -> Option<Chain> {
        Some(self.homes[arc as usize].0).filter(|&chain| chain != NOWHERE)
    }

    #[inline]
    /// How much of a tree enters the junction.
    pub fn inflow(&self, junction: Vertex, values: &[f64]) -> f64 {
        self.junctions.incoming(junction).map(|link| values[self.last(link.1) as usize]).sum()
    }

    pub fn tail(&self, chain: Chain) -> Vertex {
        self.tails[chain as usize]
    }

    pub fn last(&self, chain: Chain) -> Arc {
        self.arcs[span(&self.starts, chain).end - 1]
    }

    /// The arcs of its chain up to this one, and those after it.
    #[inline]
    pub fn around(&self, arc: Arc) -> (&[Arc], &[Arc]) {
        match self.homes[arc as usize] {
            (NOWHERE, _) => (&[], &[]),
            (chain, place) => {
                self.arcs_of(chain).split_at((place + 1 - self.starts[chain as usize]) as usize)
            }
        }
    }
}

/// Whether a leaf pays for being served here.
fn has_drops(digraph: &Digraph, vertex: Vertex) -> bool {
    digraph.links(vertex).iter().any(|link| digraph.is_leaf(link.0) && digraph.costs[link.1 as usize / 2] > 0)
}

#[inline]
fn span(starts: &[u32], index: u32) -> Range<usize> {
    starts[index as usize] as usize..starts[index as usize + 1] as usize
}
