//! The bound, recomputed in integers from the LP's suggestion (rule 6), and what it rules out.

use super::cases::{Case, Cases, Leaf};
use super::chains::Chains;
use super::digraph::{Arc, Digraph};
use super::place::begun_by;
use super::row::{Kind, Row, charge};
use crate::bound::Direction;
use crate::effort::Effort;
use crate::graph::{Graph, Vertex};
use crate::tuning::LP_RULING_OUT_CROSSINGS;
use rustc_hash::FxHashMap;
use search::Cost;

/// Every tree of live arcs costs at least `scaled_bound` plus the `reduced` costs of its arcs.
/// Costs here are in units of `2^-shift`.
#[derive(Clone)]
pub struct ExactDual {
    pub shift: u32,
    pub scaled_bound: i128,
    pub reduced: Vec<u64>,
    pub(super) charges: Charges,
    /// Those of the leaves of each place that has cases.
    pub(super) cases: Vec<Case<Charges>>,
    /// The same for each lemma, by its number, with what it earns.
    pub(super) lemmas: Lemmas,
}

type Lemmas = FxHashMap<usize, (Case<Charges>, i128)>;

#[derive(Clone, Default)]
pub(super) struct Charges {
    /// One for each row. Those of `Single` rows are zero, since the best ones follow from the others.
    pub multipliers: Vec<u64>,
    /// What entering a vertex costs, where that is not nothing.
    pub entries: Vec<(Vertex, i64)>,
    /// The prices of the feeds along chains, which are no rows.
    pub feeds: Vec<(Arc, u64)>,
}

impl ExactDual {
    /// Any multipliers give a valid bound: a tree enters each sink once and each other vertex at most
    /// once, so it pays at least for the cheapest way in, even if that is now negative.
    pub(super) fn new(
        graph: &Graph,
        digraph: &Digraph,
        chains: Option<&Chains>,
        rows: &[Row],
        cutoff: Cost,
    ) -> Self {
        Self::with_cases(graph, (digraph, chains), rows, &[], cutoff)
    }

    pub(super) fn with_cases(
        graph: &Graph,
        (digraph, chains): (&Digraph, Option<&Chains>),
        rows: &[Row],
        cases: &[&Cases],
        cutoff: Cost,
    ) -> Self {
        // No number here holds more than one toll. Room for all of them would cost each row a part of a unit.
        let tolls = || digraph.sinks.iter().map(|&sink| digraph.toll(sink));
        let largest = tolls().fold(tolls().fold(cutoff, Cost::saturating_sub), Cost::max);
        let shift = largest.leading_zeros().saturating_sub(4).min(24);
        let left = graph.edges().iter().flat_map(|edge| [i128::from(edge.cost) << shift; 2]).collect();
        let mut account = Account { digraph, chains, shift, alive: digraph.alive.clone(), left, bound: 0 };
        let mut charges = Charges { multipliers: account.multipliers(rows), ..Charges::default() };
        account.charge(rows, &charges.multipliers);
        let (mut lemmas, mut used) = (Lemmas::default(), vec![]);
        cases.iter().for_each(|place| place.gather_lemmas(&mut used));
        for lemma in used {
            lemmas.insert(lemma.number, account.prove(graph, &lemma.cases, &lemmas));
        }
        let charge_cases = |place: &&Cases| {
            let (charges, bound) = account.prove(graph, place, &lemmas);
            account.charge_cases(place, bound);
            charges
        };
        let cases = cases.iter().map(charge_cases).collect();
        for arcs in chains.into_iter().flat_map(Chains::long_ones) {
            pass_on(arcs, &digraph.alive, &mut account.left, &mut charges.feeds);
        }
        charges.entries.extend(digraph.vertices().filter_map(|vertex| account.enter(vertex)));
        let reduced =
            |(&left, &alive): (&i128, &bool)| left.try_into().ok().filter(|_| alive).unwrap_or(u64::MAX);
        let reduced = account.left.iter().zip(&digraph.alive).map(reduced).collect();
        Self { shift, scaled_bound: account.bound, reduced, charges, cases, lemmas }
    }

