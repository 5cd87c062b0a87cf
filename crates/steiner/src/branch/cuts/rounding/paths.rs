//! A shortest-path tree that follows the LP's values, and now and then local search. With many terminals it is close,
//! but wrong somewhere.

use super::Incumbent;
use super::heuristic::{Heuristic, Input};
use crate::effort::Effort;
use crate::graph::{EdgeId, Graph};
use crate::heuristic::{self, Tree, shortest_paths};
use crate::hub::Hub;
use crate::lp::CutLp;
use crate::tuning::{LOCAL_SEARCH_WORK_PER_EDGE, LP_WORK_PER_ROUNDING, STREETS_SHORTFALL, WORK_PER_VISIT};
use crate::{Settings, Technique};
use search::Cost;

#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub(super) struct Paths {
    settings: Settings,
    calls: usize,
    next_local_search: usize,
    /// The local searches in a row that ended far from the best tree.
    misses: usize,
}

impl Paths {
    pub fn new(settings: Settings) -> Self {
        Self { settings, calls: 0, next_local_search: 2, misses: 0 }
    }
}

impl Heuristic for Paths {
    const KIND: &'static str = "paths";

    /// A round takes so little on some graphs that it cannot afford this each time.
    fn is_due(&self, input: Input, _: Cost) -> bool {
        let is_early = input.relaxation.is_along_streets() && input.relaxation.shortfall > STREETS_SHORTFALL;
        (self.calls == 0 || !is_early) && !(input.relaxation.is_well_swept() && self.calls >= k!("MPATHS", 1000) as usize) && !(input.relaxation.has_long_chains() && k!("NOPATHS", 0) > 0.0 && input.relaxation.shortfall > k!("PFIRST", 0.02) * 2.5 && self.calls > 0)
            && input.earned >= LP_WORK_PER_ROUNDING * WORK_PER_VISIT * input.graph.edges().len() as u64
    }

    fn run(&mut self, Input { graph, relaxation, .. }: Input, held: &mut dyn Incumbent, effort: &mut Effort) {
        self.calls += 1;
        let Some(mut tree) = follow_values(graph, relaxation, self.calls, effort) else { return };
        // Every corner that holds a site ends a key path, so there is nothing to exchange along a chain.
        let may_gain = self.settings.uses(Technique::Heuristics) && !relaxation.has_long_chains();
        if may_gain && relaxation.is_along_streets() {
            tree = heuristic::gaps::improve(graph, &tree, effort).unwrap_or(tree);
        } else if may_gain && self.calls >= self.next_local_search {
            effort.spend(LOCAL_SEARCH_WORK_PER_EDGE * graph.edges().len() as u64);
            tree = heuristic::local_search(graph, tree, &|| effort.interrupted());
            // A tree that is twice as far from the LP as the best one says that the next will be no good either.
            let is_far = tree.cost as f64 + relaxation.saddle_value > 2.0 * held.cutoff() as f64;
            self.misses = if is_far { self.misses + 1 } else { 0 };
            self.next_local_search = self.calls + 2 + self.misses;
        }
        held.offer(tree);
    }
}

/// A shortest-path tree in which an edge is the cheaper the more the LP uses it.
pub(super) fn follow_values(
    graph: &Graph,
    relaxation: &CutLp,
    turn: usize,
    effort: &mut Effort,
) -> Option<Tree> {
    effort.spend(WORK_PER_VISIT * graph.edges().len() as u64);
    if let Some(inside) = relaxation.grow_tree(turn, effort) {
        let tree = Tree::spanning(graph, &inside)?;
        let tree = heuristic::with_branches_that_pay(graph, tree);
        return Some(tree);
    }
    let CutLp { values, digraph, .. } = relaxation;
    let start = graph.terminals()[turn.wrapping_mul(0x9e37_79b1) % graph.terminals().len()];
    let used = |edge: EdgeId| values[2 * edge as usize] + values[2 * edge as usize + 1];
    let hub = digraph.with_prizes.as_deref().and_then(Hub::of);
    let start = hub.as_ref().map_or(start, |hub| hub.vertex);
    // Even a hundredth of its toll would have every site forgone before a hanging hub had hung.
    let feeders = hub.iter().filter(|hub| hub.hangs()).flat_map(|hub| hub.feeders());
    let hanging = feeders.map(|link| link.edge).max_by(|&a, &b| used(a).total_cmp(&used(b)));
    let tree = shortest_paths::construct(graph, start, |tail, next| {
        if digraph.is_leaf(tail) {
            return next.cost.saturating_mul(1024);
        } else if hanging == Some(next.edge) {
            return 0;
        }
        // Even a hundredth of the way to a district may be more than any one prize in it. Pruning drops what does not pay.
        let is_prize = hub.is_some_and(|hub| tail == hub.vertex && hub.is_site(next.vertex));
        let scale = if is_prize && used(next.edge) < 0.5 { 1024.0 * 128.0 } else { 1024.0 };
        (digraph.costs[next.edge as usize] as f64 * scale * (1.01 - used(next.edge).min(1.0))) as u64
    })?;
    let is_pruned_later = relaxation.is_along_streets() && hub.is_none();
    Some(if is_pruned_later { tree } else { heuristic::with_branches_that_pay(graph, tree) })
}
