//! What is known of a region's cases: a bound on each, and the cheapest forest found for each way of crossing.
//!
//! Few cases need a search. A bound on one holds for all that ask more, and a forest serves every case that it
//! completes to a tree. A case is settled when the two meet.

use super::crossings::{Crossing, Crossings};
use super::region::{Region, saving};
use crate::effort::Effort;
use crate::graph::{Graph, TOO_DEAR, capped_sum};
use crate::heuristic::{Tree, mended, pass_work};
use crate::partition::Partition;
use search::Cost;

/// A case is tried on this many of the latest samples.
const SAMPLES_TRIED: usize = 4;

pub(super) struct Table {
    pub region: Region,
    crossings: Crossings,
    partners: Vec<Vec<Crossing>>,
    /// For each case, earlier ones, and by how much its optimum exceeds theirs at least.
    easier: Vec<Vec<(Crossing, Cost)>>,
    lower: Vec<Cost>,
    /// The cheapest forest of each case's partners.
    upper: Vec<Cost>,
    /// By the way that they cross themselves.
    forests: Vec<Option<Tree>>,
    /// The vertices of good trees, and for each case how many of them it has seen.
    samples: Vec<Vec<bool>>,
    seen: Vec<usize>,
}

impl Table {
    /// The region must have a terminal that is not on its boundary. `sample` marks the whole graph's vertices.
    pub fn new(region: Region, sample: &[bool], effort: &mut Effort) -> Self {
        let crossings = Crossings::new(region.width, region.boundary_terminals());
        let (count, bottlenecks) = (crossings.list().len(), region.bottlenecks());
        let easier = crossings.list().iter().map(|&case| {
            let saved = |joined: Option<_>| joined.map_or(0, |blocks| saving(&bottlenecks, case, blocks));
            crossings.easier(case).into_iter().map(|(other, joined)| (other, saved(joined))).collect()
        });
        effort.spend(Self::setup_work(count) + pass_work(&region.graph));
        let mut table = Self {
            easier: easier.collect(),
            partners: crossings.partners(),
            lower: vec![0; count],
            upper: vec![TOO_DEAR; count],
            forests: vec![None; count],
            samples: vec![region.vertices.iter().map(|&vertex| sample[vertex as usize]).collect()],
            seen: vec![0; count],
            crossings,
            region,
        };
        table.lower = table.hoped_for(&[]);
        table
    }

    pub fn setup_work(cases: usize) -> u64 {
        (cases * (1_000 + 5 * cases)) as u64
    }

    /// About the work of a look at all the bounds.
    pub fn pass_work(&self) -> u64 {
        let lengths = self.partners.iter().map(Vec::len).chain(self.easier.iter().map(Vec::len));
        2 * lengths.sum::<usize>() as u64
    }

    pub fn case_count(&self) -> usize {
        self.lower.len()
    }

    pub fn crossings(&self) -> &[Partition] {
        self.crossings.list()
    }

    pub fn graph_of(&self, case: Crossing) -> Graph {
        self.region.case(self.crossings.list()[usize::from(case)])
    }

    pub fn upper(&self, case: Crossing) -> Cost {
        self.upper[usize::from(case)]
    }

    pub fn forest(&self, crossing: Crossing) -> Option<&Tree> {
        self.forests[usize::from(crossing)].as_ref()
    }

    /// The cost of each crossing's forest.
    pub fn forest_costs(&self) -> Vec<Cost> {
        self.forests.iter().map(|forest| forest.as_ref().map_or(TOO_DEAR, |forest| forest.cost)).collect()
    }

    /// For each crossing, a bound on the region's share of one fixed optimum, if that crosses so. The cases
    /// that are `in_hand` are taken to end with no better forest; only without any is this sure.
    ///
    /// Fix an optimum that has as many of the known forests as any. Where it has none, its forest is cheaper than all
    /// that are known for its own case, or one of those could take its place. And it is a tree of each partner's case.
    pub fn least_costs(&self, in_hand: &[Crossing]) -> Vec<Cost> {
        let lower = self.hoped_for(in_hand);
        let least = |(crossing, known)| self.opening(crossing, &lower).map_or(known, |(least, _)| least);
        (0..).zip(self.forest_costs()).map(least).collect()
    }

    /// The least that an unknown forest with this crossing could cost, and the cost at which it would be of no use.
    fn opening(&self, crossing: Crossing, lower: &[Cost]) -> Option<(Cost, Cost)> {
        let cases = self.partners[usize::from(crossing)].iter().map(|&case| usize::from(case));
        let (least, most) =
            cases.fold((0, 0), |(least, most), case| (lower[case].max(least), self.upper[case].max(most)));
        (least < most).then_some((least, most))
    }

    /// For each crossing, what a known forest would cost with walks that make it join as much. `distance` bounds the
    /// bottleneck Steiner distance between two places. No optimum has a forest that costs more.
    pub fn mended_costs(&self, distance: impl Fn(u8, u8) -> Cost) -> Vec<Cost> {
        let mut costs = self.forest_costs();
        for (crossing, &way) in self.crossings.list().iter().enumerate().rev() {
            for &(other, _) in &self.easier[crossing] {
                let walk = Crossings::step(way, self.crossings.list()[usize::from(other)]);
                let walk = walk.map(|[a, b]| distance(a, b)).min().unwrap_or(TOO_DEAR);
                costs[usize::from(other)] =
                    costs[usize::from(other)].min(capped_sum([costs[crossing], walk]));
            }
        }
        costs
    }

