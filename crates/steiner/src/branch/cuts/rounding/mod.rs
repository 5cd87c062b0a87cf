//! Good trees from the LP's values. Each way to find one runs when the LP's own work has earned it.

mod dispute;
mod dive;
mod errand;
mod heuristic;
mod patches;
mod patchwork;
mod paths;
mod support;

use super::incumbent::Incumbent;
use crate::effort::Effort;
use crate::graph::Graph;
use crate::lp::{CutLp, Rivals};
use crate::nested::NewSolver;
use crate::share::Background;
use crate::tuning::{
    ENDGAME_PATCHED_SHARE, ENDGAME_TREE_FACTOR, ERRAND_MOST_THREADS, PATCH_FEWEST_EDGES,
    ROUNDING_LONGEST_WAIT, ROUNDING_WAIT_SHARE,
};
use crate::{Settings, tasks};
use dive::Dive;
use errand::{Errand, Sent};
use heuristic::{Found, Heuristic, Input};
use patches::Patches;
use paths::Paths;
use search::tasks::{Output, Task};
use search::{Cost, Failure};
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex};
use support::Support;

/// The kinds of task that [`run_errand`] takes.
pub(crate) const ERRANDS: [&str; 2] = [Paths::KIND, Support::KIND];

pub(crate) fn run_errand(
    task: &Task,
    interrupted: &dyn Fn() -> bool,
    solver: NewSolver,
) -> Result<Option<Output>, Failure> {
    match task.kind() {
        Paths::KIND => {
            tasks::read(task, interrupted, |it: Errand<Paths>, blocks, stop| it.run(solver, blocks, stop))
        }
        _ => tasks::read(task, interrupted, |it: Errand<Support>, blocks, stop| it.run(solver, blocks, stop)),
    }
}

pub struct Rounding {
    solver: NewSolver,
    paths: Turns<Paths>,
    dive: Turns<Dive>,
    support: Turns<Support>,
    patches: Turns<Patches>,
    /// With threads to spare, the LP goes on meanwhile. One that is still busy misses a round.
    beside: Option<(Arc<Graph>, Found)>,
    /// The LP's value after its last round, and the cutoff that it last waited to see beaten.
    last_value: f64,
    waited_at: Cost,
}

struct Turns<H> {
    heuristic: H,
    earned: u64,
    running: Option<Background<H>>,
    sent: Option<Sent<H>>,
}

impl Rounding {
    pub fn new(settings: Settings, solver: NewSolver) -> Self {
        Self {
            solver,
            paths: Turns::new(Paths::new(settings)),
            dive: Turns::new(Dive::new(settings)),
            support: Turns::new(Support::new(settings)),
            patches: Turns::new(Patches::new(settings)),
            beside: None,
            last_value: 0.0,
            waited_at: Cost::MAX,
        }
    }

    /// To be called after each round of the LP, with the work that it took.
    pub fn run(
        &mut self,
        graph: &Graph,
        relaxation: &CutLp,
        work: u64,
        held: &mut dyn Incumbent,
        effort: &mut Effort,
    ) {
        if k!("LPONLY", 0) > 0.0 {
            return;
        }
        if relaxation.threads(effort) > 1 && self.beside.is_none() {
            self.beside =
                Some((graph.clone().into(), Found(Arc::new(Mutex::new((held.tree(), held.cutoff()))))));
        }
        self.beside.iter().for_each(|(_, found)| found.exchange(held));
        let (input, beside) = (
            Input { graph, relaxation, solver: self.solver, earned: work, stop: None },
            self.beside.as_ref(),
        );
        self.paths.take(input, beside, held, effort);
        self.dive.take(input, beside, held, effort);
        self.support.take(input, beside, held, effort);
        if self.needs_patches(graph, relaxation) {
            self.patches.take(input, beside.filter(|_| !Patches::fill_all_threads(relaxation)), held, effort);
        }
        // The sweeps go on meanwhile, and a tree that came a round late would rule out far less.
        if relaxation.is_well_swept() {
            self.support.wait(&|| effort.interrupted());
            self.beside.iter().for_each(|(_, found)| found.exchange(held));
        }
        let gain = relaxation.saddle_value - std::mem::replace(&mut self.last_value, relaxation.saddle_value);
        if (relaxation.has_its_cuts() || !relaxation.has_long_chains())
            && gain.abs() < ROUNDING_WAIT_SHARE * (held.cutoff() as f64 - relaxation.saddle_value)
        {
            self.catch_up(graph, held, effort);
        }
    }

    /// In a dense grid of streets the dispute is one block, in which a search of the whole support never gets far.
    fn needs_patches(&self, graph: &Graph, relaxation: &CutLp) -> bool {
        relaxation.has_long_chains()
            || self.support.heuristic.is_swamped
                && graph.edges().len() >= PATCH_FEWEST_EDGES
                && !relaxation.digraph.is_swept
    }

    /// Waits for a better tree, or for the end of those that seek one. An LP that has outrun them would take their lag
    /// for a gap of its own, and be split.
    fn catch_up(&mut self, graph: &Graph, held: &mut dyn Incumbent, effort: &Effort) {
        self.support.hear(graph, held, Some(&|| effort.interrupted()));
        let cutoff = held.cutoff();
        let Some((_, found)) = self.beside.as_ref().filter(|_| cutoff < self.waited_at) else { return };
        let stop = || found.cutoff() < cutoff || effort.interrupted();
        self.paths.wait(&stop);
        self.support.wait(&stop);
        self.patches.wait(&stop);
        found.exchange(held);
        self.waited_at = cutoff;
    }

