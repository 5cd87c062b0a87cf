//! A run that is restored searches exactly what its checkpoint left open.

use gridwise_search::local::{Checkpoint, Options, Outcome, Progress, Run};
use gridwise_search::synthetic::{OnePart, Synthetic};
use gridwise_search::{
    Context, Cost, Cursor, Decision, Expansion, Failure, Instance, Plan, Presolved, Presolver, Problem, Seat,
    Slice, Solution,
};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

/// A synthetic tree that counts what is really done to it.
#[derive(Clone)]
struct Counted {
    tree: Synthetic,
    presolves: Arc<AtomicU64>,
    expansions: Arc<AtomicU64>,
    draft: Vec<u8>,
    followed: Arc<Mutex<Vec<u8>>>,
    has_endless_presolve: bool,
    has_valid_solutions: bool,
}

impl Counted {
    fn new(nodes: u64, seed: u64) -> Self {
        Self {
            tree: Synthetic { pace_us: 100, lures: 20, ..Synthetic::new(nodes, seed) },
            presolves: Arc::default(),
            expansions: Arc::default(),
            draft: Vec::new(),
            followed: Arc::default(),
            has_endless_presolve: false,
            has_valid_solutions: true,
        }
    }

    fn restored(&self, checkpoint: Checkpoint) -> Run<'_> {
        Run::new(self, None).restore(checkpoint).unwrap()
    }
}

impl Instance for Counted {
    fn cost_of(&self, solution: &[u8]) -> Option<Cost> {
        Problem::cost_of(self, solution)
    }

    fn presolver(&self, _: u64) -> Box<dyn Presolver> {
        Box::new(self.clone())
    }

    fn open(&self, _: &[u8]) -> Result<Arc<dyn Plan>, Failure> {
        Ok(Arc::new(OnePart([Arc::new(self.clone())])))
    }
}

impl Presolver for Counted {
    fn run(&mut self, _: Seat, _: usize, context: &mut dyn Context) -> Result<Slice, Failure> {
        if self.has_endless_presolve && self.draft.is_empty() {
            self.draft = b"first".into();
            return Ok(Slice::Draft(self.draft.clone()));
        }
        self.presolves.fetch_add(1, Relaxed);
        context.raise_bound(self.draft.len() as Cost);
        while self.has_endless_presolve && !context.interrupted() {
            std::thread::yield_now();
        }
        Ok(Slice::Done(Presolved::Plan(b"the last".into())))
    }

    fn follow(&mut self, draft: &[u8]) -> Result<(), Failure> {
        *self.followed.lock().unwrap() = draft.into();
        Ok(())
    }
}

impl Problem for Counted {
    fn cost_of(&self, solution: &[u8]) -> Option<Cost> {
        Problem::cost_of(&self.tree, solution).filter(|_| self.has_valid_solutions)
    }

    fn first_solution(&self) -> Solution {
        self.tree.first_solution()
    }

    fn cursor(self: Arc<Self>) -> Box<dyn Cursor> {
        Box::new(Counting(Arc::new(self.tree).cursor(), self.expansions.clone()))
    }
}

struct Counting(Box<dyn Cursor>, Arc<AtomicU64>);

impl Cursor for Counting {
    fn jump(&mut self, code: &[Decision]) {
        self.0.jump(code);
    }

    fn expand(&mut self, context: &mut dyn Context) -> Result<Expansion, Failure> {
        self.1.fetch_add(1, Relaxed);
        self.0.expand(context)
    }

    fn descend(&mut self, decision: Decision) {
        self.0.descend(decision);
    }

    fn ascend(&mut self) {
        self.0.ascend();
    }
}

fn on(threads: usize) -> Options {
    Options { threads, ..Options::default() }
}

#[test]
fn a_run_that_is_stopped_again_and_again_expands_each_node_once() {
    for seed in 0..3 {
        let problem = Counted::new(10_001, seed);
        let mut run = Run::new(&problem, None);
        for threads in [1, 4, 2].into_iter().cycle() {
            match run.finish(&on(threads), |progress| progress.nodes == 0).unwrap().0 {
                Outcome::Optimal { best, nodes } => {
                    assert_eq!((best.cost, nodes), (Synthetic::OPTIMUM, 10_001));
                    break;
                }
                _ => run = problem.restored(run.checkpoint()),
            }
        }
        assert_eq!((problem.presolves.load(Relaxed), problem.expansions.load(Relaxed)), (1, 10_001));
    }
}

#[test]
fn a_checkpoint_from_any_moment_leads_to_the_optimum_and_repeats_none_of_its_nodes() {
    let problem = Counted::new(12_001, 5);
    let (run, mut checkpoints) = (Run::new(&problem, None), Vec::new());
    let watch = |_| {
        checkpoints.push(run.checkpoint());
        true
    };
    run.finish(&on(3), watch).unwrap();
    checkpoints.push(run.checkpoint());
    for checkpoint in checkpoints {
        let problem = Counted { tree: Synthetic { pace_us: 0, ..problem.tree }, ..Counted::new(1, 0) };
        let run = problem.restored(checkpoint);
        let saved = run.progress().nodes;
        let Outcome::Optimal { best, .. } = run.finish(&on(2), |_| true).unwrap().0 else {
            panic!("stopped")
        };
        assert_eq!((best.cost, saved + problem.expansions.load(Relaxed)), (Synthetic::OPTIMUM, 12_001));
    }
}

#[test]
fn a_presolve_goes_on_from_its_last_draft_after_a_crash_or_a_stop() {
    let slow = Counted { has_endless_presolve: true, ..Counted::new(11, 1) };
    let (run, mut crashed) = (Run::new(&slow, None), None);
    let watch = |progress: Progress| {
        crashed = Some(run.checkpoint());
        progress.lower_bound == 0
    };
    run.finish(&on(1), watch).unwrap();
    for (checkpoint, draft) in [(crashed.unwrap(), "first"), (run.checkpoint(), "the last")] {
        let quick = Counted::new(11, 1);
        let next = quick.restored(checkpoint);
        assert_eq!(next.progress().lower_bound, 5);
        next.finish(&on(1), |_| true).unwrap();
        assert_eq!(
            (quick.presolves.load(Relaxed), &quick.followed.lock().unwrap()[..]),
            (1, draft.as_bytes())
        );
    }
    assert_eq!(slow.restored(run.checkpoint()).progress().best, run.progress().best);
}

#[test]
fn finished_codes_are_refused_without_their_solution() {
    let problem = Counted::new(11, 1);
    let run = Run::new(&problem, None);
    run.finish(&on(1), |_| true).unwrap();
    let other = Counted { has_valid_solutions: false, ..problem.clone() };
    assert!(Run::new(&other, None).restore(run.checkpoint()).is_err());
}
