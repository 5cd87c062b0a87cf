//! Proves an optimum region by region, so that hard districts cost the sum of their searches and not the product.
//!
//! The regions' bounds are put together into the cheapest whole that they allow. Some case that could refute it
//! is solved, by a [`NestedSolver`] of its own, until that whole is a tree. A region whose cases prove hard is cut again.
//!
//! Of several optima it finds any one, so it may solve only a whole piece (rule 3).

mod leaf;

use super::halves::{Extent, Halves, better};
use super::joins::{Choice, Costs, Joins, RegionId};
use super::region::Region;
use super::table::Table;
use crate::effort::Effort;
use crate::evidence::{Notes, argument};
use crate::graph::{EdgeId, TOO_DEAR, capped_sum};
use crate::method::{Gap, Method, Turn, Witness, ready};
use crate::nested::NestedSolver;
use crate::part::Part;
use crate::partition::Partition;
use crate::tuning::{
    MOST_HELD_NUMBERS, MOST_NOTED_WORK, SEPARATOR_FIRST_GUESS, SEPARATOR_FIRST_TRIES, SEPARATOR_MOST_GROWTH,
    SEPARATOR_MOST_TRIES, UNPAID_RATIO,
};
use crate::{Assurance, bitmap, share};
use leaf::Leaf;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use rayon::prelude::*;
use search::{Context, Cost};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

pub(crate) struct Regions {
    part: Arc<Part>,
    /// From the first turn until the second, which makes the tables.
    first_cut: Option<(Region, Halves)>,
    joins: Joins,
    /// Those that are not divided.
    leaves: BTreeMap<RegionId, Leaf>,
    /// One for each thread at most.
    searches: Vec<Search>,
    /// The vertices of the best whole tree, and what a tree has to beat.
    best: Vec<bool>,
    cutoff: Cost,
    bound: Cost,
    random: Pcg64Mcg,
    work: u64,
}

struct Search {
    region: RegionId,
    case: Partition,
    cutoff: Cost,
    solver: Box<dyn NestedSolver>,
}

impl Regions {
    /// `None` if some case's optimum might not fit.
    pub fn new(part: Arc<Part>) -> Option<Self> {
        (capped_sum(part.graph().edges().iter().map(|edge| edge.cost)) < TOO_DEAR).then(|| Self {
            part,
            first_cut: None,
            joins: Joins::new(),
            leaves: BTreeMap::new(),
            searches: Vec::new(),
            best: Vec::new(),
            cutoff: TOO_DEAR,
            bound: 0,
            random: Pcg64Mcg::seed_from_u64(0),
            work: 0,
        })
    }

    /// `None` if no cut is worth having.
    fn first_cut(&mut self, stop: &dyn Fn() -> bool) -> Option<(Region, Halves)> {
        let edges = self.part.graph().edges().len();
        let whole = Region::new(self.part.graph(), (0..edges as EdgeId).collect());
        let growth = (SEPARATOR_FIRST_GUESS.ln() / edges as f64).min(SEPARATOR_MOST_GROWTH);
        let mut best: Option<Halves> = None;
        for tries in 0..SEPARATOR_MOST_TRIES {
            let is_worth_it =
                best.as_ref().is_some_and(|best| ((UNPAID_RATIO * self.work) as f64) < best.work(0.0));
            if tries < SEPARATOR_FIRST_TRIES || is_worth_it && !stop() {
                best = better(best, &whole, growth, &mut self.random, &mut self.work);
            }
        }
        let best = best?;
        // The search that it competes with could be shared, so a small gain will not do.
        (UNPAID_RATIO as f64 * best.work(growth) < Extent::of(&whole).work(growth)).then_some((whole, best))
    }

