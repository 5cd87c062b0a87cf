//! Depth-first branch and bound with dual ascent at every node (after Pajor, Uchoa and Werneck 2018).

use super::Searcher;
use crate::bound::arc;
use crate::bound::dual_ascent::follow_dual;
use crate::bound::dual_ascent::{Dual, noted_dual_ascent};
use crate::bound::reduced_cost::Detours;
use crate::evidence::Notes;
use crate::graph::{Edge, Graph, Neighbour, Vertex};
use crate::heuristic::{self, Tree};
use crate::part::Part;
use crate::settings::Technique;
use crate::tuning::ANCESTOR_STATE_BYTES;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use search::{Code, Context, Cost, Decision, Expansion};
use std::collections::VecDeque;
use std::sync::Arc;

pub struct AscentCursor {
    part: Arc<Part>,
    code: Code,
    /// What is left of the graph at the current node and its nearest ancestors. Vertices keep their numbers, and
    /// those that were branched in are terminals. A node whose parent is forgotten is rebuilt from its code.
    path: VecDeque<Graph>,
    most_kept_edges: usize,
    nodes: u64,
    work: u64,
    notes: Notes,
    random: Pcg64Mcg,
}

impl AscentCursor {
    pub fn new(part: Arc<Part>, notes: Notes) -> Self {
        Self {
            part,
            code: Code::new(),
            path: VecDeque::new(),
            most_kept_edges: ANCESTOR_STATE_BYTES / (size_of::<Edge>() + 2 * size_of::<Neighbour>()),
            nodes: 0,
            work: 0,
            notes,
            random: Pcg64Mcg::seed_from_u64(0),
        }
    }

    /// Bounds `graph` and shrinks it, for as long as it shrinks fast.
    fn examine(&mut self, graph: &mut Graph, context: &mut dyn Context) -> Expansion {
        let part = &*self.part;
        loop {
            let roots = crate::hub::roots(graph);
            let root = roots[self.random.random_range(0..roots.len())];
            let stop = || context.interrupted();
            let Some(mut dual) = noted_dual_ascent(graph, root, &stop, &self.notes) else {
                return Expansion::Closed;
            };
            self.work += dual.work + 4 * heuristic::pass_work(graph);
            if context.interrupted() {
                return Expansion::Interrupted;
            }
            if !part.settings.uses(Technique::DualAscent) {
                dual.bound = 0;
            }
            if dual.bound >= part.closing_bound(context.cutoff()) {
                return Expansion::Closed;
            }
            context.raise_bound(dual.bound.next_multiple_of(part.divisor));
            let Some(tree) = follow_dual(graph, &dual) else { return Expansion::Closed };
            self.work += self.offer(graph, &tree, context);
            let closing = part.closing_bound(context.cutoff());
            if dual.bound >= closing {
                return Expansion::Closed;
            }
            let eliminate = part.settings.uses(Technique::ReducedCosts);
            let smaller = if eliminate { without_dear_edges(graph, &dual, closing) } else { graph.clone() };
            let shrank_fast = smaller.edges().len() * 5 < graph.edges().len() * 4;
            let choice = choose_vertex(graph, &smaller, &dual, &tree);
            *graph = smaller;
            match choice {
                _ if shrank_fast => {}
                Some(vertex) => return Expansion::Split(Decision::new(vertex, true)),
                None => {
                    // Only terminals are left, and then the ascent is exact.
                    if self.notes.are_wanted() {
                        noted_dual_ascent(graph, root, &|| false, &self.notes);
                    }
                    part.offer(&Tree::default().vertices(graph), context);
                    return Expansion::Closed;
                }
            }
        }
    }

    fn kept_edges(&self) -> usize {
        self.path.iter().map(|graph| graph.edges().len()).sum()
    }

    /// Polishes and offers a tree that is nearly good enough, and returns the work.
    fn offer(&self, graph: &Graph, tree: &Tree, context: &mut dyn Context) -> u64 {
        let cutoff = context.cutoff();
        if !self.part.settings.uses(Technique::Heuristics) || tree.cost >= cutoff.saturating_add(cutoff / 64)
        {
            return 0;
        }
        let tree = heuristic::local_search(graph, tree.clone(), &|| context.interrupted());
        if tree.cost < cutoff {
            self.part.offer(&tree.vertices(graph), context);
        }
        heuristic::local_search_work(graph)
    }
}

impl Searcher for AscentCursor {
    fn jump(&mut self, code: &[Decision]) {
        self.code = code.to_vec();
        self.path = [decide(&self.part.graph, code)].into();
        self.random = Pcg64Mcg::seed_from_u64(code.iter().fold(self.nodes, |seed, decision| {
            seed.wrapping_mul(1021).wrapping_add(decision.variable().into())
        }));
    }

