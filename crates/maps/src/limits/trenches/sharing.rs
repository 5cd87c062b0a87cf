//! What becomes of two streets that share a trench. `journal/trenches.md` has the reasons for this order.

use super::beside::Overlap;
use super::lines::{Kind, Line};
use super::streets::{Street, Streets};
use crate::hashing::{HashMap, HashSet};
use crate::join::{NEAR_METRES, TOUCH_METRES};
use std::collections::BTreeSet;

/// A way round a street may be so much longer: across to the line beside it and back, with as much to spare.
const BYPASS_METRES: f64 = 4.0 * NEAR_METRES;
/// Prices of a metre are rounded, so those within this share are alike.
const ALIKE: f64 = 0.99;

pub struct Sharing<'a> {
    pub streets: Streets,
    /// The lines that have given way.
    pub yielded: Vec<usize>,
    /// One of two forced lines in one trench, if there are such.
    pub forced_together: Option<usize>,
    /// The pairs of two streets that stay open, and fail together. The dearer street is first.
    together: Vec<Vec<Pair>>,
    is_together: HashSet<[usize; 2]>,
    lines: &'a [Line],
    overlaps: &'a [Vec<(usize, Overlap)>],
    /// For each edge.
    line_of: Vec<Option<usize>>,
}

/// A line of one street, another that it runs beside, and how far.
type Pair = (usize, usize, Overlap);

fn sum<'a>(pairs: impl IntoIterator<Item = &'a Pair>) -> Overlap {
    let mut all = Overlap::default();
    pairs.into_iter().for_each(|pair| all += pair.2);
    all
}

impl<'a> Sharing<'a> {
    pub fn settle(streets: Streets, lines: &'a [Line], overlaps: &'a [Vec<(usize, Overlap)>]) -> Self {
        let mut line_of = vec![None; streets.ends.len()];
        lines.iter().enumerate().for_each(|(own, line)| line_of[line.edge] = Some(own));
        let (yielded, forced_together, together, is_together) = Default::default();
        let mut all =
            Self { streets, yielded, forced_together, together, is_together, lines, overlaps, line_of };
        all.close_new_ways();
        all.close_copies(|line| !line.is_built());
        all.close_copies(|_| true);
        all.for_each_street(|_| true, Self::part_from_the_others);
        all.narrow_the_only_ways();
        all
    }

    /// The edges of each trench that is still shared.
    pub fn trenches(&self) -> BTreeSet<Vec<usize>> {
        self.together.iter().flatten().filter_map(|pair| self.trench(pair)).collect()
    }

    /// The edges of two open lines, and of any other that runs beside both.
    fn trench(&self, &(one, other, _): &Pair) -> Option<Vec<usize>> {
        let is_beside = |line: usize| self.overlaps[other].iter().any(|own| own.0 == line);
        let thirds =
            self.overlaps[one].iter().map(|own| own.0).filter(|&own| self.is_open(own) && is_beside(own));
        let mut lines = vec![one, other];
        for third in thirds {
            // Two lines of a built ring that are apart stay so, whatever else runs beside both.
            let is_apart = |&line: &usize| {
                [line, third].iter().all(|&own| self.lines[own].is_settled())
                    && !self.is_together.contains(&[line.min(third), line.max(third)])
            };
            if !lines.iter().any(is_apart) {
                lines.push(third);
            }
        }
        let mut edges = Vec::from_iter(lines.into_iter().map(|own| self.lines[own].edge));
        edges.sort_unstable();
        (self.is_open(one) && self.is_open(other)).then_some(edges)
    }

    fn is_the_only_way(&self, pairs: &[Pair]) -> bool {
        pairs.iter().filter_map(|pair| self.trench(pair)).any(|edges| self.streets.is_the_only_way(&edges))
    }

