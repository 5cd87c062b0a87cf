//! Blindly drawn duals, against every tree of a tiny graph with streets and leaves.
//!
//! Each dual has few parts, since what one part charges too much would hide what another charges too little.

use super::Search;
use super::dual::Prices;
use super::problem::{Problem, Scaled};
use super::streets::Streets;
use crate::format::{Dual, Ends, Inequality, Layer, Literal, Move, Table};
use crate::{Cost, NEVER, Vertex};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg as Random;
use std::collections::BTreeSet;

/// A street with a few shortcuts, which make rings, and up to two leaves beside it.
pub(super) fn problem(random: &mut Random) -> Problem {
    let places: Vertex = random.random_range(3..7);
    let mut street = Vec::from_iter(0..places);
    street.shuffle(random);
    let mut edges = Vec::from_iter(street.windows(2).map(|pair| [pair[0], pair[1]]));
    for _ in 0..random.random_range(0..3) {
        edges.extend(street.choose_multiple_array::<_, 2>(random));
    }
    let leaves = places..places + random.random_range(0..3);
    for leaf in leaves.clone() {
        edges.extend([(); 2].map(|()| [random.random_range(0..places), leaf]));
    }
    let terminals = [(); 2].map(|()| random.random_range(0..places)).into_iter().chain(leaves.clone());
    let edges = BTreeSet::from_iter(edges.into_iter().map(|[a, b]| [a.min(b), a.max(b)]));
    let edges = edges.into_iter().map(|ends| (ends, random.random_range(0..4)));
    Problem::new(leaves.end as usize, edges, terminals).with_leaves(leaves)
}

pub(super) struct Tree {
    edges: Vec<Ends>,
    vertices: Vec<Vertex>,
    cost: Cost,
}

/// The arcs that lead away from the root, and reach no vertex twice.
fn directed(edges: &[Ends], root: Vertex) -> Vec<Ends> {
    let (mut arcs, mut reached) = (Vec::new(), 1 << root);
    let all = || edges.iter().flat_map(|&[a, b]| [[a, b], [b, a]]);
    while let Some(arc) = all().find(|arc| arc.map(|end| reached >> end & 1) == [1, 0]) {
        arcs.push(arc);
        reached |= 1 << arc[1];
    }
    arcs
}

/// All that span the terminals, end only at terminals, and pass through no leaf.
pub(super) fn trees(problem: &Problem) -> Vec<Tree> {
    let tree = |chosen: u32| {
        let edges = || (0..).zip(&problem.edges).filter(|(at, _)| chosen >> at & 1 == 1).map(|pair| pair.1);
        let mut vertices = Vec::new();
        for (vertex, &is_terminal) in (0..).zip(&problem.is_terminal) {
            match edges().filter(|edge| edge.0.contains(&vertex)).count() {
                0 if !is_terminal => {}
                1 if !is_terminal => return None,
                2.. if problem.is_leaf[vertex as usize] => return None,
                _ => vertices.push(vertex),
            }
        }
        let (cost, edges) = (edges().map(|edge| edge.1).sum(), Vec::from_iter(edges().map(|edge| edge.0)));
        let is_tree = edges.len() + 1 == vertices.len() && directed(&edges, vertices[0]).len() == edges.len();
        is_tree.then_some(Tree { edges, vertices, cost })
    };
    (0..1 << problem.edges.len()).filter_map(tree).collect()
}

pub(super) struct Forger {
    pub random: Random,
    vertex_count: Vertex,
    arcs: Vec<Ends>,
}

impl Forger {
    pub fn new(problem: &Problem, random: Random) -> Self {
        let arcs = problem.edges.iter().flat_map(|&([a, b], _)| [[a, b], [b, a]]).collect();
        Self { random, vertex_count: problem.is_terminal.len() as Vertex, arcs }
    }

    /// Now and then it is none.
    fn vertex(&mut self) -> Vertex {
        let vertex = self.random.random_range(0..self.vertex_count);
        if self.random.random_ratio(1, 100) { self.vertex_count } else { vertex }
    }

    fn price(&mut self) -> u64 {
        if self.random.random_ratio(1, 100) { u64::MAX } else { self.random.random_range(0..4) }
    }

    fn signed(&mut self) -> i64 {
        *[i64::MIN, -2, -1, -1, 1, 1, 2, 3, i64::MAX].choose(&mut self.random).unwrap()
    }

    fn one_in<T>(&mut self, odds: u32, make: impl FnOnce(&mut Self) -> T) -> Vec<T> {
        Vec::from_iter(self.random.random_ratio(1, odds).then(|| make(self)))
    }

    fn around(&mut self, sink: Vertex) -> Vec<Vertex> {
        let is_in = |&vertex: &Vertex| self.random.random_bool(if vertex == sink { 0.9 } else { 0.4 });
        let mut vertices = Vec::from_iter((0..self.vertex_count).filter(is_in));
        vertices.shuffle(&mut self.random);
        vertices
    }

