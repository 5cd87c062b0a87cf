//! Methods that close a sparse part, or one with few terminals, where dual ascent and branching would not.
//!
//! This file decides which is tried and for how long. Budgets are counted in work, never in time.

mod all_subsets;
mod branch_and_cut;
mod convergence;
mod probing;
mod rounding;
mod subsets;
mod treewidth;

pub(crate) use branch_and_cut::BranchAndCut;

use crate::bound::dual_ascent::{Dual, dual_ascent};
use crate::effort::Effort;
use crate::evidence::Notes;
use crate::graph::Graph;
use crate::heuristic::{self, Tree};
use crate::lp::digraph::Digraph;
use crate::{Settings, Technique};
use search::{Cost, Expansion};

/// Just under the sparsest hypercubes and codes, on which the flow bound is the faster.
const MOST_EDGES_PER_VERTEX: f64 = 2.9;
/// A graph is spread out if crossing it takes this many edges for each doubling of its size.
const SPREAD: f64 = 1.5;
const ROOTS_TRIED: usize = 4;
/// With more terminals, the reductions and the LP nearly always beat the pruned dynamic program.
pub(crate) const FEW_TERMINALS: usize = 64;
/// Its budget is about what they would take, which grows with the number of edges for each terminal.
const EARLY_WORK: usize = 5_000;
const WIDEST_SPACING: usize = 40;
const MOST_EARLY_WORK_IF_DENSE: u64 = 200_000_000;
/// Budgets for each edge for the dynamic programs that need no bound: before the LP, and before a long search.
const BEFORE_LP: u64 = 3_000;
const BEFORE_SEARCH: u64 = 500_000;
const MOST_BEFORE_SEARCH: u64 = 1_500_000_000;
/// If the LP leaves less than this share of the edges, the reductions will do better than a search.
const WORTH_REDUCING: f64 = 0.8;
/// The budget for branching, as a multiple of the root's work. A longer search is left to all threads.
const SEARCH_SHARE: u64 = 8;

/// Whoever holds the best tree.
pub(crate) trait Incumbent {
    /// Only cheaper trees are wanted.
    fn cutoff(&self) -> Cost;
    fn tree(&self) -> Tree;
    fn offer(&mut self, tree: Tree);
    /// No tree under the cutoff costs less than this.
    fn raise_root_bound(&mut self, _: Cost) {}
}

/// Hears the best tree and a bound on the optimum, whenever either improves.
pub(crate) type Listener<'a> = &'a mut dyn FnMut(&Tree, Cost);

struct Overheard<'a, 'b> {
    tree: &'a mut Tree,
    listener: Listener<'b>,
}

impl Incumbent for Overheard<'_, '_> {
    fn cutoff(&self) -> Cost {
        self.tree.cost
    }

    fn tree(&self) -> Tree {
        self.tree.clone()
    }

    fn offer(&mut self, tree: Tree) {
        if tree.cost < self.tree.cost {
            *self.tree = tree;
            (self.listener)(self.tree, 0);
        }
    }

    fn raise_root_bound(&mut self, bound: Cost) {
        (self.listener)(self.tree, bound.min(self.tree.cost));
    }
}

pub(crate) struct Verdict {
    /// On the optimum. It equals the cost of the tree if that is optimal.
    pub bound: Cost,
    /// For each edge, whether a tree that is cheaper than the one held may use it.
    pub useful: Vec<bool>,
}

impl Verdict {
    fn is_worth_reducing(&self) -> bool {
        (self.useful.iter().filter(|&&useful| useful).count() as f64)
            < WORTH_REDUCING * self.useful.len() as f64
    }
}

fn is_sparse(graph: &Graph) -> bool {
    graph.edges().len() as f64 <= MOST_EDGES_PER_VERTEX * graph.vertex_count() as f64
}

/// Whether it takes many edges to cross the graph, as on a map. In a random graph it takes a logarithm.
fn is_spread_out(graph: &Graph) -> bool {
    let mut seen = vec![false; graph.vertex_count()];
    let (mut layer, mut layers) = (graph.terminals()[..1].to_vec(), 0);
    while !layer.is_empty() {
        let around = layer.iter().flat_map(|&vertex| graph.neighbours(vertex)).map(|next| next.vertex);
        layer = around.filter(|&vertex| !std::mem::replace(&mut seen[vertex as usize], true)).collect();
        layers += 1;
    }
    f64::from(layers) > SPREAD * (graph.vertex_count() as f64).log2()
}

/// Whether the LP is the better bound for this graph. Elsewhere its cuts are long and its gap is wide.
pub(crate) fn suits_lp(graph: &Graph, settings: Settings) -> bool {
    settings.uses(Technique::CutLp)
        && graph.terminals().len() > 1
        && (is_sparse(graph) || is_spread_out(graph))
}

