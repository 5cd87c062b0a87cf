use super::paused::PausedRoot;
use super::{Conditions, Scheduled, Sharing, new_solver};
use crate::blueprint::PartBlueprint;
use crate::evidence::SavedNotes;
use crate::graph::{Edge, Graph, Role};
use crate::part::Part;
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
fn advance_until(scheduled: Scheduled, is_done: impl Fn(&Scheduled) -> bool) -> (Scheduled, u64) {
    advance_with(&[], scheduled, is_done)
}

/// With these techniques beside the cut LP.
fn advance_with(
    more: &[Technique],
    mut scheduled: Scheduled,
    is_done: impl Fn(&Scheduled) -> bool,
) -> (Scheduled, u64) {
    let is_off = |technique: &Technique| {
        !matches!(technique, Technique::Presolve | Technique::CutLp) && !more.contains(technique)
    };
    let settings = Settings::default().without(Technique::ALL.iter().copied().filter(is_off));
    let (stop, first_tree, mut all) = (&AtomicBool::new(false), &OnceLock::new(), 0);
    while !is_done(&scheduled) {
        let (work, mut pieces) = scheduled.advance(Conditions {
            settings,
            sharing: Sharing::Refused,
            stop,
            first_tree,
            nested: new_solver,
        });
        (scheduled, all) = (pieces.remove(0), all + work);
    }
    (scheduled, all)
}

#[test]
fn a_draft_keeps_the_work_of_a_long_root() {
    assert_root_is_kept(|mut first| {
        first.pause_root(&|| false);
        first
    });
}

#[test]
fn a_root_that_goes_on_while_it_is_saved_is_kept_as_it_was() {
    assert_root_is_kept(|mut first| {
        assert!(first.pause_root_beside() && !first.take_paused_root());
        let (work, pool) =
            (first.race_work(), rayon::ThreadPoolBuilder::new().num_threads(2).build().unwrap());
        let (mut first, _) = pool.install(|| advance_until(first, |own| own.race_work() > work));
        while !first.take_paused_root() {
            std::thread::sleep(std::time::Duration::from_millis(5));
        }
        assert!(first.has_unsaved_root(0));
        first
    });
}

fn assert_root_is_kept(pause: impl FnOnce(Scheduled) -> Scheduled) {
    let (random, side) = (&mut Pcg64Mcg::seed_from_u64(0), 90);
    let across = (0..side * side).filter(|vertex| (vertex + 1) % side > 0).map(|vertex| [vertex, vertex + 1]);
    let ends = across.chain((side..side * side).map(|vertex| [vertex - side, vertex]));
    let edges = ends.map(|ends| Edge { ends, cost: random.random_range(500..1000) }).collect();
    let graph = Graph::new((side * side) as usize, edges, (0..side * side).step_by(37).collect());
    let fresh = || Scheduled::new(piece_of(&graph));
    let (begun, _) = advance_until(fresh(), |own| own.piece.lower_bound() > 0);
    let (first, work) = advance_until(fresh(), |own| own.race_work() > Some(1_500_000_000));
    assert!(first.has_unsaved_root(crate::tuning::LEAST_SAVED_ROOT_WORK));
    let (least, bound) = (begun.piece.lower_bound(), first.piece.lower_bound());
    let mut first = pause(first);

    let part = PartBlueprint { bound: 0, ..first.blueprint().unwrap() };
    let graph = part.graph();
    let mut network = Network::of_snapshot(&graph, History::new(part.edges.len()).into(), |edge| edge);
    network.remember_tree(&graph, &crate::heuristic::Tree::new(&graph, part.first_tree.clone()));
    let second = Scheduled::resume(Piece::new(network, 0), &part);
    let (_, again) = advance_until(second, |own| own.piece.lower_bound() >= bound - (bound - least) / 10);
    assert!(3 * again < work, "{again} after {work}");
}

