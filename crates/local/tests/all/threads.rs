use crate::{assert_proved, begin, finish, on};
use gridwise_local::solve;
use protocol::Status;
use search::synthetic::{Parts, Synthetic};
use search::{Cost, Failure, Instance, Plan, Presolved, Presolver, Problem};
use std::sync::Arc;
use std::time::Duration;

#[test]
fn threads_expand_the_whole_tree_and_find_the_planted_leaf() {
    for (seed, threads) in (0..40).zip([1, 2, 3, 8].into_iter().cycle()) {
        let tree = Synthetic::new(1 + seed * seed * 50, seed);
        assert_proved(finish(&begin(&tree, threads, None), |_| true), tree.nodes);
    }
}

#[test]
fn a_stopped_search_is_not_called_optimal() {
    let view = finish(&begin(&Synthetic::new(1 << 50, 1), 2, None), |view| view.nodes == 0);
    assert_eq!((view.status, view.lower_bound), (Status::Running, 0));
}

struct Buggy;

impl Instance for Buggy {
    fn cost_of(&self, _: &[u8]) -> Option<Cost> {
        None
    }

    fn presolver(&self, _: u64) -> Box<dyn Presolver> {
        Box::new(Self)
    }

    fn open(&self, _: &[u8]) -> Result<Arc<dyn Plan>, Failure> {
        unreachable!()
    }
}

impl Presolver for Buggy {
    fn run(&mut self, _: usize, _: &mut dyn search::Context) -> Result<search::Slice, Failure> {
        panic!("a planted bug")
    }

    fn follow(&mut self, _: &[u8]) -> Result<(), Failure> {
        Ok(())
    }
}

#[test]
fn a_panic_in_the_solver_is_a_failure() {
    assert_eq!(solve(Arc::new(Buggy), &on(1)).unwrap_err().0, "the solver panicked: a planted bug");
}

/// A plan with a part that never ends.
#[derive(Clone)]
struct Unequal(Vec<Arc<dyn Problem>>);

impl Instance for Unequal {
    fn cost_of(&self, _: &[u8]) -> Option<Cost> {
        Some(2 * Synthetic::OPTIMUM)
    }

    fn presolver(&self, _: u64) -> Box<dyn Presolver> {
        Box::new(Presolved::Plan(Vec::new()))
    }

    fn open(&self, _: &[u8]) -> Result<Arc<dyn Plan>, Failure> {
        Ok(Arc::new(Parts(self.0.clone())))
    }
}

#[test]
fn a_hard_part_starves_no_other() {
    let parts: [Arc<dyn Problem>; 2] =
        [Arc::new(Synthetic::new(1 << 50, 1)), Arc::new(Synthetic::new(101, 2))];
    for order in [[0, 1], [1, 0]] {
        let run = begin(&Unequal(order.map(|part| parts[part].clone()).into()), 1, None);
        let view = finish(&run, |view| view.lower_bound == 0 && view.elapsed < Duration::from_secs(60));
        assert_eq!(view.lower_bound, Synthetic::OPTIMUM, "the small part was never finished");
    }
}

#[test]
fn a_run_that_pauses_and_goes_on_with_other_threads_repeats_no_node() {
    let tree = Synthetic { pace_us: 100, ..Synthetic::new(8001, 5) };
    let (run, mut turns) = (begin(&tree, 1, None), 0);
    while run.view().status != Status::Optimal {
        run.work(1 + turns % 3, || false, &|| false).unwrap();
        let nodes = run.view().nodes;
        std::thread::sleep(Duration::from_millis(5));
        assert_eq!(run.view().nodes, nodes, "it searched while it was paused");
        turns += 1;
    }
    assert!(turns > 1);
    assert_proved(run.view(), tree.nodes);
}