/// Improves `tree`, and says whether a short run of a dynamic program over terminals proved it optimal.
pub(crate) fn try_subsets(graph: &Graph, tree: &mut Tree, settings: Settings, effort: &mut Effort) -> bool {
    let edges = graph.edges().len();
    // Dense graphs have too many near ties for the pruning.
    if !is_sparse(graph) {
        let is_cheap = all_subsets::work(graph) < ((EARLY_WORK * edges) as u64).min(MOST_EARLY_WORK_IF_DENSE);
        let optimum =
            (is_cheap && settings.uses(Technique::AllSubsets)).then(|| all_subsets::solve(graph, effort));
        let Some(optimum) = optimum.flatten() else { return false };
        *tree = optimum;
        return true;
    }
    if !settings.uses(Technique::Subsets) {
        return false;
    }
    let dual = best_dual(graph, effort);
    if settings.uses(Technique::Heuristics)
        && let Some(guided) = heuristic::follow_dual(graph, &dual)
    {
        let improved = heuristic::local_search(graph, guided, &|| effort.interrupted());
        if improved.cost < tree.cost {
            *tree = improved;
        }
    }
    let budget = EARLY_WORK * edges * (edges / graph.terminals().len()).clamp(1, WIDEST_SPACING);
    let digraph = Digraph::new(graph, dual.root);
    dual.bound == tree.cost
        || effort.within(budget as u64, |effort| subsets::solve(graph, &digraph, tree, effort))
}

/// Improves `tree`, and tries to prove it optimal with work in proportion to that of one bound.
pub(crate) fn attack(
    graph: &Graph,
    tree: &mut Tree,
    settings: Settings,
    notes: &Notes,
    listener: Listener,
    effort: &mut Effort,
) -> Verdict {
    let edges = graph.edges().len() as u64;
    let mut verdict = Verdict { bound: 0, useful: vec![true; graph.edges().len()] };
    let mut optimum = None;
    if suits_lp(graph, settings) {
        optimum = solve_outright(graph, settings, BEFORE_LP * edges, effort);
        if optimum.is_none() {
            verdict = branch_and_cut(graph, &mut Overheard { tree, listener }, settings, notes, effort);
        }
    }
    if optimum.is_none() && verdict.bound < tree.cost && !verdict.is_worth_reducing() {
        optimum = solve_outright(graph, settings, (BEFORE_SEARCH * edges).min(MOST_BEFORE_SEARCH), effort);
    }
    if let Some(optimum) = optimum {
        (verdict.bound, *tree) = (optimum.cost, optimum);
    }
    verdict
}

/// An optimal tree, if a dynamic program that needs no bound can find one within the budget.
fn solve_outright(graph: &Graph, settings: Settings, budget: u64, effort: &mut Effort) -> Option<Tree> {
    if settings.uses(Technique::AllSubsets) && all_subsets::work(graph) < budget {
        return all_subsets::solve(graph, effort);
    }
    let by_width = |effort: &mut Effort| treewidth::solve(graph, effort);
    settings.uses(Technique::Treewidth).then(|| effort.within(budget, by_width))?
}

fn branch_and_cut(
    graph: &Graph,
    held: &mut dyn Incumbent,
    settings: Settings,
    notes: &Notes,
    effort: &mut Effort,
) -> Verdict {
    let mut search = BranchAndCut::new(graph, settings, notes.clone());
    let before = effort.spent();
    let expansion = search.expand(graph, held, effort);
    let lp_work = effort.spent() - before;
    let useful = (0..graph.edges().len()).map(|edge| search.digraph().edge_alive(edge)).collect();
    let verdict = Verdict { bound: search.bound(), useful };
    let closed = match expansion {
        Expansion::Closed => true,
        Expansion::Split(decision) if !verdict.is_worth_reducing() => effort
            .within(SEARCH_SHARE * lp_work, |effort| {
                notes.only_if(|| search.close_children(graph, decision, held, effort))
            }),
        _ => false,
    };
    // An old bound may meet a newer tree, but only a closed search leaves the notes that show it.
    Verdict { bound: if closed { held.cutoff() } else { verdict.bound.min(held.cutoff() - 1) }, ..verdict }
}

/// The best dual ascent from a few terminals.
fn best_dual(graph: &Graph, effort: &Effort) -> Dual {
    let roots = graph.terminals().iter().step_by(graph.terminals().len().div_ceil(ROOTS_TRIED));
    let duals = roots.filter_map(|&root| dual_ascent(graph, root, &|| effort.interrupted()));
    duals.max_by_key(|dual| dual.bound).expect("a part is connected")
}