    /// A crossing that an optimum could take with a forest unlike the known ones, and the rise that would end that.
    pub fn open_crossing(&self, mended: &[Cost]) -> Option<(Crossing, Cost)> {
        (0..self.case_count() as Crossing).rev().find_map(|crossing| {
            let (least, _) = self.opening(crossing, &self.lower)?;
            Some((crossing, mended[usize::from(crossing)].checked_sub(least)? + 1))
        })
    }

    /// Once no crossing is open, any optimum can be given one of these without a change outside the region.
    pub fn needed_forests(&self, mended: &[Cost]) -> Vec<&Tree> {
        let (costs, mut needed) = (self.forest_costs(), Vec::new());
        for (partners, &upper) in self.partners.iter().zip(&self.upper).filter(|case| *case.1 < TOO_DEAR) {
            let mut best = partners.iter().filter(|&&crossing| costs[usize::from(crossing)] == upper);
            // If one of its best forests is in no optimum, neither is the case.
            if best
                .clone()
                .all(|crossing| mended[usize::from(*crossing)] == upper && !needed.contains(crossing))
            {
                needed.extend(best.next());
            }
        }
        needed.into_iter().filter_map(|crossing| self.forest(crossing)).collect()
    }

    /// By how much the cases that are not in hand could raise a crossing's least cost.
    pub fn doubt(&self, crossing: Crossing, in_hand: &[Crossing]) -> Cost {
        self.opening(crossing, &self.hoped_for(in_hand)).map_or(0, |(least, most)| most - least)
    }

    /// The case that asks least, of those whose best forest, if optimal, would raise a crossing's least cost by
    /// `rise` or as far as it can go. `None` if better forests turned up first and changed the question.
    pub fn deciding_case(
        &mut self,
        crossing: Crossing,
        rise: Cost,
        in_hand: &[Crossing],
        effort: &mut Effort,
    ) -> Option<Crossing> {
        let (least, most) = self.opening(crossing, &self.hoped_for(in_hand))?;
        let mut enough = vec![Cost::MAX; self.case_count()];
        for &case in &self.partners[usize::from(crossing)] {
            enough[usize::from(case)] = most.min(least + rise);
        }
        for (case, easier) in self.easier.iter().enumerate().rev() {
            let bound = enough[case];
            for &(other, saved) in easier.iter().filter(|_| bound != Cost::MAX) {
                enough[usize::from(other)] = enough[usize::from(other)].min(bound.saturating_sub(saved));
            }
        }
        for (case, enough) in (0..).zip(enough) {
            if self.upper(case) >= enough && (effort.interrupted() || !self.try_samples(case, effort)) {
                return None;
            } else if self.upper(case) >= enough {
                return Some(case);
            }
        }
        None
    }

    /// Mends the samples that are new to a case into trees of it. False if it has none.
    fn try_samples(&mut self, case: Crossing, effort: &mut Effort) -> bool {
        let seen = std::mem::replace(&mut self.seen[usize::from(case)], self.samples.len());
        let unseen = seen.max(self.samples.len().saturating_sub(SAMPLES_TRIED))..self.samples.len();
        if !unseen.is_empty() {
            let graph = self.graph_of(case);
            effort.spend((1 + unseen.len() as u64) * pass_work(&graph));
            let trees = self.samples[unseen].iter().filter_map(|sample| mended(&graph, sample));
            match trees.min_by_key(|tree| tree.cost) {
                Some(tree) => self.keep(tree),
                None => self.raise(case, TOO_DEAR),
            }
        }
        self.upper(case) < TOO_DEAR
    }

    /// Takes the result of a search for the optimum of a case below `cutoff`: a tree of it, if there is one.
    pub fn settle(&mut self, case: Crossing, cutoff: Cost, tree: Option<Tree>) {
        let tree = tree.filter(|tree| tree.cost < cutoff);
        self.raise(case, tree.as_ref().map_or(cutoff, |tree| tree.cost));
        if let Some(tree) = tree {
            self.samples.push(tree.vertices(&self.region.graph));
            self.keep(tree);
        }
    }

    fn keep(&mut self, forest: Tree) {
        let crossing = self.crossings.number(self.region.crossing(&forest.edges));
        let crossing = usize::from(crossing.expect("a tree of a case reaches the boundary"));
        if self.forests[crossing].as_ref().is_none_or(|known| forest.cost < known.cost) {
            for &case in &self.partners[crossing] {
                self.upper[usize::from(case)] = self.upper[usize::from(case)].min(forest.cost);
            }
            self.forests[crossing] = Some(forest);
        }
    }

    fn raise(&mut self, case: Crossing, bound: Cost) {
        self.lower[usize::from(case)] = self.lower[usize::from(case)].max(bound);
        self.lower = self.hoped_for(&[]);
    }

    /// All the bounds that follow if no case in hand has a better tree than is known.
    fn hoped_for(&self, in_hand: &[Crossing]) -> Vec<Cost> {
        let mut lower = self.lower.clone();
        in_hand.iter().for_each(|&case| lower[usize::from(case)] = self.upper(case));
        for (case, easier) in self.easier.iter().enumerate() {
            let implied = easier.iter().map(|&(other, saved)| capped_sum([lower[usize::from(other)], saved]));
            lower[case] = implied.fold(lower[case], Cost::max);
        }
        lower
    }
}
