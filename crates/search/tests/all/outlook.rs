//! What a long search tells meanwhile, and what a gap prunes, on a tree whose paths cost the sum of their steps.

use gridwise_search::flaws::{Flaw, plant};
use gridwise_search::outlook::{Allowance, Findings, Outlook};
use gridwise_search::synthetic::Parts;
use gridwise_search::{
    Code, Context, Cost, Cursor, Decision, Expansion, Failure, Ledger, NeedsSolution, Problem, Solution,
    Step, Trie, Walk, mix,
};
use std::sync::Arc;
use std::time::Duration;

const DEPTH: usize = 36;

/// A solution is a byte for each step. The seed decides what the steps cost.
struct Paths(u64);

struct Position(Arc<Paths>, Code);

impl Paths {
    fn cost(&self, steps: impl Iterator<Item = bool>) -> Cost {
        let keys = steps.scan(self.0, |key, step| {
            *key = mix(*key ^ u64::from(step));
            Some(*key)
        });
        1000 + keys.map(|key| key % 100).sum::<Cost>()
    }
}

impl Problem for Paths {
    fn cost_of(&self, solution: &[u8]) -> Option<Cost> {
        (solution.len() == DEPTH).then(|| self.cost(solution.iter().map(|&step| step > 0)))
    }

    fn first_solution(&self) -> Solution {
        Solution { cost: self.cost([false; DEPTH].into_iter()), bytes: vec![0; DEPTH] }
    }

    fn cursor(self: Arc<Self>) -> Box<dyn Cursor> {
        Box::new(Position(self, Code::new()))
    }
}

impl Cursor for Position {
    fn jump(&mut self, code: &[Decision]) {
        self.1 = code.to_vec();
    }

    fn expand(&mut self, context: &mut dyn Context) -> Result<Expansion, Failure> {
        let steps = self.1.iter().map(|step| step.included());
        let cost = self.0.cost(steps.clone());
        context.raise_bound(cost);
        if self.1.len() == DEPTH {
            context.offer(Solution { cost, bytes: steps.map(u8::from).collect() });
        }
        let is_closed = cost >= context.cutoff() || self.1.len() == DEPTH;
        Ok(if is_closed {
            Expansion::Closed
        } else {
            Expansion::Split(Decision::new(self.1.len() as u32, false))
        })
    }

    fn descend(&mut self, decision: Decision) {
        self.1.push(decision);
    }

    fn ascend(&mut self) {
        self.1.pop();
    }
}

struct Held(Ledger);

impl Context for Held {
    fn cutoff(&self) -> Cost {
        self.0.cutoff()
    }

    fn best(&self) -> Option<Arc<Solution>> {
        Some(self.0.best().clone())
    }

    fn offer(&mut self, solution: Solution) {
        self.0.offer(&Arc::new(solution));
    }

    fn raise_bound(&mut self, _bound: Cost) {}

    fn interrupted(&self) -> bool {
        false
    }
}

fn ledger(seed: u64, gap_ppm: u32) -> Ledger {
    Ledger::of_parts(&Parts(vec![Arc::new(Paths(seed))]), gap_ppm, 0).remove(0)
}

/// Searches what is open, for at most so many nodes. Returns how many it took.
fn search(ledger: &mut Ledger, most: u64) -> u64 {
    let (mut held, mut cursor, mut nodes) = (Held(ledger.clone()), ledger.problem().clone().cursor(), 0);
    for mut walk in ledger.trie().frontier(&[]).into_iter().map(Walk::new) {
        while nodes < most && walk.step(&mut *cursor, &mut held).inspect(|_| nodes += 1) == Ok(Step::Expanded)
        {
        }
        held.0.merge(&walk.progress(), held.0.cutoff()).unwrap();
    }
    *ledger = held.0;
    nodes
}

/// The optimum's ledger, and a fresh one that holds the optimum from the start.
fn solved_and_fresh(seed: u64, gap_ppm: u32) -> (Ledger, Ledger) {
    let (mut solved, mut fresh) = (ledger(seed, 0), ledger(seed, gap_ppm));
    search(&mut solved, u64::MAX);
    fresh.offer(solved.best());
    (solved, fresh)
}

/// One turn, in which each node takes a second.
fn look(ledger: &Ledger, survey: u64, deepening: u64) -> Findings {
    let (mut outlook, mut clock) = (Outlook::new(1), (0..).map(Duration::from_secs));
    let earned = Allowance { survey: Duration::from_secs(survey), deepening: Duration::from_secs(deepening) };
    outlook.begin(vec![ledger.clone()], earned, Duration::ZERO, Duration::ZERO);
    let end = clock.find(|&now| !outlook.step(now, &|| false)).unwrap();
    assert!(end <= earned.survey + earned.deepening);
    outlook.end(end)
}