/// A grid with a group for each second corner.
fn town(seed: u64) -> Graph {
    let (random, side) = (&mut Pcg64Mcg::seed_from_u64(seed), 40);
    let across = (0..side * side).filter(|vertex| (vertex + 1) % side > 0).map(|vertex| [vertex, vertex + 1]);
    let ends = across.chain((side..side * side).map(|vertex| [vertex - side, vertex]));
    let mut edges = Vec::from_iter(ends.map(|ends| Edge { ends, cost: random.random_range(1000..100_000) }));
    let sites = side * side..side * side * 3 / 2;
    for site in sites.clone() {
        let corner = random.random_range(0..side * side - side);
        edges.extend([0, 1].map(|step| Edge { ends: [corner + step * side, site], cost: 1 << 30 }));
    }
    Graph::new(sites.end as usize, edges, sites.clone().chain([0]).collect())
        .with_roles(sites.map(|site| (site, Role::Group)))
}

#[test]
fn a_large_root_that_has_ruled_out_most_gives_way_to_the_reductions() {
    let is_decisive = |own: &Scheduled| {
        own.race.as_ref().and_then(|race| race.pruning()).is_some_and(|own| own.is_decisive)
    };
    let more = [
        Technique::Heuristics,
        Technique::LpSupport,
        Technique::Leaves,
        Technique::FeedRows,
        Technique::ZeroHalf,
    ];
    let advance = |seed| {
        advance_with(&more, Scheduled::new(piece_of(&town(seed))), |own| {
            own.is_finished() || is_decisive(own)
        })
        .0
    };
    // Some roots close first.
    let decided = (0..8).map(advance).find(is_decisive).unwrap();
    let (edges, bound) = (decided.piece.network.edge_count(), decided.piece.lower_bound());
    let (reduced, _) = advance_until(decided, |own| own.race.is_none());
    assert!(10 * reduced.piece.network.edge_count() < 9 * edges);
    assert!(reduced.piece.lower_bound() >= bound);
}

#[test]
fn a_paused_root_is_ignored_if_damaged_or_for_another_graph_or_a_dearer_tree() {
    let part = |cost| {
        let graph = Graph::new(2, vec![Edge { ends: [0, 1], cost }], vec![0, 1]);
        Part::new(graph, vec![0], Default::default(), new_solver)
    };
    let paused = |cutoff| {
        let notes = SavedNotes::Whole(vec![]);
        PausedRoot { cutoff, bound: 1, notes, searcher: vec![7] }.encode(&part(5)).unwrap()
    };
    let opens =
        |bytes: Vec<u8>, cost| PausedRoot::of(&Part { saved_root: bytes.into(), ..part(cost) }).is_some();
    assert!(opens(paused(5), 5) && opens(paused(6), 5));
    assert!(!opens(paused(4), 5) && !opens(paused(5), 4));
    for at in 0..paused(5).len() {
        let mut bytes = paused(5);
        bytes[at] ^= 1;
        assert!(!opens(bytes, 5));
    }
}

#[test]
fn an_overdue_lp_gives_way_to_reductions_that_were_still_paying() {
    use super::choice::{self, Task};
    use crate::reduce::Reduction;
    let graph = Graph::new(3, [[0, 1], [1, 2]].map(|ends| Edge { ends, cost: 1 }).into(), vec![0, 2]);
    let size =
        crate::part::Size { vertices: 1500, edges: 3000, terminals: 500, ..crate::part::Size::of(&graph) };
    let next = |removed, lp_work| {
        let mut known = super::Forecasts::guess();
        known.record(Reduction::Shallow, u64::MAX, size.edges, removed);
        for reduction in
            Reduction::ALL.into_iter().filter(|it| ![Reduction::Shallow, Reduction::Deep].contains(it))
        {
            known.record(reduction, 0, size.edges, 0.0);
        }
        known.notice_lp(lp_work, size);
        let settings = Settings::default();
        choice::next(size, &known, None, Sharing::Refused, settings)
    };
    let is_reduction = |task| matches!(task, Task::Reduce(Reduction::Deep, _));
    assert!(is_reduction(next(0.06, 1 << 30)));
    assert!(!is_reduction(next(0.06, 1 << 27)) && !is_reduction(next(0.02, 1 << 30)));
}
