//! A shortest-path tree in which an edge is the cheaper the more the LP uses it.

use crate::effort::Effort;
use crate::graph::{EdgeId, Graph};
use crate::heuristic::{self, Tree, shortest_paths};
use crate::hub::Hub;
use crate::lp::CutLp;
use crate::tuning::{SAMPLES_NOISE, WORK_PER_VISIT};

pub(super) struct Guide<'a> {
    pub relaxation: &'a CutLp,
    pub turn: usize,
    pub sample: Option<Sample<'a>>,
}

/// Values that mix a known tree with others show those best when they are extrapolated, away from that tree.
#[derive(Clone, Copy)]
pub(super) struct Sample<'a> {
    /// For each edge, whether that tree has it.
    pub known: &'a [bool],
    /// Each value is taken to be so many times as far from it.
    pub factor: f64,
}

impl Guide<'_> {
    /// A shortest-path tree of a `graph` whose edges each have an `origin` in the LP's.
    pub fn follow(
        &self,
        graph: &Graph,
        origin: impl Fn(EdgeId) -> EdgeId,
        effort: &mut Effort,
    ) -> Option<Tree> {
        effort.spend(WORK_PER_VISIT * graph.edges().len() as u64);
        let Self { relaxation: relaxation @ CutLp { values, digraph, .. }, turn, sample } = *self;
        let start = graph.terminals()[turn.wrapping_mul(0x9e37_79b1) % graph.terminals().len()];
        let used = |edge: EdgeId| values[2 * origin(edge) as usize] + values[2 * origin(edge) as usize + 1];
        let hub = digraph.with_prizes.as_ref().and_then(|_| Hub::of(graph));
        let start = hub.as_ref().map_or(start, |hub| hub.vertex);
        // Even a hundredth of its toll would have every site forgone before a hanging hub had hung.
        let feeders = hub.iter().filter(|hub| hub.hangs()).flat_map(|hub| hub.feeders());
        let hanging = feeders.map(|link| link.edge).max_by(|&a, &b| used(a).total_cmp(&used(b)));
        let share = |edge: EdgeId| {
            let Some(Sample { known, factor }) = sample else { return 0.01 + (1.0 - used(edge).min(1.0)) };
            let (known, street) = (f64::from(known[edge as usize]), relaxation.street_of(origin(edge)));
            let idle = 1.0 - (known + factor * (used(edge) - known)).clamp(0.0, 1.0);
            let draw = (search::mix(u64::from(street) ^ turn as u64) % 1024) as f64 / 512.0 - 1.0;
            (0.01 + idle) * (SAMPLES_NOISE * draw).exp()
        };
        let has_leaves = digraph.leaf_count() > 0;
        let tree = shortest_paths::construct(graph, start, |tail, next| {
            if has_leaves && graph.is_leaf(tail) {
                return next.cost.saturating_mul(1024);
            } else if hanging == Some(next.edge) {
                return 0;
            }
            // Even a hundredth of the way to a district may be more than any one prize in it. Pruning drops what does not pay.
            let is_prize = hub.is_some_and(|hub| tail == hub.vertex && hub.is_site(next.vertex));
            let scale = if is_prize && used(next.edge) < 0.5 { 1024.0 * 128.0 } else { 1024.0 };
            (digraph.costs[origin(next.edge) as usize] as f64 * scale * share(next.edge)) as u64
        })?;
        let is_pruned_later = relaxation.is_along_streets() && hub.is_none();
        Some(if is_pruned_later { tree } else { heuristic::with_branches_that_pay(graph, tree) })
    }
}
