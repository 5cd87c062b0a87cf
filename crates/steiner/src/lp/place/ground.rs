//! Which edges and rows make up each place.

use crate::disjoint_sets::DisjointSets;
use crate::graph::Vertex;
use crate::lp::chains::Chains;
use crate::lp::digraph::{Arc, Digraph};
use crate::lp::rims::Chain;
use crate::lp::row::Row;

/// One place, in the numbers of the whole.
#[derive(Default)]
pub(in crate::lp) struct Ground {
    /// In order, each with the tail and the head of its first arc.
    pub edges: Vec<(u32, [Vertex; 2])>,
    pub rows: Vec<u32>,
    /// The arcs of its rows.
    pub size: usize,
}

/// The edges that are in some place, and which of them are in the same.
struct Taken<'a> {
    digraph: &'a Digraph,
    chains: Option<&'a Chains>,
    tails: Vec<Vertex>,
    has: Vec<bool>,
    edges: Vec<u32>,
    sets: DisjointSets,
}

/// The places of the rows that are `awake`, with all edges within some `hops` of a fractional one. Large ones come first.
pub(in crate::lp) fn grounds(
    (digraph, chains): (&Digraph, Option<&Chains>),
    (rows, awake): (&[Row], &[u32]),
    fractional: impl Iterator<Item = Arc>,
    hops: u32,
) -> Vec<Ground> {
    let mut taken = Taken::new(digraph, chains);
    fractional.for_each(|arc| taken.join([arc]));
    taken.widen(hops);
    awake.iter().for_each(|&row| taken.join(rows[row as usize].arcs().iter().copied()));
    taken.add_leaves();
    let (mut grounds, mut homes) = (Vec::<Ground>::new(), vec![usize::MAX; taken.has.len()]);
    taken.edges.sort_unstable();
    for &edge in &taken.edges {
        let leader = taken.sets.find(edge) as usize;
        if homes[leader] == usize::MAX {
            homes[leader] = grounds.len();
            grounds.push(Ground::default());
        }
        homes[edge as usize] = homes[leader];
        grounds[homes[leader]].edges.push((edge, taken.ends(edge)));
    }
    for (index, row) in (0..).zip(rows) {
        let mut of_arcs = row.arcs().iter().map(|&arc| homes[arc as usize / 2]);
        if let Some(home) = of_arcs.next().filter(|&home| home != usize::MAX)
            && of_arcs.all(|other| other == home)
        {
            grounds[home].rows.push(index);
            grounds[home].size += row.arcs().len();
        }
    }
    grounds.sort_by_key(|ground| std::cmp::Reverse(ground.size));
    grounds
}

impl<'a> Taken<'a> {
    fn new(digraph: &'a Digraph, chains: Option<&'a Chains>) -> Self {
        let (count, mut tails) = (digraph.costs.len(), vec![0; digraph.alive.len()]);
        for &(tail, arc) in digraph.vertices().flat_map(|head| digraph.links(head)) {
            tails[arc as usize] = tail;
        }
        // A chain is taken whole, with the edges that the digraph has forgotten.
        if let Some(chains) = chains {
            for chain in 0..chains.count() as Chain {
                let steps = chains.arcs_of(chain).iter().zip(chains.vertices_of(chain));
                steps.for_each(|(&arc, &tail)| tails[arc as usize] = tail);
            }
        }
        Self {
            digraph,
            chains,
            tails,
            has: vec![false; count],
            edges: vec![],
            sets: DisjointSets::new(count),
        }
    }

    fn ends(&self, edge: u32) -> [Vertex; 2] {
        [0, 1].map(|end| self.tails[2 * edge as usize + end])
    }

    /// Puts the edges of these arcs in one place, with their chains.
    fn join(&mut self, arcs: impl IntoIterator<Item = Arc>) {
        let mut first = None;
        for arc in arcs.into_iter().filter(|&arc| !self.digraph.is_stand_in(arc)) {
            if !self.has[arc as usize / 2] {
                let chain = self.chains.and_then(|chains| Some(chains.arcs_of(chains.chain_of(arc)?)));
                for &other in chain.unwrap_or(&[arc]) {
                    self.has[other as usize / 2] = true;
                    self.edges.push(other / 2);
                    self.sets.join([arc / 2, other / 2]);
                }
                if let Some(street) = self.street_beside(arc).filter(|_| chain.is_none()) {
                    self.join([arc, street]);
                }
            }
            self.sets.join([*first.get_or_insert(arc / 2), arc / 2]);
        }
    }

    /// An arc of the chain within which this arc's edge ends, if it does.
    fn street_beside(&self, arc: Arc) -> Option<Arc> {
        let chains = self.chains?;
        let within = self
            .ends(arc / 2)
            .into_iter()
            .filter(|&end| chains.junction(end).is_none() && !self.digraph.is_leaf(end));
        within
            .flat_map(|end| self.digraph.links(end))
            .map(|link| link.1)
            .find(|&arc| chains.chain_of(arc).is_some())
    }

    fn widen(&mut self, hops: u32) {
        let (digraph, chains) = (self.digraph, self.chains);
        let (mut is_seen, mut scanned) = (vec![false; digraph.vertex_count()], 0);
        is_seen[digraph.root as usize] = true;
        // A site with a reach lies along many streets, and most never need a row.
        let leads_on =
            |vertex| chains.is_none_or(|chains| !chains.are_long() || chains.junction(vertex).is_some());
        for _ in 0..hops {
            for index in std::mem::replace(&mut scanned, self.edges.len())..scanned {
                for end in self.ends(self.edges[index]) {
                    if leads_on(end) && !std::mem::replace(&mut is_seen[end as usize], true) {
                        self.join(digraph.links(end).iter().map(|link| link.1));
                    }
                }
            }
        }
    }

    /// Takes the free edges of each leaf that lacks no other, so that it can be a sink of its place.
    fn add_leaves(&mut self) {
        let digraph = self.digraph;
        let mut edge_at = vec![None; digraph.vertex_count()];
        for &edge in &self.edges {
            self.ends(edge).into_iter().for_each(|end| edge_at[end as usize] = Some(edge));
        }
        for &leaf in digraph.sinks.iter().filter(|&&sink| digraph.is_leaf(sink)) {
            let beside = |&(tail, arc): &(Vertex, Arc)| match self.has[arc as usize / 2] {
                true if digraph.costs[arc as usize / 2] > 0 => Some(arc / 2),
                _ => edge_at[tail as usize].filter(|_| digraph.costs[arc as usize / 2] == 0),
            };
            let mut homes =
                digraph.links(leaf).iter().map(|link| beside(link).map(|edge| self.sets.find(edge)));
            if let Some(Some(home)) = homes.next()
                && homes.all(|other| other == Some(home))
            {
                self.join(digraph.links(leaf).iter().map(|link| link.1).chain([2 * home]));
            }
        }
    }
}