#[test]
fn deepening_raises_the_bound_towards_the_optimum_and_never_past_it() {
    for seed in 0..4 {
        let (solved, _) = solved_and_fresh(seed, 0);
        let (mut begun, optimum) = (ledger(seed, 0), solved.best().cost);
        search(&mut begun, 100);
        let bound_after = |nodes| {
            let mut raised = begun.clone();
            look(&begun, 0, nodes).bounds.iter().for_each(|(_, trie)| _ = raised.merge(trie, Cost::MAX));
            assert_eq!(raised.trie().frontier(&[]), begun.trie().frontier(&[]));
            raised.lower_bound()
        };
        let bounds = [0, 300, 5000, 500_000].map(bound_after);
        assert!(
            bounds.is_sorted_by(|less, more| less < more) && bounds[3] <= optimum,
            "{bounds:?}, {optimum}"
        );
    }
}

/// The simulator's trees are too small for deepening to give up, or to come upon the optimum.
#[test]
fn no_deepening_shuts_out_the_optimum_unless_it_claims_its_aim() {
    let shuts_out = |seed| {
        let (solved, mut begun) = (solved_and_fresh(seed, 0).0, ledger(seed, 0));
        search(&mut begun, 100);
        let path: Code =
            (0..).zip(&solved.best().bytes).map(|(at, &step)| Decision::new(at, step > 0)).collect();
        look(&begun, 0, u32::MAX.into()).bounds.iter().any(|(_, trie)| {
            let mut above = (0..DEPTH).filter_map(|depth| trie.wanted(&path[..depth]));
            above.any(|node| node.lower_bound() > solved.best().cost)
        })
    };
    assert!(!(0..4).any(shuts_out));
    plant(Some(Flaw::DeepeningClaimsItsAim));
    assert!((0..4).any(shuts_out));
}

#[test]
fn a_survey_tells_the_share_done_within_a_factor_of_two() {
    for seed in 0..4 {
        let (_, mut begun) = solved_and_fresh(seed, 0);
        let all = search(&mut begun.clone(), u64::MAX);
        search(&mut begun, all / 10);
        let share = look(&begun, 20_000, 0).forecast.unwrap().share_done(begun.trie().nodes());
        assert!((0.05..0.2).contains(&share), "seed {seed}: {share} of {all} nodes");
    }
}

#[test]
fn a_forecast_is_withdrawn_as_soon_as_its_samples_are_out_of_date() {
    let (solved, mut begun) = solved_and_fresh(0, 0);
    let (mut outlook, mut clock) = (Outlook::new(1), (0..).map(Duration::from_secs));
    let mut turn = |ledger: &Ledger, survey| {
        let earned = Allowance { survey: Duration::from_secs(survey), deepening: Duration::ZERO };
        outlook.begin(vec![ledger.clone()], earned, Duration::ZERO, clock.next().unwrap());
        let end = clock.find(|&now| !outlook.step(now, &|| false)).unwrap();
        outlook.end(end).forecast.map(|own| (own.done, own.seconds_left(own.done).is_some()))
    };
    turn(&begun, 1);
    search(&mut begun, 100);
    let done = begun.trie().nodes();
    assert_eq!(turn(&begun, 20_000), Some((done, true)));
    let mut loose = ledger(0, 50_000);
    loose.offer(solved.best());
    loose.restore(&begun.to_store(), solved.best().cost).unwrap();
    assert_eq!(turn(&loose, 20_000), Some((done, false)), "its cutoff is lower, and it has no time for more");
}

#[test]
fn a_gap_prunes_more_and_what_it_finished_never_passes_for_exact() {
    let (solved, mut exact) = solved_and_fresh(1, 0);
    let mut loose = ledger(1, 50_000);
    loose.offer(solved.best());
    assert!(2 * search(&mut loose, u64::MAX) < search(&mut exact.clone(), u64::MAX));
    let best = loose.best().cost;
    assert!(loose.trie().is_finished() && !loose.is_proved());
    assert_eq!(loose.lower_bound(), best - best / 20);

    assert_eq!(exact.merge(loose.trie(), loose.cutoff()), Err(NeedsSolution));
    exact.restore(&loose.to_store(), best).unwrap();
    assert!(exact.trie().frontier(&[]) == [Code::new()] && exact.lower_bound() == loose.lower_bound());
    for (gap_ppm, is_finished) in [(50_000, true), (80_000, true), (40_000, false)] {
        let mut resumed = ledger(1, gap_ppm);
        resumed.offer(loose.best());
        resumed.restore(&loose.to_store(), best).unwrap();
        assert_eq!(resumed.trie().is_finished(), is_finished);
    }
}

#[test]
fn exact_work_outlives_a_search_within_a_gap() {
    let ((_, mut first), (_, mut loose)) = (solved_and_fresh(2, 0), solved_and_fresh(2, 50_000));
    let (mut last, best) = (first.clone(), first.best().cost);
    search(&mut first, 5000);
    loose.restore(&first.to_store(), best).unwrap();
    search(&mut loose, u64::MAX);
    last.restore(&Trie::from_bytes(&loose.to_store().to_bytes()).unwrap(), best).unwrap();
    assert_eq!(last.trie().frontier(&[]), first.trie().frontier(&[]));
}
