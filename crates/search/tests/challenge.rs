//! One machine leaves a search when a challenger wins.

use gridwise_search::local::{Options, Outcome, Run};
use gridwise_search::synthetic::{OnePart, Synthetic};
use gridwise_search::{
    Challenge, Challenger, Context, Cost, Failure, Instance, Plan, Presolved, Presolver, Rival,
};
use std::sync::Arc;
use std::time::Duration;

/// The first plan is empty and endless. Any other is a tree of 101 nodes.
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
        Ok(Arc::new(OnePart([Arc::new(tree(plan))])))
    }
}

impl Challenger for Shrinking {
    fn run(&mut self, rival: Rival, context: &mut dyn Context) -> Result<Challenge, Failure> {
        assert!(rival.nodes > 0 && context.best().is_some(), "it is told of the search");
        Ok(Challenge::Won(b"small".into()))
    }
}

#[test]
fn the_winning_plan_is_searched_and_saved_with_ledgers_of_its_own() {
    for threads in [1, 3] {
        let options = Options { threads, time_limit: Some(Duration::from_secs(60)), ..Options::default() };
        let first = Run::new(&Shrinking, None);
        let solve = |run: &Run| match run.finish(&options, |_| true).unwrap().0 {
            Outcome::Optimal { best, nodes } => assert_eq!((best.cost, nodes), (Synthetic::OPTIMUM, 101)),
            other => panic!("{other:?}"),
        };
        solve(&first);
        solve(&Run::new(&Shrinking, None).restore(first.checkpoint()).unwrap());
    }
}
