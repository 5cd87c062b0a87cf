//! Graphs too large for brute force, and a run that bounds their optimum.

#![allow(dead_code, reason = "each test file uses a part")]

use gridwise_steiner::{Instance, Settings};
use local::{Options, Outcome};
use oracle::Case;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand_pcg::Pcg64Mcg as Random;
use search::Cost;
use std::collections::BTreeSet;
use std::sync::Arc;

/// The most that a file's costs add up to, before any are inflated.
pub const LIMIT: Cost = 1 << 58;

pub type Ends = (usize, usize);

pub fn grid(vertices: usize, random: &mut Random) -> Vec<Ends> {
    let width = random.random_range(2..=vertices.isqrt().max(2));
    let steps = if random.random() { vec![1, width] } else { vec![1, width, width + 1] };
    let edges = (0..vertices).flat_map(|from| steps.iter().map(move |step| (from, from + step)));
    edges.filter(|&(_, to)| to < vertices).collect()
}

/// A ring, and a few vertices that reach much of it.
pub fn hubs(vertices: usize, random: &mut Random) -> Vec<Ends> {
    let spokes = (0..random.random_range(1..6)).flat_map(|hub| (0..vertices).map(move |rim| (hub, rim)));
    let ring = (0..vertices).map(|from| (from, (from + 1) % vertices));
    spokes.filter(|_| random.random_bool(0.5)).chain(ring).collect()
}

/// A random tree and more edges, loops and repeats among them, none of which spans more than `reach` numbers.
pub fn tangle(vertices: usize, reach: usize, random: &mut Random) -> Vec<Ends> {
    let extra = random.random_range(0..3 * vertices);
    let mut edges: Vec<_> =
        (1..vertices).map(|to| (random.random_range(to.saturating_sub(reach)..to), to)).collect();
    for _ in 0..extra {
        let to = random.random_range(0..vertices);
        edges.push((random.random_range(to.saturating_sub(reach)..=to), to));
    }
    edges
}

/// Set cover: each of the first vertices is joined to a few of the rest, which all touch the last.
pub fn cover(vertices: usize, terminals: usize, random: &mut Random) -> Vec<Ends> {
    let mut edges: Vec<_> = (terminals..vertices - 1).map(|set| (set, vertices - 1)).collect();
    edges.extend((0..3 * terminals).map(|turn| (turn / 3, random.random_range(terminals..vertices))));
    edges
}

pub fn hypercube(vertices: usize) -> Vec<Ends> {
    let edges =
        (0..vertices).flat_map(|from| (0..vertices.ilog2() + 1).map(move |bit| (from, from | 1 << bit)));
    edges.filter(|&(from, to)| from != to && to < vertices).collect()
}

/// Too large for brute force, and with a real gap: terminals must be covered, at nearly equal costs.
pub fn priced_cover(random: &mut Random) -> Case {
    let costs = [(1, 1, 18), (3, 2, 20), (100, 10, 20), (1 << 45, 1 << 41, 20), (1 << 45, 3, 8)];
    // No float tells the last kind of costs apart, so that search is close to an enumeration.
    let (unit, spread, others) = *costs.choose(random).unwrap();
    let terminals = random.random_range(others..2 * others);
    let is_quasi_bipartite = random.random_bool(0.5);
    let terminal_range = others..others + terminals;
    let mut ends = BTreeSet::new();
    for terminal in terminal_range.clone() {
        // The first two keep the graph connected.
        let chosen = (0..others).choose_multiple(random, 2);
        ends.extend(
            [terminal % others, (terminal + 1) % others]
                .iter()
                .chain(&chosen)
                .map(|&other| [other, terminal]),
        );
    }
    for _ in 0..random.random_range(0..20) {
        let mut pair =
            if is_quasi_bipartite { terminal_range.clone() } else { 0..others }.choose_multiple(random, 2);
        pair.sort_unstable();
        ends.insert([pair[0], pair[1]]);
    }
    // Some terminals may lie far outside, like towns around a city.
    let first_remote =
        others + if unit < 1000 { random.random_range(terminals / 2..2 * terminals) } else { terminals };
    let edge = |ends: [u32; 2]| {
        let distance = if ends[1] >= first_remote { 1000 } else { 1 };
        (ends[0], ends[1], distance * unit + random.random_range(0..distance * spread))
    };
    let edges = ends.into_iter().map(edge).collect();
    Case { vertices: (others + terminals) as usize, edges, terminals: terminal_range.collect(), decimals: 0 }
}

