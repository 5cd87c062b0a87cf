//! What a long search tells those who wait for it. It takes a small share of the work, and finishes nothing.
//!
//! A depth-first search leaves its largest subtrees for last, so its lower bound stands still and its ledger says little of
//! what is left. Iterative [`deepening`] raises the bounds of the open subtrees, and a [`survey`] samples their sizes. Both need only the
//! ledgers, so they serve one machine and a fleet alike.

mod caution;
mod deepening;
mod forecast;
mod scene;
mod share;
mod survey;

pub use forecast::Forecast;
pub use scene::Findings;
pub use share::Share;

use crate::Ledger;
use deepening::Deepening;
use scene::Scene;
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
