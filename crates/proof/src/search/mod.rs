//! Proof by cases that a piece has no tree below a target.
//!
//! Suppose that it has, and fix one optimal tree whose leaves are all terminals. Everything here is a
//! deduction about that one tree, and no tie is ever broken, so deductions from different runs combine.

mod cases;
mod count;
mod cover;
mod coverage;
mod detours;
mod dual;
mod first_place;
mod inequalities;
mod known;
mod node;
mod parents;
mod problem;
mod residual;
mod root;
mod streets;
#[cfg(test)]
mod tests;

pub use coverage::Coverage;
pub(crate) use detours::Detours;
pub(crate) use first_place::bounds_by_first_place;
pub use problem::Problem;
pub use root::Root;

pub use cases::{LEMMA_COPIES, MOST_DEPTH as MOST_CASES_DEPTH};

use crate::argument::{self, Follow};
use crate::format::{Argument, Cover, Dual, Ends, Leaf, Literal, Move, Played};
use crate::graph::Graph;
use crate::rejection::{ensure, rejection};
use crate::stop::{NEVER, Poll, Stop, go_on};
use crate::{Checked, Cost, Vertex, leaves};
use inequalities::Proved;
use known::Known;
use node::{Node, Packed};
use problem::no_cover;
use receipt::{Place, Receipt};
use residual::Residual;
use std::collections::BTreeSet;
use std::sync::Arc;

pub const MAX_DEPTH: usize = 1 << 14;

#[derive(Clone)]
pub struct Search {
    problem: Arc<Problem>,
    target: Cost,
    /// The ancestors of the current node.
    above: Vec<Frame>,
    current: Frame,
    /// What is assumed or learned on the way to the current node, in order.
    facts: Vec<Literal>,
    /// The facts, and what bounds have added to them.
    known: Known,
    /// The problem's leaves, and those that moves have shown.
    is_leaf: Vec<bool>,
    /// The inequalities of the current node and its ancestors.
    proved: Vec<Proved>,
    /// Of the last cover that was stated.
    residual: Option<Residual>,
    follow: Follow,
}

#[derive(Clone, Default)]
struct Frame {
    place: Place,
    /// Where its facts start: the assumption, unless it is the root, and then what it has learned.
    first_fact: usize,
    /// What it has learned, to look up.
    learned: BTreeSet<Literal>,
    /// What is known before its facts.
    checkpoint: usize,
    first_inequality: usize,
    /// The tree costs at least this if it is here.
    bound: Cost,
    /// What is left of the graph, if the node has had a dual.
    node: Option<Packed>,
}

impl Search {
    pub(crate) fn new(problem: Arc<Problem>, target: Cost, follow: Follow) -> Self {
        Self {
            known: Known::new(&problem.is_terminal),
            current: Frame { place: problem.fingerprint.root(), ..Frame::default() },
            is_leaf: problem.is_leaf.clone(),
            problem,
            target,
            above: Vec::new(),
            facts: Vec::new(),
            proved: Vec::new(),
            residual: None,
            follow,
        }
    }

    /// What was shown of trees below one target also holds below a lower one.
    pub fn lower_target(&mut self, target: Cost) {
        self.target = self.target.min(target);
    }

    pub fn depth(&self) -> usize {
        self.above.len()
    }

    pub fn bound(&self) -> Cost {
        self.current.bound.min(self.target)
    }

    /// On the problem's optimum.
    pub(crate) fn root_bound(&self) -> Cost {
        self.above.first().unwrap_or(&self.current).bound.min(self.target)
    }

    pub fn is_refuted(&self) -> bool {
        self.current.bound >= self.target
    }

    /// For the node at this depth of the current path, or else for the current one.
    pub fn receipt(&self, depth: usize) -> Receipt {
        let frame = self.above.get(depth).unwrap_or(&self.current);
        Receipt::issue(frame.place, frame.bound.min(self.target))
    }

    /// The depth of the highest node on the current path that is refuted.
    pub fn refuted_depth(&self) -> Option<usize> {
        self.above.iter().chain([&self.current]).position(|frame| frame.bound >= self.target)
    }

    pub fn make(&mut self, next: &Move) -> Checked {
        self.make_unless(next, NEVER)
    }

    /// A move that is stopped fails. A program's threads cannot share this poll, so a program runs to its end.
    pub fn make_unless(&mut self, next: &Move, stop: Poll) -> Checked {
        self.make_polling(next, stop, NEVER)
    }

