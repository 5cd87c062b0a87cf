//! Proves the optimum of a fine-grained map by adding edges to it.
//!
//! On roads the listing of full components never ends, because bottlenecks overrate what joining two terminals is
//! worth. So a tree of *virtual edges* is laid over the terminals, each a little dearer than the LP's price for it.
//! That lowers the bottlenecks, the listing ends, and what it leaves is small enough to solve. More edges can only lower
//! the optimum, so an optimum that uses no virtual edge is the map's own. One that uses some has them made dearer.
//!
//! The LP's gap is then made up in each place where it arises, and not once for the whole map.
//! Of several optima it finds any one, so it may solve only a whole piece (rule 3).

mod margins;
mod prices;
mod pricing;
mod skeleton;
#[cfg(test)]
mod tests;

use crate::components::Listing;
use crate::effort::Effort;
use crate::evidence::{Notes, argument};
use crate::graph::{Edge, EdgeId, Graph};
use crate::heuristic::{self, Tree, pass_work};
use crate::method::{Gap, Method, Turn};
use crate::nested::NestedSolver;
use crate::part::{Part, Size};
use crate::tuning::{
    GUESS_VIRTUAL_EDGES, VIRTUAL_LEAST_EDGES_PER_TERMINAL, VIRTUAL_MOST_GROWTH, VIRTUAL_MOST_PASSES,
    VIRTUAL_SAMPLE_SIZE,
};
use crate::{Assurance, Technique, bitmap, share};
use margins::Margins;
use pricing::Pricing;
use proof::format::Listing as Witness;
use search::{Context, Cost};
use skeleton::Skeleton;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

pub(crate) struct VirtualEdges {
    part: Arc<Part>,
    stage: Stage,
    /// The graph's edges that some listing has kept, in order, and their skeleton.
    listed: Vec<EdgeId>,
    known: Skeleton,
    /// `None` until the LP has run.
    margins: Option<Margins>,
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
    /// Some real edges, and then the virtual ones of these numbers.
    graph: Graph,
    numbers: Vec<usize>,
    solver: Box<dyn NestedSolver>,
    /// If the edges are those of a complete listing. If not, this is a trial on the known skeleton.
    witness: Option<Witness>,
}