    /// Seeks the best tree where the rivals differ from the held one, with the `work` that has earned it.
    /// It can gain the `gap` at most.
    pub fn settle(
        &mut self,
        graph: &Graph,
        rivals: &Rivals,
        (work, gap): (u64, f64),
        held: &mut dyn Incumbent,
        effort: &mut Effort,
    ) {
        let input = Input { graph, relaxation: &rivals.all, solver: self.solver, earned: work, stop: None };
        self.beside.iter().for_each(|(_, found)| found.exchange(held));
        let cutoff = held.cutoff();
        if let Some(relaxation) = &rivals.likeliest {
            self.support.heuristic.at_once().run(Input { relaxation, ..input }, held, effort);
        }
        self.patches.earned += work;
        let is_earned = rivals.all.has_long_chains() && k!("EARN", 0) == 0.0
            || self.patches.heuristic.is_earned(self.patches.earned / ENDGAME_TREE_FACTOR);
        if self.needs_patches(graph, &rivals.all) && is_earned {
            self.patches.earned = 0;
            self.patches.heuristic.run(input, held, effort);
        }
        if (cutoff.saturating_sub(held.cutoff()) as f64) < ENDGAME_PATCHED_SHARE * gap && (k!("ESUP", 0) == 0.0 || !rivals.all.has_long_chains()) {
            self.support.heuristic.at_once().run(input, held, effort);
        }
    }

    /// The same on other threads, while this one does its `own` work.
    pub fn settle_beside<T>(
        &mut self,
        graph: &Graph,
        rivals: &Rivals,
        (work, gap): (u64, f64),
        held: &mut dyn Incumbent,
        effort: &mut Effort,
        own: impl FnOnce(&mut Effort) -> T,
    ) -> T {
        let (mut found, threads) =
            (Found(Arc::new(Mutex::new((held.tree(), held.cutoff())))), effort.threads());
        // The support is searched on one thread, and must not outlast the others.
        let earned = (work / threads.div_ceil(2) as u64, gap);
        let settle = |effort: &mut Effort| self.settle(graph, rivals, earned, &mut found, effort);
        let (result, ()) = effort.beside(own, |effort| effort.on_at_most(threads.div_ceil(3), settle));
        found.exchange(held);
        result
    }

    /// Whether the gap may be about to shrink by much.
    pub fn is_diving(&self) -> bool {
        self.dive.running.is_some()
    }
}

impl<H: Heuristic> Turns<H> {
    fn new(heuristic: H) -> Self {
        Self { heuristic, earned: 0, running: None, sent: None }
    }

    /// Takes what another machine has found. Until any `stop`, this thread seeks it too.
    fn hear(&mut self, graph: &Graph, held: &mut dyn Incumbent, stop: Option<&dyn Fn() -> bool>) {
        if let Some(heuristic) = self.sent.as_mut().and_then(|sent| sent.take(graph, held, stop)) {
            (self.heuristic, self.sent) = (heuristic, None);
        }
    }

    fn wait(&mut self, stop: &dyn Fn() -> bool) {
        // This thread may be in the middle of a piece of the heuristic's own solver, which nothing can tell.
        let since = std::time::Instant::now();
        let stop = &|| stop() || since.elapsed() > ROUNDING_LONGEST_WAIT;
        if let Some(heuristic) = self.running.as_ref().and_then(|running| running.wait(stop)) {
            (self.heuristic, self.running) = (heuristic, None);
        }
    }

    fn take(
        &mut self,
        input: Input,
        beside: Option<&(Arc<Graph>, Found)>,
        held: &mut dyn Incumbent,
        effort: &mut Effort,
    ) {
        self.earned += input.earned;
        let input = Input { earned: self.earned, ..input };
        let is_overdue = self.sent.as_ref().is_some_and(|sent| sent.is_overdue(self.earned));
        self.hear(input.graph, held, is_overdue.then_some(&|| effort.interrupted()));
        if self.sent.is_some()
            || !Background::is_over(&mut self.running, &mut self.heuristic)
            || !self.heuristic.is_due(input, held.cutoff())
        {
            return;
        }
        let earned = std::mem::take(&mut self.earned);
        if effort.threads() <= ERRAND_MOST_THREADS && input.relaxation.has_helpers() && H::can_wait(input) {
            self.sent = Sent::new(self.heuristic, input, held);
            return;
        }
        let Some((graph, mut found)) = beside.cloned() else {
            return self.heuristic.run(input, held, effort);
        };
        let relaxation =
            if H::NEEDS_ROWS { input.relaxation.clone() } else { input.relaxation.without_rows() };
        let (mut heuristic, solver, threads) = (self.heuristic, input.solver, effort.threads().div_ceil(4));
        self.running = Some(Background::start(move |stop| {
            let input = Input { graph: &graph, relaxation: &relaxation, solver, earned, stop: Some(stop) };
            let stopped = || stop.load(Ordering::Relaxed);
            heuristic.run(input, &mut found, &mut Effort::new(u64::MAX, &stopped).on_threads(threads));
            heuristic
        }));
    }
}