/// A lower and an upper bound, which are equal unless the run was cut short.
pub fn bounds(file: &str, settings: Settings, options: &Options) -> Result<[Cost; 2], String> {
    let instance = Arc::new(Instance::parse(file.as_bytes(), settings).unwrap());
    let (lower, best) = match local::solve(instance.clone(), options).map_err(|failure| failure.0)? {
        Outcome::Optimal { best, .. } => (best.cost, best),
        Outcome::Stopped { best, lower_bound, .. } => (lower_bound, best),
        Outcome::Infeasible => panic!("every shape is connected"),
    };
    assert_eq!(
        instance.check(&instance.stated_edges_of(&best.bytes).unwrap(), &instance.scale().amount(best.cost)),
        Ok(())
    );
    Ok([lower, best.cost])
}

/// Hubs that each offer four towns a nearly flat rate, and a few direct links between towns. The star bound's
/// witness is of one kind while such a link is worth using, and of another when it is not.
pub fn hubs_and_towns(random: &mut Random) -> Case {
    let (hubs, towns) = (random.random_range(20..40u32), random.random_range(18..32u32));
    let mut ends = BTreeSet::new();
    for hub in 0..hubs.max(towns) {
        // The first two keep the graph connected.
        let chosen =
            (0..towns).choose_multiple(random, 2).into_iter().chain([hub % towns, (hub + 1) % towns]);
        ends.extend(chosen.map(|town| (hub % hubs, hubs + town)));
    }
    let mut edges: Vec<_> =
        ends.into_iter().map(|(hub, town)| (hub, town, random.random_range(100..=102))).collect();
    for _ in 0..random.random_range(1..=3) {
        let pair = (hubs..hubs + towns).choose_multiple(random, 2);
        edges.push((pair[0], pair[1], random.random_range(120..=160)));
    }
    Case { vertices: (hubs + towns) as usize, edges, terminals: (hubs..hubs + towns).collect(), decimals: 0 }
}

/// A grid of streets, each cut wherever it comes within reach of a site. A few sites pay for their drops.
pub fn streets_with_rims(corners: usize, sites: usize, random: &mut Random) -> Case {
    let mut streets: Vec<Vec<usize>> = grid(corners, random).into_iter().map(|(a, b)| vec![a, b]).collect();
    let (mut vertices, mut edges, spread) = (corners + sites, vec![], *[1, 4, 100].choose(random).unwrap());
    for site in corners..corners + sites {
        let (first, has_drops) = (random.random_range(0..streets.len()), random.random_ratio(1, 12));
        for _ in 0..random.random_range(2..=7) {
            let street = (first + random.random_range(0..14)) % streets.len();
            let place = random.random_range(1..streets[street].len());
            streets[street].insert(place, vertices);
            edges.push((site, vertices, 1_000_000 + if has_drops { random.random_range(0..50) } else { 0 }));
            vertices += 1;
        }
    }
    for street in streets {
        let length = 60 / (street.len() as u64 - 1).min(60);
        edges.extend(
            street.windows(2).map(|ends| (ends[0], ends[1], length + random.random_range(0..spread))),
        );
    }
    let edges = edges.into_iter().map(|(a, b, cost)| (a as u32, b as u32, cost)).collect();
    let exchange = random.random_bool(0.5).then_some(0);
    Case {
        vertices,
        edges,
        terminals: (corners as u32..(corners + sites) as u32).chain(exchange).collect(),
        decimals: 0,
    }
}

/// A hub whose sites have tolls so low that an optimum may pass through one. It may also hang from a few places.
pub fn hub_with_low_tolls(places: usize, random: &mut Random) -> Case {
    let streets = if random.random() { grid(places, random) } else { tangle(places, places, random) };
    let mut edges: Vec<_> = streets.into_iter().map(|(a, b)| (a, b, random.random_range(1..=20))).collect();
    let (toll, worth): (Cost, Cost) = (10 * random.random_range(2..50), 10 * random.random_range(1..10));
    let (hub, vertices) = (places, places + 1 + random.random_range(2..=places / 2));
    for site in hub + 1..vertices {
        let count = random.random_range(1..=3);
        let drops = (0..places).choose_multiple(random, count);
        edges.extend(drops.into_iter().map(|place| (site, place, toll + random.random_range(0..=10))));
        edges.push((site, hub, toll + random.random_range(0..=worth)));
    }
    let hanging = toll * *[5, 11, 15, 30].choose(random).unwrap() / 10;
    let [feeders, others] = [[0, 1, 3, places / 2], [1, 1, 2, 5]].map(|counts| {
        let count = *counts.choose(random).unwrap();
        (0..places).choose_multiple(random, count)
    });
    edges.extend(feeders.into_iter().map(|place| (hub, place, hanging)));
    Case {
        vertices,
        edges: edges.into_iter().map(|(a, b, cost)| (a as u32, b as u32, cost)).collect(),
        terminals: (hub..vertices).chain(others).map(|vertex| vertex as u32).collect(),
        decimals: 0,
    }
}
