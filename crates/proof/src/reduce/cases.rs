//! Trees of cases, each of which shows that an optimal tree can be mended at no extra cost, or is too dear.
//!
//! One rule covers the degree tests, bottleneck Steiner distances (Duin and Volgenant 1989) and extended
//! reductions (Polzin and Vahdati Daneshmand 2002).

use super::piece::{Detail, Piece, Supposition};
use super::walks::same;
use crate::format::{Case, Cases, Ends, Ground};
use crate::rejection::{ensure, rejection};
use crate::{Checked, Cost, Vertex};

pub(super) const MAX_ASSUMPTIONS: usize = 1024;
/// The most edges that are assumed in, and the most walks of one exchange.
pub(super) const MAX_INSIDE: usize = 32;

/// What some optimal tree is to be shown to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Goal<'a> {
    Avoid(Ends),
    /// Use the vertex only as a stop between one of these pairs of its neighbours: sorted, lower end first.
    PassThrough(Vertex, &'a [Ends]),
}

impl Piece {
    pub(super) fn check_cases(&mut self, goal: Goal, cases: &Cases) -> Checked {
        let mut tree = std::mem::take(&mut self.supposition);
        tree.inside.clear();
        tree.details.clear();
        tree.outside.clear();
        tree.stretches.clear();
        tree.mends.clear();
        let verdict = self.follow_cases(goal, cases, &mut tree);
        self.supposition = tree;
        verdict
    }

    fn follow_cases(&self, goal: Goal, cases: &Cases, tree: &mut Supposition) -> Checked {
        let doomed = if let Goal::Avoid(edge) = goal { Some(edge) } else { None };
        doomed.into_iter().try_for_each(|edge| tree.assume(edge, Some(self.graph.existing(edge)?)))?;
        for walk in &cases.walks {
            ensure!(walk.vertices.len() >= 2, "a walk is too short");
            let may_spoil = walk.ground == Ground::Profitable
                && walk.vertices.iter().any(|&vertex| self.graph.is_terminal(vertex));
            tree.stretches.push((self.longest_stretch(walk, doomed)?, may_spoil));
        }
        for (index, &case) in cases.list.iter().enumerate() {
            let at = |why: crate::Rejection| why.at(format_args!("case {index}"));
            match case {
                Case::Split(edge) => tree.assume(edge, self.graph.cost(edge)).map_err(at)?,
                Case::Mend(walk) => {
                    ensure!(
                        (walk as usize) < cases.walks.len() && tree.mends.len() < MAX_INSIDE,
                        "no such walk"
                    );
                    tree.mends.push(walk as usize);
                }
                _ => {
                    self.check_leaf(goal, cases, tree, case).map_err(at)?;
                    if tree.inside.len() == usize::from(doomed.is_some()) {
                        ensure!(index + 1 == cases.list.len(), "there are cases to spare");
                        return Ok(());
                    }
                    tree.mends.clear();
                    tree.flip();
                }
            }
        }
        Err(rejection!("a case is missing"))
    }

    fn check_leaf(&self, goal: Goal, cases: &Cases, tree: &Supposition, case: Case) -> Checked {
        match (case, goal) {
            _ if tree.details.iter().any(|detail| detail.cost.is_none()) => {}
            (Case::Exchange(removed), _) => self.check_exchange(goal, cases, tree, removed)?,
            (Case::Passes, Goal::PassThrough(vertex, pairs)) => {
                let neighbours = self.graph.links(vertex).iter().map(|&(next, _)| next);
                let mut possible =
                    neighbours.filter(|&next| !tree.outside.iter().any(|&edge| same(edge, [vertex, next])));
                if let (Some(a), Some(b)) = (possible.next(), possible.next()) {
                    let is_listed = pairs.binary_search(&[a.min(b), a.max(b)]).is_ok();
                    ensure!(
                        is_listed && possible.next().is_none(),
                        "the tree may use the vertex in another way"
                    );
                }
            }
            (Case::Dear, _) => {
                let detours = self.survey.as_ref().and_then(|survey| survey.detours.as_ref());
                let is_open = |vertex| self.is_port(tree, vertex, u32::MAX);
                ensure!(
                    detours.is_some_and(|detours| detours.rule_out(&tree.inside, is_open)),
                    "it is not too dear"
                );
            }
            _ => return Err(rejection!("this kind of case does not apply")),
        }
        Ok(())
    }

