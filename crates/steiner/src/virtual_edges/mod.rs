//! Proves the optimum of a fine-grained map by adding edges to it.
//!
//! On roads the listing of full components never ends, because bottlenecks overrate what joining two terminals is
//! worth. So a tree of *virtual edges* is laid over the terminals, each a little dearer than the LP's price for it.
//! That lowers the bottlenecks, the listing ends, and what it leaves is small enough to solve. More edges can only lower
//! the optimum, so an optimum that uses no virtual edge is the map's own. One that uses some has them made dearer.
//!
//! The LP's gap is then made up in each place where it arises, and not once for the whole map.
//! Of several optima it finds any one, so it may solve only a whole piece (rule 3).

mod prices;
mod pricing;
#[cfg(test)]
mod tests;

use crate::components::Listing;
use crate::effort::Effort;
use crate::evidence::{Notes, argument};
use crate::graph::{Edge, EdgeId, Graph, TOO_DEAR};
use crate::heuristic::{self, Tree, pass_work};
use crate::method::{Gap, Method, Turn};
use crate::nested::NestedSolver;
use crate::part::{Part, Size};
use crate::tuning::{
    GUESS_VIRTUAL_EDGES, VIRTUAL_FIRST_MARGIN, VIRTUAL_LEAST_EDGES_PER_TERMINAL, VIRTUAL_LEAST_RAISE,
    VIRTUAL_MOST_GROWTH, VIRTUAL_MOST_PASSES, VIRTUAL_SAMPLE_SIZE,
};
use crate::{Assurance, Technique, bitmap, share};
use prices::Join;
use pricing::Pricing;
use search::{Context, Cost};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

pub(crate) struct VirtualEdges {
    part: Arc<Part>,
    stage: Stage,
    /// The graph's edges that some listing has kept, in order.
    listed: Vec<EdgeId>,
    /// Each with what its virtual edge costs beyond its price, as a share of the mean price.
    joins: Vec<(Join, f64)>,
    /// The best tree of real edges, and what a tree has to beat.
    best: Vec<bool>,
    cutoff: Cost,
    /// Whether any listing has ended. Until then the large components are unknown, and trials say little.
    was_complete: bool,
    work: u64,
}

enum Stage {
    /// Lists the graph with the virtual edges. Before there are any, it lists only a sample of small components.
    Listing(Option<Box<(Graph, Listing)>>),
    /// The LP on that sample.
    Pricing(Box<Pricing>),
    Solving(Box<Solving>),
    Proved(Notes),
    GaveUp,
}

struct Solving {
    /// Some real edges, and then the virtual ones of these joins.
    graph: Graph,
    joins: Vec<usize>,
    solver: Box<dyn NestedSolver>,
    /// If the edges are those of a complete listing. If not, it only looks for virtual edges that are too cheap.
    witness: Option<proof::format::Listing>,
}

impl VirtualEdges {
    pub fn new(part: Arc<Part>) -> Self {
        let (stage, cutoff) = (Stage::Listing(None), Cost::MAX);
        Self {
            part,
            stage,
            listed: vec![],
            joins: vec![],
            best: vec![],
            cutoff,
            was_complete: false,
            work: 0,
        }
    }

    pub fn fits(size: Size) -> bool {
        size.edges >= VIRTUAL_LEAST_EDGES_PER_TERMINAL * size.terminals
    }

    pub fn guess(size: Size) -> f64 {
        GUESS_VIRTUAL_EDGES[0] * size.edges as f64 + GUESS_VIRTUAL_EDGES[1] * size.terminals as f64
    }

    fn virtual_edges(&self) -> Vec<Edge> {
        let terminals = self.part.graph().terminals();
        let mean = self.joins.iter().map(|(join, _)| join.price).sum::<f64>() / self.joins.len() as f64;
        let edge = |(join, margin): &(Join, f64)| Edge {
            ends: join.ends.map(|end| terminals[end as usize]),
            cost: ((join.price + margin * mean.max(1.0)) as Cost).min(TOO_DEAR - 1) + 1,
        };
        self.joins.iter().map(edge).collect()
    }

