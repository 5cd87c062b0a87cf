//! Blindly drawn inequalities and prices, against every tree of a tiny graph.

use crate::format::{Dual, Ends, Inequality, Literal, Move, Premise, Table};
use crate::search::problem::Problem;
use crate::{Cost, Vertex};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg as Random;

const VERTICES: Vertex = 6;
const TERMINALS: Vertex = 3;

/// The problem's arcs that lead away from the root, if the chosen edges are a tree whose leaves are terminals.
fn directed(problem: &Problem, chosen: u32, root: Vertex) -> Option<Vec<usize>> {
    let ends = |arc: usize| [arc % 2, 1 - arc % 2].map(|end| problem.edges[arc / 2].0[end]);
    let (mut arcs, mut reached) = (Vec::new(), vec![root]);
    let grows = |arc: usize, reached: &[Vertex]| {
        chosen >> (arc / 2) & 1 == 1 && ends(arc).map(|end| reached.contains(&end)) == [true, false]
    };
    while let Some(arc) = (0..2 * problem.edges.len()).find(|&arc| grows(arc, &reached)) {
        arcs.push(arc);
        reached.push(ends(arc)[1]);
    }
    let is_needed = |&vertex: &Vertex| vertex < TERMINALS || arcs.iter().any(|&arc| ends(arc)[0] == vertex);
    let spans = (0..TERMINALS).all(|terminal| reached.contains(&terminal));
    (spans && arcs.len() == chosen.count_ones() as usize && reached.iter().all(is_needed)).then_some(arcs)
}

fn inequality(arcs: &[Ends], random: &mut Random) -> Inequality {
    if random.random() {
        let (sink, inside) =
            (random.random_range(0..VERTICES), random.random::<u32>() & random.random::<u32>());
        let enters = |ends: &&Ends| ends.map(|end| (inside | 1 << sink) >> end & 1) == [0, 1];
        let arcs = arcs.iter().filter(enters).filter(|_| random.random_ratio(19, 20)).copied().collect();
        return Inequality::Cut { sink, arcs };
    }
    let premise = |random: &mut Random| match random.random_range(0..6) {
        0 => Premise::Single(random.random_range(0..VERTICES)),
        1 => Premise::Balance(random.random_range(1..VERTICES)),
        2 => Premise::Feed(*arcs.choose(random).unwrap()),
        _ => Premise::Earlier(random.random_range(0..3)),
    };
    let premises = (0..random.random_range(1..5)).map(|_| premise(random)).collect();
    let coefficients = [[0, 0, 1, 1], [0, 0, 0, 1], [-1, 0, 0, 1], [0, 1, 1, 2]].choose(random).unwrap();
    let terms = arcs.iter().map(|&ends| (ends, *coefficients.choose(random).unwrap())).collect();
    Inequality::Half { premises, terms }
}

/// Each side prices an inequality and a vertex of its own, and may have further cases.
fn cases(root: Vertex, arcs: &[Ends], random: &mut Random) -> Inequality {
    let vertex = random.random_range(0..=VERTICES);
    let side = |_| {
        let mut inequalities = Vec::from_iter(random.random_bool(0.5).then(|| inequality(arcs, random)));
        let prices = inequalities.iter().map(|_| (0, random.random_range(1..4))).collect();
        inequalities.extend(random.random_ratio(1, 5).then(|| cases(root, arcs, random)));
        let tolled = if random.random() { vertex } else { random.random_range(0..VERTICES) };
        let tolls = Vec::from_iter(random.random_bool(0.5).then(|| (tolled, random.random_range(-1..4))));
        Dual { root, inequalities, prices, tolls, ..Dual::default() }
    };
    Inequality::Cases { vertex, sides: [(); 2].map(side).into() }
}

