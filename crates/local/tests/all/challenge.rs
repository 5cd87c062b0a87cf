//! One machine leaves a search when a challenger wins.

use crate::{assert_proved, begin, finish};
use gridwise_local::{Options, Run};
use search::synthetic::{Parts, Synthetic};
use search::{Archive, Fragment, Trie};
use search::{Challenge, Challenger, Context, Cost, Failure, Instance, Plan, Presolved, Presolver, Rival};
use std::sync::Arc;
use std::time::Duration;

/// The first plan is empty and endless. Any other is a tree of 101 nodes.
#[derive(Clone)]
struct Shrinking {
    is_challenged: bool,
}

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
        (self.is_challenged && plan.is_empty()).then(|| Box::new(self.clone()) as _)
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
        let first = begin(&Shrinking { is_challenged: true }, threads, None);
        solve(&first);
        let second = begin(&Shrinking { is_challenged: true }, threads, Some(first.checkpoint()));
        assert_proved(second.view(), 101);
    }
}

#[test]
fn a_run_that_is_within_its_gap_at_once_keeps_its_plan_and_knows_whose_fragments_it_has() {
    let begin = |is_challenged, gap_ppm, checkpoint| {
        let archive = Archive::new(std::io::sink(), u64::MAX);
        let instance = Arc::new(Shrinking { is_challenged });
        (
            Run::new(instance, &Options::default(), gap_ppm, Some(archive.clone()), checkpoint).unwrap(),
            archive,
        )
    };
    let (first, archive) = begin(false, None, None);
    let nodes = finish(&first, |view| view.nodes == 0).nodes;
    archive.keep(0, &Fragment { finished: Trie::finished(1), bytes: vec![0; 3] });
    let (second, _) = begin(false, Some(1_000_000), Some(first.checkpoint()));
    assert!(finish(&second, |_| true).nodes >= nodes);
    let (third, archive) = begin(true, None, Some(second.checkpoint()));
    assert_proved(finish(&third, |_| true), 101);
    assert_eq!((third.checkpoint().proof.written, archive.start()), (3, 3));
}