    /// Where a shared trench is the only way to a protected site, one line is left. That is then a bridge, and is exempt.
    fn narrow_the_only_ways(&mut self) {
        let mut count = usize::MAX;
        while std::mem::replace(&mut count, self.yielded.len()) != self.yielded.len() {
            for pairs in self.together.clone() {
                if self.is_the_only_way(&pairs)
                    && !self.give_way(pairs.iter().map(|pair| pair.0))
                    && !self.give_way(pairs.iter().map(|pair| pair.1))
                {
                    self.forced_together = Some(pairs[0].0);
                }
            }
        }
    }

    fn line(&self, edge: usize) -> Option<usize> {
        *self.line_of.get(edge)?
    }

    fn is_open(&self, line: usize) -> bool {
        self.streets.is_open(self.lines[line].edge)
    }

    /// Each street that runs beside a line, once, and the dearest first.
    fn for_each_street(&mut self, is_wanted: impl Fn(&Line) -> bool, visit: impl Fn(&mut Self, &Street)) {
        let mut is_seen = vec![false; self.lines.len()];
        for (own, line) in self.lines.iter().enumerate().rev().filter(|own| is_wanted(own.1)) {
            if !is_seen[own]
                && self.is_open(own)
                && self.overlaps[own].iter().any(|pair| self.is_open(pair.0))
            {
                let street = self.streets.street(line.edge);
                street.edges.iter().filter_map(|&edge| self.line(edge)).for_each(|line| is_seen[line] = true);
                visit(self, &street);
            }
        }
    }

    fn pairs(&self, street: &Street) -> Vec<Pair> {
        let lines = street.edges.iter().filter_map(|&edge| self.line(edge));
        let pairs = lines
            .flat_map(|own| self.overlaps[own].iter().map(move |&(other, overlap)| (own, other, overlap)));
        pairs.filter(|pair| self.is_open(pair.0) && self.is_open(pair.1)).collect()
    }

    /// Whether any could. A forced line is in every plan, so it is never severed.
    fn give_way(&mut self, lines: impl Iterator<Item = usize>) -> bool {
        let mut lines =
            Vec::from_iter(lines.filter(|&line| !self.lines[line].is_forced && self.is_open(line)));
        lines.sort_unstable();
        lines.dedup();
        self.streets.close(&Vec::from_iter(lines.iter().map(|&line| self.lines[line].edge)));
        self.yielded.extend(&lines);
        !lines.is_empty()
    }

    /// A street that mostly lies on others which are no dearer, and lead to the same places, is a copy of them. A surveyed
    /// duct lies on the road beside it.
    fn close_copies(&mut self, is_wanted: impl Fn(&Line) -> bool) {
        // Streets grow together as the copies between them go.
        let mut count = usize::MAX;
        while std::mem::replace(&mut count, self.yielded.len()) != self.yielded.len() {
            self.for_each_street(&is_wanted, |all, street| {
                let own = HashSet::from_iter(street.edges.iter().copied());
                let mut pairs = all.pairs(street);
                pairs.retain(|&(line, other, overlap)| {
                    let (line, other) = (&all.lines[line], &all.lines[other]);
                    let is_one_line = overlap.is_exact() || [line.kind, other.kind].contains(&Kind::Duct);
                    is_one_line
                        && is_wanted(line)
                        && line.price >= ALIKE * other.price
                        && !own.contains(&other.edge)
                });
                // A short piece of a built ring was no copy when that was planned.
                let is_spared = sum(&pairs).weight < 1.0
                    && pairs.iter().all(|pair| all.lines[pair.0].is_in_ring && all.lines[pair.1].is_in_ring);
                // Nor is it one if the way round must be dug.
                let is_dug = pairs.iter().any(|pair| all.lines[pair.0].kind == Kind::Dug);
                let is_fit = |edge| !is_dug || all.line(edge).is_none_or(|own| all.lines[own].is_free);
                if !is_spared
                    && 2.0 * sum(&pairs).metres > street.metres
                    && all.streets.has_bypass(street, BYPASS_METRES, is_fit)
                {
                    all.give_way(pairs.iter().map(|pair| pair.0));
                }
            });
        }
    }

