//! Rules out a subtree by reduced costs (Polzin and Vahdati Daneshmand 2002).
//!
//! The tree, directed away from the root, enters the subtree at one vertex, and goes on to a terminal from each of
//! its other leaves. No two of those paths share an arc, so their reduced costs add up.

use super::dual::{Prices, both_distances};
use super::known::Known;
use super::node::Node;
use super::problem::{Problem, Scaled};
use crate::format::{Dual, Ends, Layer};
use crate::stop::NEVER;
use crate::{Checked, Cost, Vertex};
use rustc_hash::FxHashMap;

/// No number here is more than `slack + 1`.
#[derive(Clone)]
pub(crate) struct Detours {
    /// By tail and head. An arc that is missing is in no tree.
    reduced: FxHashMap<Ends, Scaled>,
    from_root: Vec<Scaled>,
    to_leaf: Vec<Scaled>,
    /// The most reduced cost that a tree below the target can have.
    slack: Scaled,
}

impl Detours {
    pub fn new(problem: &Problem, root: Vertex, layers: Vec<Layer>, target: Cost) -> Checked<Self> {
        let (known, mut node) = (Known::new(&problem.is_terminal), Node::new(problem));
        known.ensure_required(root)?;
        node.restrict(&known);
        node.direct_from(root);
        node.close_arcs_out_of(&problem.is_leaf, root);
        let entries = node.drop_dead_ends(problem);
        let dual = Dual { root, scale: 1, layers, ..Dual::default() };
        let prices =
            Prices::new(problem, &node, &entries, Default::default(), &dual, &mut Vec::new(), NEVER)?;
        let slack = problem.slack(prices.bound, 1, target).unwrap_or(-1);
        let [from_root, to_leaf] = both_distances(problem, &node, &entries, root, &prices, slack + 1);
        let arcs = node.arcs().zip(&prices.reduced).zip(&node.is_open).filter(|&(_, &is_open)| is_open);
        let reduced = arcs.map(|(((tail, head, _), &reduced), _)| ([tail, head], reduced.min(slack + 1)));
        Ok(Self { reduced: reduced.collect(), from_root, to_leaf, slack })
    }

    /// The edge between `a` and `b` now stands for the way through `vertex`.
    pub fn bypass(&mut self, [a, b]: Ends, vertex: Vertex) {
        for [tail, head] in [[a, b], [b, a]] {
            let through = self.of([tail, vertex]) + self.of([vertex, head]);
            self.reduced.insert([tail, head], through.min(self.slack + 1));
        }
    }

    /// Whether no tree below the target has these edges. Each must lead from an end of an earlier one to a new vertex.
    /// The tree has no other edge at a vertex that is not `open`, and its root is open.
    pub fn rule_out(&self, edges: &[Ends], is_open: impl Fn(Vertex) -> bool) -> bool {
        let Some(&[first, _]) = edges.first() else { return false };
        // For each vertex: what it adds to enter there rather than at the first, and its number of edges.
        let (mut members, mut total) = (vec![(first, 0, 0)], 0);
        for &[tail, head] in edges {
            let find = |vertex| members.iter().position(|&(member, ..)| member == vertex);
            let (Some(parent), None) = (find(tail), find(head)) else { return false };
            total += self.of([tail, head]);
            members[parent].2 += 1;
            members.push((head, members[parent].1 + self.of([head, tail]) - self.of([tail, head]), 1));
        }
        let onward = |vertex: Vertex, degree| if degree == 1 { self.to_leaf[vertex as usize] } else { 0 };
        total += members.iter().map(|&(vertex, _, degree)| onward(vertex, degree)).sum::<Scaled>();
        members.into_iter().filter(|&(vertex, ..)| is_open(vertex)).all(|(vertex, turning, degree)| {
            total + turning + self.from_root[vertex as usize] - onward(vertex, degree) > self.slack
        })
    }

    fn of(&self, arc: Ends) -> Scaled {
        self.reduced.get(&arc).copied().unwrap_or(self.slack + 1)
    }
}
