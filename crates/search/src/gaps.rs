//! What a proof still lacks, as an instance that any engine can search, a fleet's included.
//!
//! It has the plan of the original, and the same codes. Its cursors pass through what is covered at no cost.

use crate::{
    Archive, Code, Context, Cost, Cursor, Decision, Expansion, Failure, Fragment, Instance, Ledger, Place,
    Plan, Presolved, Presolver, Problem, Receipt, Solution, Trie, Unrounded,
};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use std::sync::Arc;

#[derive(Serialize, Deserialize)]
pub struct Gaps {
    plan: ByteBuf,
    /// What is covered of each part, with the solution that it rests on (rule 2).
    parts: Vec<(Arc<Solution>, ByteBuf)>,
}

impl Gaps {
    /// The ledgers' solutions must be as good as those of the fragments' authors.
    pub fn of(plan: &[u8], archive: &Archive, ledgers: &[Ledger]) -> Self {
        let part = |(part, ledger): (usize, &Ledger)| {
            (ledger.best().clone(), archive.covered(part).to_bytes().into())
        };
        Self { plan: plan.to_vec().into(), parts: ledgers.iter().enumerate().map(part).collect() }
    }

    /// Searching it gives the fragments that the archive lacks.
    pub fn in_place_of(self, original: Arc<dyn Instance>) -> Arc<dyn Instance> {
        Arc::new(GapsInstance { original, opened: None, gaps: self })
    }

    /// The same for a caller that has opened the plan, whose bytes then do not matter.
    pub fn in_open_plan(self, original: Arc<dyn Instance>, plan: Arc<dyn Plan>) -> Arc<dyn Instance> {
        Arc::new(GapsInstance { original, opened: Some(plan), gaps: self })
    }
}

struct GapsInstance {
    original: Arc<dyn Instance>,
    opened: Option<Arc<dyn Plan>>,
    gaps: Gaps,
}

impl Instance for GapsInstance {
    fn cost_of(&self, solution: &[u8]) -> Option<Cost> {
        self.original.cost_of(solution)
    }

    fn unrounded_cost_of(&self, solution: &[u8]) -> Option<Unrounded> {
        self.original.unrounded_cost_of(solution)
    }

    fn presolver(&self, _: u64) -> Box<dyn Presolver> {
        Box::new(Presolved::Plan(self.gaps.plan.to_vec()))
    }

    fn open(&self, plan: &[u8]) -> Result<Arc<dyn Plan>, Failure> {
        let original = self.opened.clone().map_or_else(|| self.original.open(plan), Ok)?;
        if plan != &self.gaps.plan[..] || original.parts().len() != self.gaps.parts.len() {
            return Err(Failure("the gaps are those of another plan".into()));
        }
        let part = |(problem, (best, covered)): (&Arc<dyn Problem>, &(Arc<Solution>, ByteBuf))| {
            // The ledger takes nothing on trust, and what it refuses is one more gap.
            let mut ledger = Ledger::new(problem.clone());
            ledger.offer(best);
            _ = ledger.merge(&Trie::from_bytes(covered).unwrap_or_default(), best.cost);
            Arc::new(GapsPart(ledger)) as Arc<dyn Problem>
        };
        let parts = original.parts().iter().zip(&self.gaps.parts).map(part).collect();
        Ok(Arc::new(GapsPlan { original, parts }))
    }
}

struct GapsPlan {
    original: Arc<dyn Plan>,
    parts: Vec<Arc<dyn Problem>>,
}

impl Plan for GapsPlan {
    fn parts(&self) -> &[Arc<dyn Problem>] {
        &self.parts
    }

    fn fixed_cost(&self) -> Cost {
        self.original.fixed_cost()
    }

    fn assemble(&self, parts: &[&[u8]]) -> Vec<u8> {
        self.original.assemble(parts)
    }

    fn is_relaxed(&self) -> bool {
        self.original.is_relaxed()
    }

    fn confirm(&self, roots: &[Receipt], solution: &Solution) -> Result<(), Failure> {
        self.original.confirm(roots, solution)
    }

    fn is_certifying(&self) -> bool {
        self.original.is_certifying()
    }

    fn preamble(&self, optima: &[Cost], solution: &[u8]) -> Result<Vec<u8>, Failure> {
        self.original.preamble(optima, solution)
    }
}

/// Its ledger holds what is covered.
struct GapsPart(Ledger);

impl Problem for GapsPart {
    fn cost_of(&self, solution: &[u8]) -> Option<Cost> {
        self.0.problem().cost_of(solution)
    }

    fn first_solution(&self) -> Solution {
        Solution::clone(self.0.best())
    }

    fn root(&self) -> Option<Place> {
        self.0.problem().root()
    }

    fn cursor(self: Arc<Self>) -> Box<dyn Cursor> {
        let original = self.0.problem().clone().cursor();
        Box::new(GapsCursor { part: self, original, code: Code::new(), gap_depth: None, left_behind: None })
    }
}

struct GapsCursor {
    part: Arc<GapsPart>,
    original: Box<dyn Cursor>,
    code: Code,
    /// Where the original cursor has jumped to, for as long as this one is at or below that.
    gap_depth: Option<usize>,
    /// The last fragment of the last gap, which the jump to the next would drop.
    left_behind: Option<Fragment>,
}

impl GapsCursor {
    fn covered(&self) -> &Trie {
        self.code.iter().fold(self.part.0.trie(), |node, decision| match node.split() {
            Some(split) if split.variable == decision.variable() => {
                &split.children[usize::from(decision.included())]
            }
            _ => Trie::blank(),
        })
    }
}

impl Cursor for GapsCursor {
    fn jump(&mut self, code: &[Decision]) {
        (self.code, self.gap_depth, self.left_behind) = (code.to_vec(), None, None);
    }

    fn expand(&mut self, context: &mut dyn Context) -> Result<Expansion, Failure> {
        if self.gap_depth.is_none() {
            let covered = self.covered();
            if covered.is_finished() {
                return Ok(Expansion::Closed);
            } else if let Some(split) = covered.split() {
                return Ok(Expansion::Split(Decision::new(split.variable, true)));
            }
            self.gap_depth = Some(self.code.len());
            self.original.jump(&self.code);
        }
        self.original.expand(context)
    }

    fn last_work(&self) -> u64 {
        if self.gap_depth.is_some() { self.original.last_work() } else { 1 }
    }

    fn work_unit(&self) -> u8 {
        self.original.work_unit()
    }

    fn descend(&mut self, decision: Decision) {
        self.code.push(decision);
        if self.gap_depth.is_some() {
            self.original.descend(decision);
        }
    }

    fn ascend(&mut self) {
        if self.gap_depth.take_if(|depth| *depth == self.code.len()).is_some() {
            self.left_behind = self.original.take_fragment(true);
        } else if self.gap_depth.is_some() {
            self.original.ascend();
        }
        self.code.pop();
    }

    fn receipt(&self) -> Option<(Place, Receipt)> {
        if self.gap_depth.is_some() {
            self.original.receipt()
        } else {
            Some((self.part.root()?, self.covered().receipt()))
        }
    }

    fn take_fragment(&mut self, however_small: bool) -> Option<Fragment> {
        self.left_behind
            .take()
            .or_else(|| self.gap_depth.and_then(|_| self.original.take_fragment(however_small)))
    }
}