    /// Existing cable is linked to the roads near it, and has drops of its own from an exchange. An earlier plan's lies in a
    /// road, so those are ways that its own map lacked. If rings could take them, that plan would no longer keep the rule.
    fn close_new_ways(&mut self) {
        let at = |end: usize| self.streets.edges_at(end).iter().filter_map(|&edge| self.line(edge));
        let is_in_a_road = |own: usize| {
            let roads =
                self.overlaps[own].iter().filter(|pair| matches!(self.lines[pair.0].kind, Kind::Road(_)));
            self.lines[own].kind == Kind::Dug
                && roads.map(|pair| pair.1.metres).sum::<f64>() > self.lines[own].metres / 2.0
        };
        // After a plain tree, an exchange may need such a drop for its first ring.
        let has_rings = self.lines.iter().any(Line::is_settled);
        let is_new = |&own: &usize| {
            let Line { edge, kind, metres, .. } = self.lines[own];
            let [from, to] = self.streets.ends[edge];
            let has = |end: usize, kind: Kind| at(end).any(|line| self.lines[line].kind == kind);
            match kind {
                Kind::Link => {
                    metres > TOUCH_METRES
                        && at(from).chain(at(to)).any(is_in_a_road)
                        && !has(from, Kind::Duct)
                        && !has(to, Kind::Duct)
                }
                Kind::Drop => {
                    let is_road = |line: usize| matches!(self.lines[line].kind, Kind::Road(_));
                    // One that stands on its cable needs no drop to a neighbour's.
                    let is_seated = self.streets.edges_at(from).iter().any(|&edge| self.line(edge).is_none());
                    has_rings
                        && (at(to).any(is_in_a_road) || is_seated && has(to, Kind::Dug))
                        && !at(to).any(is_road)
                }
                _ => false,
            }
        };
        let new = Vec::from_iter((0..self.lines.len()).filter(is_new));
        self.give_way(new.into_iter());
    }

    fn part_from_the_others(&mut self, street: &Street) {
        let mut left = self.pairs(street);
        while let Some(&(line, other, _)) =
            left.iter().find(|pair| self.is_open(pair.0) && self.is_open(pair.1))
        {
            let both = [line, other].map(|line| self.streets.street(self.lines[line].edge));
            let its = HashSet::from_iter(both[1].edges.iter().copied());
            left.retain(|pair| !its.contains(&self.lines[pair.1].edge));
            let mut pairs = self.pairs(&both[0]);
            // Two streets of a built ring are judged by themselves: much that lies beside them now did not when it was planned.
            let are_settled = self.lines[line].is_settled() && self.lines[other].is_settled();
            let of_the_street = if are_settled { Overlap::default() } else { sum(&pairs) };
            pairs.retain(|pair| its.contains(&self.lines[pair.1].edge));
            if its.contains(&self.lines[line].edge) {
                pairs.retain(|pair| pair.0 > pair.1);
                self.part_from_itself(&both[0], &pairs);
            } else if let shared = sum(&pairs)
                // Each of many short streets may lie beside a long one.
                && (shared.weight >= 1.0 || of_the_street.weight >= 1.0 && 2.0 * shared.metres > both[1].metres)
            {
                self.part(both, pairs);
            }
        }
    }

