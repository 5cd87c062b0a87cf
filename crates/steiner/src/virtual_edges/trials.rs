//! Solves what the listings have left, and makes the virtual edges that an optimum uses dearer, until it uses none.
//!
//! A listing costs far more than a solver, so new prices are first tried on the edges that are known. And a raise
//! changes the optimum only nearby, so they are tried there before they are tried everywhere.

use super::margins::Margins;
use super::skeleton::Skeleton;
use crate::disjoint_sets::DisjointSets;
use crate::effort::Effort;
use crate::graph::{Edge, EdgeId, Graph, Vertex};
use crate::heuristic::{self, Tree, pass_work};
use crate::nested::NestedSolver;
use crate::part::Part;
use crate::tuning::VIRTUAL_TRIAL_RADIUS;
use crate::{Assurance, Technique, bitmap};
use proof::format::{Argument, Listing};
use search::Cost;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

pub(crate) struct Trials {
    pub part: Arc<Part>,
    /// The graph's edges that some listing has kept, in order, and their skeleton.
    pub listed: Vec<EdgeId>,
    pub(super) known: Skeleton,
    pub margins: Margins,
    /// The best tree of real edges, and what a tree has to beat.
    pub best: Vec<bool>,
    pub cutoff: Cost,
    /// The last optimum of a complete listing. Nothing costs less.
    pub bound: Cost,
    /// Whether any listing has ended. Until then the large components are unknown, and trials say little.
    pub was_complete: bool,
    solving: Option<Solving>,
    solved: u64,
}

pub(crate) enum Verdict {
    /// The prices will do in the places where they were raised. Far away they may not, so all should be tried.
    TryAgain,
    /// As far as the known edges can tell, the prices will do.
    ListAgain,
    /// The listing leaves no tree below the cutoff, as the argument shows.
    Proved(Listing, Argument),
}

struct Solving {
    graph: Graph,
    solver: Box<dyn NestedSolver>,
    scope: Scope,
}

enum Scope {
    /// Some places of the known skeleton, with the rest of the last tree contracted. For each vertex, what it has become.
    Places(Vec<Option<Vertex>>),
    Known,
    /// The edges of a complete listing.
    Listed(Listing),
}

impl Trials {
    pub fn new(part: Arc<Part>) -> Self {
        Self {
            known: Skeleton::new(part.graph(), &[]),
            part,
            listed: Vec::new(),
            margins: Margins::default(),
            best: Vec::new(),
            cutoff: Cost::MAX,
            bound: 0,
            was_complete: false,
            solving: None,
            solved: 0,
        }
    }

    /// The virtual edges as they are now.
    pub fn added(&self) -> Vec<Edge> {
        self.margins.edges(self.part.graph().terminals())
    }

    /// All that it has learnt must join the terminals.
    pub fn learn(&mut self, edges: &[EdgeId]) {
        self.listed.extend(edges);
        self.listed.sort_unstable();
        self.listed.dedup();
        self.known = Skeleton::new(self.part.graph(), &self.listed);
    }

    pub fn try_prices(&mut self) {
        self.start(self.relaxed(&self.known.graph), Scope::Known);
    }

    /// The listing was made with the present prices, and has kept these edges.
    pub fn try_listing(&mut self, listing: Listing, kept: &[EdgeId]) {
        self.learn(kept);
        self.was_complete = true;
        self.start(self.relaxed(&self.part.graph().with_edges(kept.iter().copied())), Scope::Listed(listing));
    }

    /// Gives back a listing that has no virtual edges, once its trial has taken more than this. Any method may go on from it.
    pub fn abandon_unpriced(&mut self, most_work: u64) -> Option<Listing> {
        let is_due = |Solving { solver, scope, .. }: &mut Solving| {
            solver.work() > most_work && matches!(scope, Scope::Listed(listing) if listing.added.is_empty())
        };
        let Scope::Listed(listing) = self.solving.take_if(is_due)?.scope else { return None };
        Some(listing)
    }

    /// Goes on with what it was told to try. `None` if that takes more effort.
    pub fn advance(&mut self, effort: &mut Effort, stop: &AtomicBool) -> Option<Verdict> {
        while let Some(Solving { solver, .. }) = &mut self.solving {
            let before = solver.work();
            solver.run_in_pool(effort.left(), stop);
            effort.spend(solver.work() - before);
            if !solver.is_finished() || stop.load(Ordering::Relaxed) {
                return None;
            }
            let solving = self.solving.take()?;
            effort.spend(pass_work(&self.known.graph));
            if let Some(verdict) = self.judge(solving) {
                return Some(verdict);
            }
        }
        Some(Verdict::ListAgain)
    }

    /// Its real edges come first. A virtual edge may be a leaf's second, so it has no roles.
    fn relaxed(&self, graph: &Graph) -> Graph {
        let edges = [graph.edges(), &self.margins.edges(graph.terminals())].concat();
        Graph::new(graph.vertex_count(), edges, graph.terminals().into())
    }

