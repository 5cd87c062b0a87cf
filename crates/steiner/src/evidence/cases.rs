//! Finds the tree of cases behind an extended reduction, by following every way that an optimum could go on.
//!
//! It runs only where the solver's own, faster search has succeeded, and knows fewer tricks. It may give up.

use super::shortcuts::Shortcuts;
use super::supposition::{MAX_MEMBERS, Member, Supposition};
use crate::graph::Vertex;
use proof::format::{Case, Ends};
use proof::reduce::Piece;
use search::Cost;

const MAX_DEGREE: usize = 16;
/// A leaf with more ways on than this is not extended.
const MAX_ONWARD: usize = 4;
const MAX_STEPS: u32 = 2_000;

type Link = (Vertex, Cost);

pub(super) struct Inquiry<'a> {
    piece: &'a Piece,
    shortcuts: &'a mut Shortcuts,
    tree: Supposition,
    cases: Vec<Case>,
    steps_left: u32,
}

impl<'a> Inquiry<'a> {
    pub fn new(piece: &'a Piece, shortcuts: &'a mut Shortcuts) -> Self {
        Self { piece, shortcuts, tree: Supposition::default(), cases: Vec::new(), steps_left: MAX_STEPS }
    }

    /// `depth` is how many times in a row a subtree may be extended.
    pub fn avoid(mut self, edge: Ends, depth: u32) -> Option<Vec<Case>> {
        self.add(0, (edge[0], 0));
        self.add(0, (edge[1], self.piece.graph().cost(edge)?));
        let holds = self.note(self.tree.shortcut()) || self.deepen(depth);
        holds.then(|| self.with_walks())
    }

    pub fn pass_through(mut self, vertex: Vertex, pairs: &[Ends], depth: u32) -> Option<Vec<Case>> {
        self.add(0, (vertex, 0));
        let holds = self.choose(0, self.piece.graph().links(vertex), &mut |inquiry| match &inquiry
            .tree
            .members[1..]
        {
            [] | [_] => inquiry.note(Some(Case::Passes)),
            [a, b] if pairs.contains(&[a.vertex, b.vertex]) || pairs.contains(&[b.vertex, a.vertex]) => {
                inquiry.note(Some(Case::Passes))
            }
            _ => inquiry.is_beaten() || inquiry.deepen(depth),
        });
        holds.then(|| self.with_walks())
    }

    /// Shallow trees of cases are tried first, since they are quicker to find, to store and to check.
    fn deepen(&mut self, most: u32) -> bool {
        (1..=most).any(|depth| self.some_leaf_is_stuck(depth))
    }

    fn some_leaf_is_stuck(&mut self, depth: u32) -> bool {
        let start = self.cases.len();
        depth > 0
            && (0..self.tree.members.len()).rev().any(|leaf| {
                self.is_stuck(leaf, depth) || {
                    self.cases.truncate(start);
                    false
                }
            })
    }

    /// Whether every choice of further edges at the leaf can be improved on.
    fn is_stuck(&mut self, leaf: usize, depth: u32) -> bool {
        let (graph, size) = (self.piece.graph(), self.tree.members.len());
        let Member { vertex, is_closed, .. } = self.tree.members[leaf];
        if is_closed
            || graph.is_terminal(vertex)
            || graph.links(vertex).len() > MAX_DEGREE
            || size + MAX_ONWARD > MAX_MEMBERS
        {
            return false;
        }
        let mut onward = graph.links(vertex).to_vec();
        onward.retain(|&link| self.is_possible(leaf, link));
        onward.len() <= MAX_ONWARD
            && self.choose(leaf, &onward, &mut |inquiry| {
                inquiry.is_beaten() || inquiry.some_leaf_is_stuck(depth - 1)
            })
    }

    /// False if the link is settled already, or is ruled out here and now.
    fn is_possible(&mut self, leaf: usize, link: Link) -> bool {
        let members = &self.tree.members;
        let edge = [members[leaf].vertex, link.0];
        let exchange = match members.iter().position(|member| member.vertex == link.0) {
            Some(other)
                if members[other].is_closed
                    || members[leaf].parent == other
                    || members[other].parent == leaf =>
            {
                return false;
            }
            // It would close a cycle.
            Some(_) => Some(Case::Exchange { remove: vec![edge], walks: Vec::new() }),
            None => {
                self.add(leaf, link);
                let shortcut = self.tree.shortcut();
                self.tree.members.pop();
                shortcut
            }
        };
        let Some(exchange) = exchange else { return true };
        self.cases.extend([Case::Split(edge), exchange]);
        false
    }

    /// Splits on each link in turn, and asks `settle` about each choice, with the member closed.
    fn choose(&mut self, member: usize, links: &[Link], settle: &mut dyn FnMut(&mut Self) -> bool) -> bool {
        let [link, rest @ ..] = links else {
            self.steps_left = self.steps_left.saturating_sub(1);
            self.tree.members[member].is_closed = true;
            let is_settled = self.steps_left > 0 && settle(self);
            self.tree.members[member].is_closed = false;
            return is_settled;
        };
        // The side without the link has the smaller subtrees, which are the likelier to survive, so it is
        // searched first, although it is written last.
        let start = self.cases.len();
        if !self.choose(member, rest, settle) {
            return false;
        }
        let without = self.cases.len() - start;
        self.cases.push(Case::Split([self.tree.members[member].vertex, link.0]));
        self.add(member, *link);
        let is_settled = self.note(self.tree.shortcut()) || self.choose(member, rest, settle);
        self.tree.members.pop();
        self.cases[start..].rotate_left(without);
        is_settled
    }

    fn is_beaten(&mut self) -> bool {
        self.note(self.tree.rejoin())
    }

    fn note(&mut self, case: Option<Case>) -> bool {
        case.map(|case| self.cases.push(case)).is_some()
    }

    fn add(&mut self, parent: usize, (vertex, cost): Link) {
        let mut distances = [Cost::MAX; MAX_MEMBERS];
        for (distance, member) in distances.iter_mut().zip(&self.tree.members) {
            *distance = self.shortcuts.distance(self.piece, [vertex, member.vertex]);
        }
        self.tree.members.push(Member { vertex, parent, cost, is_closed: false, distances });
    }

    fn with_walks(mut self) -> Vec<Case> {
        for case in &mut self.cases {
            if let Case::Exchange { walks, .. } = case {
                walks.iter_mut().for_each(|walk| *walk = self.shortcuts.walk(self.piece, [walk[0], walk[1]]));
            }
        }
        self.cases
    }
}
