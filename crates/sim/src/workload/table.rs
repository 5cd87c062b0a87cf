//! A problem built to be awkward for the protocol: every assignment of a few variables has a seeded cost.
//!
//! It does everything that the solver's contract allows, however strong the real solver grows. Optima tie,
//! two runs of a node branch differently, two presolves disagree, and a reduction closes nodes that hold an
//! optimum, because the first optimum lies elsewhere (rule 3).

use search::flaws::{Flaw, is_planted};
use search::mix;
use search::{
    Context, Cost, Cursor, Decision, Expansion, Failure, Instance, Plan, Presolved, Presolver, Problem,
    Solution,
};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// A solution is one byte for each table: the assignment.
pub(crate) struct Tables(Vec<Vec<Cost>>);

impl Tables {
    pub fn new(seed: u64, parts: usize, variables: u32) -> Self {
        let spread = 2 + mix(seed) % (1 << (variables - 1));
        let table = |part| (0..1 << variables).map(|row| 1 + mix(mix(seed ^ part) ^ row) % spread).collect();
        Self((0..parts as u64).map(table).collect())
    }

    pub fn optimum(&self) -> Cost {
        self.0.iter().filter_map(|costs| costs.iter().min()).sum()
    }
}

impl Instance for Tables {
    fn cost_of(&self, solution: &[u8]) -> Option<Cost> {
        let costs = self.0.iter().zip(solution).map(|(costs, &row)| costs.get(usize::from(row)));
        costs.sum::<Option<Cost>>().filter(|_| solution.len() == self.0.len())
    }

    /// The plan says which variables are negated, so one code means different things in different plans.
    fn presolver(&self, seed: u64) -> Box<dyn Presolver> {
        Box::new(Presolved::Plan(vec![mix(seed) as u8 % 4]))
    }

    fn open(&self, plan: &[u8]) -> Result<Arc<dyn Plan>, Failure> {
        let &[negated @ 0..4] = plan else { return Err(Failure("not a plan".into())) };
        let part = |costs: &Vec<Cost>| {
            let costs = (0..costs.len()).map(|row| costs[row ^ usize::from(negated)]).collect();
            Arc::new(Table(costs, AtomicU64::new(0))) as Arc<dyn Problem>
        };
        Ok(Arc::new(Negated { negated, parts: self.0.iter().map(part).collect() }))
    }
}

struct Negated {
    negated: u8,
    parts: Vec<Arc<dyn Problem>>,
}

impl Plan for Negated {
    fn parts(&self) -> &[Arc<dyn Problem>] {
        &self.parts
    }

    fn fixed_cost(&self) -> Cost {
        0
    }

    fn assemble(&self, parts: &[&[u8]]) -> Vec<u8> {
        parts.concat().iter().map(|row| row ^ self.negated).collect()
    }

    fn project(&self, whole: &[u8]) -> Vec<Option<Solution>> {
        let nearest = |(part, row): (&Arc<dyn Problem>, &u8)| {
            let bytes = vec![row ^ self.negated];
            Some(Solution { cost: part.cost_of(&bytes)?, bytes })
        };
        self.parts.iter().zip(whole).map(nearest).collect()
    }
}

/// The costs, and how many cursors there have been.
struct Table(Vec<Cost>, AtomicU64);

impl Table {
    fn solution(&self, row: usize) -> Solution {
        Solution { cost: self.0[row], bytes: vec![row as u8] }
    }

    /// The cheapest row that agrees with the code. Ties go to the lowest row, if `order` is 0.
    fn first_best(&self, code: &[Decision], order: usize) -> Option<usize> {
        let agrees = |row: &usize| {
            code.iter().all(|step| (row.unbounded_shr(step.variable()) & 1 == 1) == step.included())
        };
        (0..self.0.len()).filter(agrees).min_by_key(|&row| (self.0[row], row ^ order))
    }
}

impl Problem for Table {
    fn cost_of(&self, solution: &[u8]) -> Option<Cost> {
        let &[row] = solution else { return None };
        self.0.get(usize::from(row)).copied()
    }

    fn first_solution(&self) -> Solution {
        self.solution((0..self.0.len()).max_by_key(|&row| self.0[row]).unwrap_or(0))
    }

    fn cursor(self: Arc<Self>) -> Box<dyn Cursor> {
        let mood = self.1.fetch_add(1, Relaxed);
        Box::new(Position { table: self, code: Vec::new(), mood, task_mood: 0 })
    }
}

struct Position {
    table: Arc<Table>,
    code: Vec<Decision>,
    /// A digest of everything that this cursor has seen, so that no two behave alike.
    mood: u64,
    /// The mood at the last jump.
    task_mood: u64,
}

impl Cursor for Position {
    fn jump(&mut self, code: &[Decision]) {
        self.code = code.to_vec();
        self.mood = mix(self.mood ^ code.len() as u64);
        self.task_mood = self.mood;
    }

    fn expand(&mut self, context: &mut dyn Context) -> Result<Expansion, Failure> {
        let table = &*self.table;
        self.mood = mix(self.mood ^ context.cutoff());
        if context.interrupted() {
            return Ok(Expansion::Interrupted);
        }
        let Some(best) = table.first_best(&self.code, 0) else { return Ok(Expansion::Closed) };
        let undecided = |variable: &u32| self.code.iter().all(|step| step.variable() != *variable);
        let free: Vec<u32> = (0..table.0.len().ilog2()).filter(undecided).collect();
        if free.is_empty() {
            context.offer(table.solution(best));
            return Ok(Expansion::Closed);
        }
        let bound = table.0[best].saturating_sub(2 * free.len() as Cost);
        let order = if is_planted(Flaw::PrivateTieBreaks) { self.task_mood as usize } else { 0 };
        let first = table.first_best(&[], order);
        let dominated = self.mood.is_multiple_of(8) && table.first_best(&self.code, order) != first;
        if bound >= context.cutoff() || dominated {
            return Ok(Expansion::Closed);
        }
        context.raise_bound(bound);
        let variable = free[(self.mood >> 8) as usize % free.len().min(2)];
        Ok(Expansion::Split(Decision::new(variable, self.mood >> 40 & 1 == 1)))
    }

    fn descend(&mut self, decision: Decision) {
        self.code.push(decision);
    }

    fn ascend(&mut self) {
        self.code.pop();
    }
}
