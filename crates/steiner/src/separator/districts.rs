//! Graphs for the tests: districts that share a few vertices.

use crate::graph::{Edge, Graph};
use oracle::Case;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use std::collections::BTreeSet;
use std::ops::RangeInclusive;

/// Connected and simple. Each district also takes in some earlier vertices, and at times the very first.
pub(crate) fn districts(count: u32, size: u32, shared: RangeInclusive<u32>, seed: u64) -> (Case, Graph) {
    let random = &mut Pcg64Mcg::seed_from_u64(seed);
    let costs = [1..=1, 1..=3, 4..=7, 1..=30, 100..=110, 1 << 44..=1 << 45].choose(random).unwrap().clone();
    let (has_exchange, served) = (random.random_ratio(1, 4), random.random_range(0.35..0.7));
    let mut pairs = BTreeSet::new();
    for first in (0..count).map(|district| district * size) {
        let shared = if first == 0 { 0 } else { random.random_range(shared.clone()) };
        let mut members: Vec<u32> = (first..first + size).collect();
        members.extend((0..shared).map(|_| random.random_range(first.saturating_sub(2 * size)..first)));
        members.extend(has_exchange.then_some(0));
        for (index, &member) in members.iter().enumerate().skip(1) {
            let others = members[..index].choose_multiple(random, 1 + index % 3);
            pairs.extend(
                others.filter(|&&other| other != member).map(|&other| (other.min(member), other.max(member))),
            );
        }
    }
    let vertices = (count * size) as usize;
    let terminals: Vec<_> =
        (0..count * size).filter(|vertex| vertex % size == 1 || random.random_bool(served)).collect();
    let edges: Vec<_> = pairs.into_iter().map(|(a, b)| (a, b, random.random_range(costs.clone()))).collect();
    let copies = edges.iter().map(|&(a, b, cost)| Edge { ends: [a, b], cost }).collect();
    (
        Case { vertices, edges, terminals: terminals.clone(), decimals: 0 },
        Graph::new(vertices, copies, terminals),
    )
}
