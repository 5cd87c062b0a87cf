//! Inequalities on the tree's arcs: cuts, and halves of sums of others, rounded up (Chvátal 1973).
//!
//! An inequality states its own coefficients, and the checker finds the right-hand side that they can have. So it
//! takes no more memory here than in the certificate, and nothing is said of how it was rounded.

#[cfg(test)]
mod tests;

use super::node::{Entries, Node};
use super::problem::Problem;
use crate::format::{Ends, Inequality, Premise};
use crate::rejection::{ensure, rejection};
use crate::{Checked, Vertex};
use rustc_hash::{FxHashMap, FxHashSet};

/// No right-hand side is further from 0.
const MOST: i64 = 1 << 20;

/// The coefficients of the tree's arcs add up to at least `least`, when it is directed away from `root`.
#[derive(Clone)]
pub(super) struct Proved {
    root: Vertex,
    /// By the problem's own arcs, which outlast a node's.
    terms: Vec<(u32, i16)>,
    pub least: i64,
}

impl Proved {
    /// The open arcs and their coefficients.
    pub fn terms(&self, view: &View) -> impl Iterator<Item = (usize, i64)> {
        let open = |&(arc, coefficient): &(u32, i16)| {
            Some((view.numbers[arc as usize]? as usize, coefficient.into()))
        };
        self.terms.iter().filter_map(open).filter(|&(arc, _)| view.node.is_open[arc])
    }
}

/// A node that is directed away from `root`.
pub(super) struct View<'a> {
    pub problem: &'a Problem,
    pub node: &'a Node,
    pub entries: &'a Entries,
    pub root: Vertex,
    /// From [`Node::numbers`]. Arcs may have closed since.
    pub numbers: &'a [Option<u32>],
}

impl View<'_> {
    /// The one that has `back` others after it.
    pub fn earlier<'b>(&self, proved: &'b [Proved], back: u32) -> Checked<&'b Proved> {
        let found = proved.iter().nth_back(back as usize).filter(|found| found.root == self.root);
        found.ok_or_else(|| rejection!("no such inequality has this root"))
    }

    /// `None` for cases and lemmas, which have no price.
    pub fn prove(&self, inequality: &Inequality, proved: &[Proved]) -> Checked<Option<Proved>> {
        let open = |&(ends, coefficient): &(Ends, i16)| Some((self.node.open_arc(ends)?, coefficient));
        let (terms, least): (FxHashMap<usize, i16>, _);
        match inequality {
            Inequality::Cut { sink, arcs } => {
                terms = arcs.iter().filter_map(|&ends| open(&(ends, 1))).collect();
                least = self.check_cut(*sink, &terms).map(|()| 1)?;
            }
            Inequality::Half { premises, terms: stated } => {
                terms = stated.iter().filter_map(open).collect();
                least = self.least_of_half(premises, &terms, proved)?;
            }
            Inequality::Cases { .. } | Inequality::Lemma { .. } | Inequality::Use(_) => return Ok(None),
        }
        ensure!(least >= -MOST, "an inequality says too little");
        let terms = terms.into_iter().map(|(arc, coefficient)| (self.node.place_of(arc) as u32, coefficient));
        Ok(Some(Proved { root: self.root, terms: terms.collect(), least: least.min(MOST) }))
    }

    /// The tree's path to the sink must use one of the arcs.
    fn check_cut(&self, sink: Vertex, arcs: &FxHashMap<usize, i16>) -> Checked {
        ensure!(self.node.is_required.get(sink as usize) == Some(&true), "a cut's sink is not required");
        let (mut inside, mut pending) = (FxHashSet::from_iter([sink]), vec![sink]);
        while let Some(head) = pending.pop() {
            ensure!(head != self.root, "the root reaches vertex {sink} around a cut");
            let ways = self.ways_in(head).filter(|(arc, _)| !arcs.contains_key(arc));
            pending.extend(ways.map(|(_, tail)| tail).filter(|&tail| inside.insert(tail)));
        }
        Ok(())
    }

    fn least_of_half(
        &self,
        premises: &[Premise],
        terms: &FxHashMap<usize, i16>,
        proved: &[Proved],
    ) -> Checked<i64> {
        // By how much the sum's coefficients exceed twice the stated ones.
        let mut excess: FxHashMap<usize, i64> =
            terms.iter().map(|(&arc, &coefficient)| (arc, -2 * i64::from(coefficient))).collect();
        let mut least = 0;
        for &premise in premises {
            least += self.expand(premise, proved, |arc, amount| *excess.entry(arc).or_default() += amount)?;
        }
        // The tree has an arc once at most, and the stated sum is a whole number.
        least -= excess.values().map(|&amount| amount.max(0)).sum::<i64>();
        Ok((least + 1).div_euclid(2))
    }

    /// Lists the premise's open arcs, and returns its right-hand side.
    fn expand(&self, premise: Premise, proved: &[Proved], mut add: impl FnMut(usize, i64)) -> Checked<i64> {
        let is_terminal = |vertex: Vertex| self.problem.is_terminal.get(vertex as usize).copied();
        match premise {
            Premise::Earlier(back) => {
                let earlier = self.earlier(proved, back)?;
                earlier.terms(self).for_each(|(arc, coefficient)| add(arc, coefficient));
                Ok(earlier.least)
            }
            Premise::Single(vertex) => {
                ensure!(is_terminal(vertex).is_some(), "no such vertex");
                self.ways_in(vertex).for_each(|(arc, _)| add(arc, -1));
                Ok(-1)
            }
            Premise::Balance(vertex) => {
                ensure!(is_terminal(vertex) == Some(false), "vertex {vertex} may be a leaf");
                self.ways_in(vertex).for_each(|(arc, _)| add(arc, -1));
                let ways_out = self.entries.of(vertex).map(|(arc, _)| arc ^ 1);
                ways_out.filter(|&arc| self.node.is_open[arc]).for_each(|arc| add(arc, 1));
                Ok(0)
            }
            Premise::Feed([tail, head]) => {
                ensure!(is_terminal(tail).is_some() && tail != self.root, "nothing need enter vertex {tail}");
                self.ways_in(tail).filter(|&(_, from)| from != head).for_each(|(arc, _)| add(arc, 1));
                self.node.open_arc([tail, head]).into_iter().for_each(|arc| add(arc, -1));
                Ok(0)
            }
        }
    }

    fn ways_in(&self, head: Vertex) -> impl Iterator<Item = (usize, Vertex)> {
        self.entries.of(head).filter(|&(arc, _)| self.node.is_open[arc])
    }
}
