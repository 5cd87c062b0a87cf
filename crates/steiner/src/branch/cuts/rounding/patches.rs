//! The search of the LP's support among long chains: each window in dispute is solved by itself.
//!
//! As one graph, their doubts would multiply. See `journal/patches.md`.

use super::heuristic::{Heuristic, Input};
use super::patchwork::Patchwork;
use crate::branch::cuts::incumbent::Incumbent;
use crate::effort::Effort;
use crate::graph::{EdgeId, TOO_DEAR, capped_sum};
use crate::heuristic::Tree;
use crate::lp::{CutLp, Extent, Window};
use crate::share::{self, lock};
use crate::tuning::{
    PATCH_FAR_TOLERANCE, PATCH_FINER_TOLERANCE, PATCH_MISSES_PER_SUPPORT, PATCH_MOST_STREETS,
    PATCH_SHORTFALLS, PATCH_TOLERANCES, PATCH_WIDE_EDGES, PATCH_WORK_PER_EDGE, REACH_REGION_SIZE,
    WORK_PER_VISIT,
};
use crate::{Assurance, Settings, Technique};
use search::Cost;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub(super) struct Patches {
    settings: Settings,
    /// The LP's work until the next pass.
    pause: u64,
    /// The passes in a row that gained nothing.
    misses: u32,
    /// Whether the last had a large window.
    was_wide: bool,
    passes: u64,
}

impl Patches {
    pub fn new(settings: Settings) -> Self {
        Self { settings, pause: 0, misses: 0, was_wide: false, passes: 0 }
    }

    /// Whether all windows of the last pass should now be searched as one graph. In a city that costs as much again.
    pub fn want_support(&self) -> bool {
        !self.was_wide || (self.misses + 1).is_multiple_of(PATCH_MISSES_PER_SUPPORT)
    }

    pub fn fill_all_threads(relaxation: &CutLp) -> bool {
        relaxation.size() > REACH_REGION_SIZE
    }
}

impl Heuristic for Patches {
    const KIND: &'static str = "patches";

    fn is_due(&self, Input { relaxation, earned, .. }: Input, cutoff: Cost) -> bool {
        self.settings.uses(Technique::Heuristics)
            && self.settings.uses(Technique::LpSupport)
            && earned >= self.pause
            && relaxation.shortfall < PATCH_SHORTFALLS[usize::from(self.passes > 0)]
            && (relaxation.has_focused() || relaxation.saddle_value + 0.5 < cutoff as f64)
    }

    fn can_wait(_: Input) -> bool {
        false
    }

    fn run(&mut self, input: Input, held: &mut dyn Incumbent, effort: &mut Effort) {
        let (Input { graph, relaxation, .. }, best, before) = (input, held.tree(), effort.spent());
        // Presolve needs a graph whose optimum fits.
        if best.cost == TOO_DEAR {
            return;
        }
        self.passes += 1;
        let windows = |tree: &Tree, tolerance| {
            relaxation.windows(
                graph,
                tree,
                Extent { tolerance, most_streets: PATCH_MOST_STREETS },
                self.passes,
            )
        };
        let share = if self.misses % 2 == 1 { PATCH_FINER_TOLERANCE } else { 1.0 };
        let (first, near) =
            (best.cost, windows(&best, share * PATCH_TOLERANCES[usize::from(relaxation.has_its_cuts())]));
        self.was_wide = near.iter().any(|window| window.own.len() > PATCH_WIDE_EDGES);
        let best = self.patch(input, best, near, effort);
        // The tree may cross a river at one end of the town, and the LP at the other.
        let far = windows(&best, PATCH_FAR_TOLERANCE).into_iter().reduce(Window::join);
        let second = best.cost;
        let best = self.patch(input, best, Vec::from_iter(far), effort);
        let work = effort.spent() - before;
        tracing::trace!(work, near = first - second, far = second - best.cost, "patches");
        self.misses = if best.cost < first { 0 } else { self.misses + 1 };
        self.pause = work.saturating_mul(2u64.saturating_pow(self.misses));
        held.fuse(graph, best, effort);
    }
}

impl Patches {
    fn patch(&self, input: Input, tree: Tree, windows: Vec<Window>, effort: &mut Effort) -> Tree {
        effort.spend(WORK_PER_VISIT * input.graph.edges().len() as u64);
        if windows.is_empty() {
            return tree;
        }
        let mut patchwork = Patchwork::new(input.graph, &tree, windows);
        let solved = self.solve(&patchwork, input, effort);
        let gain = capped_sum(solved.into_iter().map(|(index, laid)| patchwork.put_in(index, laid)));
        (gain > 0)
            .then(|| patchwork.tree())
            .flatten()
            .filter(|better| better.cost < tree.cost)
            .unwrap_or(tree)
    }

    /// The best edges that are found for each window, in their order.
    fn solve(
        &self,
        patchwork: &Patchwork,
        Input { solver, .. }: Input,
        effort: &mut Effort,
    ) -> Vec<(usize, Vec<EdgeId>)> {
        let settings = self.settings.without([Technique::LpSupport]).with_assurance(Assurance::Plain);
        let queue = Mutex::new(0..patchwork.count());
        let shares = effort.share(0..effort.threads().min(patchwork.count()), |_, effort| {
            let (mut solved, mut work) = (vec![], 0);
            let take_part = |stop: &AtomicBool| {
                for index in std::iter::from_fn(|| lock(&queue).next()).take_while(|_| !stop.load(Relaxed)) {
                    let Some(cutting) = patchwork.cut_out(index) else { continue };
                    let (mut solver, size) = (
                        solver(&cutting.graph, Cost::MAX, settings, self.passes),
                        cutting.graph.edges().len() as u64,
                    );
                    solver.start_from(&cutting.in_tree);
                    solver.run_in_pool(PATCH_WORK_PER_EDGE * size, stop);
                    work += solver.work() + 5 * WORK_PER_VISIT * size;
                    solved.push((index, cutting.in_the_whole(solver.best_edges())));
                }
            };
            // Without a thread there is only less progress.
            _ = share::alone(take_part, &|| effort.interrupted());
            effort.spend(work);
            solved
        });
        let mut solved = shares.concat();
        solved.sort_unstable();
        solved
    }
}
