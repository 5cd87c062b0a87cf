//! The best of two trees, place by place: each vertex keeps its parent in the one, or takes that in the other.
//!
//! A vertex needs its parent, and no two may be each other's. Those are implications, so a minimum cut makes all the choices
//! at once (a fusion move, as in Lempitsky and others 2010). Longer loops are forbidden as they turn up.

use super::Tree;
use super::closure::Closure;
use crate::effort::Effort;
use crate::graph::{EdgeId, Graph, Vertex};
use crate::tuning::{FUSION_MOST_WORK_PER_EDGE, FUSION_WORK_PER_EDGE};

const NONE: u32 = u32::MAX;

/// A tree as seen from a root.
struct Rooted {
    /// For each vertex, its edge towards the root and the vertex beyond that. The root is its own parent.
    parents: Vec<(EdgeId, Vertex)>,
    /// Parents come before their children.
    order: Vec<Vertex>,
}

impl Rooted {
    fn new(graph: &Graph, tree: &Tree, root: Vertex) -> Self {
        // A leaf's only edge is the exclusive or of all its edges.
        let (mut degrees, mut parents) =
            (vec![0u32; graph.vertex_count()], vec![(0, 0); graph.vertex_count()]);
        for &edge in &tree.edges {
            let [a, b] = graph.edges()[edge as usize].ends;
            for (end, other) in [(a as usize, b), (b as usize, a)] {
                degrees[end] += 1;
                parents[end] = (parents[end].0 ^ edge, parents[end].1 ^ other);
            }
        }
        parents.iter_mut().zip(&degrees).filter(|it| *it.1 == 0).for_each(|it| *it.0 = (NONE, NONE));
        let mut order = Vec::with_capacity(tree.edges.len());
        for mut leaf in 0..degrees.len() as Vertex {
            while degrees[leaf as usize] == 1 && leaf != root {
                let (edge, parent) = parents[leaf as usize];
                let above = &mut parents[parent as usize];
                *above = (above.0 ^ edge, above.1 ^ leaf);
                degrees[parent as usize] -= 1;
                degrees[leaf as usize] = 0;
                order.push(std::mem::replace(&mut leaf, parent));
            }
        }
        parents[root as usize] = (NONE, root);
        order.reverse();
        Self { parents, order }
    }

    fn has(&self, vertex: Vertex) -> bool {
        self.parents[vertex as usize].1 != NONE
    }

    /// For each choice, the next one on its way to the root. The `numbers` are those of the vertices that are choices.
    fn next_choices(&self, choices: &[Vertex], numbers: &[u32]) -> Vec<u32> {
        let mut above = vec![NONE; numbers.len()];
        for &vertex in &self.order {
            let parent = self.parents[vertex as usize].1 as usize;
            above[vertex as usize] = if numbers[parent] == NONE { above[parent] } else { numbers[parent] };
        }
        choices.iter().map(|&vertex| above[vertex as usize]).collect()
    }
}

/// It is no dearer than either.
pub(crate) fn fuse(graph: &Graph, trees: [Tree; 2], effort: &mut Effort) -> Tree {
    let edges = graph.edges().len() as u64;
    effort.spend(FUSION_WORK_PER_EDGE * edges);
    let [first, second] = trees;
    let [best, other] = if second.cost < first.cost { [second, first] } else { [first, second] };
    let inside =
        effort.within(FUSION_MOST_WORK_PER_EDGE * edges, |effort| vertices(graph, [&best, &other], effort));
    inside
        .and_then(|inside| Tree::spanning(graph, &inside))
        .filter(|fused| fused.cost < best.cost)
        .unwrap_or(best)
}

