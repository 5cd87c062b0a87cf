//! A small map's own branch and cut, depth first, until its work is spent. Nothing is checked, since it proves nothing.

use crate::Stop;
use crate::layout::Layout;
use crate::lp::{Lp, Program, Saved};
use crate::node::{Bounder, Judge, Verdict};
use crate::tuning::{ROOT_BALANCE, WINDOW_GAIN, WINDOW_STEPS, WINDOW_TRIALS};
use proof::rings::Trenches;
use search::{Cost, Decision};

/// The best plan that it finds, if that beats the one that it starts from. With the work that it took.
pub fn solve(map: Trenches, start: &[bool], budget: u64, stop: Stop) -> (Option<Layout>, u64) {
    let program = &Program::new(map.into());
    let given = Layout::new(&program.whole, start.to_vec()).and_then(|own| program.condensed(&own));
    debug_assert!(given.is_some(), "a window asks more than the map does");
    let Some(best) = given else { return (None, 0) };
    let (before, mut lp) = (best.cost, Lp::new(program));
    lp.work = 2_000 * program.map().edges().len() as u64;
    if program.has_trees() {
        for round in (0..WINDOW_STEPS.0).take_while(|_| !stop()) {
            lp.renew_rows(program, false, round, stop);
            lp.step(program, WINDOW_STEPS.1, ROOT_BALANCE[0], stop);
        }
    }
    let (work, bounder) = (lp.work, Bounder::new(program, &Saved { lp, basis: None }, false, WINDOW_TRIALS));
    let mut search = Search { bounder, best, code: Vec::new(), work, budget };
    search.visit(program, stop);
    ((search.best.cost < before).then(|| program.expanded(&search.best)), search.work)
}

struct Search {
    bounder: Bounder,
    best: Layout,
    code: Vec<Decision>,
    work: u64,
    budget: u64,
}

impl Judge for Layout {
    /// A smaller gain is not worth the search.
    fn cutoff(&self) -> Cost {
        self.cost - self.cost / WINDOW_GAIN
    }

    fn offer(&mut self, layout: Layout) {
        if layout.cost < self.cost {
            *self = layout;
        }
    }

    fn closes(&mut self, _: &Lp) -> bool {
        true
    }
}

impl Search {
    fn visit(&mut self, program: &Program, stop: Stop) {
        self.bounder.exact.lp.most_work = self.budget.saturating_sub(self.work);
        let verdict = self.bounder.bound(program, &self.code, &mut self.best, stop);
        self.work += std::mem::take(&mut self.bounder.exact.lp.work);
        let Verdict::Split(decision) = verdict else { return };
        let saved = self.bounder.save();
        for (is_second, decision) in [(false, decision), (true, decision.complement())] {
            if self.work < self.budget && saved.lp.bound <= program.target(self.best.cutoff()) {
                is_second.then(|| self.bounder.restore(&saved));
                self.code.push(decision);
                self.visit(program, stop);
                self.code.pop();
            }
        }
    }
}
