//! What a draft holds of the relaxations that are under way.

use crate::Instance;
use crate::blueprint::{self, Stage};
use crate::relaxation::Saved;
use crate::rounds::Rounds;
use search::{Cheapest, Context, Cost, Instance as _, Presolver, Slice, Solution};
use std::sync::Arc;
use steiner::{Assurance, Settings};

/// It wants a pause at every step.
#[derive(Default)]
struct Busy {
    trees: Cheapest,
    bound: Cost,
}

impl Context for Busy {
    fn cutoff(&self) -> Cost {
        self.trees.cutoff()
    }

    fn best(&self) -> Option<Arc<Solution>> {
        self.trees.best()
    }

    fn offer(&mut self, solution: Solution) {
        self.trees.offer(solution);
    }

    fn raise_bound(&mut self, bound: Cost) {
        self.bound = bound.max(self.bound);
    }

    fn interrupted(&self) -> bool {
        false
    }

    fn wants_pause(&self) -> bool {
        true
    }
}

/// A hypercube that one candidate feeds. Its relaxation has far too many nodes to end.
fn cube(assurance: Assurance) -> Instance {
    let ways = (0..128u64).flat_map(|at| (0..7).map(move |bit| [at, at | 1 << bit])).filter(|[a, b]| a != b);
    let edges = String::from_iter(
        ways.map(|[a, b]| format!("E {} {} {}\n", a + 1, b + 1, 100 + search::mix(a << 8 | b) % 11)),
    );
    let sites = String::from_iter(
        (0..128u32).filter(|at| at.count_ones() % 2 == 0).map(|at| format!("T {}\n", at + 1)),
    );
    let text = format!(
        "SECTION Graph\nNodes 130\nEdges 450\n{edges}E 129 130 500\nE 130 1 1\nEND\n\
         SECTION Terminals\nTerminals 64\nRootP 129\n{sites}END\nSECTION Exchanges\nO 129\nEND\nEOF\n"
    );
    let file = steiner::Instance::parse(text.as_bytes(), Settings::default().with_assurance(assurance));
    Instance::new(file.unwrap().into()).unwrap()
}

/// The next, with the round and the save of its relaxation, once that has begun.
fn next_draft(presolver: &mut dyn Presolver, context: &mut Busy) -> (Vec<u8>, u32, Saved) {
    loop {
        let draft = match presolver.run(1, context).unwrap() {
            Slice::Draft(draft) => draft,
            Slice::Paused => continue,
            _ => panic!("it has ended"),
        };
        if let Stage::Pricing(rounds) = blueprint::decode(&draft).unwrap().work.unwrap().0.stage
            && let Rounds { count, solve: crate::rounds::Solve::Waiting(Some(saved)), .. } = *rounds
        {
            return (draft, count, saved);
        }
    }
}

#[test]
fn a_relaxation_outlasts_pauses_and_a_successor_goes_on_with_its_search_and_its_proof() {
    for assurance in [Assurance::Verify, Assurance::Certify] {
        let (instance, context) = (cube(assurance), &mut Busy::default());
        let mut first = instance.presolver(0);
        let is_searching = |saved: &Saved| saved.run.proof_bytes() > 0 || assurance == Assurance::Verify;
        let mut drafts = std::iter::repeat_with(|| (next_draft(&mut *first, context), context.bound));
        let ((draft, round, saved), _) =
            drafts.find(|(own, bound)| *bound > 7000 && is_searching(&own.2)).unwrap();
        drop(first);
        let mut second = instance.presolver(1);
        second.follow(&draft).unwrap();
        let (_, next_round, next) = next_draft(&mut *second, &mut Busy::default());
        assert_eq!([round, next_round], [1, 1], "a pause is no round");
        assert!(next.run.lower_bound() >= saved.run.lower_bound() && saved.run.lower_bound() > 0);
        assert!(next.run.proof_bytes() >= saved.run.proof_bytes());
    }
}
