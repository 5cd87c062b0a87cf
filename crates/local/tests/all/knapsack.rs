//! The smallest whole problem, and a template for new ones: choose the cheapest items that weigh enough.

use gridwise_local::{Options, Outcome, solve};
use search::synthetic::Parts;
use search::{
    Code, Context, Cost, Cursor, Decision, Expansion, Failure, Instance, Plan, Presolved, Presolver, Problem,
    Solution, mix,
};
use std::sync::Arc;

const ITEMS: usize = 16;

/// A solution is one bit for each item.
#[derive(Clone)]
struct Knapsack {
    costs: [Cost; ITEMS],
    weights: [u64; ITEMS],
    least_weight: u64,
}

impl Knapsack {
    /// Costs are small, so that there are ties.
    fn random(seed: u64) -> Self {
        let draw = |most, salt| std::array::from_fn(|item| 1 + mix(mix(seed ^ salt) ^ item as u64) % most);
        let (costs, weights) = (draw(9, 0), draw(100, u64::MAX));
        Self { costs, weights, least_weight: weights.iter().sum::<u64>() / 2 }
    }

    fn is_enough(&self, items: u16) -> bool {
        sum(&self.weights, items) >= self.least_weight
    }

    fn solution(&self, items: u16) -> Solution {
        Solution { cost: sum(&self.costs, items), bytes: items.to_le_bytes().into() }
    }
}

fn sum(amounts: &[u64; ITEMS], items: u16) -> u64 {
    (0..ITEMS).filter(|item| items >> item & 1 == 1).map(|item| amounts[item]).sum()
}

impl Instance for Knapsack {
    fn cost_of(&self, solution: &[u8]) -> Option<Cost> {
        Problem::cost_of(self, solution)
    }

    fn presolver(&self, _: u64) -> Box<dyn Presolver> {
        Box::new(Presolved::Plan(Vec::new()))
    }

    fn open(&self, _plan: &[u8]) -> Result<Arc<dyn Plan>, Failure> {
        Ok(Arc::new(Parts(vec![Arc::new(self.clone())])))
    }
}

impl Problem for Knapsack {
    fn cost_of(&self, solution: &[u8]) -> Option<Cost> {
        let items = u16::from_le_bytes(solution.try_into().ok()?);
        self.is_enough(items).then(|| sum(&self.costs, items))
    }

    fn first_solution(&self) -> Solution {
        self.solution(u16::MAX)
    }

    fn cursor(self: Arc<Self>) -> Box<dyn Cursor> {
        Box::new(Position { knapsack: self, code: Code::new() })
    }
}

/// It holds nothing but the code, so nothing can leak from one task into the next (rule 4).
struct Position {
    knapsack: Arc<Knapsack>,
    code: Code,
}

impl Position {
    fn items(&self, included: bool) -> u16 {
        let decisions = self.code.iter().filter(|decision| decision.included() == included);
        decisions.fold(0, |items, decision| items | 1 << decision.variable())
    }
}

impl Cursor for Position {
    fn jump(&mut self, code: &[Decision]) {
        self.code = code.to_vec();
    }

    /// It closes only what cannot beat the held solution, and so breaks no tie (rule 3).
    fn expand(&mut self, context: &mut dyn Context) -> Result<Expansion, Failure> {
        let (taken, refused) = (self.items(true), self.items(false));
        let cheapest = self.knapsack.solution(taken);
        if cheapest.cost >= context.cutoff() || !self.knapsack.is_enough(!refused) {
            return Ok(Expansion::Closed);
        }
        if self.knapsack.is_enough(taken) {
            context.offer(cheapest);
            return Ok(Expansion::Closed);
        }
        context.raise_bound(cheapest.cost);
        let undecided = (taken | refused).trailing_ones();
        Ok(Expansion::Split(Decision::new(undecided, true)))
    }

    fn descend(&mut self, decision: Decision) {
        self.code.push(decision);
    }

    fn ascend(&mut self) {
        self.code.pop();
    }
}

#[test]
fn it_agrees_with_brute_force_on_any_number_of_threads() {
    for (seed, threads) in (0..60).zip([1, 2, 5].into_iter().cycle()) {
        let knapsack = Knapsack::random(seed);
        let feasible = (0..=u16::MAX).filter(|&items| knapsack.is_enough(items));
        let optimum = feasible.map(|items| sum(&knapsack.costs, items)).min();
        match solve(Arc::new(knapsack), &Options { threads, ..Options::default() }).unwrap() {
            Outcome::Optimal { best, .. } => assert_eq!(Some(best.cost), optimum, "seed {seed}"),
            other => panic!("seed {seed}: {other:?}"),
        }
    }
}
