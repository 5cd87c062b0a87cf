//! What is known of a region: for each way of crossing, a bound on its forests and the cheapest one found.
//!
//! Few cases need a search, since the optimum of one bounds every forest that would complete it.

use super::crossings::{self, are_partners};
use super::region::Region;
use crate::bitmap;
use crate::effort::Effort;
use crate::evidence::{argument, numbers_of_argument};
use crate::graph::{EdgeId, TOO_DEAR, capped_sum};
use crate::heuristic::{Tree, mended, pass_work};
use crate::nested::NestedSolver;
use crate::partition::{Partition, members, places};
use crate::tuning::{CASE_SAMPLES_TRIED, WORK_PER_VISIT};
use proof::format::{Argument, Merging};
use rustc_hash::FxHashMap;
use search::Cost;
use std::collections::BTreeMap;
use std::ops::Range;

pub(super) struct Table {
    pub region: Region,
    bottlenecks: Vec<([u8; 2], Cost)>,
    /// Sorted, and for each a cost that no forest which crosses so is below.
    crossings: Vec<Partition>,
    least: Vec<Cost>,
    /// The cases behind those bounds.
    cases: Vec<Merging>,
    forests: BTreeMap<Partition, Tree>,
    /// The vertices of good trees, and for each case how many of them it has seen.
    samples: Vec<Vec<bool>>,
    seen: FxHashMap<Partition, usize>,
}

impl Table {
    /// The region must have a terminal that is not on its boundary. `sample` marks the whole graph's vertices.
    pub fn new(region: Region, sample: &[bool], effort: &mut Effort) -> Self {
        let crossings = crossings::all(region.width, region.boundary_terminals());
        effort.spend(100 * crossings.len() as u64 + 2 * pass_work(&region.graph));
        let mut table = Self {
            bottlenecks: region.bottlenecks(),
            least: vec![0; crossings.len()],
            cases: Vec::new(),
            forests: BTreeMap::new(),
            samples: vec![region.vertices.iter().map(|&vertex| sample[vertex as usize]).collect()],
            seen: FxHashMap::default(),
            crossings,
            region,
        };
        table.raise(crossings::easiest(table.region.width), argument::nothing(), effort);
        table
    }

    pub fn forests(&self) -> impl Iterator<Item = (Partition, &Tree)> {
        self.forests.iter().map(|(&crossing, forest)| (crossing, forest))
    }

    /// The edges of a crossing's forest, by their numbers in the whole graph.
    pub fn whole_edges(&self, crossing: Partition) -> impl Iterator<Item = EdgeId> {
        self.forests[&crossing].edges.iter().map(|&edge| self.region.edges[edge as usize])
    }

    /// The size of its evidence.
    pub fn numbers(&self) -> usize {
        self.cases.iter().map(|case| numbers_of_argument(&case.argument)).sum()
    }

    pub fn witness(&self) -> proof::format::Region {
        let edges = self
            .region
            .graph
            .edges()
            .iter()
            .map(|edge| edge.ends.map(|end| self.region.vertices[end as usize]));
        proof::format::Region { edges: edges.collect(), cases: self.cases.clone() }
    }

    /// The cheapest known forest that completes a case.
    pub fn upper(&self, case: Partition) -> Cost {
        let fitting = self.forests().filter(|&(crossing, _)| are_partners(crossing, case));
        fitting.map(|(_, forest)| forest.cost).min().unwrap_or(TOO_DEAR)
    }

    /// A bound on the forests that cross so. Cases that are `in_hand` are taken to end with no better forest.
    pub fn least(&self, crossing: Partition, in_hand: &[Partition]) -> Cost {
        let sure = self.crossings.binary_search(&crossing).map_or(0, |index| self.least[index]);
        in_hand.iter().map(|&case| self.implied(case, self.upper(case), crossing)).fold(sure, Cost::max)
    }