    fn start(&mut self, graph: Graph, scope: Scope) {
        let settings = self.part.settings().without([Technique::VirtualEdges, Technique::Components]);
        let plain = settings.with_assurance(Assurance::Plain);
        let (settings, cutoff, best) = match scope {
            Scope::Listed(_) => (settings, self.cutoff, &self.best),
            Scope::Known => (plain, self.cutoff, &self.known.among(&self.best)),
            Scope::Places(_) => (plain, Cost::MAX, &Vec::new()),
        };
        let mut solver = (self.part.solver)(&graph, cutoff, settings, self.solved);
        solver.start_from(best);
        (self.solving, self.solved) = (Some(Solving { graph, solver, scope }), self.solved + 1);
    }

    /// Starts the next trial, if one is due.
    fn judge(&mut self, Solving { graph, mut solver, scope }: Solving) -> Option<Verdict> {
        let inside = bitmap::reached(&graph, &solver.best_edges());
        let inside = match &scope {
            Scope::Places(numbers) => {
                numbers.iter().map(|number| number.is_some_and(|number| inside[number as usize])).collect()
            }
            Scope::Known => inside,
            Scope::Listed(_) => self.known.among(&inside),
        };
        let relaxed = self.relaxed(&self.known.graph);
        let tree = Tree::spanning(&relaxed, &inside).filter(|tree| tree.cost < self.cutoff);
        let mended = tree.as_ref().and_then(|tree| self.mend(&tree.vertices(&relaxed)));
        let Some((tree, mended)) = tree.filter(|tree| tree.cost < self.cutoff).zip(mended) else {
            tracing::trace!(self.cutoff, work = solver.work(), "solved with no virtual edge");
            return Some(match scope {
                Scope::Places(_) => Verdict::TryAgain,
                Scope::Known => Verdict::ListAgain,
                Scope::Listed(listing) => Verdict::Proved(listing, solver.into_argument(self.cutoff)),
            });
        };
        let real_count = self.known.graph.edges().len();
        let used: Vec<_> =
            tree.edges.iter().filter_map(|&edge| (edge as usize).checked_sub(real_count)).collect();
        tracing::trace!(tree.cost, self.cutoff, used = used.len(), work = solver.work(), "solved");
        self.margins.raise(&used, self.cutoff - tree.cost);
        if let Scope::Listed(_) = scope {
            self.bound = tree.cost;
        }
        if self.was_complete {
            let (places, numbers) = self.open_places(&relaxed, &tree, &mended);
            self.start(places, Scope::Places(numbers));
        }
        None
    }

    /// The known skeleton around the edges in which the trees differ. Elsewhere the `tree` is contracted.
    fn open_places(&self, relaxed: &Graph, tree: &Tree, mended: &Tree) -> (Graph, Vec<Option<Vertex>>) {
        let graph = &self.known.graph;
        let mut trees = vec![0; relaxed.edges().len()];
        tree.edges.iter().for_each(|&edge| trees[edge as usize] += 1);
        mended.edges.iter().for_each(|&edge| trees[edge as usize] += 2);
        let differing = relaxed.edges().iter().zip(&trees).filter(|(_, trees)| matches!(trees, 1 | 2));
        let mut rim: Vec<Vertex> = differing.flat_map(|(edge, _)| edge.ends).collect();
        let mut is_open = vec![false; graph.vertex_count()];
        for _ in 0..VIRTUAL_TRIAL_RADIUS {
            rim.retain(|&vertex| !std::mem::replace(&mut is_open[vertex as usize], true));
            rim = rim.iter().flat_map(|&vertex| graph.neighbours(vertex)).map(|next| next.vertex).collect();
        }
        let is_open = |edge: &&Edge| edge.ends.iter().all(|&end| is_open[end as usize]);
        let mut sets = DisjointSets::new(graph.vertex_count());
        let closed = tree
            .edges
            .iter()
            .filter_map(|&edge| graph.edges().get(edge as usize))
            .filter(|edge| !is_open(edge));
        closed.for_each(|edge| _ = sets.join(edge.ends));
        let (mut numbers, mut count) = (vec![None; graph.vertex_count()], 0);
        let mut number =
            |vertex| *numbers[sets.find(vertex) as usize].get_or_insert_with(|| (count, count += 1).0);
        let terminals = graph.terminals().iter().map(|&terminal| number(terminal)).collect();
        let edges =
            graph.edges().iter().filter(is_open).copied().chain(self.margins.edges(graph.terminals()));
        let edges = edges.map(|edge| Edge { ends: edge.ends.map(&mut number), ..edge });
        let edges = edges.filter(|edge| edge.ends[0] != edge.ends[1]).collect();
        let numbers = (0..graph.vertex_count() as Vertex).map(|vertex| numbers[sets.find(vertex) as usize]);
        (Graph::new(count as usize, edges, terminals), numbers.collect())
    }

    /// Joins these vertices of the known skeleton by real edges, and keeps the tree if it is the best.
    fn mend(&mut self, inside: &[bool]) -> Option<Tree> {
        let graph = &self.known.graph;
        let paths = heuristic::mended(graph, inside)?;
        // The paths miss some of the junctions, which were well chosen.
        let both: Vec<_> = paths.vertices(graph).into_iter().zip(inside).map(|(a, &b)| a || b).collect();
        let tree = Tree::spanning(graph, &both).filter(|tree| tree.cost < paths.cost).unwrap_or(paths);
        if tree.cost < self.cutoff {
            (self.cutoff, self.best) = (tree.cost, self.known.expand(&tree));
        }
        Some(tree)
    }
}