    fn make_polling(&mut self, next: &Move, stop: Poll, stop_program: Stop) -> Checked {
        match next {
            Move::Assume(literal) => self.assume(*literal),
            Move::Retract => self.retract(),
            Move::Bound(dual) => self.raise_bound(|search| search.apply(dual, true, stop)),
            Move::Parents(offers) => self.raise_bound(|search| {
                parents::apply(&search.problem, &mut search.known, offers, search.target)
            }),
            Move::Leaves(leaves) => self.mark_leaves(leaves),
            Move::Solve(argument) => self.raise_bound(|search| search.solve(argument, stop_program)),
            Move::Checked(played) => self.resume(played),
            Move::Cover(cover) => self.state(cover, stop),
            Move::Narrow => self.raise_bound(|search| {
                let residual = search.residual.as_mut().ok_or_else(no_cover)?;
                Ok(residual.narrow(&mut search.known, search.above.len()))
            }),
            Move::Multipliers(given) => self.raise_bound(|search| {
                let residual = search.residual.as_mut().ok_or_else(no_cover)?;
                residual.bound(&search.problem, &mut search.known, given, search.target)
            }),
        }
    }

    pub fn play(&mut self, moves: &[Move]) -> Checked {
        self.play_unless(moves, NEVER)
    }

    pub(crate) fn play_unless(&mut self, moves: &[Move], stop: Stop) -> Checked {
        moves.iter().enumerate().try_for_each(|(index, next)| {
            go_on(stop)?;
            self.make_polling(next, stop, stop).map_err(|why| why.at(format_args!("move {index}")))
        })
    }

    /// The same for the bound alone. What a last dual rules out is not worked out, which is nearly half of its check.
    pub(crate) fn play_for_bound(&mut self, moves: &[Move], stop: Stop) -> Checked {
        let [earlier @ .., Move::Bound(last)] = moves else { return self.play_unless(moves, stop) };
        self.play_unless(earlier, stop)?;
        self.raise_bound(|search| search.apply(last, false, stop))
    }

    /// One move that stands for all that it has made.
    pub fn into_move(self) -> Move {
        Move::Checked(Played(Arc::new(self)))
    }

    /// The codes of the refuted nodes on the current path and next to it.
    pub fn refuted_codes(&self) -> Vec<Vec<Literal>> {
        let (mut codes, mut code) = (Vec::new(), Vec::new());
        let ends = self.above.iter().chain([&self.current]).skip(1).map(|frame| frame.first_fact);
        let frames = self.above.iter().chain([&self.current]).zip(ends.chain([self.facts.len()]));
        for (depth, (frame, end)) in frames.enumerate() {
            let (assumption, learned) = self.facts[frame.first_fact..end].split_at(depth.min(1));
            code.extend(assumption);
            if frame.bound >= self.target {
                codes.push(code);
                break;
            }
            codes.extend(learned.iter().map(|fact| [&code[..], &[fact.opposite()]].concat()));
        }
        codes
    }

    /// The codes of the current node's refuted children.
    pub fn refuted_children(&self) -> impl Iterator<Item = Vec<Literal>> {
        let learned = &self.facts[self.current.first_fact + self.depth().min(1)..];
        learned.iter().map(|fact| {
            let path = self.above.iter().chain([&self.current]).skip(1);
            path.map(|frame| self.facts[frame.first_fact]).chain([fact.opposite()]).collect()
        })
    }

    /// Checks that the tree, if it is in the current node, has none of the edges and all of the vertices.
    pub(crate) fn confirm(&self, edges: &[Ends], vertices: &[Vertex]) -> Checked {
        let mut node = self.node();
        node.drop_dead_ends(&self.problem);
        if let Some(edge) = edges.iter().find(|&&edge| node.may_have(edge)) {
            return Err(rejection!("edge {edge:?} is not ruled out"));
        }
        vertices.iter().try_for_each(|&vertex| self.known.ensure_required(vertex))
    }

    /// A search changes only by moves that pass, so any one can be believed.
    fn resume(&mut self, played: &Played) -> Checked {
        let earlier: &Self = played.0.downcast_ref().ok_or_else(|| rejection!("that is no search"))?;
        ensure!(earlier.problem == self.problem, "the earlier moves were about another graph");
        ensure!(earlier.target >= self.target, "the earlier moves had a lower target");
        *self = Self { target: self.target, ..earlier.clone() };
        Ok(())
    }