    /// Its two legs follow one another on a route, as at a hairpin bend, unless a protected site lies between them.
    fn part_from_itself(&mut self, street: &Street, pairs: &[Pair]) {
        let places = HashMap::from_iter(street.edges.iter().copied().zip(0usize..));
        // For each vertex, the weight of what lies side by side on its two sides.
        let mut around = vec![0.0; street.vertices.len() + 1];
        for &(one, other, overlap) in pairs {
            let [one, other] = [one, other].map(|line| places[&self.lines[line].edge]);
            around[one.min(other) + 1] += overlap.weight;
            around[one.max(other) + 1] -= overlap.weight;
        }
        (1..around.len()).for_each(|place| around[place] += around[place - 1]);
        let between = (1..street.edges.len())
            .filter(|&own| around[own] >= 1.0 && self.streets.is_tap(street.vertices[own]));
        let between = Vec::from_iter(between);
        let [from, to] = street.ends();
        // A loop that mostly lies on itself is a dead end that is drawn twice, however short.
        let is_doubled = 3.0 * sum(pairs).metres > street.metres
            && pairs.iter().any(|pair| !self.lines[pair.0].is_in_ring);
        if from == to && (is_doubled || !between.is_empty()) && self.give_way(pairs.iter().map(|pair| pair.0))
        {
            return;
        }
        self.expose(street, &between);
    }

    /// Puts what hangs on these vertices of a street behind a bridge, which the street passes by.
    fn expose(&mut self, street: &Street, places: &[usize]) {
        for &own in places {
            self.streets.add_neck(street.vertices[own], [street.edges[own - 1], street.edges[own]]);
        }
    }

    fn part(&mut self, mut both: [Street; 2], mut pairs: Vec<Pair>) {
        let cost = |side: fn(&Pair) -> usize| {
            pairs.iter().map(|own| own.2.metres * self.lines[side(own)].price).sum::<f64>()
        };
        if cost(|pair| pair.0) < cost(|pair| pair.1) {
            both.reverse();
            pairs.iter_mut().for_each(|pair| (pair.0, pair.1) = (pair.1, pair.0));
        }
        let lines = [0, 1].map(|side| Vec::from_iter(pairs.iter().map(|pair| [pair.0, pair.1][side])));
        let are_drops = lines.iter().all(|all| all.iter().any(|&line| self.lines[line].kind == Kind::Drop));
        let mut fork = self.fork(&both, &lines);
        // An exchange's only two drops would both be dug, for nothing.
        fork.take_if(|(own, _)| are_drops && self.streets.edges_at(own[0].ends()[0]).len() == 2);
        // A site beside the shared stretch may yet have two routes.
        fork.take_if(|(_, taps)| taps.iter().any(|own| !own.is_empty()) && !self.is_the_only_way(&pairs));
        let Some((both, taps)) = fork else {
            pairs.retain(|&(one, other, _)| self.is_together.insert([one.min(other), one.max(other)]));
            self.together.push(pairs);
            return;
        };
        let vertex = both[0].ends()[0];
        if self.streets.may_carry_two_routes(vertex) {
            self.streets.add_neck(vertex, [both[0].edges[0], both[1].edges[0]]);
        }
        (0..2).for_each(|side| self.expose(&both[side], &taps[side]));
    }

    /// The two streets from an end that they have in common, and the taps on each before its `lines` have ended.
    fn fork(&self, both: &[Street; 2], lines: &[Vec<usize>; 2]) -> Option<([Street; 2], [Vec<usize>; 2])> {
        let fork = |sides: [usize; 2]| {
            let both = [0, 1].map(|own| both[own].from(sides[own]));
            let taps = [0, 1].map(|own| {
                let shared = HashSet::from_iter(lines[own].iter().map(|&line| self.lines[line].edge));
                let last = both[own].edges.iter().rposition(|edge| shared.contains(edge)).unwrap_or(0);
                // The way back from a tap to an exchange ends there.
                let last = if self.streets.has_exchange(both[own].vertices[0]) { 0 } else { last };
                Vec::from_iter((1..=last).filter(|&place| self.streets.is_tap(both[own].vertices[place])))
            });
            (both, taps)
        };
        let is_common = |&[one, other]: &[usize; 2]| {
            both[0].ends()[one] == both[1].ends()[other]
                && both.iter().all(|own| own.ends()[0] != own.ends()[1])
        };
        let forks = [[0, 0], [0, 1], [1, 0], [1, 1]].into_iter().filter(is_common).map(fork);
        forks.min_by_key(|(_, taps)| taps[0].len() + taps[1].len())
    }
}