    pub fn bound(&self) -> Cost {
        (-(-self.scaled_bound >> self.shift)).clamp(0, Cost::MAX.into()) as Cost
    }

    /// The bound before it is rounded up. It is only fit for guessing.
    pub fn estimate(&self) -> f64 {
        self.scaled_bound as f64 / f64::from(1 << self.shift)
    }

    /// The most reduced cost that a tree of at most `dearest` can have, if there can be one.
    pub fn room(&self, dearest: Cost) -> Option<u64> {
        let room = (i128::from(dearest) << self.shift) - self.scaled_bound;
        (room >= 0).then(|| room.try_into().unwrap_or(u64::MAX))
    }

    /// Whether even a path across a map, at the mean reduced cost, would leave most of the `room`.
    fn is_far_below(&self, room: u64, digraph: &Digraph) -> bool {
        let open = self.reduced.iter().filter(|&&reduced| reduced < u64::MAX);
        let total: f64 = open.map(|&reduced| reduced.min(room) as f64).sum();
        let across = total / digraph.edge_count() as f64 * (digraph.vertex_count() as f64).sqrt();
        LP_RULING_OUT_CROSSINGS * across < room as f64
    }

    /// The live arcs that lie on no path from the root to a sink with a reduced cost within `room`.
    pub fn dear_arcs(&self, digraph: &Digraph, room: u64, effort: &mut Effort) -> Vec<Arc> {
        if self.is_far_below(room, digraph) {
            return Vec::new();
        }
        let (from_root, to_sink) = effort.beside(
            |_| digraph.distances(&[digraph.root], Direction::Along, &self.reduced, room),
            |_| digraph.distances(&digraph.sinks, Direction::Against, &self.reduced, room),
        );
        let mut dear = vec![];
        for head in digraph.vertices() {
            for (tail, arc) in digraph.incoming(head) {
                let ends = from_root[tail as usize].saturating_add(to_sink[head as usize]);
                if ends.saturating_add(self.reduced[arc as usize]) > room {
                    dear.push(arc);
                }
            }
        }
        dear
    }
}

/// What has been taken from the arcs so far, and what that has earned.
struct Account<'a> {
    digraph: &'a Digraph,
    chains: Option<&'a Chains>,
    shift: u32,
    alive: Vec<bool>,
    left: Vec<i128>,
    bound: i128,
}

