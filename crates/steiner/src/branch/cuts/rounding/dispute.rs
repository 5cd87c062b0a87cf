//! What is left to decide between the LP's values and the best tree, as a small graph of its own.
//!
//! It has the edges of both, and all that lie near a vertex on which they differ. What they agree on is contracted.

use crate::bitmap;
use crate::disjoint_sets::DisjointSets;
use crate::graph::{Edge, EdgeId, Graph, Neighbour, Role, Vertex};
use crate::heuristic::Tree;
use crate::lp::CutLp;
use crate::tuning::SUPPORT_LEAST_VALUE;

const NOWHERE: Vertex = Vertex::MAX;

pub(super) struct Dispute {
    pub graph: Graph,
    /// Which of its vertices the best tree has.
    pub in_tree: Vec<bool>,
    /// For each of its edges, that of the whole graph.
    pub origins: Vec<EdgeId>,
    /// For each vertex of the whole graph, whether it is taken for granted, and its number here.
    is_agreed: Vec<bool>,
    numbers: Vec<Vertex>,
}

impl Dispute {
    /// Within `radius` edges of a difference, nothing is taken for granted.
    pub fn new(whole: &Graph, relaxation: &CutLp, best: &Tree, radius: u32) -> Self {
        let (inside, values) = (best.vertices(whole), &relaxation.values);
        let used = |edge: usize| values[2 * edge] + values[2 * edge + 1];
        let mut kept = Vec::from_iter((0..whole.edges().len()).map(|edge| used(edge) > SUPPORT_LEAST_VALUE));
        best.edges.iter().for_each(|&edge| kept[edge as usize] = true);
        let is_free = free_vertices(whole, relaxation, &inside, radius, &mut kept);
        let is_agreed =
            |vertex| whole.is_terminal(vertex) || inside[vertex as usize] && !is_free[vertex as usize];
        let is_agreed = Vec::from_iter(relaxation.digraph.vertices().map(is_agreed));

        let (mut sets, mut degrees) = (DisjointSets::new(inside.len()), vec![0u32; inside.len()]);
        let tree = || best.edges.iter().map(|&edge| (edge as usize, whole.edges()[edge as usize]));
        tree().flat_map(|(_, edge)| edge.ends).for_each(|end| degrees[end as usize] += 1);
        let is_firm = |end: Vertex| is_agreed[end as usize] && !is_free[end as usize];
        let sure = tree()
            .filter(|&(id, edge)| used(id) > 1.0 - SUPPORT_LEAST_VALUE && edge.ends.into_iter().all(is_firm));
        for (_, Edge { ends, cost }) in sure {
            let is_served = |&site: &Vertex| {
                let is_no_rival = |link: &Neighbour| link.cost >= cost || !is_free[link.vertex as usize];
                whole.is_leaf(site)
                    && degrees[site as usize] == 1
                    && whole.neighbours(site).iter().all(is_no_rival)
            };
            if let Some(site) = ends.into_iter().find(is_served) {
                whole.neighbours(site).iter().for_each(|link| kept[link.edge as usize] = false);
            } else if ends.iter().all(|&end| whole.role(end) <= Role::Terminal) {
                sets.join(ends);
            }
        }

        let (mut numbers, mut vertices, mut edges) = (vec![NOWHERE; inside.len()], vec![], vec![]);
        for (origin, edge) in (0..).zip(whole.edges()).filter(|pair| kept[pair.0 as usize]) {
            let mut number = |end: Vertex| {
                if numbers[end as usize] == NOWHERE {
                    numbers[end as usize] = vertices.len() as Vertex;
                    vertices.push(end);
                }
                numbers[end as usize]
            };
            let ends = edge.ends.map(|end| sets.find(end));
            if ends[0] != ends[1] {
                let [a, b] = ends.map(&mut number);
                edges.push((Edge { ends: [a.min(b), a.max(b)], cost: edge.cost }, origin as EdgeId));
            }
        }
        edges.sort_unstable_by_key(|(edge, _)| (edge.ends, edge.cost));
        edges.dedup_by_key(|(edge, _)| edge.ends);
        let (edges, origins) = edges.into_iter().unzip();
        let terminals = || (0..).zip(&vertices).filter(|&(_, &vertex)| is_agreed[vertex as usize]);
        let graph = Graph::new(vertices.len(), edges, terminals().map(|pair| pair.0).collect())
            .with_roles(terminals().map(|(number, &vertex)| (number, whole.role(vertex))));
        Self {
            graph,
            origins,
            in_tree: vertices.iter().map(|&vertex| inside[vertex as usize]).collect(),
            is_agreed,
            numbers,
        }
    }

