//! Random files with a longest route, and their optima by brute force. Nothing here comes from the solver or the checker.

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use std::fmt::Write;

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Root,
    Junction,
    Required,
    Prize(u64),
}

#[derive(Clone, Copy)]
pub struct Place {
    pub kind: Kind,
    pub is_group: bool,
    pub limit: u64,
}

#[derive(Clone)]
pub struct Map {
    pub places: Vec<Place>,
    /// Ends, cost and length.
    pub edges: Vec<([usize; 2], u64, u64)>,
}

impl Map {
    /// With loops, parallel edges, free edges and edges of no length, and limits near the shortest routes.
    pub fn tiny(seed: u64) -> Self {
        let random = &mut Pcg64Mcg::seed_from_u64(seed);
        let (count, most) = (random.random_range(3..9), [3, 30, 1 << 40][random.random_range(0..3)]);
        let mut map = Self { places: Vec::new(), edges: Vec::new() };
        for vertex in 0..count {
            let kind = match random.random_range(0..12) {
                _ if vertex == 0 => Kind::Root,
                0 => Kind::Root,
                1..4 => Kind::Junction,
                4..10 => Kind::Required,
                _ => Kind::Prize(random.random_range(0..2 * most)),
            };
            map.places.push(Place {
                kind,
                is_group: kind != Kind::Root && random.random_bool(0.2),
                limit: 0,
            });
        }
        for _ in 0..14 {
            let ends = [0; 2].map(|_| random.random_range(0..count));
            if !ends.iter().all(|&end| map.places[end].is_group) {
                map.edges.push((ends, random.random_range(0..most), random.random_range(0..9)));
            }
        }
        map.with_limits(|shortest| {
            (shortest + random.random_range(0..8)).saturating_sub(u64::from(random.random_bool(0.1)))
        })
    }

    /// Streets on a grid, with sites on some corners and others that have a choice of drops.
    pub fn town(seed: u64, side: usize) -> Self {
        let random = &mut Pcg64Mcg::seed_from_u64(seed);
        let site = |random: &mut Pcg64Mcg| match random.random_bool(0.25 * (seed % 2) as f64) {
            true => Kind::Prize(random.random_range(0..300)),
            false => Kind::Required,
        };
        let mut map = Self { places: Vec::new(), edges: Vec::new() };
        for corner in 0..side * side {
            let kind = if random.random_bool(0.3) { site(random) } else { Kind::Junction };
            map.places.push(Place { kind, is_group: false, limit: 0 });
            let before = [(corner % side > 0).then(|| corner - 1), corner.checked_sub(side)];
            for other in before.into_iter().flatten() {
                let length = random.random_range(20..100);
                map.edges.push((
                    [other, corner],
                    length * random.random_range(0..4) + random.random_range(0..9),
                    length,
                ));
            }
        }
        for _ in 0..1 + seed % 3 {
            map.places[random.random_range(0..side * side)].kind = Kind::Root;
        }
        for _ in 0..side * side / 3 {
            let (corner, own) = (random.random_range(0..side * side - side), map.places.len());
            map.places.push(Place { kind: site(random), is_group: true, limit: 0 });
            for tap in [corner, corner + 1, corner + side] {
                map.edges.push(([own, tap], random.random_range(10..60), random.random_range(0..20)));
            }
        }
        let usual = 30 * side as u64;
        map.with_limits(|shortest| usual.max(shortest + shortest / 10))
    }

    pub fn with_limits(mut self, mut limit: impl FnMut(u64) -> u64) -> Self {
        let shortest = self.routes(&Vec::from_iter(0..self.edges.len()));
        self.places
            .iter_mut()
            .zip(shortest)
            .for_each(|(place, route)| place.limit = limit(route.unwrap_or(9)));
        self
    }

    fn routes(&self, plan: &[usize]) -> Vec<Option<u64>> {
        let mut routes =
            Vec::from_iter(self.places.iter().map(|place| (place.kind == Kind::Root).then_some(0)));
        loop {
            let before = routes.clone();
            for &([a, b], _, length) in plan.iter().map(|&edge| &self.edges[edge]) {
                for (from, to) in
                    [(a, b), (b, a)].into_iter().filter(|&(from, _)| !self.places[from].is_group)
                {
                    routes[to] = routes[from].map(|route| route + length).into_iter().chain(routes[to]).min();
                }
            }
            if routes == before {
                return routes;
            }
        }
    }

    /// `None` unless the edges keep the rule.
    pub fn cost_of(&self, plan: &[usize]) -> Option<u64> {
        let forgone =
            self.places.iter().zip(self.routes(plan)).enumerate().map(|(vertex, (place, route))| {
                let degree = plan.iter().filter(|&&edge| self.edges[edge].0.contains(&vertex)).count();
                match (place.kind, degree) {
                    (_, 2..) if place.is_group => None,
                    (Kind::Root, _) | (Kind::Junction, 0) => Some(0),
                    (Kind::Prize(prize), 0) => Some(prize),
                    (Kind::Junction, _) => route.map(|_| 0),
                    _ => route.filter(|&route| route <= place.limit).map(|_| 0),
                }
            });
        forgone.chain(plan.iter().map(|&edge| Some(self.edges[edge].1))).sum()
    }

    pub fn optimum(&self) -> Option<u64> {
        let sets =
            (0..1u32 << self.edges.len()).filter(|set| (set.count_ones() as usize) < self.places.len());
        sets.filter_map(|set| {
            self.cost_of(&Vec::from_iter((0..self.edges.len()).filter(|edge| set >> edge & 1 == 1)))
        })
        .min()
    }

    pub fn text(&self) -> String {
        let [mut edges, mut lengths, mut terminals, mut groups] = [const { String::new() }; 4];
        for ([a, b], cost, length) in &self.edges {
            writeln!(edges, "E {} {} {cost}", a + 1, b + 1).unwrap();
            writeln!(lengths, "L {length}").unwrap();
        }
        let usual = self.places[1].limit;
        for (number, place) in (1..).zip(&self.places) {
            terminals += &match place.kind {
                Kind::Root => format!("RootP {number}\n"),
                Kind::Junction => String::new(),
                Kind::Required => format!("T {number}\n"),
                Kind::Prize(prize) => format!("TP {number} {prize}\n"),
            };
            groups.extend(place.is_group.then(|| format!("G {number}\n")));
            lengths.extend((place.limit != usual).then(|| format!("A {number} {}\n", place.limit)));
        }
        format!(
            "SECTION Graph\nNodes {}\nEdges {}\n{edges}END\nSECTION Terminals\nTerminals {}\n{terminals}END\n\
             SECTION Groups\nGroups {}\n{groups}END\nSECTION Routes\nLimit {usual}\n{lengths}END\nEOF\n",
            self.places.len(),
            self.edges.len(),
            terminals.lines().count(),
            groups.lines().count()
        )
    }
}