/// `None` if the first tree is best everywhere.
fn vertices(graph: &Graph, trees: [&Tree; 2], effort: &mut Effort) -> Option<Vec<bool>> {
    let root = *graph.terminals().iter().min_by_key(|&&terminal| graph.is_leaf(terminal))?;
    let [old, new] = trees.map(|tree| Rooted::new(graph, tree, root));
    let all = || 0..graph.vertex_count() as Vertex;
    let choices = Vec::from_iter(all().filter(|&at| old.parents[at as usize] != new.parents[at as usize]));
    let mut numbers = vec![NONE; graph.vertex_count()];
    (0..).zip(&choices).for_each(|(number, &vertex)| numbers[vertex as usize] = number);
    let cost = |tree: &Rooted, vertex: Vertex| {
        graph.edges().get(tree.parents[vertex as usize].0 as usize).map_or(0, |edge| i128::from(edge.cost))
    };
    let mut closure = Closure::new(choices.iter().map(|&at| cost(&old, at) - cost(&new, at)).collect());
    let nexts = [&old, &new].map(|tree| tree.next_choices(&choices, &numbers));
    for (choice, &vertex) in (0..).zip(&choices) {
        let [before, after] = [&old, &new].map(|tree| tree.parents[vertex as usize].1);
        let above = nexts[0][choice as usize];
        if before != NONE && !new.has(before) || nexts[1].get(above as usize) == Some(&choice) {
            closure.need(above, choice);
        }
        if after != NONE && !old.has(after) {
            closure.need(choice, numbers[after as usize]);
        }
    }
    let is_taken = loop {
        let is_taken = closure.best(effort)?;
        effort.spend(10 * choices.len() as u64);
        let loops = loops(&nexts, &is_taken);
        if loops.is_empty() {
            break is_taken;
        }
        loops.into_iter().for_each(|[taken, left]| closure.need(taken, left));
    };
    let has = |vertex: Vertex| match is_taken.get(numbers[vertex as usize] as usize) {
        Some(true) => new.has(vertex),
        _ => old.has(vertex),
    };
    is_taken.contains(&true).then(|| all().map(has).collect())
}

/// Of each loop, a choice that is taken and the one before it, which is not. Neither tree has a loop by itself.
fn loops(nexts: &[Vec<u32>; 2], is_taken: &[bool]) -> Vec<[u32; 2]> {
    let next = |choice: u32| nexts[usize::from(is_taken[choice as usize])][choice as usize];
    let (mut seen_from, mut found) = (vec![NONE; is_taken.len()], vec![]);
    for start in 0..is_taken.len() as u32 {
        let mut at = start;
        while let Some(seen) = seen_from.get_mut(at as usize).filter(|seen| **seen == NONE) {
            (*seen, at) = (start, next(at));
        }
        if seen_from.get(at as usize) == Some(&start) {
            while is_taken[at as usize] || !is_taken[next(at) as usize] {
                at = next(at);
            }
            found.push([next(at), at]);
        }
    }
    found
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::graph::Edge;
    use crate::heuristic::shortest_paths;
    use rand::{Rng, SeedableRng};

    /// Two rough trees of a grid have loops of every length between them.
    #[test]
    fn the_chosen_vertices_hold_a_tree_that_beats_both() {
        for seed in 0..100 {
            let (random, side) = (&mut rand_pcg::Pcg64Mcg::seed_from_u64(seed), 30);
            let steps = (0..side * side).flat_map(|from| [[from, from + 1], [from, from + side]]);
            let streets = steps.filter(|&[a, b]| b < side * side && (a % side == b % side || b % side > 0));
            let edges = streets.map(|ends| Edge { ends, cost: random.random_range(10..99) }).collect();
            let terminals = (0..side * side).filter(|_| random.random_bool(0.2)).collect();
            let graph = Graph::new((side * side) as usize, edges, terminals);
            let rough = |turn: u64| {
                let length = |_, next: &crate::graph::Neighbour| {
                    next.cost + search::mix(turn << 32 | u64::from(next.edge)) % 40
                };
                shortest_paths::construct(&graph, graph.terminals()[0], length).unwrap()
            };
            let (trees, effort) = ([1, 2].map(rough), &mut Effort::new(u64::MAX, &|| false));
            let inside = vertices(&graph, trees.each_ref(), effort).unwrap();
            let fused = Tree::spanning(&graph, &inside).expect("no loop is cut off");
            assert!(trees.iter().all(|tree| fused.cost < tree.cost), "seed {seed}");
            assert!(vertices(&graph, [&fused, &fused], effort).is_none());
        }
    }
}
