//! Small, compact and fixed sets of vertices. The planner keeps a bound for each, and only the rows between them.

use crate::network::{Link, NONE, Network, Vertex};
use rayon::prelude::*;

pub struct Cells {
    /// For each vertex. A root has none.
    pub of: Vec<u32>,
    /// For each cell: the vertex that it grew from, and how many links it has.
    pub seeds: Vec<Vertex>,
    pub links: Vec<usize>,
    /// The pairs that touch, each with the links between them.
    pub borders: Vec<([u32; 2], usize)>,
}

impl Cells {
    /// Of about `size` links each, within the trees of shortest routes.
    pub fn new(network: &Network, size: usize) -> Self {
        let mut of = vec![NONE; network.points.len()];
        let (mut rest, mut trees, mut seeds) = (&mut of[network.roots as usize..], Vec::new(), Vec::new());
        let mut first = network.roots;
        for tree in network.points[first as usize..].chunk_by(|a, b| a.nearest_root == b.nearest_root) {
            let (end, before) = (first + tree.len() as Vertex, seeds.len());
            let links = network.absence(first) as usize..network.ways_in(end - 1).end as usize;
            let count = links.len().div_ceil(size);
            let middle =
                |part: usize| network.links[links.start + (2 * part + 1) * links.len() / (2 * count)].head;
            seeds.extend((0..count).map(middle));
            seeds.dedup();
            trees.push((first, before..seeds.len(), rest.split_off_mut(..tree.len()).unwrap_or_default()));
            first = end;
        }
        trees.into_par_iter().for_each(|(first, cells, of)| {
            grow(network, first, cells.map(|cell| (seeds[cell], cell as u32)).collect(), of);
        });
        let mut links = vec![0; seeds.len()];
        network.vertices().for_each(|own| links[of[own as usize] as usize] += 1 + network.ways_in(own).len());
        let crossing = |link: &Link| {
            let [tail, head] = [*of.get(link.tail as usize)?, of[link.head as usize]];
            (tail != head && tail != NONE).then_some([tail.min(head), tail.max(head)])
        };
        let mut pairs: Vec<_> = network.links.par_iter().filter_map(crossing).collect();
        pairs.par_sort_unstable();
        let borders = pairs.chunk_by(|a, b| a == b).map(|own| (own[0], own.len())).collect();
        Self { of, seeds, links, borders }
    }
}

/// Gives each vertex of a tree, which begins at `first`, the cell whose seed is the fewest links away.
fn grow(network: &Network, first: Vertex, mut reached: Vec<(Vertex, u32)>, of: &mut [u32]) {
    reached.iter().for_each(|&(seed, cell)| of[(seed - first) as usize] = cell);
    for index in 0.. {
        let Some(&(vertex, cell)) = reached.get(index) else { break };
        let heads = network.ways_out(vertex).iter().map(|&link| network.link(link).head);
        for next in heads.chain(network.ways_in(vertex).map(|link| network.link(link).tail)) {
            if let Some(own) = of.get_mut(next.wrapping_sub(first) as usize).filter(|own| **own == NONE) {
                *own = cell;
                reached.push((next, cell));
            }
        }
    }
    // These are joined to the rest only through the root.
    of.iter_mut().filter(|own| **own == NONE).for_each(|own| *own = reached[0].1);
}
