//! What a long search tells those who wait for it. It takes a small share of the work, and finishes nothing.
//!
//! A depth-first search leaves its largest subtrees for last, so its lower bound stands still and its ledger says little of
//! what is left. Iterative [`deepening`] raises the bounds of the open subtrees, and a [`survey`] samples their sizes. Both need only the
//! ledgers, so they serve one machine and a fleet alike.

mod deepening;
mod forecast;
mod share;
mod survey;

pub use forecast::Forecast;
pub use share::Share;

use crate::estimate::held::Held;
use crate::{Context, Cost, Cursor, Ledger, Solution, Trie};
use deepening::Deepening;
use std::sync::Arc;
use std::time::Duration;
use survey::Survey;

/// The most that each of the two may take of the workers' time. A bound rises with the logarithm of the work, and
/// a forecast's error falls with its root, so more would buy little.
pub const SHARE: f64 = 0.01;

/// Time for each of the two.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Allowance {
    pub survey: Duration,
    pub deepening: Duration,
}

/// It works in turns: [`begin`](Self::begin), some [`step`](Self::step)s, and then [`end`](Self::end).
/// A turn that is never ended loses nothing. Times are from any fixed moment.
pub struct Outlook {
    ledgers: Vec<Ledger>,
    survey: Survey,
    deepening: Deepening,
    /// What each may still do in this turn.
    credit: Allowance,
    spent: Allowance,
    /// What has been running, and since when.
    running: Option<(Duty, Duration)>,
    findings: Findings,
}

#[derive(Clone, Copy)]
enum Duty {
    Survey,
    Deepening,
}

/// Each solution and trie is for the part with that index.
#[derive(Default)]
pub struct Findings {
    pub solutions: Vec<(u32, Arc<Solution>)>,
    /// They hold only bounds, which are true whatever solution their reader has.
    pub bounds: Vec<(u32, Trie)>,
    pub forecast: Option<Forecast>,
}

impl Outlook {
    pub fn new(seed: u64) -> Self {
        let (ledgers, credit, spent, running, findings) = Default::default();
        Self {
            ledgers,
            survey: Survey::new(seed),
            deepening: Deepening::new(seed),
            credit,
            spent,
            running,
            findings,
        }
    }

    /// The `ledgers` are always of the same plan, and `earned` is all that it has been allowed so far. A cursor's first
    /// node may take very long, so neither duty begins before it can pay for a `cold_start`.
    pub fn begin(&mut self, ledgers: Vec<Ledger>, earned: Allowance, cold_start: Duration, now: Duration) {
        let credit = |earned: Duration, spent| {
            if earned > cold_start { earned.saturating_sub(spent) } else { Duration::ZERO }
        };
        self.credit = Allowance {
            survey: credit(earned.survey, self.spent.survey),
            deepening: credit(earned.deepening, self.spent.deepening),
        };
        (self.ledgers, self.running) = (ledgers, None);
        if !earned.survey.is_zero() {
            self.survey.follow(&self.ledgers, now);
        }
        self.deepening.follow(&self.ledgers);
    }

    /// Expands one node, unless nothing more is due. Returns whether it did.
    pub fn step(&mut self, now: Duration, stop: &dyn Fn() -> bool) -> bool {
        self.charge(now);
        let Self { ledgers, survey, deepening, credit, findings, .. } = self;
        let mut scene = Scene { ledgers, findings, stop };
        while self.running.is_none() && credit.survey + credit.deepening > Duration::ZERO {
            let (duty, credit, has_worked) = match credit.survey >= credit.deepening {
                true => (Duty::Survey, &mut credit.survey, survey.step(&mut scene)),
                false => (Duty::Deepening, &mut credit.deepening, deepening.step(&mut scene)),
            };
            if has_worked { self.running = Some((duty, now)) } else { *credit = Duration::ZERO }
        }
        self.running.is_some()
    }

    pub fn end(&mut self, now: Duration) -> Findings {
        self.charge(now);
        let forecast = self.survey.forecast(&std::mem::take(&mut self.ledgers));
        Findings { forecast, ..std::mem::take(&mut self.findings) }
    }

    fn charge(&mut self, now: Duration) {
        let Some((duty, since)) = self.running.take() else { return };
        let (credit, spent) = match duty {
            Duty::Survey => (&mut self.credit.survey, &mut self.spent.survey),
            Duty::Deepening => (&mut self.credit.deepening, &mut self.spent.deepening),
        };
        let time = now.saturating_sub(since);
        (*credit, *spent) = (credit.saturating_sub(time), *spent + time);
    }
}

/// What a step works with.
struct Scene<'a> {
    ledgers: &'a mut [Ledger],
    findings: &'a mut Findings,
    stop: &'a dyn Fn() -> bool,
}

impl Scene<'_> {
    /// Runs `work` on a part with a cutoff of at most `most`, and keeps any better solution that it finds.
    fn within<T>(&mut self, part: usize, most: Cost, work: impl FnOnce(&mut Held) -> T) -> T {
        let ledger = &mut self.ledgers[part];
        let problem = ledger.problem().clone();
        let cost_of = |solution: &[u8]| problem.cost_of(solution);
        let mut held = Held::new(&cost_of, Some(most.min(ledger.cutoff())))
            .holding(ledger.best().clone())
            .until(self.stop);
        let outcome = work(&mut held);
        self.findings
            .solutions
            .extend(held.best().filter(|best| ledger.offer(best)).map(|best| (part as u32, best)));
        outcome
    }
}

/// The side cursor that was used last, with its part and its method.
#[derive(Default)]
struct Kept(Option<((usize, u64), Box<dyn Cursor>)>);

impl Kept {
    /// For a new search of the part.
    fn renew(&mut self, part: usize, ledger: &Ledger) -> &mut dyn Cursor {
        let wanted = (part, ledger.problem().method());
        self.0.take_if(|(kept, _)| *kept != wanted);
        &mut *self.0.get_or_insert_with(|| (wanted, ledger.problem().clone().side_cursor())).1
    }

    fn get(&mut self) -> Option<&mut dyn Cursor> {
        self.0.as_mut().map(|(_, cursor)| &mut **cursor as _)
    }
}