    /// Losing the edges breaks the tree up. Every part has an end of one, and the walks join those ends.
    /// The parts can then be joined by one stretch for each walk, no longer than that walk's longest.
    fn check_exchange(&self, goal: Goal, cases: &Cases, tree: &Supposition, removed: u32) -> Checked {
        let (mut saved, mut ends, mut joins, mut count) = (0, 0, [0; 2 * MAX_INSIDE], 0);
        for (index, &Detail { cost, bits: [a, b], .. }) in tree.details.iter().enumerate() {
            if removed >> index & 1 == 1 {
                (saved, ends) = (saved + u128::from(cost.unwrap_or(0)), ends | a | b);
            } else {
                (joins[count], count) = (a | b, count + 1);
            }
        }
        let (mut spent, mut is_doubtful, mut spoilers) = (0, false, 0);
        for &index in &tree.mends {
            let ((stretch, may_spoil), walk) = (tree.stretches[index], &cases.walks[index].vertices);
            (spent, is_doubtful) = (spent + u128::from(stretch.cost), is_doubtful | stretch.is_doubtful);
            (joins[count], count) = (tree.bit(walk[0]) | tree.bit(walk[walk.len() - 1]), count + 1);
            // A walk that reaches a terminal may take an edge by which an earlier one has earned.
            spoilers += usize::from(may_spoil);
        }
        ensure!(spoilers <= 1, "several walks both earn profits and reach a terminal");
        let vertices = tree.inside.as_flattened().iter().enumerate();
        let ports =
            vertices.filter(|&(place, &end)| ends >> place & 1 == 1 && self.is_port(tree, end, removed));
        ensure!(
            are_joined(ports.map(|(place, _)| 1 << place).sum(), &joins[..count]),
            "the walks do not mend the tree"
        );
        let settles_tie =
            spent == saved && matches!(goal, Goal::Avoid(_)) && removed & 1 == 1 && !is_doubtful;
        ensure!(spent < saved || settles_tie, "the exchange saves {saved} and spends {spent}");
        Ok(())
    }

    /// Whether the vertex is a terminal, or may still have an edge once these are removed.
    fn is_port(&self, tree: &Supposition, vertex: Vertex, removed: u32) -> bool {
        let lost = tree.inside.iter().enumerate().filter(|(index, _)| removed >> index & 1 == 1);
        let lost = lost.map(|(_, edge)| edge).chain(&tree.outside).filter(|edge| edge.contains(&vertex));
        self.graph.is_terminal(vertex) || lost.count() < self.graph.links(vertex).len()
    }
}

/// Whether the cases are just a way round an edge, which then was on no shortest way between terminals.
pub(super) fn is_way_round(cases: &Cases) -> bool {
    cases.list.iter().all(|case| matches!(case, Case::Mend(_) | Case::Exchange(_)))
        && cases.walks.iter().all(|walk| walk.ground != Ground::Profitable)
}

fn are_joined(ports: u64, joins: &[u64]) -> bool {
    let mut reached = ports & ports.wrapping_neg();
    loop {
        let further = joins.iter().fold(reached, |set, &join| if set & join != 0 { set | join } else { set });
        if ports & !further == 0 || further == reached {
            return ports & !further == 0;
        }
        reached = further;
    }
}

impl Supposition {
    pub(super) fn assume(&mut self, edge: Ends, cost: Option<Cost>) -> Checked {
        ensure!(
            self.inside.len() < MAX_INSIDE && self.outside.len() < MAX_ASSUMPTIONS,
            "the cases nest too deeply"
        );
        ensure!(!self.inside.iter().chain(&self.outside).any(|&known| same(known, edge)), "it is settled");
        self.inside.push(edge);
        self.details.push(Detail { cost, bits: edge.map(|end| self.bit(end)), outside: self.outside.len() });
        Ok(())
    }

    /// Goes on to the next case, in which the last edge is outside.
    pub(super) fn flip(&mut self) {
        if let Some((edge, detail)) = self.inside.pop().zip(self.details.pop()) {
            self.outside.truncate(detail.outside);
            self.outside.extend(detail.cost.map(|_| edge));
        }
    }

    /// Sets of the inside edges' ends have this bit for the vertex. It is 0 if that is no such end.
    pub(super) fn bit(&self, vertex: Vertex) -> u64 {
        self.inside.as_flattened().iter().position(|&end| end == vertex).map_or(0, |place| 1 << place)
    }
}
