//! Arguments about whole graphs: those of the dynamic programs, and of the solvers that other methods start.

use super::windows::UNMEASURED;
use super::{Notes, windows};
use crate::Assurance;
use crate::graph::Graph;
use crate::tuning::STATED_WORK_MARGIN;
use proof::Stop;
use proof::format::{Argument, Dual, Listing, Method, Move, Run, Step};
use proof::reduce::Piece;
use search::Cost;
use std::sync::Arc;

pub(super) fn simplified(graph: &Graph) -> proof::Graph {
    let edges = graph.edges().iter().map(|edge| (edge.ends, edge.cost));
    proof::Graph::simplified(graph.vertex_count(), edges, graph.terminals().iter().copied())
}

/// The notes of a dynamic program that has shown that no tree is below `bound`. One that loses its race makes none.
pub(crate) fn program(bound: Cost, assurance: Assurance, method: impl FnOnce() -> Method) -> Notes {
    let notes = Notes::new(assurance != Assurance::Plain);
    notes.solve(|| Argument { bound, work: UNMEASURED, method: method() });
    notes
}

/// A certificate states the work of each program, and counting it takes as long as the check.
pub(super) fn state_work(moves: &mut [Move], piece: &Piece, stop: Stop) {
    for next in moves {
        if let Move::Solve(argument) = next
            && argument.work == UNMEASURED
        {
            let graph = piece.graph();
            let graph = proof::Graph::simplified(graph.vertex_count(), graph.edges(), graph.terminals());
            Arc::make_mut(argument).work = STATED_WORK_MARGIN * proof::measure(argument, &graph, stop);
        }
    }
}

/// The notes of a listing with added edges. `rest` is about the edges that it has left.
pub(crate) fn relaxation(
    graph: &Graph,
    (mut listing, rest): (Listing, Argument),
    assurance: Assurance,
    stop: Stop,
) -> Notes {
    let notes = Notes::new(assurance != Assurance::Plain);
    notes.solve(|| {
        if assurance == Assurance::Certify {
            windows::state_work(&mut listing, &simplified(graph), stop);
        }
        let bound = rest.bound;
        let steps =
            vec![Step::Keep(listing), Step::Close { cap: bound, moves: vec![Move::Solve(rest.into())] }];
        Argument { bound, work: 0, method: Method::Steps(vec![Run { piece: 0, steps }]) }
    });
    notes
}

/// For a bound of 0.
pub(crate) fn nothing() -> Argument {
    Argument { bound: 0, work: 0, method: Method::Steps(Vec::new()) }
}

/// For a graph whose terminals are not connected.
pub(crate) fn cut_off(graph: &Graph, bound: Cost) -> Argument {
    let dual = Dual { root: graph.terminals()[0], scale: 1, ..Dual::default() };
    let steps = vec![Step::Close { cap: bound, moves: vec![Move::Bound(dual.into())] }];
    Argument { bound, work: 0, method: Method::Steps(vec![Run { piece: 0, steps }]) }
}