impl Account<'_> {
    fn multipliers(&self, rows: &[Row]) -> Vec<u64> {
        // The duals can run away. A witness holds each sink's total in 64 bits, so the bound may use no more.
        let mut taken = vec![0; self.digraph.vertex_count()];
        let multiplier = |row: &Row| match (row.kind, (row.dual * f64::from(1 << self.shift)) as u64) {
            (Kind::Single(_), _) => 0,
            (Kind::Cut(sink), wanted) => {
                let more = wanted.min(u64::MAX - taken[sink as usize]);
                taken[sink as usize] += more;
                more
            }
            (_, wanted) => wanted,
        };
        rows.iter().map(multiplier).collect()
    }

    fn charge(&mut self, rows: &[Row], multipliers: &[u64]) {
        let price = |index: usize| i128::from(multipliers[index]);
        self.bound +=
            (0..).zip(rows).map(|(index, row)| price(index) * i128::from(row.least())).sum::<i128>();
        charge(rows, price, &mut self.left);
    }

    /// Charges what the cheapest way into the vertex has left, unless that is nothing.
    fn enter(&mut self, vertex: Vertex) -> Option<(Vertex, i64)> {
        let arcs =
            || self.digraph.links(vertex).iter().map(|link| link.1 as usize).filter(|&arc| self.alive[arc]);
        let cheapest = arcs().map(|arc| self.left[arc]).min()?;
        let is_required = self.digraph.required[vertex as usize];
        let entry = cheapest.min(if is_required { i64::MAX.into() } else { 0 });
        self.bound += entry;
        arcs().for_each(|arc| self.left[arc] -= entry);
        (entry != 0).then(|| (vertex, entry.max(i64::MIN.into()) as i64))
    }

    fn scaled(&self, charge: f64) -> i128 {
        (charge * f64::from(1 << self.shift)) as i128
    }

    fn charge_cases(&mut self, cases: &Cases, earned: i128) {
        cases.charges().for_each(|(arc, charge)| self.left[arc] -= self.scaled(charge));
        self.bound += earned;
    }

    /// What a search earns by its charges, and how. The account stays as it is.
    ///
    /// A leaf that takes more from an arc than the place may pays that back, by a toll at the arc's head.
    fn prove(&mut self, graph: &Graph, cases: &Cases, known: &Lemmas) -> (Case<Charges>, i128) {
        let (Cases { arcs, search, .. }, bound) = (cases, std::mem::take(&mut self.bound));
        let before = Vec::from_iter(arcs.iter().map(|&arc| self.left[arc as usize]));
        let head = |arc: usize| {
            let [a, b] = graph.edges()[arc / 2].ends;
            if crate::bound::arc(arc as u32 / 2, a, b) == arc { b } else { a }
        };
        let mut least_bound = i128::MAX;
        let charges = search.map(&mut vec![], &mut |Leaf { rows, dead, lemmas }, _| {
            dead.iter().for_each(|&arc| self.alive[arc as usize] = false);
            cases.charges().for_each(|(arc, charge)| self.left[arc] = self.scaled(charge));
            lemmas.iter().for_each(|lemma| self.charge_cases(&lemma.cases, known[&lemma.number].1));
            let mut charges = Charges { multipliers: self.multipliers(rows), ..Charges::default() };
            self.charge(rows, &charges.multipliers);
            for chain in arcs.iter().filter_map(|arc| begun_by(self.chains, arc)).filter(|it| it.len() > 1) {
                pass_on(chain, &self.alive, &mut self.left, &mut charges.feeds);
            }
            let overpaid =
                arcs.iter().map(|&arc| arc as usize).filter(|&arc| self.alive[arc] && self.left[arc] < 0);
            charges
                .entries
                .extend(overpaid.map(|arc| (head(arc), self.left[arc].max(i64::MIN.into()) as i64)));
            charges.entries.sort_unstable();
            charges.entries.dedup_by_key(|entry| entry.0);
            self.bound += charges.entries.iter().map(|entry| i128::from(entry.1)).sum::<i128>();
            least_bound = least_bound.min(std::mem::take(&mut self.bound));
            dead.iter().for_each(|&arc| self.alive[arc as usize] = true);
            charges
        });
        self.bound = bound;
        arcs.iter().zip(before).for_each(|(&arc, before)| self.left[arc as usize] = before);
        (charges, least_bound)
    }
}

/// Lets what is `left` of a chain's earlier arcs make up for its later ones. What they do not need stays where it is,
/// and so rules out more.
fn pass_on(arcs: &[Arc], alive: &[bool], left: &mut [i128], feeds: &mut Vec<(Arc, u64)>) {
    let arcs = &arcs[..arcs.iter().take_while(|&&arc| alive[arc as usize]).count()];
    if arcs.iter().all(|&arc| left[arc as usize] >= 0) {
        return;
    }
    let (first, mut spare) = (feeds.len(), 0);
    for &arc in arcs {
        feeds.push((arc, spare));
        spare = (i128::from(spare) + left[arc as usize]).clamp(0, u64::MAX.into()) as u64;
    }
    let mut passed = 0;
    for (arc, price) in feeds[first..].iter_mut().rev() {
        let left = &mut left[*arc as usize];
        *left -= i128::from(passed);
        *price = (-*left).clamp(0, (*price).into()) as u64;
        *left += i128::from(*price);
        passed = *price;
    }
}
