use super::{Conditions, Scheduled, Sharing};
use crate::blueprint::PartBlueprint;
use crate::graph::{Edge, Graph};
use crate::reduce::{History, Network, Piece};
use crate::{Settings, Technique};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;

fn piece_of(graph: &Graph) -> Piece {
    Piece::new(Network::new(graph, History::new(graph.edges().len()).into(), Default::default()), 0)
}

/// Returns the work too.
fn advance_until(mut scheduled: Scheduled, is_done: impl Fn(&Scheduled) -> bool) -> (Scheduled, u64) {
    let is_off = |technique: &Technique| !matches!(technique, Technique::Presolve | Technique::CutLp);
    let settings = Settings::default().without(Technique::ALL.iter().copied().filter(is_off));
    let (stop, first_tree, mut all) = (&AtomicBool::new(false), &OnceLock::new(), 0);
    while !is_done(&scheduled) {
        let (work, mut pieces) =
            scheduled.advance(Conditions { settings, sharing: Sharing::Refused, stop, first_tree });
        (scheduled, all) = (pieces.remove(0), all + work);
    }
    (scheduled, all)
}

#[test]
fn a_draft_keeps_the_work_of_a_long_root() {
    let (random, side) = (&mut Pcg64Mcg::seed_from_u64(0), 90);
    let across = (0..side * side).filter(|vertex| (vertex + 1) % side > 0).map(|vertex| [vertex, vertex + 1]);
    let ends = across.chain((side..side * side).map(|vertex| [vertex - side, vertex]));
    let edges = ends.map(|ends| Edge { ends, cost: random.random_range(500..1000) }).collect();
    let graph = Graph::new((side * side) as usize, edges, (0..side * side).step_by(37).collect());
    let fresh = || Scheduled::new(piece_of(&graph));
    let (begun, _) = advance_until(fresh(), |own| own.piece.lower_bound() > 0);
    let (mut first, work) = advance_until(fresh(), |own| own.race_work() > Some(1_500_000_000));
    assert!(first.is_at_long_root());
    let (least, bound) = (begun.piece.lower_bound(), first.piece.lower_bound());

    let part = PartBlueprint { bound: 0, ..first.blueprint().unwrap() };
    let second = Scheduled::resume(piece_of(&part.graph()), &part);
    let (_, again) = advance_until(second, |own| own.piece.lower_bound() >= bound - (bound - least) / 10);
    assert!(3 * again < work, "{again} after {work}");
}
