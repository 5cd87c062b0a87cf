//! The seeded families of cases.

use crate::Case;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;
use std::ops::RangeInclusive;

/// Vertices, pairs of ends and terminals, before costs and shuffling.
type Shape = (u32, Vec<(u32, u32)>, Vec<u32>);

impl Case {
    /// One of the three families, by seed.
    pub fn any(seed: u64) -> Self {
        [Self::small, Self::tied, Self::sparse][(seed % 3) as usize](seed)
    }

    /// Up to 12 vertices, with every oddity: ties, zero-cost and parallel edges, self-loops, decimal costs,
    /// one terminal, all terminals, and terminals that cannot be connected.
    pub fn small(seed: u64) -> Self {
        let random = &mut Pcg64::seed_from_u64(seed);
        let vertices = random.random_range(1..=12);
        let mut ends = if random.random_ratio(5, 6) { random_tree(vertices, random) } else { vec![] };
        for _ in 0..random.random_range(0..=3 * vertices) {
            ends.push((random.random_range(0..vertices), random.random_range(0..vertices)));
        }
        let terminals = match random.random_range(0..12) {
            0 => 1,
            1 => vertices,
            _ => random.random_range(vertices.min(2)..=vertices),
        };
        let shape = (vertices, ends, sample(vertices, terminals, random));
        let costs = pick(&[0..=1, 0..=4, 1..=1, 1..=3, 1..=20, 100..=110, 1..=1_000_000_000], random);
        Self { decimals: pick(&[0, 0, 0, 0, 1, 3], random), ..Self::from_shape(shape, costs, random) }
    }

    /// 8 to 16 vertices with many equal optima and weak bounds, so that a search has to branch.
    /// Connected and simple, with positive whole costs.
    pub fn tied(seed: u64) -> Self {
        let random = &mut Pcg64::seed_from_u64(seed);
        let shape = pick(&[hypercube, covering, covering, covering, code], random)(random);
        let costs = pick(&[1..=1, 1..=1, 2..=3, 100..=101, 100..=110], random);
        Self::from_shape(shape, costs, random)
    }

    /// A road-like grid of 12 to 42 vertices with some diagonals, where distance tests have work to do.
    /// Connected and simple, with positive whole costs.
    pub fn sparse(seed: u64) -> Self {
        let random = &mut Pcg64::seed_from_u64(seed);
        let (rows, columns) = (random.random_range(3..=6), random.random_range(4..=7));
        let vertices = rows * columns;
        let mut ends = vec![];
        for vertex in 1..vertices {
            let (left, above) = (vertex % columns > 0, vertex >= columns);
            let (take_left, take_above) =
                pick(&[(true, true), (true, true), (true, false), (false, true)], random);
            if left && (take_left || !above) {
                ends.push((vertex, vertex - 1));
            }
            if above && (take_above || !left) {
                ends.push((vertex, vertex - columns));
            }
            if left && above && random.random_ratio(1, 6) {
                ends.push((vertex, vertex - columns - 1));
            }
        }
        let few = random.random_range(3..=8);
        let terminals = if vertices <= 24 && random.random() { vertices - few - 2 } else { few };
        let shape = (vertices, ends, sample(vertices, terminals, random));
        Self::from_shape(shape, pick(&[1..=1, 1..=3, 5..=9, 1..=100], random), random)
    }

    /// A fine street grid with a few dozen towns. It is too large for brute force, and large enough to divide by place.
    pub fn map(seed: u64) -> Self {
        let random = &mut Pcg64::seed_from_u64(seed);
        let (rows, columns) = (random.random_range(10..=24), random.random_range(30..=50));
        let (vertices, has_diagonals) = (rows * columns, random.random_ratio(1, 3));
        let mut ends = vec![];
        for vertex in 1..vertices {
            let (left, above) = (vertex % columns > 0, vertex >= columns);
            ends.extend(left.then_some((vertex, vertex - 1)));
            ends.extend((above && (!left || random.random_ratio(9, 10))).then(|| (vertex, vertex - columns)));
            ends.extend((left && above && has_diagonals).then(|| (vertex, vertex - columns - 1)));
        }
        let shape = (vertices, ends, sample(vertices, vertices / random.random_range(8..16), random));
        Self::from_shape(shape, pick(&[1..=3, 0..=30, 100..=106, 10..=300], random), random)
    }

    fn from_shape(
        (vertices, mut ends, terminals): Shape,
        costs: RangeInclusive<u64>,
        random: &mut Pcg64,
    ) -> Self {
        let names = sample(vertices, vertices, random);
        let name = |vertex: u32| names[vertex as usize];
        ends.shuffle(random);
        let edges =
            ends.into_iter().map(|(a, b)| (name(a), name(b), random.random_range(costs.clone()))).collect();
        Self {
            vertices: vertices as usize,
            edges,
            terminals: terminals.into_iter().map(name).collect(),
            decimals: 0,
        }
    }
}

/// The corners of even weight are the terminals.
fn hypercube(random: &mut Pcg64) -> Shape {
    let vertices = pick(&[8, 16, 16, 16], random);
    let ends = pairs(vertices).filter(|(a, b)| (a ^ b).count_ones() == 1).collect();
    (vertices, ends, (0..vertices).filter(|corner| corner.count_ones() % 2 == 0).collect())
}

/// Set cover: each terminal but the first is joined to two or three of the hubs, and the first to all.
fn covering(random: &mut Pcg64) -> Shape {
    let (vertices, hubs) = (random.random_range(12..=16), random.random_range(5..=7));
    let mut ends: Vec<_> = (0..hubs).map(|hub| (hub, hubs)).collect();
    let reach = random.random_range(2..=3);
    for terminal in hubs + 1..vertices {
        ends.extend(sample(hubs, reach, random).into_iter().map(|hub| (hub, terminal)));
    }
    (vertices, ends, (hubs..vertices).collect())
}

/// Words of two letters, joined if they differ in one.
fn code(random: &mut Pcg64) -> Shape {
    let (first, second) = pick(&[(3, 3), (3, 4), (3, 5), (4, 4)], random);
    let vertices = first * second;
    let ends = pairs(vertices).filter(|(a, b)| a / first == b / first || a % first == b % first).collect();
    (vertices, ends, sample(vertices, random.random_range(4..=6), random))
}

fn pairs(vertices: u32) -> impl Iterator<Item = (u32, u32)> {
    (0..vertices).flat_map(|a| (0..a).map(move |b| (a, b)))
}

fn random_tree(vertices: u32, random: &mut Pcg64) -> Vec<(u32, u32)> {
    (1..vertices).map(|vertex| (vertex, random.random_range(0..vertex))).collect()
}

fn sample(vertices: u32, count: u32, random: &mut Pcg64) -> Vec<u32> {
    let mut all: Vec<u32> = (0..vertices).collect();
    all.shuffle(random);
    all.truncate(count as usize);
    all
}

fn pick<T: Clone>(choices: &[T], random: &mut Pcg64) -> T {
    choices[random.random_range(0..choices.len())].clone()
}
