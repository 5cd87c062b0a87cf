//! Keeps only the forests that an optimum can need behind a small separator (Polzin and Vahdati Daneshmand 2006).
//!
//! An edge that none of them has is deleted, and one that all have is contracted. Sides share no edge, and an optimum
//! can be changed in each without a change in the others, so all are solved on the same graph, side by side.

use super::Run;
use super::piece::Piece;
use super::reduction::{LARGE_SIDES, apply};
use super::terminal_distances::{FAR, TerminalDistances};
use crate::Technique;
use crate::effort::Effort;
use crate::graph::{EdgeId, Vertex};
use crate::heuristic::pass_work;
use crate::separator::{Side, SideSize, sides, sides_around_core};
use crate::share::share_out;
use crate::tuning::{SIDE_ALLOWANCE, SIDE_EAGERNESS};
use std::hash::BuildHasher;

pub(super) fn reduce(piece: &mut Piece, size: SideSize, run: Run) {
    let Some((graph, tree)) = piece.snapshot() else { return };
    let stopped = || run.stopped();
    let effort = &mut Effort::new(u64::MAX, &stopped);
    let network = &piece.network;
    let fingerprint = |side: &Side| {
        let origins = side.edges().iter().filter_map(|&edge| Some(network.edge(edge)?.origin));
        origins.map(|origin| rustc_hash::FxBuildHasher.hash_one(origin)).fold(0, u64::wrapping_add)
    };
    let is_new = |side: &Side| !piece.spent_sides.contains(&fingerprint(side));
    let mut outskirts = sides_around_core(&graph, LARGE_SIDES.within(graph.edges().len()));
    outskirts.retain(is_new);
    let mut others = sides(&graph, size, &outskirts, &mut piece.random, effort);
    others.retain(is_new);
    run.count(effort.spent() + 3 * pass_work(&graph));
    let around_core = outskirts.len();
    let sides: Vec<_> = outskirts.into_iter().chain(others).collect();
    if sides.is_empty() {
        return;
    }
    let (distances, tree) = (TerminalDistances::new(network), tree.vertices(&graph));
    let solve = |_: &mut (), side: Side| {
        let (edges, fingerprint) = (side.edges().to_vec(), fingerprint(&side));
        let share = edges.len() as f64 / graph.edges().len() as f64;
        let stopped = || run.stopped();
        let effort = &mut Effort::new((SIDE_ALLOWANCE * run.patience * share) as u64, &stopped);
        let distance = |a: Vertex, b: Vertex| distances.bottleneck(a, b, FAR, FAR);
        let solved = side.solve(distance, &tree, (run.solver, run.settings), effort, run.stop);
        run.count(effort.spent());
        solved.map(|solved| (fingerprint, edges, solved))
    };
    let solved = share_out(&mut vec![(); rayon::current_num_threads()], sides.into_iter(), solve);
    let mut uses = vec![0; graph.edges().len()];
    let (mut needless, mut needed) = (Vec::<EdgeId>::new(), Vec::<EdgeId>::new());
    for (_, edges, solved) in solved.iter().flatten() {
        let forests = solved.forests();
        forests.iter().flatten().for_each(|&edge| uses[edge as usize] += 1);
        needless.extend(edges.iter().filter(|&&edge| uses[edge as usize] == 0));
        needed.extend(edges.iter().filter(|&&edge| uses[edge as usize] == forests.len()));
    }
    let saving = run.patience * (needless.len() + needed.len()) as f64 / graph.edges().len() as f64;
    // What the outskirts cost a search has little to do with the number of their edges.
    let frees_core = saving > 0.0 && solved[..around_core].iter().any(Option::is_some);
    if !frees_core && run.race_work.is_some_and(|lost| SIDE_EAGERNESS * saving <= lost as f64) {
        return;
    }
    piece.spent_sides.extend(solved.iter().flatten().map(|&(fingerprint, ..)| fingerprint));
    apply(&mut piece.network, run, Technique::Sides, |network, _| {
        let reach = |&vertex: &Vertex| (vertex, distances.reach(vertex));
        let witnesses = solved
            .iter()
            .flatten()
            .map(|(.., side)| (side.witness(), side.boundary().iter().map(reach).collect()));
        network.trail.follow(Technique::Sides);
        if network.trail.keep_forests(witnesses, &|| run.stopped()) {
            network.keep_forests(&needless, &needed);
        }
    });
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::evidence::{Trail, argument::Inner};
    use crate::graph::Graph;
    use crate::reduce::{history::History, network::Network, reduction::Reduction};
    use crate::schedule::new_solver;
    use crate::separator::districts::districts;
    use crate::{Assurance, Settings};
    use std::sync::atomic::{AtomicBool, AtomicU64};

    fn start(graph: &Graph, trail: Trail, seed: u64) -> Piece {
        Piece::new(Network::new(graph, History::new(graph.edges().len()).into(), trail), seed)
    }

    fn with_run(assurance: Assurance, act: impl FnOnce(Run)) {
        let settings = Settings::default().without([Technique::Degree]).with_assurance(assurance);
        act(Run::new(settings, &AtomicBool::new(false), &AtomicU64::new(0), new_solver));
    }

    /// The race's trees go by the numbers of the edges.
    #[test]
    fn a_race_that_goes_on_keeps_its_network() {
        let (_, graph) = districts(2, 4, 1..=3, 0);
        let mut piece = start(&graph, Trail::default(), 0);
        let (graph, _) = piece.snapshot().unwrap();
        with_run(Assurance::Plain, |run| {
            Reduction::SmallSides.run(&mut piece, Run { race_work: Some(0), ..run })
        });
        assert_eq!(piece.network.snapshot().edges(), graph.edges());
    }

    #[test]
    fn it_keeps_the_optimum() {
        let (mut deleted, mut contracted) = (0, 0);
        for seed in 0..800 {
            let (mut case, graph) = districts(3 + seed as u32 % 2, 8 - seed as u32 % 2, 1..=3, seed);
            let optimum = case.optimum().unwrap();
            let assurance = [Assurance::Plain, Assurance::Verify, Assurance::Certify][seed as usize % 3];
            let (_, trail) = Inner::open(
                &graph,
                if assurance == Assurance::Plain { assurance } else { Assurance::Verify },
            )
            .unzip();
            let mut piece = start(&graph, trail.unwrap_or_default(), seed);
            with_run(assurance, |run| {
                reduce(
                    &mut piece,
                    SideSize { edges: graph.edges().len() / 2, cases: 52, least_edges: 0 },
                    run,
                )
            });
            let network = &piece.network;
            assert_eq!(
                network.trail.notes().are_wanted(),
                assurance != Assurance::Plain,
                "seed {seed} is rejected"
            );
            case.edges = network.edges().map(|(_, wire)| (wire.ends[0], wire.ends[1], wire.cost)).collect();
            case.terminals = network.terminals().collect();
            assert_eq!(case.optimum(), Some(optimum - network.fixed_cost), "seed {seed}");
            deleted += u32::from(case.edges.len() + network.fixed.len() < graph.edges().len());
            contracted += u32::from(!network.fixed.is_empty());
        }
        assert!(deleted > 600 && contracted > 600, "{deleted} and {contracted}");
    }
}
