//! Cuts off the branches that do not pay, and then the optional sites that an exchange has no room for.

use crate::forest::Forest;
use crate::map::{MUST, Map};
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use steiner::graph::EdgeId;

const BISECTIONS: u32 = 30;

/// One exchange's vertices, each after its parent.
pub struct Tree(Vec<Node>);

#[derive(Clone, Copy)]
struct Node {
    parent: usize,
    edge: EdgeId,
    cost: f64,
    /// Infinite if it must be served.
    prize: f64,
    premises: u64,
}

pub fn trimmed(map: &Map, forest: &Forest) -> Forest {
    let mut places = vec![0; map.points.len()];
    let edges =
        (0..forest.trees.len()).flat_map(|own| Tree::new(map, forest, own, &mut places).fitted(map, own).0);
    Forest::of_edges(map, edges)
}

impl Tree {
    /// `places` has room for each vertex of the map.
    pub fn new(map: &Map, forest: &Forest, exchange: usize, places: &mut [u32]) -> Self {
        let node = |(place, &vertex): (usize, &u32)| {
            places[vertex as usize] = place as u32;
            let (point, edge) = (map.point(vertex), forest.entries[vertex as usize]);
            let (parent, cost) = match place {
                0 => (0, 0.0),
                _ => (places[forest.parent(map, vertex) as usize] as usize, map.cost(edge) as f64),
            };
            let prize = if point.prize == MUST { f64::INFINITY } else { point.prize as f64 };
            Node { parent, edge, cost, prize, premises: point.premises.into() }
        };
        Self(forest.trees[exchange].iter().enumerate().map(node).collect())
    }

    /// The edges that are kept, and the price of a premise at which about those pay. The sites that must be served may be too many.
    pub fn fitted(&self, map: &Map, exchange: usize) -> (Vec<EdgeId>, f64) {
        let fits = |kept: &[bool]| map.exchanges[exchange].overload(self.load(kept)) == 0;
        let (mut kept, mut low) = (self.paying(0.0), 0.0);
        let mut high = self.0.iter().map(|own| own.prize).filter(|own| own.is_finite()).sum::<f64>();
        if !fits(&kept) && high > 0.0 {
            for _ in 0..BISECTIONS {
                let middle = (f64::max(low, 1e-3) * high).sqrt();
                *(if fits(&self.paying(middle)) { &mut high } else { &mut low }) = middle;
            }
            let peeled = self.peeled(self.paying(low), |load| map.exchanges[exchange].overload(load) == 0);
            let rank = |own: &Vec<bool>| (!fits(own), self.net_cost(own));
            let priced = self.paying(high);
            kept = if rank(&peeled) < rank(&priced) { peeled } else { priced };
        }
        (self.those(&kept).skip(1).map(|own| own.edge).collect(), low)
    }

    fn those(&self, kept: &[bool]) -> impl Iterator<Item = &Node> {
        self.0.iter().zip(kept).filter(|own| *own.1).map(|own| own.0)
    }

    fn load(&self, kept: &[bool]) -> u64 {
        self.those(kept).map(|own| own.premises).sum()
    }

    fn net_cost(&self, kept: &[bool]) -> f64 {
        self.those(kept).map(|own| own.cost - if own.prize.is_finite() { own.prize } else { 0.0 }).sum()
    }

    /// The best subtree if each premise costs so much more.
    fn paying(&self, price: f64) -> Vec<bool> {
        let mut gains =
            Vec::from_iter(self.0.iter().map(|own| own.prize - own.cost - price * own.premises as f64));
        (1..gains.len()).rev().for_each(|own| gains[self.0[own].parent] += gains[own].max(0.0));
        let mut kept = vec![true; gains.len()];
        (1..gains.len()).for_each(|own| kept[own] = gains[own] > 0.0 && kept[self.0[own].parent]);
        kept
    }

    /// Takes the leaves that pay least for each premise, until the rest fits.
    fn peeled(&self, mut kept: Vec<bool>, fits: impl Fn(u64) -> bool) -> Vec<bool> {
        let (mut load, mut children) = (self.load(&kept), vec![0u32; kept.len()]);
        self.those(&kept).skip(1).for_each(|own| children[own.parent] += 1);
        let entry = |leaf: usize, children: &[u32]| {
            let (mut node, mut gain) = (leaf, self.0[leaf].prize - self.0[leaf].cost);
            while let above @ 1.. = self.0[node].parent
                && children[above] == 1
                && self.0[above].prize == 0.0
            {
                (node, gain) = (above, gain - self.0[above].cost);
            }
            let is_optional = leaf > 0 && children[leaf] == 0 && gain.is_finite();
            is_optional.then(|| Reverse(((gain / self.0[leaf].premises as f64).max(0.0).to_bits(), leaf)))
        };
        let leaves = (0..kept.len()).filter(|&own| kept[own] && children[own] == 0);
        let mut heap = BinaryHeap::from_iter(leaves.filter_map(|own| entry(own, &children)));
        // What is left of a branch with no prize goes too.
        while let Some(Reverse((_, leaf))) = heap.pop().filter(|own| !fits(load) || own.0.0 == 0) {
            let Node { parent, premises, .. } = self.0[leaf];
            (kept[leaf], load) = (false, load - premises);
            children[parent] -= 1;
            heap.extend((children[parent] == 0).then(|| entry(parent, &children)).flatten());
        }
        kept
    }
}