    /// The tree of the whole graph that goes with these edges of the dispute.
    pub fn settle(&self, whole: &Graph, edges: &[EdgeId]) -> Option<Tree> {
        let reached = bitmap::reached(&self.graph, edges);
        let is_inside = |(&is_agreed, &number): (&bool, &Vertex)| {
            is_agreed || reached.get(number as usize) == Some(&true)
        };
        Tree::spanning(whole, &Vec::from_iter(self.is_agreed.iter().zip(&self.numbers).map(is_inside)))
    }
}

/// Those within `radius` edges of one on which the LP and the tree differ. The edges on the way are `kept`.
fn free_vertices(
    whole: &Graph,
    relaxation: &CutLp,
    inside: &[bool],
    radius: u32,
    kept: &mut [bool],
) -> Vec<bool> {
    let digraph = &relaxation.digraph;
    let is_disputed = |vertex: Vertex| {
        !whole.is_terminal(vertex)
            && (relaxation.inflow(vertex) - f64::from(inside[vertex as usize])).abs() > SUPPORT_LEAST_VALUE
    };
    let mut is_free = Vec::from_iter(digraph.vertices().map(is_disputed));
    let mut frontier = Vec::from_iter(digraph.vertices().filter(|&vertex| is_free[vertex as usize]));
    for _ in 0..radius {
        for vertex in std::mem::take(&mut frontier) {
            for &(next, arc) in digraph.links(vertex) {
                kept[arc as usize / 2] = true;
                if !digraph.is_leaf(next) && !std::mem::replace(&mut is_free[next as usize], true) {
                    frontier.push(next);
                }
            }
        }
    }
    is_free
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::effort::Effort;
    use crate::lp::digraph::Digraph;
    use rand::{Rng, SeedableRng};

    /// A path from the root, with a site that either of two corners serves along each edge, and a detour that pays.
    #[test]
    fn only_the_place_in_dispute_is_left_and_its_optimum_mends_the_tree() {
        let (random, corners) = (&mut rand_pcg::Pcg64Mcg::seed_from_u64(0), 200);
        let edge = |a, b, cost| Edge { ends: [a, b], cost };
        let mut edges = Vec::from_iter((1..corners).map(|at| edge(at - 1, at, random.random_range(50..99))));
        let (detour, sites) = (corners, corners + 1..corners + 50);
        for (site, at) in sites.clone().zip((4..).step_by(4)) {
            edges.extend([edge(at, site, 1 << 20), edge(at + 1, site, (1 << 20) + 7)]);
        }
        edges.extend([edge(102, detour, 10), edge(detour, 103, 10)]);
        let terminals = sites.clone().chain([0, corners - 1]).collect();
        let whole = Graph::new(sites.end as usize, edges, terminals)
            .with_roles(sites.map(|site| (site, Role::Group)));
        let effort = &mut Effort::new(u64::MAX, &|| false).on_threads(1);
        let mut relaxation = CutLp::new(Digraph::new(&whole, 0).with_leaves(&whole), true, effort);
        (0..20).for_each(|_| relaxation.improve(effort));
        let mut inside = vec![true; whole.vertex_count()];
        let optimum = Tree::spanning(&whole, &inside).unwrap();
        inside[detour as usize] = false;
        let dispute = Dispute::new(&whole, &relaxation, &Tree::spanning(&whole, &inside).unwrap(), 0);
        assert_eq!((dispute.graph.edges().len(), dispute.graph.terminals().len()), (3, 2));
        assert_eq!(dispute.settle(&whole, &[0, 1, 2]).unwrap().cost, optimum.cost);
    }
}
