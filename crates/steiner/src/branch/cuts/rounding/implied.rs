//! The sites of a window that every tree serves on its way to another terminal.
//!
//! A whole city has a way round nearly every rim. A window has only the streets that the LP uses, so most of its sites
//! can go, and their rim points with them.

use crate::graph::{Edge, Graph, Vertex};
use crate::tuning::IMPLIED_MOST_SITES;
use std::collections::VecDeque;

const WORDS: usize = 8;

/// A bit for each of the sites that are tested together.
type Sites = [u64; WORDS];

/// Those sites are left with no edge. The other edges keep their order. The `root` is a terminal, and no site.
pub(super) fn without_implied_sites(graph: &Graph, root: Vertex) -> Graph {
    let mut is_implied = vec![false; graph.vertex_count()];
    for sites in Vec::from_iter(graph.leaves().take(IMPLIED_MOST_SITES)).chunks(64 * WORDS) {
        let avoidable = avoidable(graph, root, sites);
        for &other in graph.terminals() {
            // Of two that imply each other, one must stay.
            if is_implied[other as usize] {
                continue;
            }
            for (sites, avoidable) in sites.chunks(64).zip(avoidable[other as usize]) {
                let bits = std::iter::successors(Some(!avoidable), |bits| Some(bits & bits.wrapping_sub(1)));
                for &site in bits.map_while(|bits| sites.get(bits.trailing_zeros() as usize)) {
                    is_implied[site as usize] |= site != other;
                }
            }
        }
    }
    let stays = |vertex: &Vertex| !is_implied[*vertex as usize];
    let edges = graph.edges().iter().copied().filter(|edge: &Edge| edge.ends.iter().all(stays));
    Graph::new(
        graph.vertex_count(),
        edges.collect(),
        graph.terminals().iter().copied().filter(stays).collect(),
    )
    .with_roles(graph.roles().filter(|role| stays(&role.0)))
}

/// For each vertex, the `sites` that some way to it from the root does not serve at their least cost.
fn avoidable(graph: &Graph, root: Vertex, sites: &[Vertex]) -> Vec<Sites> {
    let [mut served, mut avoidable] = [(); 2].map(|()| vec![[0u64; WORDS]; graph.vertex_count()]);
    for (bit, &site) in sites.iter().enumerate() {
        let toll = graph.toll(site);
        for link in graph.neighbours(site).iter().filter(|link| link.cost == toll) {
            served[link.vertex as usize][bit / 64] |= 1 << (bit % 64);
        }
    }
    avoidable[root as usize] = served[root as usize].map(|bits| !bits);
    let (mut queue, mut waits) = (VecDeque::from([root]), vec![false; graph.vertex_count()]);
    let is_fork = Vec::from_iter((0..graph.vertex_count() as Vertex).map(|vertex| {
        graph.neighbours(vertex).iter().filter(|link| !graph.is_leaf(link.vertex)).count() > 2
    }));
    while let Some(tail) = queue.pop_front() {
        waits[tail as usize] = false;
        for head in graph.neighbours(tail).iter().map(|link| link.vertex) {
            let (from, at) = (avoidable[tail as usize], head as usize);
            let more: Sites =
                std::array::from_fn(|word| from[word] & !served[at][word] & !avoidable[at][word]);
            if more.iter().fold(0, |any, bits| any | bits) == 0 {
                continue;
            }
            avoidable[at].iter_mut().zip(more).for_each(|(known, more)| *known |= more);
            if graph.is_leaf(head) || std::mem::replace(&mut waits[at], true) {
                continue;
            }
            // A street is followed to its end at once, so that the ways into a fork arrive at about the same time.
            if is_fork[at] { queue.push_back(head) } else { queue.push_front(head) }
        }
    }
    avoidable
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::graph::Role;
    use crate::heuristic::Tree;
    use rand::{Rng, SeedableRng};

    const CORNERS: Vertex = 9;

    /// Beyond the sites' tolls.
    fn optimum(graph: &Graph) -> (u64, Vec<bool>) {
        let tree = |set: u32| {
            let has = |at: Vertex| graph.is_terminal(at) || at < CORNERS && set >> at & 1 == 1;
            Tree::spanning(graph, &Vec::from_iter((0..graph.vertex_count() as Vertex).map(has)))
        };
        let best = (0..1 << CORNERS).filter_map(tree).min_by_key(|tree| tree.cost).unwrap();
        (best.cost - graph.leaves().map(|site| graph.toll(site)).sum::<u64>(), best.vertices(graph))
    }

    #[test]
    fn many_sites_go_and_the_optimum_stays() {
        let mut gone = 0;
        for seed in 0..100 {
            let random = &mut rand_pcg::Pcg64Mcg::seed_from_u64(seed);
            let mut ends =
                Vec::from_iter((1..CORNERS).chain([7, 8]).map(|at| [random.random_range(0..at), at]));
            let sites = CORNERS..CORNERS + 6;
            ends.extend(
                sites.clone().flat_map(|site| [site; 2]).map(|site| [random.random_range(0..CORNERS), site]),
            );
            ends.sort_unstable();
            ends.dedup();
            let edge = |ends: [Vertex; 2]| match ends[1] < CORNERS {
                true => Edge { ends, cost: random.random_range(1..9) },
                false => Edge { ends, cost: 1000 + 9 * random.random_range(0..=seed % 2) },
            };
            let (edges, terminals) =
                (ends.into_iter().map(edge).collect(), sites.clone().chain([0]).collect());
            let whole = Graph::new(sites.end as usize, edges, terminals)
                .with_roles(sites.map(|site| (site, Role::Group)));
            let thinned = without_implied_sites(&whole, 0);
            let (cost, inside) = optimum(&thinned);
            assert_eq!(cost, optimum(&whole).0, "seed {seed}");
            let is_held = |at: Vertex| at == 0 || inside[at as usize];
            assert!(
                whole.leaves().all(|site| whole.neighbours(site).iter().any(|link| is_held(link.vertex)))
            );
            gone += whole.terminals().len() - thinned.terminals().len();
        }
        assert!(gone > 150, "{gone}");
    }
}