/// Returns how many halves passed that some tree meets exactly.
fn attack(seed: u64, has_cases: bool) -> usize {
    let random = &mut Random::seed_from_u64(seed);
    let pairs: Vec<Ends> = (0..VERTICES).flat_map(|b| (0..b).map(move |a| [a, b])).collect();
    let count = random.random_range(5..9);
    let edges: Vec<_> = pairs.choose_multiple(random, count).copied().collect();
    let arcs: Vec<Ends> = edges.iter().flat_map(|&[a, b]| [[a, b], [b, a]]).collect();
    let edges = edges.into_iter().map(|ends| (ends, random.random_range(1..4)));
    let mut search = crate::start_search(Problem::new(VERTICES as usize, edges, 0..TERMINALS).into(), 100);
    let problem = search.problem.clone();
    let trees: Vec<u32> = (0..1 << count).filter(|&chosen| directed(&problem, chosen, 0).is_some()).collect();
    let edges_of = |tree: u32| (0..).zip(&problem.edges).filter(move |(edge, _)| tree >> edge & 1 == 1);
    let (mut code, mut tight) = (Vec::<Literal>::new(), 0);
    for _ in 0..100 {
        let literal = Literal { vertex: random.random_range(TERMINALS..VERTICES), inside: random.random() };
        let (root, mut inequalities) = (random.random_ratio(1, 8).into(), vec![inequality(&arcs, random)]);
        inequalities.extend(has_cases.then(|| cases(root, &arcs, random)));
        let is_half = matches!(inequalities[0], Inequality::Half { .. });
        let prices = (0..random.random_range(0..3)).map(|back| (back, random.random_range(1..4))).collect();
        let next = match random.random_range(0..12) {
            0 => Move::Assume(literal),
            1 | 2 => Move::Retract,
            _ => Move::Bound(Dual { root, scale: 1, inequalities, prices, ..Dual::default() }.into()),
        };
        let before = search.proved.len();
        match (search.make(&next), &next) {
            (Ok(()), Move::Assume(_)) => code.push(literal),
            (Ok(()), Move::Retract) => _ = code.pop(),
            _ => {}
        }
        let has = |tree, vertex| edges_of(tree).any(|(_, edge)| edge.0.contains(&vertex));
        let mut is_tight = false;
        for &tree in
            trees.iter().filter(|&&tree| code.iter().all(|step| has(tree, step.vertex) == step.inside))
        {
            assert!(search.bound() <= edges_of(tree).map(|(_, edge)| edge.1).sum::<Cost>(), "seed {seed}");
            let Some(last) = search.proved.last() else { continue };
            let arcs = directed(&problem, tree, last.root).unwrap();
            let terms = last.terms.iter().filter(|term| arcs.contains(&(term.0 as usize)));
            let sum: i64 = terms.map(|term| i64::from(term.1)).sum();
            assert!(sum >= last.least, "seed {seed}: {next:?}");
            is_tight |= sum == last.least;
        }
        tight += usize::from(is_tight && is_half && search.proved.len() > before);
    }
    tight
}

#[test]
fn every_inequality_that_passes_holds_for_every_tree() {
    let tight: usize = (0..20_000).map(|seed| attack(seed, false)).sum();
    assert!(tight > 20_000, "only {tight}");
}

#[test]
fn no_cases_lift_the_bound_above_a_tree_or_leave_an_inequality_behind() {
    let tight: usize = (0..20_000).map(|seed| attack(seed, true)).sum();
    assert!(tight > 5_000, "only {tight}");
}

/// A table's sinks count as reached, and only the outermost dual's are seen to be required.
#[test]
fn a_case_with_a_table_is_refused() {
    for sink in [2, 99] {
        let problem = Problem::new(3, [([0, 1], 1), ([1, 2], 50)].into_iter(), 0..2);
        let table = Table { sinks: vec![sink], vertices: vec![2], unit: 1, potentials: vec![50] };
        let side = Dual { table, ..Dual::default() };
        let inequalities = vec![Inequality::Cases { vertex: 2, sides: [side.clone(), side].into() }];
        let next = Move::Bound(Dual { scale: 1, inequalities, ..Dual::default() }.into());
        let refusal = crate::start_search(problem.into(), 100).make(&next).unwrap_err();
        assert!(refusal.to_string().contains("a case has a table"), "{refusal}");
    }
}