    fn divide(&mut self, id: RegionId, region: &Region, halves: &Halves, effort: &mut Effort) {
        tracing::trace!(id, halves = ?halves.extents, "divided");
        self.searches.retain(|search| search.region != id);
        // The region's cases go, and with them the evidence for the bound.
        self.bound = 0;
        let regions = halves.regions(region, self.part.graph());
        for (id, region) in self.joins.split(id, region, &regions).into_iter().zip(regions) {
            let table = Table::new(region, &self.best, effort);
            self.leaves.insert(id, Leaf::new(table));
            self.refresh(id, effort);
        }
    }

    /// The shared search has no such limit, since it writes fragments.
    fn outgrows_a_certificate(&self) -> bool {
        self.part.settings().assurance == Assurance::Certify
            && (self.searches.iter().map(|search| search.solver.work()).sum::<u64>() > MOST_NOTED_WORK
                || self.leaves.values().map(|leaf| leaf.table.numbers()).sum::<usize>() > MOST_HELD_NUMBERS)
    }

    fn notes(&self, bound: Cost, assurance: Assurance) -> Notes {
        let method = || proof::format::Method::Tables {
            regions: self.leaves.values().map(|leaf| leaf.table.witness()).collect(),
            order: self.joins.order(),
        };
        argument::program(bound, assurance, method)
    }

    fn in_hand(&self, id: RegionId) -> Vec<Partition> {
        self.searches.iter().filter(|search| search.region == id).map(|search| search.case).collect()
    }

    /// Passes on a change in a region's table or in its searches.
    fn refresh(&mut self, id: RegionId, effort: &mut Effort) {
        let table = &self.leaves[&id].table;
        let costs = table.least_costs(&self.in_hand(id), effort);
        self.joins.set(id, Costs::Least, costs, effort);
        let costs = table.forests().map(|(crossing, forest)| (crossing, forest.cost, true));
        self.joins.set(id, Costs::Known, costs, effort);
        if !effort.interrupted() && self.joins.total(Costs::Known) < self.cutoff {
            self.cutoff = self.joins.total(Costs::Known);
            let mut edges = Vec::new();
            for Choice { region, inside, .. } in self.joins.cheapest(Costs::Known) {
                edges.extend(self.leaves[&region].table.whole_edges(inside));
            }
            self.best = bitmap::reached(self.part.graph(), &edges);
        }
    }

    fn advance(&mut self, budget: u64, stop: &AtomicBool) -> u64 {
        let stopped = || stop.load(Ordering::Relaxed);
        let effort = &mut Effort::new(budget, &stopped);
        if let Some((whole, halves)) = self.first_cut.take() {
            self.divide(0, &whole, &halves, effort);
        }
        while effort.remains() && !stopped() {
            let least = self.joins.total(Costs::Least);
            if self.searches.is_empty() {
                self.bound = self.bound.max(least);
            }
            if least < self.cutoff && self.searches.len() < rayon::current_num_threads() {
                self.begin_search(self.cutoff - least, effort);
            } else if self.bound < self.cutoff {
                self.continue_searches(effort, stop);
            } else {
                break;
            }
        }
        effort.spent()
    }

    /// Takes up a case that could raise the cheapest choice by `gap`, or as near as may be.
    fn begin_search(&mut self, gap: Cost, effort: &mut Effort) {
        let promise = |choice: Choice| {
            let leaf = &self.leaves[&choice.region];
            let least = leaf.table.least(choice.inside, &self.in_hand(choice.region));
            let rise = leaf.table.upper(choice.outside).saturating_sub(least).min(gap);
            (choice, least, rise as f64 / leaf.work_of_search())
        };
        // Where a choice has no forest, none that is known fits as cheaply, or that would have been chosen.
        let choices = self.joins.cheapest(Costs::Least).into_iter().map(promise);
        let (Choice { region, inside, outside }, least, _) =
            choices.max_by(|a, b| a.2.total_cmp(&b.2)).expect("a choice is below the cutoff");
        let leaf = self.leaves.get_mut(&region).expect("a choice is among the leaves");
        // Any rise will do at first, for that leads to the case whose bound holds for all.
        let rise = if leaf.searches == 0 { 1 } else { gap };
        if let Some(case) = leaf.table.deciding_case(inside, outside, least..least + rise, effort) {
            let (graph, cutoff) = (leaf.table.region.case(case), leaf.table.upper(case));
            let solver = (self.part.solver)(&graph, cutoff, self.part.settings(), self.random.random());
            leaf.searches += 1;
            self.searches.push(Search { region, case, cutoff, solver });
            // With no other thread to find work for, its result comes first.
            if rayon::current_num_threads() == 1 {
                return;
            }
        }
        self.refresh(region, effort);
    }

