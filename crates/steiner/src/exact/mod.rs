//! Methods that close a sparse part, or one with few terminals, where dual ascent and branching would not.
//!
//! This file decides which is tried and for how long. Budgets are counted in work, never in time.

mod all_subsets;
mod branch_and_cut;
mod cursor;
mod probing;
mod progress;
mod rounding;
mod subsets;
mod treewidth;

use branch_and_cut::BranchAndCut;
pub(crate) use cursor::LpCursor;

use crate::bound::dual_ascent::{Dual, dual_ascent};
use crate::effort::Effort;
use crate::evidence::Notes;
use crate::graph::Graph;
use crate::heuristic::{self, Tree};
use crate::lp::network::Network;
use crate::{Settings, Technique};
use search::{Cost, Expansion};

const MOST_EDGES_PER_VERTEX: f64 = 2.9;
const SPREAD: f64 = 1.5;
const NARROW_GAP: f64 = 0.01;
const ROOTS_TRIED: usize = 4;
/// With more terminals, the reductions and the LP nearly always beat an early try of the subsets.
pub(crate) const FEW_TERMINALS: usize = 64;
/// The early try's budget is about what they would take: it grows with the edges for each terminal.
const EARLY_WORK: usize = 5_000;
const WIDEST_SPACING: usize = 40;
/// Budgets for each edge, for the dynamic programs that need no bound.
const BEFORE_LP: u64 = 10_000;
const WITHOUT_LP: u64 = 500_000;
const MOST_WITHOUT_LP: u64 = 1_000_000_000;
/// If the LP leaves less than this share of the edges, the reductions will do better than a search.
const WORTH_REDUCING: f64 = 0.8;
/// Budgets after the LP has stalled, as multiples of its work.
const WIDTH_SHARE: u64 = 1;
const SUBSETS_SHARE: u64 = 2;
const SEARCH_SHARE: u64 = 8;

/// Whoever holds the best tree.
pub(crate) trait Incumbent {
    /// Only cheaper trees are wanted.
    fn cutoff(&self) -> Cost;
    fn tree(&self) -> Tree;
    fn offer(&mut self, tree: Tree);
}

impl Incumbent for Tree {
    fn cutoff(&self) -> Cost {
        self.cost
    }

    fn tree(&self) -> Tree {
        self.clone()
    }

    fn offer(&mut self, tree: Tree) {
        if tree.cost < self.cost {
            *self = tree;
        }
    }
}

pub(crate) struct Verdict {
    /// On the optimum. It equals the cost of the tree if that is optimal.
    pub bound: Cost,
    /// For each edge, whether a tree that is cheaper than the one held may use it.
    pub useful: Vec<bool>,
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
    settings.uses(Technique::CutLp) && graph.terminals().len() > 1 && (is_sparse(graph) || is_spread_out(graph))
}

/// Improves `tree`, and says whether a short run of the pruned dynamic program proved it optimal.
pub(crate) fn try_early(graph: &Graph, tree: &mut Tree, settings: Settings, effort: &mut Effort) -> bool {
    let dual = best_dual(graph);
    if settings.uses(Technique::Heuristics)
        && let Some(guided) = heuristic::follow_dual(graph, &dual)
    {
        tree.offer(heuristic::local_search(graph, guided, &|| false));
    }
    let edges = graph.edges().len();
    // Dense graphs have too many near ties for the pruning, unless the bound is all but tight.
    if !is_sparse(graph) && (tree.cost - dual.bound) as f64 > NARROW_GAP * tree.cost as f64 {
        return false;
    }
    let budget = EARLY_WORK
        * edges.min(3 * graph.vertex_count())
        * (edges / graph.terminals().len()).min(WIDEST_SPACING);
    let network = || Network::new(graph, dual.root);
    dual.bound == tree.cost
        || effort.within(budget as u64, |effort| subsets::solve(graph, &network(), tree, effort))
}

/// Improves `tree`, and tries to prove it optimal with work in proportion to that of one bound.
pub(crate) fn attack(graph: &Graph, tree: &mut Tree, settings: Settings, notes: &Notes, effort: &mut Effort) -> Verdict {
    let mut useful = vec![true; graph.edges().len()];
    if let Some(best) = solve_outright(graph, settings, effort) {
        *tree = best;
        return Verdict { bound: tree.cost, useful };
    }
    if !suits_lp(graph, settings) {
        return Verdict { bound: 0, useful };
    }
    let mut search = BranchAndCut::new(graph, settings, notes.clone());
    let before = effort.spent();
    let expansion = search.expand(graph, tree, effort);
    let (network, lp_work) = (search.network(), effort.spent() - before);
    useful = (0..useful.len()).map(|edge| network.edge_alive(edge)).collect();
    let shrank = (network.edge_count() as f64) < WORTH_REDUCING * graph.edges().len() as f64;
    let closed = match expansion {
        Expansion::Closed => true,
        Expansion::Interrupted => false,
        Expansion::Split(_) if solve_what_is_left(graph, network, tree, settings, lp_work, effort) => true,
        Expansion::Split(_) if shrank => false,
        Expansion::Split(decision) => effort.within(SEARCH_SHARE * lp_work, |effort| {
            notes.only_if(|| search.close_children(graph, decision, tree, effort))
        }),
    };
    Verdict { bound: if closed { tree.cost } else { search.bound().min(tree.cost) }, useful }
}

/// The dynamic programs that need no bound. They get more work if there is no LP to fall back on.
fn solve_outright(graph: &Graph, settings: Settings, effort: &mut Effort) -> Option<Tree> {
    let edges = graph.edges().len() as u64;
    let budget = if suits_lp(graph, settings) { BEFORE_LP * edges } else { (WITHOUT_LP * edges).min(MOST_WITHOUT_LP) };
    if settings.uses(Technique::AllSubsets) && all_subsets::work(graph) < budget {
        return all_subsets::solve(graph, effort);
    }
    settings.uses(Technique::Treewidth).then(|| effort.within(budget, |effort| treewidth::solve(graph, effort)))?
}

/// Whether a dynamic program made `tree` optimal, on the arcs that the LP has left.
fn solve_what_is_left(graph: &Graph, network: &Network, tree: &mut Tree, settings: Settings, lp_work: u64, effort: &mut Effort) -> bool {
    let by_width = |effort: &mut Effort| {
        let edges = (0..graph.edges().len()).filter(|&edge| network.edge_alive(edge)).map(|edge| graph.edges()[edge]);
        let left = Graph::new(graph.vertex_count(), edges.collect(), graph.terminals().to_vec());
        Tree::spanning(graph, &treewidth::solve(&left, effort)?.vertices(&left))
    };
    if settings.uses(Technique::Treewidth)
        && let Some(best) = effort.within(WIDTH_SHARE * lp_work, by_width)
    {
        tree.offer(best);
        return true;
    }
    settings.uses(Technique::Subsets) && effort.within(SUBSETS_SHARE * lp_work, |effort| subsets::solve(graph, network, tree, effort))
}

/// The best dual ascent from a few terminals.
fn best_dual(graph: &Graph) -> Dual {
    let roots = graph.terminals().iter().step_by(graph.terminals().len().div_ceil(ROOTS_TRIED));
    let duals = roots.filter_map(|&root| dual_ascent(graph, root, &|| false));
    duals.max_by_key(|dual| dual.bound).expect("a part is connected")
}
