//! Good trees from the LP's values. Each way to find one runs when the LP's own work has earned it.

mod dispute;
mod dive;
mod errand;
mod paths;
mod support;

use super::Incumbent;
use crate::Settings;
use crate::effort::Effort;
use crate::graph::Graph;
use crate::heuristic::Tree;
use crate::lp::CutLp;
use crate::nested::NewSolver;
use crate::share::{Background, lock};
use crate::tasks;
use crate::tuning::{ERRAND_MOST_THREADS, ROUNDING_WAIT_SHARE};
use dive::Dive;
use errand::{Errand, Sent};
use paths::Paths;
use search::Cost;
use search::Failure;
use search::tasks::{Output, Task};
use std::sync::atomic::{AtomicBool, Ordering};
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
    /// With threads to spare, the LP goes on meanwhile. One that is still busy misses a round.
    beside: Option<(Arc<Graph>, Found)>,
    /// The LP's value after its last round, and the cutoff that it last waited to see beaten.
    last_value: f64,
    waited_at: Cost,
}

trait Heuristic: Copy + Send + serde::Serialize + serde::de::DeserializeOwned + 'static {
    const KIND: &'static str;
    /// Whether it reads more of the LP than its values.
    const NEEDS_ROWS: bool = false;

    fn is_due(&self, input: Input, cutoff: Cost) -> bool;

    fn run(&mut self, input: Input, held: &mut dyn Incumbent, effort: &mut Effort);

    /// Whether it is better run on another machine, whose tree comes a round late.
    fn can_wait(_: Input) -> bool {
        !Self::NEEDS_ROWS
    }
}

#[derive(Clone, Copy)]
struct Input<'a> {
    graph: &'a Graph,
    relaxation: &'a CutLp,
    solver: NewSolver,
    /// The LP's work since the heuristic last began.
    earned: u64,
    /// If it has a thread of its own.
    stop: Option<&'a AtomicBool>,
}

struct Turns<H> {
    heuristic: H,
    earned: u64,
    running: Option<Background<H>>,
    sent: Option<Sent<H>>,
}

/// The best tree and the cutoff.
#[derive(Clone)]
struct Found(Arc<Mutex<(Tree, Cost)>>);

impl Rounding {
    pub fn new(settings: Settings, solver: NewSolver) -> Self {
        Self {
            solver,
            paths: Turns::new(Paths::new(settings)),
            dive: Turns::new(Dive::new(settings)),
            support: Turns::new(Support::new(settings)),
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
        let gain = relaxation.saddle_value - std::mem::replace(&mut self.last_value, relaxation.saddle_value);
        if gain.abs() < ROUNDING_WAIT_SHARE * (held.cutoff() as f64 - relaxation.saddle_value) {
            self.catch_up(graph, held, effort);
        }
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
        found.exchange(held);
        self.waited_at = cutoff;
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

impl Found {
    fn exchange(&self, held: &mut dyn Incumbent) {
        let (tree, cutoff) = &mut *lock(&self.0);
        if *cutoff < held.cutoff() {
            held.offer(tree.clone());
        } else if held.cutoff() < *cutoff {
            (*tree, *cutoff) = (held.tree(), held.cutoff());
        }
    }
}

impl Incumbent for Found {
    fn cutoff(&self) -> Cost {
        lock(&self.0).1
    }

    fn tree(&self) -> Tree {
        lock(&self.0).0.clone()
    }

    fn offer(&mut self, tree: Tree) {
        let (best, cutoff) = &mut *lock(&self.0);
        if tree.cost < *cutoff {
            (*cutoff, *best) = (tree.cost, tree);
        }
    }

    fn raise_bound(&mut self, _: Cost) {}
}
