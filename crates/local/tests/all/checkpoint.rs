//! A run that is restored searches exactly what its checkpoint left open.

use crate::{assert_proved, begin, finish};
use protocol::Status;
use search::synthetic::{Parts, Synthetic};
use search::{
    Context, Cost, Cursor, Decision, Expansion, Failure, Instance, Plan, Presolved, Presolver, Problem,
    Slice, Solution,
};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, RwLock};

/// A synthetic tree that counts what is really done to it.
#[derive(Clone)]
struct Counted {
    tree: Synthetic,
    presolves: Arc<AtomicU64>,
    expansions: Arc<AtomicU64>,
    draft: Vec<u8>,
    followed: Arc<Mutex<Vec<u8>>>,
    /// No search begins while a test holds it.
    gate: Arc<RwLock<()>>,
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
            gate: Arc::default(),
            has_endless_presolve: false,
            has_valid_solutions: true,
        }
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
        Ok(Arc::new(Parts(vec![Arc::new(self.clone())])))
    }
}

impl Presolver for Counted {
    fn run(&mut self, _: usize, context: &mut dyn Context) -> Result<Slice, Failure> {
        if self.has_endless_presolve && self.draft.is_empty() {
            self.draft = b"first".into();
            return Ok(Slice::Draft(self.draft.clone()));
        }
        self.presolves.fetch_add(1, Relaxed);
        if self.has_endless_presolve {
            context.offer(self.tree.first_solution());
        }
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
        drop(self.gate.read());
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

#[test]
fn a_run_that_is_stopped_again_and_again_expands_each_node_once() {
    for seed in 0..3 {
        let (problem, mut checkpoint) = (Counted::new(10_001, seed), None);
        for threads in [1, 4, 2].into_iter().cycle() {
            let run = begin(&problem, threads, checkpoint);
            match finish(&run, |_| false) {
                view if view.status == Status::Running => checkpoint = Some(run.checkpoint()),
                view => {
                    assert_proved(view, 10_001);
                    break;
                }
            }
        }
        assert_eq!((problem.presolves.load(Relaxed), problem.expansions.load(Relaxed)), (1, 10_001));
    }
}

#[test]
fn a_checkpoint_from_any_moment_leads_to_the_optimum_and_repeats_none_of_its_nodes() {
    let problem = Counted::new(12_001, 5);
    let (run, mut checkpoints) = (begin(&problem, 3, None), Vec::new());
    finish(&run, |_| {
        checkpoints.push(run.checkpoint());
        true
    });
    checkpoints.push(run.checkpoint());
    for checkpoint in checkpoints {
        let problem = Counted { tree: Synthetic { pace_us: 0, ..problem.tree }, ..Counted::new(1, 0) };
        let gate = problem.gate.write().unwrap();
        let run = begin(&problem, 2, Some(checkpoint));
        let saved = run.view().nodes;
        drop(gate);
        assert_proved(finish(&run, |_| true), 12_001);
        assert_eq!(saved + problem.expansions.load(Relaxed), 12_001);
    }
}

#[test]
fn a_presolve_goes_on_from_its_last_draft_after_a_crash_or_a_stop() {
    let slow = Counted { has_endless_presolve: true, ..Counted::new(11, 1) };
    let (run, mut crashed) = (begin(&slow, 1, None), None);
    let watch = || {
        let is_wanted = run.view().lower_bound == 0;
        crashed = Some(run.checkpoint());
        is_wanted
    };
    run.finish(std::time::Duration::MAX, watch).unwrap();
    for checkpoint in [crashed.unwrap(), run.checkpoint()] {
        let quick = Counted::new(11, 1);
        let gate = quick.gate.write().unwrap();
        let next = begin(&quick, 1, Some(checkpoint));
        assert_eq!((next.view().lower_bound, next.view().best), (5, Some(slow.tree.first_solution().into())));
        drop(gate);
        assert_proved(finish(&next, |_| true), 11);
        assert_eq!((quick.presolves.load(Relaxed), &quick.followed.lock().unwrap()[..]), (1, &b"first"[..]));
    }
}

#[test]
fn finished_codes_are_refused_without_their_solution() {
    let problem = Counted::new(11, 1);
    let run = begin(&problem, 1, None);
    finish(&run, |_| true);
    let other = Counted { has_valid_solutions: false, ..Counted::new(11, 1) };
    let _gate = other.gate.write().unwrap();
    let view = begin(&other, 1, Some(run.checkpoint())).view();
    assert_eq!((view.status, view.nodes), (Status::Queued, 0));
}

#[test]
fn a_run_that_is_within_its_gap_at_once_keeps_its_nodes_and_the_length_of_its_proof() {
    let begin = |gap_ppm, checkpoint| {
        let archive = search::Archive::new(std::io::sink(), u64::MAX);
        let instance = std::sync::Arc::new(search::synthetic::Synthetic::new(1 << 50, 1));
        let options = gridwise_local::Options::default();
        let run = gridwise_local::Run::new(instance, &options, gap_ppm, Some(archive.clone()), checkpoint);
        (run.unwrap(), archive)
    };
    let (first, archive) = begin(None, None);
    let nodes = finish(&first, |view| view.nodes == 0).nodes;
    archive.keep(0, &search::Fragment { finished: search::Trie::finished(1), bytes: vec![0; 3] });
    let (second, _) = begin(Some(1_000_000), Some(first.checkpoint()));
    assert!(finish(&second, |_| true).nodes >= nodes);
    assert_eq!(second.checkpoint().proof.written, 3);
}
