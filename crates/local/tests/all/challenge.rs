//! One machine leaves a search when a challenger wins.

use crate::{assert_proved, begin, finish};
use search::synthetic::{Parts, Synthetic};
use search::{Challenge, Challenger, Context, Cost, Failure, Instance, Plan, Presolved, Presolver, Rival};
use std::sync::Arc;
use std::time::Duration;

/// The first plan is empty and endless. Any other is a tree of 101 nodes.
#[derive(Clone)]
struct Shrinking;

fn tree(plan: &[u8]) -> Synthetic {
    Synthetic::new(if plan.is_empty() { 1 << 50 } else { 101 }, 1)
}

impl Instance for Shrinking {
    fn cost_of(&self, solution: &[u8]) -> Option<Cost> {
        [&b""[..], b"small"].into_iter().find_map(|plan| tree(plan).cost_of(solution))
    }

    fn presolver(&self, _: u64) -> Box<dyn Presolver> {
        Box::new(Presolved::Plan(Vec::new()))
    }

    fn challenger(&self, plan: &[u8], _: u64) -> Option<Box<dyn Challenger>> {
        plan.is_empty().then(|| Box::new(Self) as _)
    }

    fn open(&self, plan: &[u8]) -> Result<Arc<dyn Plan>, Failure> {
        Ok(Arc::new(Parts(vec![Arc::new(tree(plan))])))
    }
}

impl Challenger for Shrinking {
    fn run(&mut self, rival: Rival, context: &mut dyn Context) -> Result<Challenge, Failure> {
        assert!(context.best().is_some(), "it is told of the search");
        Ok(if rival.nodes > 0 { Challenge::Won(b"small".into()) } else { Challenge::Idle })
    }
}

#[test]
fn the_winning_plan_is_searched_and_saved_with_ledgers_of_its_own() {
    for threads in [1, 3] {
        let solve = |run| assert_proved(finish(run, |view| view.elapsed < Duration::from_secs(60)), 101);
        let first = begin(&Shrinking, threads, None);
        solve(&first);
        let second = begin(&Shrinking, threads, Some(first.checkpoint()));
        assert_proved(second.view(), 101);
    }
}
