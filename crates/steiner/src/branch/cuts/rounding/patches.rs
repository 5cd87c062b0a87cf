//! The search of the LP's support among long chains, or where it is too hard as a whole: each window in dispute is solved
//! by itself.
//!
//! As one graph, their doubts would multiply. See `journal/patches.md` and `journal/large-areas.md`.

use super::heuristic::{Heuristic, Input};
use super::patchwork::Patchwork;
use crate::branch::cuts::incumbent::Incumbent;
use crate::effort::Effort;
use crate::graph::{EdgeId, TOO_DEAR, capped_sum};
use crate::heuristic::Tree;
use crate::lp::{CutLp, Extent, Window};
use crate::share::{self, lock};
use crate::tuning::{
    PATCH_FAR_TOLERANCE, PATCH_FEWEST_STREETS, PATCH_MOST_STREETS, PATCH_SHORTFALLS, PATCH_TOLERANCES,
    PATCH_WORK_PER_EDGE, REACH_REGION_SIZE, WORK_PER_VISIT,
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
    passes: u64,
}

impl Patches {
    pub fn new(settings: Settings) -> Self {
        Self { settings, pause: 0, misses: 0, passes: 0 }
    }

    pub fn is_earned(&self, work: u64) -> bool {
        work >= self.pause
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
            && self.is_earned(earned)
            && relaxation.shortfall < [k!("PFIRST", 0.02), k!("PNEXT", 0.002)][usize::from(self.passes > 0)]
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
        let is_long = relaxation.has_long_chains();
        let most_streets = PATCH_MOST_STREETS[usize::from(is_long)];
        let windows = |tree: &Tree, tolerance| {
            relaxation.windows(graph, tree, Extent { tolerance, most_streets }, self.passes)
        };
        let (first, mut near) =
            (best.cost, windows(&best, k!("PTOL", 1) * PATCH_TOLERANCES[usize::from(relaxation.has_its_cuts())]));
        near.retain(|window| is_long || window.own.len() >= PATCH_FEWEST_STREETS);
        let best = self.patch(input, best, near, effort);
        // The tree may cross a river at one end of the town, and the LP at the other.
        let far = is_long.then(|| windows(&best, PATCH_FAR_TOLERANCE).into_iter().reduce(Window::join));
        let second = best.cost;
        let best = self.patch(input, best, Vec::from_iter(far.flatten()), effort);
        let work = effort.spent() - before;
        tracing::trace!(work, near = first - second, far = second - best.cost, "patches");
        self.misses = if best.cost < first { 0 } else { self.misses + 1 };
        self.pause = (work * k!("PPAUSE", 1) as u64).saturating_mul(2u64.saturating_pow(self.misses));
        held.offer(best);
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
        Input { relaxation, solver, .. }: Input,
        effort: &mut Effort,
    ) -> Vec<(usize, Vec<EdgeId>)> {
        let settings = self.settings.without([Technique::LpSupport]).with_assurance(Assurance::Plain);
        let work_per_edge = (k!("PWORK", 1) * PATCH_WORK_PER_EDGE[usize::from(relaxation.has_long_chains())] as f64) as u64;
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
                    solver.run_in_pool(work_per_edge * size, stop);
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
