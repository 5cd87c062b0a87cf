use super::*;
use crate::branch::{Engine, SharedSearch};
use crate::evidence::Auditor;
use crate::graph::{Edge, Graph};
use crate::schedule::new_solver;
use crate::{Assurance, Settings, heuristic};
use rand::{Rng, SeedableRng, seq::IteratorRandom};
use rand_pcg::Pcg64Mcg;
use search::{Cost, Problem, Solution, Step, Walk};

struct Best(Arc<Solution>);

impl Context for Best {
    fn cutoff(&self) -> Cost {
        self.0.cost
    }

    fn best(&self) -> Option<Arc<Solution>> {
        Some(self.0.clone())
    }

    fn offer(&mut self, solution: Solution) {
        self.0 = Arc::new(solution);
    }

    fn raise_bound(&mut self, _bound: Cost) {}

    fn interrupted(&self) -> bool {
        false
    }
}

/// The even corners of a hypercube are a cover, on which the cut LP is hundreds of times slower than it need be.
fn badly_led() -> Arc<SharedSearch> {
    let ends = (0..64u32).flat_map(|from| (0..6).map(move |bit| [from, from | 1 << bit]));
    let edge = |ends: [u32; 2]| Edge { ends, cost: 100 + Cost::from(ends[0] * 7 + ends[1] * 3) % 11 };
    let edges = ends.filter(|ends| ends[0] != ends[1]).map(edge).collect();
    let graph = Graph::new(64, edges, (0..64u32).filter(|corner| corner.count_ones() % 2 == 0).collect());
    let tree = heuristic::random_start(&graph, 0, &|| false).unwrap();
    let part = Part::new(graph, tree.edges, Settings::default(), new_solver);
    Arc::new(SharedSearch::new(part, Some(Engine::Cuts), 0, None))
}

#[test]
fn a_bad_choice_of_bound_is_mended_below_the_root() {
    let part = badly_led();
    let (mut cursor, mut best) = (part.clone().cursor(), Best(part.first_solution().into()));
    let mut walk = Walk::new(Vec::new());
    while walk.step(&mut *cursor, &mut best).unwrap() == Step::Expanded {}
    assert_ne!(part.led.leader(), Engine::Cuts);
}

#[test]
fn a_long_search_keeps_its_pace_through_a_round_of_trials() {
    let part = badly_led();
    let (mut cursor, mut best) =
        (PartCursor::new(part.led.clone(), Notes::default()), Best(part.first_solution().into()));
    cursor.position.count_node(TRIAL_HASTE_WORK);
    let mut walk = Walk::new(Vec::new());
    while !cursor.trial.is_running() {
        assert_eq!(walk.step(&mut cursor, &mut best).unwrap(), Step::Expanded, "no round began");
    }
    assert!((1..=cursor.last_work / 10).contains(&(cursor.credit as u64)), "{}", cursor.credit);
}

#[test]
fn a_verified_search_says_which_bound_has_counted_its_work() {
    let part = Part::clone(&badly_led().part);
    let auditor = Auditor::new(&part.graph, 0, &part.settings.with_assurance(Assurance::Verify));
    let part = Arc::new(SharedSearch::new(part, Some(Engine::Cuts), 0, Some(auditor)));
    let (mut cursor, mut best) = (part.clone().cursor(), Best(part.first_solution().into()));
    let mut walk = Walk::new(Vec::new());
    while walk.step(&mut *cursor, &mut best).unwrap() == Step::Expanded {
        assert_eq!(cursor.work_unit(), part.led.leader() as u8);
    }
    assert_ne!(cursor.work_unit(), Engine::Cuts as u8);
}

/// Words of three letters that differ in one are joined, by an edge that costs more for each terminal that it has.
fn words(letters: u32, seed: u64) -> oracle::Case {
    let (random, vertices) = (&mut Pcg64Mcg::seed_from_u64(seed), letters.pow(3));
    let terminals = (0..vertices).choose_multiple(random, 3 * letters as usize - 4);
    let letter = |word: u32, place| word / letters.pow(place) % letters;
    let is_edge =
        |&[a, b]: &[u32; 2]| (0..3).filter(|&place| letter(a, place) != letter(b, place)).count() == 1;
    let edge = |[a, b]: [u32; 2]| {
        let ends = terminals.iter().filter(|&&terminal| terminal == a || terminal == b).count() as Cost;
        (a, b, 100 * (1 + ends) + random.random_range(1..=10))
    };
    let edges = (0..vertices).flat_map(|b| (0..b).map(move |a| [a, b])).filter(is_edge).map(edge).collect();
    oracle::Case { vertices: vertices as usize, edges, terminals, decimals: 0 }
}

fn search_below(cursor: &mut dyn Cursor, best: &mut Best, decision: Decision) {
    for side in [decision, decision.complement()] {
        cursor.descend(side);
        if let Expansion::Split(next) = cursor.expand(best).unwrap() {
            search_below(cursor, best, next);
        }
        cursor.ascend();
    }
}

/// Any bound may meet such a split, in work that another began.
#[test]
fn splits_on_the_number_of_edges_are_chosen_verified_and_followed_by_every_bound() {
    let mut chosen = 0;
    for seed in 0..180 {
        let case = words(3 + seed as u32 % 3, seed);
        let edges = case.edges.iter().map(|&(from, to, cost)| Edge { ends: [from, to], cost }).collect();
        let graph = Graph::new(case.vertices, edges, case.terminals.clone());
        let engine = if case.vertices > 27 { Engine::Flow } else { Engine::ALL[seed as usize / 3 % 6] };
        let settings = Settings::default().without([Technique::Heuristics]).with_assurance(Assurance::Verify);
        let auditor = Auditor::new(&graph, 0, &settings);
        let part = Part::new(graph, Vec::new(), settings, new_solver);
        let part = Arc::new(SharedSearch::new(part, Some(engine), 0, Some(auditor)));
        let (mut cursor, mut best) = (part.clone().cursor(), Best(part.first_solution().into()));
        cursor.jump(&[]);
        if let Expansion::Split(own) = cursor.expand(&mut best).unwrap() {
            let is_count = own.variable() as usize >= case.vertices;
            let edges = (2 * case.terminals.len() - seed as usize % 5) as u32;
            let foreign = Decision::new(case.vertices as u32 + edges, seed % 2 == 0);
            search_below(&mut *cursor, &mut best, if is_count { own } else { foreign });
            chosen += usize::from(is_count);
        }
        assert_eq!(Some(best.cutoff()), case.optimum(), "seed {seed}");
    }
    assert!(chosen > 5, "only {chosen}");
}