    fn continue_searches(&mut self, effort: &mut Effort, stop: &AtomicBool) {
        let slices = self.searches.iter().map(|search| self.leaves[&search.region].work_of_search() / 4.0);
        let slice = slices.fold(f64::MAX, f64::min) as u64;
        let run = |search: &mut Search| {
            let before = search.solver.work();
            search.solver.run_in_pool(slice, stop);
            (search.region, search.solver.work() - before)
        };
        let works: Vec<_> = self.searches.par_iter_mut().with_max_len(1).map(run).collect();
        if effort.interrupted() {
            return;
        }
        for search in self.searches.extract_if(.., |search| search.solver.is_finished()).collect::<Vec<_>>() {
            tracing::trace!(search.region, search.cutoff, work = search.solver.work(), "case");
            if let Some(leaf) = self.leaves.get_mut(&search.region) {
                leaf.table.settle(search.case, search.cutoff, search.solver, effort);
                self.refresh(search.region, effort);
            }
        }
        for (id, work) in works {
            effort.spend(work);
            if let Some(leaf) = self.leaves.get_mut(&id)
                && let Some(halves) = leaf.reconsider(work, &mut self.random, effort)
                && let Some(leaf) = self.leaves.remove(&id)
            {
                self.divide(id, &leaf.table.region, &halves, effort);
            }
        }
    }
}

impl Method for Regions {
    fn run(&mut self, budget: u64, context: &mut dyn Context) -> Turn {
        let part = self.part.clone();
        if let Some(best) = context.best().filter(|_| context.cutoff() < self.cutoff) {
            self.best = part.tree_of(&best.bytes).unwrap_or_default().vertices(part.graph());
            self.cutoff = context.cutoff();
        }
        let stop = || context.interrupted();
        if self.leaves.is_empty() && self.first_cut.is_none() {
            self.first_cut = self.first_cut(&stop);
            return if self.first_cut.is_some() { Turn::Paused } else { Turn::GaveUp };
        }
        let threads = share::threads();
        if share::aside(threads, |stop| self.work += self.advance(budget, stop), &stop).is_err() {
            return Turn::GaveUp;
        }
        part.offer(&self.best, context);
        context.raise_bound(self.bound.min(self.cutoff));
        if self.bound < context.cutoff() {
            return if self.outgrows_a_certificate() { Turn::GaveUp } else { Turn::Paused };
        }
        Turn::Proved(self.notes(context.cutoff(), part.settings().assurance))
    }

    /// Every case is checked again each time, so it is charged in proportion to all its work.
    fn witness(&self) -> Option<Witness<'_>> {
        let notes = Box::new(|_: &dyn Fn() -> bool| {
            ready(self.notes(self.bound.min(self.cutoff), Assurance::Verify))
        });
        Some(Witness { bound: self.bound.min(self.cutoff), work: self.work / UNPAID_RATIO, notes })
    }

    fn work(&self) -> u64 {
        self.work
    }

    fn forecast(&self, _: Gap) -> f64 {
        let undivided = self.first_cut.iter().map(|(_, halves)| halves.work(0.0));
        undivided.chain(self.leaves.values().map(Leaf::forecast)).sum()
    }
}

#[cfg(test)]
mod tests;
