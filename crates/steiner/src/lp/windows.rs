//! The streets on which the values and a tree differ, in windows that can be solved one by one.
//!
//! A *street* is a chain and its reverse. It is always taken whole, since a tip may have to go further than any value.

use super::chains::Chains;
use super::digraph::{Arc, Digraph};
use super::rims::Chain;
use crate::graph::{EdgeId, Vertex};
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_pcg::Pcg64Mcg;

type Street = u32;

/// No two have the same `own` edge, and none has an edge of a leaf.
pub(crate) struct Window {
    pub own: Vec<EdgeId>,
    /// Around those. The tree may gain these, but loses none.
    pub margin: Vec<EdgeId>,
}

impl Window {
    pub fn join(mut self, other: Self) -> Self {
        self.own.extend(other.own);
        self.margin.extend(other.margin);
        self
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Extent {
    /// The least difference that counts.
    pub tolerance: f64,
    pub most_streets: usize,
}

pub(super) struct Survey<'a> {
    pub digraph: &'a Digraph,
    pub chains: &'a Chains,
    pub values: &'a [f64],
    /// For each arc, whether the tree has it.
    pub tree: &'a [bool],
}

impl Survey<'_> {
    pub fn windows(&self, extent: Extent, seed: u64) -> Vec<Window> {
        let Self { digraph, chains, values, tree } = *self;
        let count = chains.count() / 2;
        let off = |arc: Arc| values[arc as usize] - f64::from(tree[arc as usize]);
        let any = |difference: &dyn Fn(Arc) -> f64| {
            let differs =
                |street| self.arcs(street).iter().any(|&arc| difference(arc).abs() > extent.tolerance);
            Vec::from_iter((0..count as Street).map(differs))
        };
        // A loop's gap can move only if one window has both places, and the tree turns round between them.
        let (is_disputed, is_turned) = (any(&|arc| off(arc) + off(arc ^ 1)), any(&off));
        let mut is_served = vec![false; digraph.vertex_count()];
        for chain in (0..chains.count() as Chain).filter(|&chain| !is_disputed[chain as usize / 2]) {
            let laid = chains.arcs_of(chain).iter().take_while(|&&arc| tree[arc as usize]).count();
            let points = chains.vertices_of(chain).iter().skip(1).take(laid);
            points.flat_map(|&point| self.sites(point)).for_each(|site| is_served[site as usize] = true);
        }
        let mut seeds = Vec::from_iter((0..count as Street).filter(|&street| is_disputed[street as usize]));
        seeds.shuffle(&mut Pcg64Mcg::seed_from_u64(seed));
        let (mut is_taken, mut seen_by) = (vec![false; count], vec![Street::MAX; count]);
        let (mut asked_by, mut windows) = (vec![Street::MAX; digraph.vertex_count()], vec![]);
        for seed in seeds {
            if std::mem::replace(&mut is_taken[seed as usize], true) {
                continue;
            }
            let (mut streets, mut beside, mut scanned, mut size) = (vec![seed], vec![], 0, 1);
            seen_by[seed as usize] = seed;
            while let Some(&street) = streets.get(scanned) {
                scanned += 1;
                let points =
                    chains.vertices_of(2 * street).iter().skip(1).filter(|_| is_disputed[street as usize]);
                let sites = points.flat_map(|&point| self.sites(point)).filter(|&site| {
                    !is_served[site as usize] && std::mem::replace(&mut asked_by[site as usize], seed) != seed
                });
                let rivals =
                    sites.flat_map(|site| chains.inlets_of_leaf(site)).filter_map(|inlet| inlet.chain);
                for next in self.neighbours(street).chain(rivals.map(|chain| chain / 2)) {
                    let at = next as usize;
                    if std::mem::replace(&mut seen_by[at], seed) == seed {
                        continue;
                    } else if (is_disputed[at] || is_turned[at])
                        && !is_taken[at]
                        && size < extent.most_streets
                    {
                        (is_taken[at], size) = (true, size + usize::from(is_disputed[at]));
                        streets.push(next);
                    } else if is_disputed[street as usize] {
                        beside.push(next);
                    }
                }
            }
            beside.retain(|&street| self.idle_value(street) > extent.tolerance / 2.0);
            streets.retain(|&street| is_disputed[street as usize]);
            windows.push(Window { own: self.edges(&streets), margin: self.edges(&beside) });
        }
        windows
    }

    fn arcs(&self, street: Street) -> &[Arc] {
        self.chains.arcs_of(2 * street)
    }

    /// How much of a tree enters a street, unless the best one has all of it.
    fn idle_value(&self, street: Street) -> f64 {
        let ways = [2 * street, 2 * street + 1];
        let is_laid = ways.iter().any(|&chain| self.tree[self.chains.last(chain) as usize]);
        if is_laid {
            -1.0
        } else {
            ways.iter().map(|&it| self.values[self.chains.arcs_of(it)[0] as usize]).sum()
        }
    }

    fn edges(&self, streets: &[Street]) -> Vec<EdgeId> {
        let is_left =
            |edge: usize| self.digraph.edge_alive(edge) || self.tree[2 * edge] || self.tree[2 * edge + 1];
        let edges = streets.iter().flat_map(|&street| self.arcs(street)).map(|arc| arc / 2);
        edges.filter(|&edge| is_left(edge as usize)).collect()
    }

    fn sites(&self, point: Vertex) -> impl Iterator<Item = Vertex> {
        self.digraph.links(point).iter().map(|link| link.0).filter(|&next| self.digraph.is_leaf(next))
    }

    fn neighbours(&self, street: Street) -> impl Iterator<Item = Street> {
        let ends = [2 * street, 2 * street + 1].map(|chain| self.chains.tail(chain));
        ends.into_iter().flat_map(|end| self.chains.junctions.links(end)).map(|link| link.1 / 2)
    }
}