    fn graph_of(&self, edges: Vec<Edge>) -> Graph {
        let graph = self.part.graph();
        Graph::new(graph.vertex_count(), edges, graph.terminals().into())
    }

    fn advance(&mut self, budget: u64, stop: &AtomicBool) -> u64 {
        let stopped = || stop.load(Ordering::Relaxed);
        let effort = &mut Effort::new(budget, &stopped);
        while effort.remains() && !stopped() && !matches!(self.stage, Stage::Proved(..) | Stage::GaveUp) {
            self.stage = match std::mem::replace(&mut self.stage, Stage::GaveUp) {
                Stage::Listing(under_way) => self.list(under_way, effort, stop).unwrap_or(Stage::GaveUp),
                Stage::Pricing(mut pricing) => match effort.to_the_end(|effort| pricing.advance(effort)) {
                    Some(joins) => {
                        self.joins = joins.into_iter().map(|join| (join, VIRTUAL_FIRST_MARGIN)).collect();
                        self.start_trial()
                    }
                    None => Stage::Pricing(pricing),
                },
                Stage::Solving(mut solving) => {
                    let before = solving.solver.work();
                    solving.solver.run_in_pool(effort.left(), stop);
                    effort.spend(solving.solver.work() - before);
                    if solving.solver.is_finished() && !stopped() {
                        self.judge(*solving, effort, &stopped)
                    } else {
                        Stage::Solving(solving)
                    }
                }
                ended => ended,
            };
        }
        effort.spent()
    }

    /// Adds one size to the listing. `None` if that would be too much.
    fn list(
        &mut self,
        under_way: Option<Box<(Graph, Listing)>>,
        effort: &mut Effort,
        stop: &AtomicBool,
    ) -> Option<Stage> {
        let before = under_way.as_ref().map_or(0, |pair| pair.1.work());
        let mut under_way = under_way.or_else(|| {
            let graph = self.graph_of([self.part.graph().edges(), &self.virtual_edges()].concat());
            Listing::new(&graph).map(|listing| Box::new((graph, listing)))
        })?;
        let (graph, listing) = &mut *under_way;
        let most_work = VIRTUAL_MOST_PASSES * pass_work(graph);
        let has_grown =
            listing.grow(VIRTUAL_MOST_GROWTH, &|work| work < most_work && !stop.load(Ordering::Relaxed));
        effort.spend(listing.work() - before);
        has_grown.then_some(())?;
        let is_sampled = self.joins.is_empty() && listing.label_counts().count() == VIRTUAL_SAMPLE_SIZE;
        if !listing.is_complete() && !is_sampled {
            return Some(Stage::Listing(Some(under_way)));
        }
        self.was_complete |= listing.is_complete();
        let (union, real_count) = (listing.union(), self.part.graph().edges().len());
        tracing::trace!(labels = ?Vec::from_iter(listing.label_counts()), work = listing.work(), edges = union.len(), "listed");
        let (real, others) = union.split_at(union.partition_point(|&edge| (edge as usize) < real_count));
        self.listed.extend(real);
        self.listed.sort_unstable();
        self.listed.dedup();
        Some(if listing.is_complete() {
            let joins = others.iter().map(|&edge| edge as usize - real_count).collect();
            self.start_solving(
                graph.with_edges(union.iter().copied()),
                joins,
                Some(listing.witness(graph, &union)),
            )
        } else {
            Stage::Pricing(Box::new(effort.to_the_end(|effort| Pricing::new(graph, real, effort))))
        })
    }

    /// A listing costs far more than a solver, so prices are first tried on the edges that are known.
    fn start_trial(&self) -> Stage {
        let real = self.listed.iter().map(|&edge| self.part.graph().edges()[edge as usize]);
        let graph = self.graph_of(real.chain(self.virtual_edges()).collect());
        self.start_solving(graph, (0..self.joins.len()).collect(), None)
    }