    fn layer(&mut self, sink: Vertex) -> Layer {
        let vertices = [self.around(sink), self.one_in(20, Self::vertex)].concat();
        let count = vertices.len().saturating_sub(self.random.random_ratio(1, 10).into());
        Layer { sink, levels: (0..count).map(|_| (self.price(), 1)).collect(), vertices }
    }

    fn table(&mut self, sink: Vertex) -> Table {
        let vertices = self.around(sink);
        let potentials = vertices.iter().map(|_| self.price() as u32).collect();
        Table { sinks: vec![sink], vertices, unit: 1, potentials }
    }

    fn cut(&mut self, sink: Vertex) -> Inequality {
        let inside = self.around(sink);
        let enters = self.arcs.iter().filter(|arc| arc.map(|end| inside.contains(&end)) == [false, true]);
        Inequality::Cut { sink, arcs: enters.filter(|_| self.random.random_bool(0.9)).copied().collect() }
    }

    pub fn cases(&mut self, root: Vertex, levels: u32) -> Inequality {
        let vertex = self.vertex();
        Inequality::Cases { vertex, sides: [(); 2].map(|()| self.dual(root, vertex, levels)).into() }
    }

    /// Some of its cases, at any depth, become lemmas, and uses are strewn among them.
    fn with_lemmas(&mut self, dual: &mut Dual, is_side: bool) {
        for inequality in &mut dual.inequalities {
            let Inequality::Cases { vertex, sides } = inequality else { continue };
            sides.iter_mut().for_each(|side| self.with_lemmas(side, true));
            if self.random.random_bool(if is_side { 0.05 } else { 0.6 }) {
                *inequality = Inequality::Lemma { vertex: *vertex, sides: sides.clone() };
            }
        }
        while self.random.random_bool(if is_side { 0.1 } else { 0.5 }) {
            dual.inequalities.push(Inequality::Use(self.random.random_ratio(1, 4).into()));
        }
    }

    /// Half of them speak of `topic`. Cases lie up to so many `levels` deep.
    fn dual(&mut self, root: Vertex, topic: Vertex, levels: u32) -> Dual {
        let topic = if self.random.random() { topic } else { self.vertex() };
        let mut inequalities = self.one_in(12, |own| own.cut(topic));
        let is_priced = !inequalities.is_empty() || self.random.random_ratio(1, 30);
        for level in 0..levels {
            inequalities.extend(self.one_in(2, |own| own.cases(root, level)));
        }
        Dual {
            root,
            scale: self.random.random_range(1..3),
            layers: self.one_in(2, |own| own.layer(topic)),
            table: self.one_in(20, |own| own.table(topic)).pop().unwrap_or_default(),
            tolls: self.one_in(6, |own| (topic, own.signed())),
            balances: self.one_in(20, |own| (topic, own.price())),
            feeds: self.one_in(12, |own| ([topic, own.vertex()], own.price())),
            rebate: self.one_in(20, Self::signed).pop().unwrap_or(0),
            inequalities,
            prices: Vec::from_iter(is_priced.then(|| (0, self.price()))),
        }
    }
}

/// A blind dual seldom comes near the optimum, but a charge that is too low shows on any tree that it concerns.
/// Returns whether knowing the streets lowered a charge.
pub(super) fn assert_prices_hold(search: &Search, dual: &Dual, trees: &[Tree], seed: u64) -> bool {
    let mut node = search.node();
    node.direct_from(dual.root);
    node.close_arcs_out_of(&search.is_leaf, dual.root);
    let entries = node.drop_dead_ends(&search.problem);
    let [prices, plain] =
        [Streets::new(&entries, &search.is_leaf, dual.root), Streets::default()].map(|streets| {
            Prices::new(&search.problem, &node, &entries, streets, dual, &mut search.proved.clone(), NEVER)
                .unwrap()
        });
    for tree in trees {
        let arcs = directed(&tree.edges, dual.root).into_iter();
        let reduced = arcs.map(|arc| prices.reduced[node.open_arc(arc).unwrap()]);
        let absent = node.vertices().filter(|vertex| !tree.vertices.contains(vertex));
        let rest: Scaled = reduced.chain(absent.map(|vertex| prices.absence[vertex as usize])).sum();
        assert!(prices.bound + rest <= Scaled::from(tree.cost * dual.scale), "seed {seed}: {dual:?}");
    }
    prices.reduced != plain.reduced
}

