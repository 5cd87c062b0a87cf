//! Long loops, the checker's too, end soon after a stop. Each of these once ran on for many seconds.

use super::history::History;
use super::network::Network;
use super::piece::Piece;
use super::{Run, bottleneck, degree, short_links};
use crate::bound::cover;
use crate::effort::Effort;
use crate::evidence::{Inner, argument};
use crate::graph::{Edge, Graph, Vertex};
use crate::heuristic::{quick_tree, weighting::Weighting};
use crate::lp::{CutLp, digraph::Digraph};
use crate::tuning::WORK_PER_POLL;
use crate::{Assurance, Settings};
use proof::format::Method;
use std::cell::Cell;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

fn with_run(is_stopped: bool, act: impl FnOnce(Run)) {
    let settings = Settings::default().with_assurance(Assurance::Verify);
    act(Run::new(settings, &AtomicBool::new(is_stopped), &AtomicU64::new(0)));
}

fn checked_piece(graph: &Graph, assurance: Assurance) -> Piece {
    let (_, trail) = Inner::open(graph, assurance).unwrap();
    Piece::new(Network::new(graph, History::new(graph.edges().len()).into(), trail), 0)
}

/// Every `spacing`th corner is a terminal.
fn grid(side: u32, spacing: usize) -> Graph {
    let ends = (0..side * side).flat_map(|at| {
        [(at % side > 0).then(|| [at - 1, at]), (at >= side).then(|| [at - side, at])].into_iter().flatten()
    });
    let edges = ends.map(|ends| Edge { ends, cost: 10 + u64::from(ends[0] * 7 + ends[1]) % 9 }).collect();
    Graph::new((side * side) as usize, edges, (0..side * side).step_by(spacing).collect())
}

/// With a witness for each change, one pass over a dense graph can take minutes.
#[test]
fn reductions_change_nothing_once_stopped() {
    let edges = [([0, 1], 1), ([1, 2], 1), ([0, 2], 5)].map(|(ends, cost)| Edge { ends, cost });
    let graph = Graph::new(3, edges.into(), vec![0, 1, 2]);
    for reduce in [degree::reduce, bottleneck::reduce, short_links::reduce] {
        for is_stopped in [false, true] {
            let mut piece = checked_piece(&graph, Assurance::Verify);
            with_run(is_stopped, |run| reduce(&mut piece.network, run));
            assert_eq!(piece.network.edge_count() == 3, is_stopped);
        }
    }
}

#[test]
fn the_check_of_a_dynamic_program_ends_at_a_stop_and_can_be_made_again() {
    for assurance in [Assurance::Verify, Assurance::Certify] {
        let mut piece = checked_piece(&grid(6, 4), assurance);
        let (_, tree) = piece.snapshot().unwrap();
        let notes = || argument::program(1, assurance, || Method::AllSubsets);
        let polls = AtomicU64::new(0);
        assert!(piece.network.trail.close(1, &notes(), &|| polls.fetch_add(1, Relaxed) >= 20).is_err());
        // The whole program has 255 sets, and looks at least once for each.
        assert!((21..25).contains(&polls.into_inner()));
        with_run(true, |run| assert!(piece.settle(&tree, &notes(), run).is_err() && !piece.is_solved()));
        piece.network.trail.close(1, &notes(), &|| false).unwrap();
    }
}

#[test]
fn a_look_at_the_cover_ends_at_the_first_poll() {
    let (graph, polls) = (grid(60, 7), Cell::new(0));
    cover::Model::is_close(&graph, &quick_tree(&graph).unwrap(), &|| {
        polls.replace(polls.get() + 1) < u32::MAX
    });
    assert_eq!(polls.get(), 1);
}

/// The most work between two polls. The task is stopped at the last of these.
fn longest_gap(polls: u32, task: impl Fn(&mut Effort)) -> u64 {
    let spent_until = |last: u32| {
        let count = Cell::new(0);
        let stop = || count.replace(count.get() + 1) >= last;
        let effort = &mut Effort::new(u64::MAX, &stop);
        task(effort);
        effort.spent()
    };
    let spent: Vec<u64> = (0..=polls).map(spent_until).collect();
    spent.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap()
}

/// Each site is joined to the next by a free edge, so its growth ends at once, but only after a look at the hub.
#[test]
fn the_first_cuts_poll_while_sinks_merge() {
    let (sites, hub) = (1500, 1500);
    let spokes = (0..sites).map(|site: Vertex| Edge { ends: [site, hub], cost: 0 });
    let graph = Graph::new(sites as usize + 1, spokes.collect(), (0..sites).collect());
    let polls = Cell::new(0);
    let count = || polls.replace(polls.get() + 1) == u32::MAX;
    CutLp::new(Digraph::new(&graph, 0), false, &mut Effort::new(u64::MAX, &count));
    assert!(polls.get() > 10, "{}", polls.get());
}

/// Most of a spanning tree's vertices can go, and the first step tries them all.
#[test]
fn weighting_polls_within_a_step() {
    let graph = grid(150, 997);
    let all = Graph::new(graph.vertex_count(), graph.edges().to_vec(), (0..150 * 150).collect());
    let start = quick_tree(&all).unwrap();
    let gap = longest_gap(6, |effort| _ = Weighting::new(&graph, &start, 0).find(&graph, 0, effort));
    assert!(gap < 4 * WORK_PER_POLL, "{gap}");
}
