//! Trees of cases, each of which ends in an exchange that mends an optimal tree at no extra cost.
//!
//! One rule covers the degree tests, bottleneck Steiner distances (Duin and Volgenant 1989) and extended
//! reductions (Polzin and Vahdati Daneshmand 2002).

use super::Piece;
use crate::format::{Case, Ends};
use crate::rejection::{ensure, rejection};
use crate::sets::Sets;
use crate::{Checked, Cost, Vertex};

const MAX_ASSUMPTIONS: usize = 1024;

/// What some optimal tree is to be shown to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Goal<'a> {
    Avoid(Ends),
    /// Use the vertex only as a stop between one of these pairs of its neighbours: sorted, lower end first.
    PassThrough(Vertex, &'a [Ends]),
}

/// Edges, and whether the tree has them.
type Assumptions = [(Ends, bool)];

/// The longest stretch of a walk between one terminal and the next.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Stretch {
    pub cost: Cost,
    /// It may not be there once the goal is acted on, so it cannot settle a tie.
    pub is_doubtful: bool,
}

impl Piece {
    pub(super) fn check_cases(&self, goal: Goal, cases: &[Case]) -> Checked {
        let mut assumed = match goal {
            Goal::Avoid(edge) => vec![(edge, true)],
            Goal::PassThrough(..) => Vec::new(),
        };
        let given = assumed.len();
        for (index, case) in cases.iter().enumerate() {
            if let Case::Split(edge) = case {
                ensure!(assumed.len() < MAX_ASSUMPTIONS, "the cases nest too deeply");
                assumed.push((*edge, true));
                continue;
            }
            self.check_leaf(goal, &assumed, case).map_err(|why| why.at(format_args!("case {index}")))?;
            let Some(open) = assumed[given..].iter().rposition(|&(_, inside)| inside) else {
                ensure!(index + 1 == cases.len(), "there are cases to spare");
                return Ok(());
            };
            assumed.truncate(given + open + 1);
            assumed[given + open].1 = false;
        }
        Err(rejection!("a case is missing"))
    }

    fn check_leaf(&self, goal: Goal, assumed: &Assumptions, case: &Case) -> Checked {
        match (case, goal) {
            (Case::Exchange { remove, walks }, _) => self.check_exchange(goal, assumed, remove, walks),
            (Case::Passes, Goal::PassThrough(vertex, pairs)) => {
                match self.possible_edges(vertex, assumed).take(3).collect::<Vec<_>>()[..] {
                    [] | [_] => Ok(()),
                    [[_, a], [_, b]] if pairs.binary_search(&[a.min(b), a.max(b)]).is_ok() => Ok(()),
                    _ => Err(rejection!("the tree may use the vertex in another way")),
                }
            }
            _ => Err(rejection!("this kind of case does not apply")),
        }
    }

    /// Losing the edges breaks the tree up. Every part has an end of one, and the walks join those ends.
    /// The parts can then be joined by one stretch for each walk, no longer than that walk's longest.
    fn check_exchange(
        &self,
        goal: Goal,
        assumed: &Assumptions,
        remove: &[Ends],
        walks: &[Vec<Vertex>],
    ) -> Checked {
        let is_removed = |edge: Ends| remove.iter().any(|&other| same(edge, other));
        let inside = || assumed.iter().filter(|&&(_, inside)| inside).map(|&(edge, _)| edge);
        let mut saved = 0;
        for (index, &edge) in remove.iter().enumerate() {
            ensure!(inside().any(|known| same(known, edge)), "the tree may not have edge {edge:?}");
            ensure!(!remove[..index].iter().any(|&other| same(edge, other)), "an edge is removed twice");
            saved += u128::from(self.graph.existing(edge)?);
        }
        let mut joins: Vec<Ends> = inside().filter(|&edge| !is_removed(edge)).collect();
        let (mut spent, mut is_doubtful) = (0, false);
        for walk in walks {
            let [first, .., last] = walk[..] else { return Err(rejection!("a walk is too short")) };
            let longest = self.longest_stretch(goal, walk)?;
            spent += u128::from(longest.cost);
            is_doubtful |= longest.is_doubtful;
            joins.push([first, last]);
        }
        let stays =
            |&end: &Vertex| self.graph.is_terminal(end) || !self.possible_edges(end, assumed).all(is_removed);
        let mut ports = remove.concat();
        ports.sort_unstable();
        ports.dedup();
        ports.retain(stays);
        ensure!(are_joined(&ports, &joins), "the walks do not mend the tree");
        let reaches_goal = matches!(goal, Goal::Avoid(edge) if is_removed(edge));
        let settles_tie = spent == saved && reaches_goal && !is_doubtful;
        ensure!(spent < saved || settles_tie, "the exchange saves {saved} and spends {spent}");
        Ok(())
    }

    fn possible_edges(&self, vertex: Vertex, assumed: &Assumptions) -> impl Iterator<Item = Ends> {
        let edges = self.graph.links(vertex).iter().map(move |&(next, _)| [vertex, next]);
        edges.filter(|&edge| !assumed.iter().any(|&(known, inside)| !inside && same(known, edge)))
    }

    fn longest_stretch(&self, goal: Goal, walk: &[Vertex]) -> Checked<Stretch> {
        let (mut longest, mut current) = (Stretch::default(), Stretch::default());
        for pair in walk.windows(2) {
            let ends = [pair[0], pair[1]];
            let is_doubtful = matches!(goal, Goal::Avoid(edge) if same(edge, ends));
            let direct = self.graph.cost(ends).map(|cost| Stretch { cost, is_doubtful });
            let former = self.surveyed_graph().and_then(|graph| graph.cost(ends));
            let former = former.map(|cost| Stretch { cost, is_doubtful: true });
            let step = [direct, former, self.hop(goal, ends)].into_iter().flatten().min();
            let step = step.ok_or_else(|| rejection!("a walk cannot step along {ends:?}"))?;
            current.cost = current.cost.saturating_add(step.cost);
            ensure!(current.cost < Cost::MAX, "a walk is too long");
            current.is_doubtful |= step.is_doubtful;
            longest = longest.max(current);
            if self.graph.is_terminal(ends[1]) {
                current = Stretch::default();
            }
        }
        Ok(longest)
    }

    /// A step from one terminal to another that is priced by the survey.
    pub fn hop(&self, goal: Goal, ends: Ends) -> Option<Stretch> {
        let joins_terminals = |edge: Ends| edge.iter().all(|&end| self.graph.is_terminal(end));
        let cost = self.bottleneck(ends)?;
        // Costs are positive, so a stretch has the edge only if it is longer, or is just that edge.
        let may_use =
            |edge| self.graph.cost(edge).is_none_or(|own| cost > own || cost == own && joins_terminals(edge));
        let is_doubtful = !self.has_current_survey() || matches!(goal, Goal::Avoid(edge) if may_use(edge));
        Some(Stretch { cost, is_doubtful })
    }
}

fn same([a, b]: Ends, other: Ends) -> bool {
    other == [a, b] || other == [b, a]
}

fn are_joined(ports: &[Vertex], joins: &[Ends]) -> bool {
    let mut names: Vec<Vertex> = joins.iter().flatten().chain(ports).copied().collect();
    names.sort_unstable();
    let number = |vertex: Vertex| names.partition_point(|&name| name < vertex) as Vertex;
    let mut sets = Sets::new(names.len());
    for &[a, b] in joins {
        sets.join(number(a), number(b), 0);
    }
    ports.windows(2).all(|pair| sets.root(number(pair[0])) == sets.root(number(pair[1])))
}