#[test]
fn no_dual_overprices_a_tree_or_rules_out_one_below_the_target() {
    let (mut with_streets, mut with_cases) = (0, 0);
    for seed in 0..6000 {
        let mut random = Random::seed_from_u64(seed);
        let problem = problem(&mut random);
        let mut trees = trees(&problem);
        let target = trees.choose(&mut random).unwrap().cost + 1;
        trees.retain(|tree| tree.cost < target);
        let mut forger = Forger::new(&problem, random);
        let mut search = crate::start_search(problem.into(), target);
        for _ in 0..20 {
            let vertex = forger.random.random_range(0..forger.vertex_count);
            if forger.random.random_ratio(1, 10) {
                let inside = trees[0].vertices.contains(&vertex);
                search.make(&Move::Assume(Literal { vertex, inside })).unwrap();
                trees.retain(|tree| tree.vertices.contains(&vertex) == inside);
            }
            let required = (0..forger.vertex_count).filter(|&at| search.known.is_required[at as usize]);
            let root = *Vec::from_iter(required).choose(&mut forger.random).unwrap();
            let levels = forger.random.random_range(0..3);
            let (dual, before) = (forger.dual(root, vertex, levels), search.clone());
            if search.make(&Move::Bound(dual.clone().into())).is_err() {
                continue;
            }
            let mut floor = before.clone();
            floor.play_for_bound(&[Move::Bound(dual.clone().into())], NEVER).unwrap();
            assert_eq!(floor.bound(), search.bound(), "seed {seed}: {dual:?}");
            with_streets += usize::from(assert_prices_hold(&before, &dual, &trees, seed));
            with_cases += usize::from(matches!(dual.inequalities.last(), Some(Inequality::Cases { .. })));
            let node = search.node();
            for tree in &trees {
                let is_open = directed(&tree.edges, root).into_iter().all(|arc| node.open_arc(arc).is_some());
                let lacks = |at: Vertex| node.is_required[at as usize] && !tree.vertices.contains(&at);
                let is_left = is_open && !node.vertices().any(lacks);
                assert!(is_left && search.bound() <= tree.cost, "seed {seed}: {dual:?}");
            }
        }
    }
    assert!(with_streets > 3000 && with_cases > 15_000, "only {with_streets} and {with_cases}");
}

#[test]
fn no_use_of_a_lemma_overprices_a_tree() {
    let mut passed = 0;
    for seed in 0..3000 {
        let mut random = Random::seed_from_u64(seed);
        let problem = problem(&mut random);
        let (trees, mut forger) = (trees(&problem), Forger::new(&problem, random));
        let search = crate::start_search(problem.into(), crate::MAX_COST);
        let required = (0..forger.vertex_count).filter(|&at| search.known.is_required[at as usize]);
        let root = *Vec::from_iter(required).choose(&mut forger.random).unwrap();
        for _ in 0..40 {
            let inequalities = Vec::from_iter([0, 0, 1].map(|levels| forger.cases(root, levels)));
            let mut dual = Dual { root, scale: 1, inequalities, ..Dual::default() };
            forger.with_lemmas(&mut dual, false);
            if search.clone().make(&Move::Bound(dual.clone().into())).is_ok() {
                assert_prices_hold(&search, &dual, &trees, seed);
                passed += usize::from(format!("{dual:?}").contains("Use"));
            }
        }
    }
    assert!(passed > 500, "only {passed}");
}

#[test]
fn lemmas_are_few_and_small_and_hold_for_the_whole_node() {
    let verdict = |inequalities| {
        let problem =
            Problem::new(3, [([0, 1], 1), ([1, 2], 1), ([0, 2], 3)].into_iter(), [0, 2].into_iter());
        let dual = Dual { scale: 1, inequalities, ..Dual::default() };
        let verdict = crate::start_search(problem.into(), 9).make(&Move::Bound(dual.into())).map(drop);
        verdict.map_or_else(|why| why.to_string(), |()| "passed".into())
    };
    let sides = |inequalities: Vec<_>| {
        let side = Dual { inequalities, tolls: vec![(2, i64::MIN)], ..Dual::default() };
        Box::new([side.clone(), side])
    };
    let lemma = |inequalities| Inequality::Lemma { vertex: 1, sides: sides(inequalities) };
    let doubling = |count| (0..count).map(|last| lemma(vec![Inequality::Use(last); 2]));
    for (inequalities, expected) in [
        (vec![lemma(vec![]); 16], "passed"),
        (vec![lemma(vec![]); 49], "too large"),
        (vec![lemma(vec![Inequality::Use(0)])], "no such lemma"),
        (vec![Inequality::Use(0), lemma(vec![])], "no such lemma"),
        (vec![Inequality::Cases { vertex: 1, sides: sides(vec![lemma(vec![])]) }], "a lemma of its own"),
        (vec![lemma(vec![lemma(vec![])])], "a lemma of its own"),
        ([lemma(vec![])].into_iter().chain(doubling(6)).collect(), "passed"),
        ([lemma(vec![])].into_iter().chain(doubling(7)).collect(), "takes too much"),
    ] {
        let found = verdict(inequalities);
        assert!(found.contains(expected), "{found}, not {expected}");
    }
}
