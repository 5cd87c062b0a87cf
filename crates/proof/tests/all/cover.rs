//! Random covers, multipliers, offers and rebates, against every tree of a tiny graph.

use gridwise_proof::format::{Bundle, Cover, Dual, Layer, Literal, Move, Multipliers, Offers, Row};
use gridwise_proof::search::Problem;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg as Random;

struct Tiny {
    vertices: u32,
    /// The vertices below this are the terminals.
    terminals: u32,
    edges: Vec<([u32; 2], u64)>,
}

impl Tiny {
    fn new(random: &mut Random) -> Self {
        let vertices = random.random_range(4..8);
        let terminals = random.random_range(2..vertices - 1);
        let pairs = (0..vertices).flat_map(|b| (0..b).map(move |a| [a, b]));
        let mut edges: Vec<_> = pairs.map(|ends| (ends, random.random_range(1..5))).collect();
        edges.retain(|&([_, b], _)| random.random_bool(if b < terminals { 0.1 } else { 0.6 }));
        edges.truncate(10);
        Self { vertices, terminals, edges }
    }

    /// The vertices and the cost of each tree whose leaves are terminals.
    fn trees(&self) -> Vec<(u32, u64)> {
        let tree = |chosen: u32| {
            let edges =
                || (0..).zip(&self.edges).filter(|(index, _)| chosen >> index & 1 == 1).map(|pair| pair.1);
            let masks = || edges().map(|&([a, b], _)| 1u32 << a | 1 << b);
            let grow =
                |reached, _| masks().filter(|mask| mask & reached != 0).fold(reached, |all, mask| all | mask);
            let reached = (0..self.vertices).fold(1, grow);
            let is_tree =
                reached.count_ones() == chosen.count_ones() + 1 && masks().all(|mask| mask & reached != 0);
            let fits = |vertex: u32| match masks().filter(|mask| mask >> vertex & 1 == 1).count() {
                0 => vertex >= self.terminals,
                degree => vertex < self.terminals || degree > 1,
            };
            (is_tree && (0..self.vertices).all(fits)).then(|| (reached, edges().map(|edge| edge.1).sum()))
        };
        (0..1 << self.edges.len()).filter_map(tree).collect()
    }

    fn some_neighbours(&self, vertex: u32, share: f64, random: &mut Random) -> Vec<u32> {
        let is_next =
            |&other: &u32| self.edges.iter().any(|edge| edge.0 == [vertex.min(other), vertex.max(other)]);
        (0..self.vertices).filter(is_next).filter(|_| random.random_bool(share)).collect()
    }

    /// Likely to be well formed, with no regard for whether it is true.
    fn cover(&self, random: &mut Random) -> Cover {
        let vertex = |random: &mut Random| random.random_range(0..self.vertices);
        let bundle = |random: &mut Random| {
            let head = vertex(random);
            Bundle { head, tails: self.some_neighbours(head, 0.5, random), price: random.random_range(0..5) }
        };
        let bundles: Vec<_> = (0..random.random_range(0..4)).map(|_| bundle(random)).collect();
        let row = |random: &mut Random| {
            let first = if random.random_ratio(1, 20) { 0 } else { random.random_range(1..self.vertices) };
            let members = [vec![first], self.some_neighbours(first, 0.04, random)].concat();
            let penalty = random.random_ratio(3, 4).then(|| random.random_range(1..5));
            let share = if penalty.is_some() { 0.6 } else { 0.9 };
            let choices =
                members.iter().flat_map(|&member| self.some_neighbours(member, share, random)).collect();
            let bundles = (0..bundles.len() as u32).filter(|_| random.random()).collect();
            Row { members, choices, bundles, penalty }
        };
        let rows = (0..random.random_range(1..6)).map(|_| row(random)).collect();
        let sink = vertex(random);
        let layer = Layer { sink, levels: vec![(random.random_range(0..3), 1)], vertices: vec![sink] };
        let feed = self.edges.choose(random).map(|&([a, b], _)| ([b, a], random.random_range(0..3)));
        let root = if random.random_ratio(1, 10) { vertex(random) } else { 0 };
        Cover {
            root,
            scale: random.random_range(1..3),
            layers: vec![layer],
            feeds: Vec::from_iter(feed),
            rows,
            bundles,
        }
    }
}

fn multipliers(rows: usize, random: &mut Random) -> Multipliers {
    let count = random.random_range(0..4u64).saturating_sub(1);
    let unit = random.random_range(1..3);
    Multipliers { unit, count, rows: (0..rows as u32).map(|row| (row, random.random_range(0..3))).collect() }
}