    /// The same for every crossing, each with whether a forest meets its bound.
    pub fn least_costs(
        &self,
        in_hand: &[Partition],
        effort: &mut Effort,
    ) -> impl Iterator<Item = (Partition, Cost, bool)> + use<'_> {
        effort.spend(WORK_PER_VISIT * (in_hand.len() * self.crossings.len()) as u64);
        let hopes: Vec<_> = in_hand.iter().map(|&case| (case, self.upper(case))).collect();
        let mut forests = self.forests().peekable();
        self.crossings.iter().zip(&self.least).map(move |(&crossing, &sure)| {
            let least =
                hopes.iter().map(|&(case, hope)| self.implied(case, hope, crossing)).fold(sure, Cost::max);
            match forests.next_if(|&(known, _)| known == crossing) {
                Some((_, forest)) if forest.cost <= least => (crossing, forest.cost, true),
                _ => (crossing, least, false),
            }
        })
    }

    /// What a bound on a case shows of the forests that cross so: nothing, unless they connect its blocks.
    ///
    /// Then each cycle that the two close lets a forest drop an edge, and still be a tree of the case. Those edges cost at
    /// least what Kruskal's algorithm would drop from a forest made of the bottlenecks.
    fn implied(&self, case: Partition, bound: Cost, crossing: Partition) -> Cost {
        let united = case.united(crossing);
        if !united.is_one_block() {
            return 0;
        }
        let (mut cycles, mut bound) =
            (case.link_count() + crossing.link_count() - united.link_count(), bound);
        let mut alone = Partition::default().with(crossing.used());
        let mut together = case.with(crossing.used());
        for &([a, b], cost) in &self.bottlenecks {
            if cycles == 0 {
                break;
            }
            let is_in_block =
                places([a, b]) & !crossing.used() == 0 && crossing.leader(a) == crossing.leader(b);
            if is_in_block && alone.leader(a) != alone.leader(b) {
                if together.leader(a) == together.leader(b) {
                    (cycles, bound) = (cycles - 1, capped_sum([bound, cost]));
                }
                (alone, together) = (alone.joined(a, b), together.joined(a, b));
            }
        }
        bound
    }

    /// A case whose best forest, if optimal, would raise a crossing's bound over all the `wanted` range, or as far as
    /// its partner `outside` can. It asks as little as may be, so as to bound many other crossings too.
    /// `None` if something turned up that changes the question.
    pub fn deciding_case(
        &mut self,
        inside: Partition,
        outside: Partition,
        wanted: Range<Cost>,
        effort: &mut Effort,
    ) -> Option<Partition> {
        let enough = self.try_samples(outside, effort)?.min(wanted.end);
        let mut case = (enough > wanted.start).then_some(outside)?;
        'easing: while !effort.interrupted() {
            for easier in crossings::easier(case, self.region.width, self.region.boundary_terminals()) {
                effort.spend(WORK_PER_VISIT + 10 * self.forests.len() as u64);
                if self.implied(easier, self.upper(easier), inside) >= enough
                    && let upper = self.try_samples(easier, effort)?
                    && self.implied(easier, upper, inside) >= enough
                {
                    case = easier;
                    continue 'easing;
                }
            }
            return (self.implied(case, self.upper(case), inside) > wanted.start).then_some(case);
        }
        None
    }

    /// Mends the samples that are new to a case into trees of it. Returns its cheapest, unless it has none.
    fn try_samples(&mut self, case: Partition, effort: &mut Effort) -> Option<Cost> {
        let seen = self.seen.insert(case, self.samples.len()).unwrap_or(0);
        let unseen = seen.max(self.samples.len().saturating_sub(CASE_SAMPLES_TRIED))..self.samples.len();
        if !unseen.is_empty() {
            let graph = self.region.case(case);
            effort.spend((1 + unseen.len() as u64) * pass_work(&graph));
            let trees = self.samples[unseen].iter().filter_map(|sample| mended(&graph, sample));
            match trees.min_by_key(|tree| tree.cost) {
                Some(tree) => self.keep(tree),
                None => self.raise(case, argument::cut_off(&graph, TOO_DEAR), effort),
            }
        }
        Some(self.upper(case)).filter(|&upper| upper < TOO_DEAR)
    }

    /// Takes the result of a finished search for the optimum of a case below `cutoff`.
    pub fn settle(
        &mut self,
        case: Partition,
        cutoff: Cost,
        mut solver: Box<dyn NestedSolver>,
        effort: &mut Effort,
    ) {
        let graph = self.region.case(case);
        let tree = Tree::spanning(&graph, &bitmap::reached(&graph, &solver.best_edges()))
            .filter(|tree| tree.cost < cutoff);
        self.raise(case, solver.into_argument(tree.as_ref().map_or(cutoff, |tree| tree.cost)), effort);
        if let Some(tree) = tree {
            self.samples.push(tree.vertices(&self.region.graph));
            self.keep(tree);
        }
    }

    fn keep(&mut self, forest: Tree) {
        let crossing = self.region.crossing(&forest.edges);
        if self.forests.get(&crossing).is_none_or(|known| forest.cost < known.cost) {
            self.forests.insert(crossing, forest);
        }
    }

    fn raise(&mut self, case: Partition, argument: Argument, effort: &mut Effort) {
        effort.spend(WORK_PER_VISIT * self.crossings.len() as u64);
        for index in 0..self.crossings.len() {
            self.least[index] =
                self.least[index].max(self.implied(case, argument.bound, self.crossings[index]));
        }
        let block = |leader| members(case.block(leader)).map(|place| 1 << place).sum();
        self.cases.push(Merging { blocks: case.leaders().map(block).collect(), argument: argument.into() });
    }
}