    fn expand(&mut self, context: &mut dyn Context, _until: u64) -> Option<Expansion> {
        if self.part.graph.terminals().len() < 2 {
            self.part.offer(&Tree::default().vertices(&self.part.graph), context);
            return Some(Expansion::Closed);
        }
        self.nodes += 1;
        let mut graph = self.path.pop_back().unwrap_or_else(|| decide(&self.part.graph, &self.code));
        let expansion = self.examine(&mut graph, context);
        self.path.push_back(graph);
        Some(expansion)
    }

    fn descend(&mut self, decision: Decision) {
        self.code.push(decision);
        let child = match self.path.back() {
            Some(parent) => decide(parent, &[decision]),
            None => decide(&self.part.graph, &self.code),
        };
        while self.kept_edges() > self.most_kept_edges {
            self.path.pop_front();
        }
        self.path.push_back(child);
    }

    fn ascend(&mut self) {
        self.code.pop();
        self.path.pop_back();
    }

    /// Presolve has ruled out as much by the same bound.
    fn useful_edges(&self) -> Vec<bool> {
        vec![true; self.part.graph.edges().len()]
    }

    fn work(&self) -> u64 {
        self.work
    }
}

/// Makes terminals of the included vertices, and cuts off the excluded ones.
pub(super) fn decide(graph: &Graph, decisions: &[Decision]) -> Graph {
    let mut excluded = vec![false; graph.vertex_count()];
    let mut terminals = graph.terminals().to_vec();
    for decision in decisions.iter().filter(|decision| (decision.variable() as usize) < graph.vertex_count())
    {
        if decision.included() {
            terminals.push(decision.variable());
        } else {
            excluded[decision.variable() as usize] = true;
        }
    }
    let survives = |edge: &Edge| edge.ends.iter().all(|&end| !excluded[end as usize]);
    graph.restricted(graph.edges().iter().copied().filter(survives).collect(), terminals)
}

/// Drops the edges that no tree below the `closing` bound can use, and then those that lead to a dead end.
fn without_dear_edges(graph: &Graph, dual: &Dual, closing: Cost) -> Graph {
    let detours = Detours::new(graph, dual, closing);
    let useful = (0..).zip(graph.edges()).filter(|&(id, _)| detours.through_edge(id) < closing);
    let mut edges: Vec<Edge> = useful.map(|(_, &edge)| edge).collect();
    let mut degree = vec![0u32; graph.vertex_count()];
    edges.iter().flat_map(|edge| edge.ends).for_each(|end| degree[end as usize] += 1);
    edges.retain(|edge| edge.ends.iter().all(|&end| degree[end as usize] > 1 || graph.is_terminal(end)));
    graph.restricted(edges, graph.terminals().to_vec())
}

/// The undecided vertex of `smaller` with most edges in `tree`, and then with most arcs that are paid for.
fn choose_vertex(graph: &Graph, smaller: &Graph, dual: &Dual, tree: &Tree) -> Option<Vertex> {
    let mut tree_degree = vec![0u32; graph.vertex_count()];
    for end in tree.edges.iter().flat_map(|&edge| graph.edges()[edge as usize].ends) {
        tree_degree[end as usize] += 1;
    }
    let undecided = |&vertex: &Vertex| !graph.is_terminal(vertex) && !smaller.neighbours(vertex).is_empty();
    (0..graph.vertex_count() as Vertex).filter(undecided).max_by_key(|&vertex| {
        let arcs = graph.neighbours(vertex).iter().map(|next| arc(next.edge, vertex, next.vertex));
        let paid = arcs.flat_map(|arc| [arc, arc ^ 1]).filter(|&arc| dual.reduced[arc] == 0).count();
        (tree_degree[vertex as usize], paid + smaller.neighbours(vertex).len())
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Settings;
    use crate::schedule::new_solver;
    use search::Unheeded;

    #[test]
    fn a_deep_search_forgets_its_oldest_graphs_and_rebuilds_them() {
        let ring = (0..40).map(|from| Edge { ends: [from, (from + 1) % 40], cost: 1 }).collect();
        let part = Part::new(Graph::new(40, ring, vec![0, 20]), Vec::new(), Settings::default(), new_solver);
        let mut cursor =
            AscentCursor { most_kept_edges: 100, ..AscentCursor::new(part.into(), Notes::default()) };
        cursor.jump(&[Decision::new(1, true)]);
        (2..20).for_each(|vertex| cursor.descend(Decision::new(vertex, true)));
        assert_eq!(cursor.path.len(), 3);
        (2..20).for_each(|_| cursor.ascend());
        cursor.descend(Decision::new(2, false));
        assert_eq!((cursor.path[0].terminals(), cursor.path[0].edges().len()), (&[0, 1, 20][..], 38));
        assert!(cursor.expand(&mut Unheeded(|| false), u64::MAX).is_some());
    }
}