/// Returns how many moves left the bound at the best tree's cost.
fn attack(seed: u64) -> usize {
    let random = &mut Random::seed_from_u64(seed);
    let tiny = Tiny::new(random);
    let trees = tiny.trees();
    let Some(target) = trees.choose(random).map(|tree| tree.1 + random.random_range(0..2)) else { return 0 };
    let problem = Problem::new(tiny.vertices as usize, tiny.edges.iter().copied(), 0..tiny.terminals);
    let (mut search, mut code, mut rows, mut tight) =
        (gridwise_proof::start_search(problem.into(), target), Vec::new(), 0, 0);
    for _ in 0..150 {
        let literal =
            Literal { vertex: random.random_range(tiny.terminals..tiny.vertices), inside: random.random() };
        let next = match random.random_range(0..10) {
            0 => Move::Cover(tiny.cover(random).into()),
            1 | 2 => Move::Assume(literal),
            3..6 => Move::Retract,
            6 | 7 => Move::Narrow,
            _ => Move::Multipliers(multipliers(rows, random)),
        };
        match (search.make(&next), &next) {
            (Ok(()), Move::Cover(cover)) => rows = cover.rows.len(),
            (Ok(()), Move::Assume(_)) => code.push(literal),
            (Ok(()), Move::Retract) => _ = code.pop(),
            _ => {}
        }
        let obeys =
            |tree: &&(u32, u64)| code.iter().all(|step| (tree.0 >> step.vertex & 1 == 1) == step.inside);
        let least = trees.iter().filter(obeys).map(|tree| tree.1).min().unwrap_or(u64::MAX);
        assert!(search.bound() <= least, "seed {seed}: {next:?}");
        tight += usize::from(search.bound() == least);
    }
    tight
}

/// The same for nodes that limit the number of edges. Returns how often a limit lifted a bound above the optimum.
fn attack_counts(seed: u64) -> usize {
    let random = &mut Random::seed_from_u64(seed);
    let tiny = Tiny::new(random);
    let trees = tiny.trees();
    let Some(target) = trees.choose(random).map(|tree| tree.1 + random.random_range(0..2)) else { return 0 };
    let problem = Problem::new(tiny.vertices as usize, tiny.edges.iter().copied(), 0..tiny.terminals);
    let (mut search, mut code, mut lifted) =
        (gridwise_proof::start_search(problem.into(), target), Vec::new(), 0);
    for _ in 0..60 {
        let literal = Literal {
            vertex: random.random_range(tiny.terminals..2 * tiny.vertices),
            inside: random.random(),
        };
        let (root, scale) = (random.random_range(0..tiny.terminals), random.random_range(1..3));
        let next = match random.random_range(0..10) {
            0..3 => Move::Assume(literal),
            3..7 => Move::Retract,
            7 => {
                let prices = (0..tiny.vertices)
                    .map(|_| random.random_range(0..3) * random.random_range(0..4))
                    .collect();
                Move::Parents(Offers { root, scale, unit: 1, bonus: random.random_range(0..3), prices })
            }
            _ => {
                let tolls = (0..tiny.vertices).map(|vertex| (vertex, i64::MAX)).collect();
                Move::Bound(
                    Dual { root, scale, tolls, rebate: random.random_range(-6..7), ..Dual::default() }.into(),
                )
            }
        };
        match (search.make(&next), &next) {
            (Ok(()), Move::Assume(_)) => code.push(literal),
            (Ok(()), Move::Retract) => _ = code.pop(),
            _ => {}
        }
        let least = |heeds_counts: bool| {
            let obeys = |tree: u32, step: &Literal| match step.vertex.checked_sub(tiny.vertices) {
                Some(edges) => !heeds_counts || (tree.count_ones() > edges) == step.inside,
                None => (tree >> step.vertex & 1 == 1) == step.inside,
            };
            let left = trees.iter().filter(|tree| code.iter().all(|step| obeys(tree.0, step)));
            left.map(|tree| tree.1).min().unwrap_or(u64::MAX)
        };
        assert!(search.bound() <= least(true), "seed {seed}: {next:?}");
        lifted += usize::from(search.bound() > least(false) && !search.is_refuted());
    }
    lifted
}

#[test]
fn no_rebate_or_offer_that_passes_overrates_a_node() {
    let lifted: usize = (0..20_000).map(attack_counts).sum();
    assert!(lifted > 1000, "only {lifted}");
}

#[test]
fn no_cover_that_passes_overrates_a_node() {
    let tight: usize = (0..20_000).map(attack).sum();
    assert!(tight > 100_000, "only {tight}");
}
