//! What the threads of a root or a search share: the best plan, and the windows that improve it.

use crate::Stop;
use crate::errands::{Booking, Errands};
use crate::layout::Layout;
use crate::lp::{Guide, Program};
use crate::tuning::{MERGES, WINDOW_WORK};
use crate::window::{Frame, Method, Puzzle, Solved, Window};
use search::Cost;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

pub struct Findings {
    pub best: Arc<Layout>,
    /// The checker has passed it.
    pub bound: Cost,
    /// Of the windows that have ended, wherever they ran.
    pub window_work: u64,
    /// `None` until the LP is worth following.
    guide: Option<Arc<Guide>>,
    pub errands: Errands,
}

/// A window whose puzzle is being solved.
pub struct Errand {
    pub booking: Booking,
    frame: Frame,
    /// The best plan when it was cut out.
    plan: Arc<Layout>,
    /// What a dive has found, if it is the window in which that differs from the plan.
    rival: Option<Layout>,
    merges: u8,
    work: u64,
}

pub struct Shared(Mutex<Findings>);

impl Shared {
    pub fn new(program: &Program, best: Layout, seed: u64) -> Self {
        let errands = Errands::new(program, seed);
        Self(Mutex::new(Findings { best: best.into(), bound: 0, window_work: 0, guide: None, errands }))
    }

    pub fn lock(&self) -> MutexGuard<'_, Findings> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn offer(&self, layout: Layout) {
        let mut findings = self.lock();
        if layout.cost < findings.best.cost {
            findings.best = layout.into();
            findings.errands.note_gain(true);
        }
    }

    pub fn follow(&self, guide: Guide) {
        self.lock().guide = Some(guide.into());
    }

    pub fn is_proved(&self) -> bool {
        let findings = self.lock();
        findings.bound >= findings.best.cost
    }

    /// Whether windows cannot begin, or have long gained nothing.
    pub fn is_exhausted(&self) -> bool {
        let findings = self.lock();
        findings.guide.is_none() || findings.errands.is_exhausted()
    }

    /// Solves one window here, and returns its work. `None` if there is no guide yet.
    pub fn improve(&self, program: &Program, stop: Stop) -> Option<u64> {
        let (mut errand, mut puzzle) = self.begin(program, WINDOW_WORK[0])?;
        loop {
            match self.go_on(program, errand, puzzle.solve(stop)) {
                Ok(work) => return Some(work),
                Err(next) => (errand, puzzle) = *next,
            }
        }
    }

    pub fn begin(&self, program: &Program, least_work: f64) -> Option<(Errand, Puzzle)> {
        let mut findings = self.lock();
        let (plan, guide) = (findings.best.clone(), findings.guide.clone()?);
        let (window, booking) = findings.errands.next(program, &plan, &guide, least_work);
        drop(findings);
        let (frame, puzzle) = Frame::new(program.map(), &plan, &window, booking.method);
        Some((Errand { booking, frame, plan, rival: None, merges: 0, work: 0 }, puzzle))
    }

    /// Gives all of the errand's work, or else its next puzzle. A dive's plan is merged with the best, place by place, and
    /// again if the best has changed there meanwhile.
    pub fn go_on(
        &self,
        program: &Program,
        errand: Errand,
        solved: Solved,
    ) -> Result<u64, Box<(Errand, Puzzle)>> {
        let (Errand { booking, frame, plan, rival, merges, work }, map) = (errand, program.map());
        let work = work.saturating_add(solved.work).saturating_add(100 * plan.has.len() as u64);
        let found = solved.edges.and_then(|edges| frame.filled(map, &edges)).or(rival);
        let is_dive = matches!(booking.method, Method::Dive(_));
        let is_over = |own: &Layout| {
            (!is_dive || merges > 0) && (own.cost >= plan.cost || self.adopt(program, &plan, own))
        };
        match found.filter(|own| !is_over(own) && is_dive && merges < MERGES) {
            Some(rival) => {
                let plan = self.lock().best.clone();
                let (start, window) = (
                    if rival.cost < plan.cost { &rival } else { &plan },
                    Window::between(map, &plan, &rival),
                );
                let (frame, puzzle) = Frame::new(map, start, &window, Method::Search(booking.guess));
                Err(Box::new((
                    Errand { booking, frame, plan, rival: Some(rival), merges: merges + 1, work },
                    puzzle,
                )))
            }
            None => {
                let mut findings = self.lock();
                findings.errands.settle(&booking, work);
                findings.window_work = findings.window_work.saturating_add(work);
                Ok(work)
            }
        }
    }

    /// Makes the same change to whatever plan is now the best. Returns whether that gained.
    fn adopt(&self, program: &Program, from: &Layout, to: &Layout) -> bool {
        let mut findings = self.lock();
        let is_laid =
            |edge: usize| if from.has[edge] == to.has[edge] { findings.best.has[edge] } else { to.has[edge] };
        let changed = Layout::new(program.map(), (0..to.has.len()).map(is_laid).collect());
        let Some(better) = changed.filter(|own| own.cost < findings.best.cost) else { return false };
        findings.best = better.into();
        findings.errands.note_gain(false);
        true
    }
}
