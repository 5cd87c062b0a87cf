//! A bound for dense graphs, which treats a tree as facility location: each of its vertices but the root has a
//! parent, and a parent must be in the tree. That forgets cycles, which cost little where every vertex has many edges
//! of much the same length.
//!
//! Each vertex offers a price for a parent. One that is in the tree pays its own price, and earns what the others
//! offer above the costs of its edges to them (Erlenkotter 1978). The root earns a bonus for having any child. So the
//! bound looks only at the few cheapest edges of each vertex, however many there are.

mod lookahead;
mod rows;
mod sweep;

pub use lookahead::Lookahead;

use super::prices::Scale;
use super::relaxation::Hint;
use super::subgraph::Status;
use crate::graph::{Graph, Vertex, capped_sum};
use crate::heuristic::{Tree, weighting::cost_of_a_fork};
use crate::tuning::PARENTS_MOST_UNSEEN;
use proof::format::Offers;
use search::Decision;

/// The bits of the dearest edge, once it is scaled.
const COST_BITS: u32 = 34;
/// No price is higher.
const HIGHEST: i64 = 2 << COST_BITS;

/// All its costs are scaled.
pub struct Model {
    pub root: Vertex,
    pub scale: Scale,
    /// About what a non-terminal adds to a good tree.
    pub typical_price: f32,
    /// For each vertex, its neighbours but the root, cheapest first.
    parents: Vec<Vec<(i64, Vertex)>>,
    from_root: Vec<Option<i64>>,
}

/// A node of the search, and where the method stands on it.
#[derive(Default)]
pub struct Point {
    pub statuses: Vec<Status>,
    /// How much of each vertex the LP uses.
    pub shares: Vec<f32>,
    prices: Vec<f32>,
    bonus: f32,
    /// Why more vertices are decided than at the node that it came from, if the checker is yet to be told.
    pub witness: Option<Offers>,
}

impl Model {
    /// `tree` must join two terminals or more.
    pub fn new(graph: &Graph, tree: &Tree) -> Self {
        let mut terminals = graph.terminals().to_vec();
        terminals.sort_by_key(|&terminal| std::cmp::Reverse(graph.neighbours(terminal).len()));
        let (root, dearest) = (terminals[0], graph.edges().iter().map(|edge| edge.cost).max().unwrap_or(1));
        let scale = Scale::fitting(dearest as f32, COST_BITS);
        let parents = |vertex| {
            let others = graph.neighbours(vertex).iter().filter(|next| next.vertex != root);
            let mut list: Vec<_> = others.map(|next| (scale.apply(next.cost), next.vertex)).collect();
            list.sort_unstable();
            list
        };
        let mut from_root = vec![None; graph.vertex_count()];
        for next in graph.neighbours(root) {
            from_root[next.vertex as usize] = Some(scale.apply(next.cost));
        }
        Self {
            root,
            scale,
            typical_price: cost_of_a_fork(graph, tree) as f32 * scale.factor(),
            parents: (0..graph.vertex_count() as Vertex).map(parents).collect(),
            from_root,
        }
    }

    pub fn start(&self) -> Point {
        let cheapest = |parents: &Vec<(i64, Vertex)>| parents.first().map_or(0.0, |&(cost, _)| cost as f32);
        let prices: Vec<f32> = self.parents.iter().map(cheapest).collect();
        let spare = |(cost, price): (&Option<i64>, &f32)| Some((*cost)? as f32 - price);
        let bonus = self.from_root.iter().zip(&prices).filter_map(spare).fold(f32::MAX, f32::min).max(0.0);
        Point { shares: vec![0.0; prices.len()], prices, bonus, ..Point::default() }
    }

    /// Whether it prices `tree` nearly in full, though each vertex takes its nearest in the tree for a parent.
    pub fn is_close(graph: &Graph, tree: &Tree) -> bool {
        let inside = tree.vertices(graph);
        let nearest = |vertex| {
            let within = graph.neighbours(vertex).iter().filter(|next| inside[next.vertex as usize]);
            within.map(|next| next.cost).min()
        };
        let members = (0..inside.len() as Vertex).filter(|&vertex| inside[vertex as usize]);
        let unseen = tree.cost.saturating_sub(capped_sum(members.filter_map(nearest)));
        unseen as f64 <= PARENTS_MOST_UNSEEN * cost_of_a_fork(graph, tree)
    }
}

impl Point {
    /// Forgets all decisions.
    pub fn reset(&mut self, graph: &Graph) {
        let status = |vertex| if graph.is_terminal(vertex) { Status::In } else { Status::Free };
        self.statuses = (0..graph.vertex_count() as Vertex).map(status).collect();
    }

    /// False if the decision contradicts what is known.
    pub fn decide(&mut self, decision: Decision) -> bool {
        let wanted = if decision.included() { Status::In } else { Status::Out };
        // This bound does without decisions on the number of edges.
        let Some(status) = self.statuses.get_mut(decision.variable() as usize) else { return true };
        if *status == Status::Free {
            *status = wanted;
        }
        *status == wanted
    }

    /// The undecided vertices, each with its share.
    pub fn free(&self) -> impl Iterator<Item = (Vertex, f32)> {
        let all = (0..).zip(self.shares.iter().copied());
        all.filter(|&(vertex, _)| self.statuses[vertex as usize] == Status::Free)
    }
}

impl Hint for Point {
    fn copy_from(&mut self, other: &Self) {
        self.statuses.clone_from(&other.statuses);
        self.shares.clone_from(&other.shares);
        self.prices.clone_from(&other.prices);
        self.bonus = other.bonus;
        self.witness.clone_from(&other.witness);
    }

    fn bytes(&self) -> usize {
        self.statuses.len() * if self.witness.is_some() { 17 } else { 9 }
    }
}