    fn start_solving(
        &self,
        graph: Graph,
        joins: Vec<usize>,
        witness: Option<proof::format::Listing>,
    ) -> Stage {
        let settings = self.part.settings().without([Technique::VirtualEdges, Technique::Components]);
        let settings = if witness.is_some() { settings } else { settings.with_assurance(Assurance::Plain) };
        let mut solver = (self.part.solver)(&graph, self.cutoff, settings, self.work);
        solver.start_from(&self.best);
        Stage::Solving(Box::new(Solving { graph, joins, solver, witness }))
    }

    fn judge(
        &mut self,
        Solving { graph, joins, mut solver, witness }: Solving,
        effort: &mut Effort,
        stop: &(dyn Fn() -> bool + Sync),
    ) -> Stage {
        let inside = bitmap::reached(&graph, &solver.best_edges());
        let tree = Tree::spanning(&graph, &inside).filter(|tree| tree.cost < self.cutoff);
        if let Some(tree) = &tree {
            self.keep(&graph, tree);
        }
        let real_count = graph.edges().len() - joins.len();
        let edges = tree.iter().filter(|tree| tree.cost < self.cutoff).flat_map(|tree| &tree.edges);
        let used: Vec<_> = edges.filter_map(|&edge| (edge as usize).checked_sub(real_count)).collect();
        tracing::trace!(
            cost = tree.as_ref().map(|tree| tree.cost),
            used = used.len(),
            work = solver.work(),
            proves = witness.is_some(),
            "solved"
        );
        effort.spend(pass_work(&graph));
        for &edge in &used {
            let margin = &mut self.joins[joins[edge]].1;
            *margin = 2.0 * *margin + VIRTUAL_LEAST_RAISE;
        }
        match witness {
            _ if !used.is_empty() && self.was_complete => self.start_trial(),
            Some(witness) if used.is_empty() => {
                let (proof, assurance) =
                    ((witness, solver.into_argument(self.cutoff)), self.part.settings().assurance);
                Stage::Proved(argument::relaxation(
                    self.part.graph(),
                    &self.virtual_edges(),
                    proof,
                    assurance,
                    stop,
                ))
            }
            _ => Stage::Listing(None),
        }
    }

    /// Joins by real edges what the tree joins by virtual ones, and keeps the result if it is the best.
    fn keep(&mut self, graph: &Graph, tree: &Tree) {
        let real = self.part.graph().with_edges(self.listed.iter().copied());
        let tree = heuristic::mended(&real, &tree.vertices(graph));
        if let Some(tree) = tree.filter(|tree| tree.cost < self.cutoff) {
            (self.cutoff, self.best) = (tree.cost, tree.vertices(&real));
        }
    }
}

impl Method for VirtualEdges {
    fn run(&mut self, budget: u64, context: &mut dyn Context) -> Turn {
        let part = self.part.clone();
        if let Some(best) = context.best().filter(|_| context.cutoff() < self.cutoff) {
            self.best = part.tree_of(&best.bytes).unwrap_or_default().vertices(part.graph());
            self.cutoff = context.cutoff();
        }
        let (cutoff, stop) = (self.cutoff, || context.interrupted());
        if share::aside(share::threads(), |stop| self.work += self.advance(budget, stop), &stop).is_err() {
            return Turn::GaveUp;
        }
        if self.cutoff < cutoff {
            part.offer(&self.best, context);
        }
        match std::mem::replace(&mut self.stage, Stage::GaveUp) {
            Stage::Proved(notes) => Turn::Proved(notes),
            Stage::GaveUp => Turn::GaveUp,
            stage => {
                self.stage = stage;
                Turn::Paused
            }
        }
    }

    fn work(&self) -> u64 {
        self.work
    }

    fn forecast(&self, _: Gap) -> f64 {
        (Self::guess(Size::of(self.part.graph())) - self.work as f64).max(0.0)
    }
}