impl VirtualEdges {
    pub fn new(part: Arc<Part>) -> Self {
        Self {
            known: Skeleton::new(part.graph(), &[]),
            part,
            stage: Stage::Listing(None),
            listed: Vec::new(),
            margins: None,
            best: Vec::new(),
            cutoff: Cost::MAX,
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

    fn edges_for(&self, graph: &Graph) -> Vec<Edge> {
        self.margins.iter().flat_map(|margins| margins.edges(graph.terminals())).collect()
    }

    fn relaxed(&self, graph: &Graph) -> Graph {
        let edges = [graph.edges(), &self.edges_for(graph)].concat();
        Graph::new(graph.vertex_count(), edges, graph.terminals().into())
    }

    fn advance(&mut self, budget: u64, stop: &AtomicBool) -> u64 {
        let stopped = || stop.load(Ordering::Relaxed);
        let effort = &mut Effort::new(budget, &stopped);
        while effort.remains() && !stopped() && !matches!(self.stage, Stage::Proved(..) | Stage::GaveUp) {
            self.stage = match std::mem::replace(&mut self.stage, Stage::GaveUp) {
                Stage::Listing(under_way) => self.list(under_way, effort, stop).unwrap_or(Stage::GaveUp),
                Stage::Pricing(mut pricing) => {
                    let joins = effort.to_the_end(|effort| pricing.advance(&self.known.graph, effort));
                    self.margins = joins.map(Margins::new);
                    if self.margins.is_some() { self.start_trial() } else { Stage::Pricing(pricing) }
                }
                Stage::Solving(mut solving) => {
                    let before = solving.solver.work();
                    solving.solver.run_in_pool(effort.left(), stop);
                    effort.spend(solving.solver.work() - before);
                    if solving.solver.is_finished() && !stopped() {
                        effort.spend(pass_work(&solving.graph));
                        self.judge(*solving, stop)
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
            let graph = self.relaxed(self.part.graph());
            Listing::new(&graph).map(|listing| Box::new((graph, listing)))
        })?;
        let (graph, listing) = &mut *under_way;
        let most_work = VIRTUAL_MOST_PASSES[usize::from(self.was_complete)] * pass_work(graph);
        let has_grown =
            listing.grow(VIRTUAL_MOST_GROWTH, &|work| work < most_work && !stop.load(Ordering::Relaxed));
        effort.spend(listing.work() - before);
        has_grown.then_some(())?;
        let is_sampled = self.margins.is_none() && listing.label_counts().count() == VIRTUAL_SAMPLE_SIZE;
        if !listing.is_complete() && !is_sampled {
            return Some(Stage::Listing(Some(under_way)));
        }
        let (union, real_count) = (listing.union(), self.part.graph().edges().len());
        tracing::trace!(labels = ?Vec::from_iter(listing.label_counts()), work = listing.work(), edges = union.len(), "listed");
        let (real, others) = union.split_at(union.partition_point(|&edge| (edge as usize) < real_count));
        self.listed.extend(real);
        self.listed.sort_unstable();
        self.listed.dedup();
        self.known = Skeleton::new(self.part.graph(), &self.listed);
        if !listing.is_complete() {
            return Some(Stage::Pricing(
                effort.to_the_end(|effort| Pricing::new(&self.known.graph, effort).into()),
            ));
        }
        self.was_complete = true;
        let (kept, witness) = (graph.with_edges(union.iter().copied()), listing.witness(graph, &union));
        let numbers = others.iter().map(|&edge| edge as usize - real_count).collect();
        Some(self.start_solving(kept, numbers, Some(witness)))
    }

    /// A listing costs far more than a solver, so prices are first tried on the edges that are known.
    fn start_trial(&self) -> Stage {
        let graph = &self.known.graph;
        self.start_solving(self.relaxed(graph), (0..graph.terminals().len() - 1).collect(), None)
    }

    fn start_solving(&self, graph: Graph, numbers: Vec<usize>, witness: Option<Witness>) -> Stage {
        let settings = self.part.settings().without([Technique::VirtualEdges, Technique::Components]);
        let (settings, best) = match witness {
            Some(_) => (settings, &self.best),
            None => (settings.with_assurance(Assurance::Plain), &self.known.among(&self.best)),
        };
        let mut solver = (self.part.solver)(&graph, self.cutoff, settings, self.work);
        solver.start_from(best);
        Stage::Solving(Box::new(Solving { graph, numbers, solver, witness }))
    }

    fn judge(
        &mut self,
        Solving { graph, numbers, mut solver, witness }: Solving,
        stop: &AtomicBool,
    ) -> Stage {
        let inside = bitmap::reached(&graph, &solver.best_edges());
        let tree = Tree::spanning(&graph, &inside).filter(|tree| tree.cost < self.cutoff);
        if let Some(inside) = tree.as_ref().map(|tree| tree.vertices(&graph)) {
            self.mend(&if witness.is_some() { self.known.among(&inside) } else { inside });
        }
        let Some(tree) = tree.filter(|tree| tree.cost < self.cutoff) else {
            let Some(witness) = witness else { return Stage::Listing(None) };
            let (graph, proof) = (self.part.graph(), (witness, solver.into_argument(self.cutoff)));
            let (assurance, stop) = (self.part.settings().assurance, || stop.load(Ordering::Relaxed));
            return Stage::Proved(argument::relaxation(
                graph,
                &self.edges_for(graph),
                proof,
                assurance,
                &stop,
            ));
        };
        let real_count = graph.edges().len() - numbers.len();
        let used =
            tree.edges.iter().filter_map(|&edge| Some(numbers[(edge as usize).checked_sub(real_count)?]));
        let used: Vec<_> = used.collect();
        tracing::trace!(
            tree.cost,
            used = used.len(),
            work = solver.work(),
            proves = witness.is_some(),
            "solved"
        );
        self.margins.iter_mut().for_each(|margins| margins.raise(&used));
        if self.was_complete { self.start_trial() } else { Stage::Listing(None) }
    }

    /// Joins these vertices of the known skeleton by real edges, and keeps the tree if it is the best.
    fn mend(&mut self, inside: &[bool]) {
        let graph = &self.known.graph;
        let Some(paths) = heuristic::mended(graph, inside) else { return };
        // The paths miss some of the junctions, which were well chosen.
        let both: Vec<_> = paths.vertices(graph).into_iter().zip(inside).map(|(a, &b)| a || b).collect();
        let tree = Tree::spanning(graph, &both).filter(|tree| tree.cost < paths.cost).unwrap_or(paths);
        if tree.cost < self.cutoff {
            (self.cutoff, self.best) = (tree.cost, self.known.expand(&tree));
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

    /// Far beyond its guess, it is solving graphs as hard as the map itself, over and over.
    fn forecast(&self, _: Gap) -> f64 {
        let (guess, work) = (Self::guess(Size::of(self.part.graph())), self.work as f64);
        (guess - work).max((work - guess) * work / guess)
    }
}
