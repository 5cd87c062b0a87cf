//! Small random files, and their optima by brute force.

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use std::fmt::Write;

#[derive(Clone, Copy, Default)]
pub struct Point {
    pub is_root: bool,
    pub is_gate: bool,
    pub is_group: bool,
    /// Its gate, if it is a plot or a yard.
    pub gate: Option<usize>,
    pub is_yard: bool,
    /// `Some(None)` if it must be served.
    pub prize: Option<Option<u64>>,
    pub premises: u64,
    pub capacity: Option<u64>,
}

#[derive(Default)]
pub struct Map {
    pub points: Vec<Point>,
    pub edges: Vec<([usize; 2], u64)>,
}

impl Map {
    /// `streets` are joined in a line, and by some more edges. Then come the exchanges and the houses.
    pub fn random(seed: u64, streets: usize, houses: usize) -> Self {
        let (dice, mut map) = (&mut Pcg64Mcg::seed_from_u64(seed), Self::default());
        let (has_prizes, has_capacities) = (dice.random_bool(0.4), dice.random_bool(0.75));
        let site = |dice: &mut Pcg64Mcg| Point {
            prize: Some((has_prizes && dice.random_bool(0.6)).then(|| dice.random_range(0..60))),
            premises: [1, 1, 1, 2, 3, 0][dice.random_range(0..6)],
            ..Point::default()
        };
        for street in 0..streets {
            map.points.push(if dice.random_bool(0.25) { site(dice) } else { Point::default() });
            let others = [street.wrapping_sub(1), street.wrapping_sub(dice.random_range(1..5))];
            for (other, chance) in others.into_iter().zip([0.97, 0.5]) {
                if other < street && dice.random_bool(chance) {
                    map.edges.push(([street, other], dice.random_range(0..30)));
                }
            }
        }
        let hang = |map: &mut Self, point: Point, dice: &mut Pcg64Mcg| {
            let (own, near) = (map.points.len(), dice.random_range(0..streets));
            map.points.push(point);
            for _ in 0..dice.random_range(1..=2 + usize::from(!point.is_group)) {
                map.edges.push(([own, (near + dice.random_range(0..4)) % streets], dice.random_range(0..12)));
            }
        };
        (0..houses).for_each(|_| hang(&mut map, Point { is_group: true, ..site(dice) }, dice));
        let (count, total) =
            (dice.random_range(1..=3), map.points.iter().map(|own| own.premises).sum::<u64>());
        for _ in 0..count {
            let capacity =
                (has_capacities && dice.random_bool(0.9)).then(|| total / count + dice.random_range(0..=2));
            let root = Point { is_root: true, capacity, ..Point::default() };
            if dice.random_bool(0.6) {
                let (plot, gate) = (map.points.len(), map.points.len() + 1);
                hang(&mut map, Point { gate: Some(gate), ..Point::default() }, dice);
                map.edges.push(([plot, gate], dice.random_range(0..80)));
                map.points.push(Point { is_gate: true, ..root });
                if dice.random_bool(0.2) {
                    map.points.push(Point { gate: Some(gate), is_yard: true, ..Point::default() });
                    let ends = [plot, dice.random_range(0..streets), streets + dice.random_range(0..houses)];
                    map.edges.extend(ends.map(|end| ([gate + 1, end], dice.random_range(0..4))));
                }
            } else {
                hang(&mut map, Point { premises: dice.random_bool(0.2).into(), ..root }, dice);
            }
        }
        map
    }

    pub fn text(&self) -> String {
        let [mut edges, mut sites, mut groups, mut terms] = [const { String::new() }; 4];
        self.edges.iter().for_each(|([a, b], cost)| writeln!(edges, "E {} {} {cost}", a + 1, b + 1).unwrap());
        for (point, own) in self.points.iter().zip(1..) {
            sites += &match point.prize {
                Some(Some(prize)) => format!("TP {own} {prize}\n"),
                Some(None) => format!("T {own}\n"),
                None if point.is_root => format!("RootP {own}\n"),
                None => String::new(),
            };
            groups.extend(point.is_group.then(|| format!("G {own}\n")));
            terms.extend(point.capacity.map(|capacity| format!("C {own} {capacity}\n")));
            terms.extend(
                (point.premises != point.prize.is_some().into())
                    .then(|| format!("W {own} {}\n", point.premises)),
            );
            terms.extend(point.gate.filter(|_| point.is_yard).map(|gate| format!("Y {own} {}\n", gate + 1)));
            terms.extend(point.is_gate.then(|| format!("O {own}\n")));
        }
        format!(
            "SECTION Graph\nNodes {}\nEdges {}\n{edges}END\nSECTION Terminals\nTerminals {}\n{sites}END\n\
             SECTION Groups\nGroups {}\n{groups}END\nSECTION Exchanges\n{terms}END\nEOF\n",
            self.points.len(),
            self.edges.len(),
            sites.lines().count(),
            groups.lines().count()
        )
    }

    /// Over every way to give each vertex to an exchange or to none. Each exchange then takes its cheapest spanning tree.
    pub fn optimum(&self) -> Option<u64> {
        let gates = Vec::from_iter((0..self.points.len()).filter(|&own| self.points[own].is_gate));
        let open = |set: usize| {
            Vec::from_iter((0..gates.len()).filter(|own| set >> own & 1 == 1).map(|own| gates[own]))
        };
        (0..1 << gates.len()).filter_map(|set| self.optimum_with(&open(set))).min()
    }

    fn optimum_with(&self, open: &[usize]) -> Option<u64> {
        let is_there = |&own: &usize| self.points[own].gate.is_none_or(|gate| open.contains(&gate));
        let (roots, others): (Vec<_>, Vec<_>) =
            (0..self.points.len()).filter(is_there).partition(|&own| self.points[own].is_root);
        let tree = |root: usize, set: usize| {
            let members =
                Vec::from_iter((0..others.len()).filter(|own| set >> own & 1 == 1).map(|own| others[own]));
            let load: u64 = members.iter().chain([&root]).map(|&own| self.points[own].premises).sum();
            if self.points[root].capacity.is_some_and(|most| load > most) || open.contains(&root) && set == 0
            {
                return None;
            }
            let (mut reached, mut cost) = (vec![root], 0);
            while reached.len() <= members.len() {
                let arcs = self.edges.iter().flat_map(|&([a, b], cost)| [(cost, a, b), (cost, b, a)]);
                let is_open = |&(_, from, to): &(u64, usize, usize)| {
                    reached.contains(&from)
                        && !self.points[from].is_group
                        && members.contains(&to)
                        && !reached.contains(&to)
                };
                let (step, _, next) =
                    arcs.filter(is_open).min_by_key(|own| (self.points[own.2].is_group, own.0))?;
                cost += step;
                reached.push(next);
            }
            Some(cost)
        };
        let forgone = |set: usize| {
            let those = (0..others.len()).filter(|own| set >> own & 1 == 1);
            those.map(|own| self.points[others[own]].prize.unwrap_or(Some(0))).sum::<Option<u64>>()
        };
        let all = 0..1 << others.len();
        let mut best = Vec::from_iter(all.clone().map(forgone));
        for root in roots {
            let trees = Vec::from_iter(all.clone().filter_map(|set| Some((set, tree(root, set)?))));
            let with = |set: usize| {
                trees
                    .iter()
                    .filter(|own| own.0 & !set == 0)
                    .filter_map(|own| Some(own.1 + best[set ^ own.0]?))
                    .min()
            };
            best = all.clone().map(with).collect();
        }
        best[all.end - 1]
    }
}
