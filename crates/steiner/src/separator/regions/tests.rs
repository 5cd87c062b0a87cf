use super::*;
use crate::evidence::search_of;
use crate::graph::{Edge, Graph};
use crate::heuristic::Tree;
use crate::schedule::new_solver;
use crate::separator::districts::districts;
use crate::separator::halves::halves;
use crate::{Assurance, Settings, Technique};
use search::Solution;
use std::cell::Cell;
use std::ops::RangeInclusive;

struct Holder {
    best: Arc<Solution>,
    bound: Cost,
}

impl Context for Holder {
    fn cutoff(&self) -> Cost {
        self.best.cost
    }

    fn best(&self) -> Option<Arc<Solution>> {
        Some(self.best.clone())
    }

    fn offer(&mut self, solution: Solution) {
        self.best = Arc::new(solution);
    }

    fn raise_bound(&mut self, bound: Cost) {
        self.bound = self.bound.max(bound);
    }

    fn interrupted(&self) -> bool {
        false
    }
}

fn start(graph: Graph, seed: u64) -> (Regions, Holder) {
    let assurance = [Assurance::Plain, Assurance::Verify, Assurance::Certify][seed as usize / 4 % 3];
    let part =
        Arc::new(Part::new(graph, Vec::new(), Settings::default().with_assurance(assurance), new_solver));
    let holder = Holder { best: Arc::new(part.first.clone()), bound: 0 };
    (Regions::new(part).unwrap(), holder)
}

/// In short turns, on a pool of this many threads. The checker must pass any evidence.
fn finish(mut regions: Regions, mut holder: Holder, threads: usize) -> Cost {
    let turn = |_| match regions.run(300_000, &mut holder) {
        Turn::Proved(notes) => Some(notes),
        _ => None,
    };
    let notes = share::pool(threads).unwrap().install(|| (0..10_000).find_map(turn).unwrap());
    let mut checker = search_of(regions.part.graph(), holder.best.cost);
    checker.play(&notes.take()).unwrap();
    assert_eq!(checker.is_refuted(), regions.part.settings().assurance != Assurance::Plain);
    assert_eq!(holder.bound, holder.best.cost);
    holder.best.cost
}

fn whole(graph: &Graph) -> Region {
    Region::new(graph, (0..graph.edges().len() as EdgeId).collect())
}

/// Takes any cut that is found, whether it pays or not. Returns whether there was one.
fn cut_anywhere(regions: &mut Regions, id: RegionId, region: &Region, cases: RangeInclusive<usize>) -> bool {
    let mut found = halves(region, &mut regions.random, &mut 0);
    found.retain(|halves| halves.extents.iter().all(|extent| cases.contains(&extent.cases)));
    let Some(halves) = rand::seq::IndexedRandom::choose(&found[..], &mut regions.random) else {
        return false;
    };
    regions.leaves.remove(&id);
    regions.divide(id, region, halves, &mut Effort::new(u64::MAX, &|| false));
    true
}

#[test]
fn any_cuts_agree_with_brute_force() {
    let mut leaves = [0; 5];
    for seed in 0..600 {
        let (case, graph) = districts(2 + seed as u32 % 3, 5 + seed as u32 % 2, 1..=3, seed);
        let (mut regions, holder) = start(graph.clone(), seed);
        regions.best = vec![true; graph.vertex_count()];
        if !cut_anywhere(&mut regions, 0, &whole(&graph), 1..=203) {
            continue;
        }
        for turn in 0..seed as usize % 4 {
            let (&id, leaf) = regions.leaves.iter().cycle().nth(turn).unwrap();
            let region = Region::new(&graph, leaf.table.region.edges.clone());
            cut_anywhere(&mut regions, id, &region, 1..=203);
        }
        leaves[regions.leaves.len().min(4)] += 1;
        let threads = if seed % 5 == 0 { 3 } else { 1 };
        assert_eq!(Some(finish(regions, holder, threads)), case.optimum(), "seed {seed}");
    }
    assert!(leaves[2..].iter().all(|&count| count > 40), "{leaves:?}");
}

fn plain_optimum(graph: &Graph) -> Cost {
    let settings = Settings::default().without([Technique::Regions]);
    let mut plain = new_solver(graph, TOO_DEAR, settings, 0);
    plain.run(u64::MAX, &|| false);
    Tree::spanning(graph, &bitmap::reached(graph, &plain.best_edges())).unwrap().cost
}

#[test]
fn wide_cuts_agree_with_the_other_methods() {
    let mut wide = 0;
    for seed in 0..40 {
        let (_, graph) = districts(2, 40, 7..=9, seed);
        let (mut regions, holder) = start(graph.clone(), seed);
        regions.best = vec![true; graph.vertex_count()];
        if cut_anywhere(&mut regions, 0, &whole(&graph), 877..=21_147) {
            wide += 1;
            assert_eq!(finish(regions, holder, 1), plain_optimum(&graph), "seed {seed}");
        }
    }
    assert!(wide >= 20, "{wide}");
}

#[test]
fn it_finds_the_cuts_between_larger_districts() {
    let mut cut = 0;
    for seed in 0..30 {
        let (_, graph) = districts(4, 50, 1..=3, seed);
        let optimum = plain_optimum(&graph);
        let (mut regions, mut holder) = start(graph, seed);
        if let Turn::Paused = regions.run(1, &mut holder) {
            cut += 1;
            assert_eq!(finish(regions, holder, 1 + seed as usize % 2), optimum, "seed {seed}");
        }
    }
    assert!(cut >= 25, "{cut}");
}

/// Ten non-terminals have 29,524 representatives, and a join of two such sets takes half a minute.
#[test]
fn a_wide_join_is_forecast_and_can_be_interrupted() {
    let spokes = (2..12).flat_map(|middle| [0, 1].map(|end| Edge { ends: [end, middle], cost: 1 }));
    let graph = Graph::new(12, spokes.collect(), vec![0, 1]);
    let halves = [0, 1].map(|end| Region::new(&graph, (end..20).step_by(2).collect()));
    assert!(Extent::of(&halves[0]).work(0.0) > 1e10);
    let mut joins = Joins::new();
    let polls = Cell::new(0);
    let stop = || polls.replace(polls.get() + 1) > 100;
    let effort = &mut Effort::new(u64::MAX, &stop);
    let crossings = crate::separator::crossings::all(10, 0);
    for id in joins.split(0, &whole(&graph), &halves) {
        joins.set(id, Costs::Least, crossings.iter().map(|&crossing| (crossing, 1, false)), effort);
    }
    assert!(polls.get() > 100 && joins.total(Costs::Least) == TOO_DEAR);
}