    fn assume(&mut self, literal: Literal) -> Checked {
        ensure!(self.depth() < MAX_DEPTH, "the search is too deep");
        let (first_fact, checkpoint) = (self.facts.len(), self.known.checkpoint());
        let child = Frame {
            place: self.current.place.child(literal.vertex, literal.inside),
            first_fact,
            learned: BTreeSet::new(),
            checkpoint,
            first_inequality: self.proved.len(),
            bound: self.current.bound,
            node: None,
        };
        self.above.push(std::mem::replace(&mut self.current, child));
        self.facts.push(literal);
        self.known.learn(literal);
        Ok(())
    }

    fn retract(&mut self) -> Checked {
        let parent = self.above.pop().ok_or_else(|| rejection!("there is nothing to retract"))?;
        let child = std::mem::replace(&mut self.current, parent);
        let assumption = self.facts[child.first_fact];
        self.facts.truncate(child.first_fact);
        self.proved.truncate(child.first_inequality);
        self.known.undo(child.checkpoint);
        self.residual.iter_mut().for_each(|residual| residual.return_to(self.above.len()));
        if child.bound >= self.target && !self.is_refuted() {
            let is_own = self.depth() > 0 && self.facts[self.current.first_fact] == assumption;
            if is_own || self.current.learned.contains(&assumption) {
                self.current.bound = Cost::MAX;
            }
            if self.current.learned.insert(assumption.opposite()) {
                self.facts.push(assumption.opposite());
                self.known.learn(assumption.opposite());
            }
        }
        Ok(())
    }

    fn mark_leaves(&mut self, leaves: &[Leaf]) -> Checked {
        leaves::check(self.problem.graph(), leaves, |_| true)?;
        leaves.iter().for_each(|leaf| self.is_leaf[leaf.terminal as usize] = true);
        Ok(())
    }

    fn state(&mut self, cover: &Arc<Cover>, stop: Poll) -> Checked {
        if self.residual.as_ref().is_none_or(|residual| residual.cover != *cover) {
            self.residual = Some(Residual::new(&self.problem, cover.clone(), stop)?);
        }
        Ok(())
    }

    fn raise_bound(&mut self, rule: impl FnOnce(&mut Self) -> Checked<Cost>) -> Checked {
        if !self.is_refuted() {
            let bound = if self.known.is_contradictory() { Cost::MAX } else { rule(self)? };
            self.current.bound = self.current.bound.max(bound);
        }
        Ok(())
    }

    fn apply(&mut self, dual: &Dual, rules_out: bool, stop: Poll) -> Checked<Cost> {
        self.known.ensure_required(dual.root)?;
        dual.table.sinks.iter().try_for_each(|&sink| self.known.ensure_required(sink))?;
        let mut node = self.node();
        let bound = dual::apply(
            &self.problem,
            &mut node,
            dual,
            &self.is_leaf,
            &mut self.proved,
            (self.target, rules_out),
            stop,
        )?;
        for vertex in node.vertices().filter(|&vertex| node.is_required[vertex as usize]) {
            self.known.learn(Literal { vertex, inside: true });
        }
        // The other bounds read only what is known of vertices.
        for vertex in node.out_of_reach() {
            self.known.learn(Literal { vertex, inside: false });
        }
        self.current.node = Some(node.pack(&self.problem));
        Ok(bound)
    }

    /// The tree is one of the graph without the excluded vertices, in which the required ones are terminals.
    fn solve(&self, argument: &Argument, stop: Stop) -> Checked<Cost> {
        let mut is_terminal = self.problem.is_terminal.clone();
        let mut is_excluded = vec![false; is_terminal.len()];
        for frame in self.above.iter().chain([&self.current]).skip(1) {
            let Literal { vertex, inside } = self.facts[frame.first_fact];
            // An assumption about the number of edges is left out.
            let flags = if inside { &mut is_terminal } else { &mut is_excluded };
            flags.get_mut(vertex as usize).into_iter().for_each(|flag| *flag = true);
        }
        let is_left = |(ends, _): &(Ends, Cost)| ends.iter().all(|&end| !is_excluded[end as usize]);
        let terminals = (0..).zip(&is_terminal).filter(|pair| *pair.1).map(|(vertex, _)| vertex);
        let edges = self.problem.edges.iter().copied().filter(is_left);
        argument::check(argument, Graph::new(is_terminal.len(), edges, terminals), self.follow, stop)?;
        Ok(argument.bound)
    }

    fn node(&self) -> Node {
        let packed = self.above.iter().chain([&self.current]).rev().find_map(|frame| frame.node.as_ref());
        let mut node = packed.map_or_else(|| Node::new(&self.problem), |packed| packed.unpack(&self.problem));
        node.restrict(&self.known);
        node
    }
}
