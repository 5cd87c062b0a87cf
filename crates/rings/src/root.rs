//! The root: rounds of cuts raise the bound, while windows improve the plan where it differs from the LP.

use crate::layout::Layout;
use crate::lp::{Lp, Program};
use crate::tuning::{ROOT_STALL, ROOT_STEPS, WINDOW_SIZES};
use crate::{Stop, heuristic, window};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;
use search::Cost;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

/// What the threads share.
pub struct Findings {
    pub best: Arc<Layout>,
    /// The checker has passed it.
    pub bound: Cost,
    /// `None` until the LP is worth following.
    guide: Option<Arc<[f64]>>,
    /// How many windows each vertex has been well within.
    visits: Vec<u32>,
    /// Vertices in the windows since the last that gained.
    fruitless: usize,
    rng: Pcg64,
}

pub struct Shared(Mutex<Findings>);

impl Shared {
    pub fn new(program: &Program, best: Layout, seed: u64) -> Self {
        let (visits, rng) = (vec![0; program.map.points().len()], Pcg64::seed_from_u64(seed));
        Self(Mutex::new(Findings { best: best.into(), bound: 0, guide: None, visits, fruitless: 0, rng }))
    }

    pub fn lock(&self) -> MutexGuard<'_, Findings> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn offer(&self, layout: Layout) {
        let mut findings = self.lock();
        if layout.cost < findings.best.cost {
            (findings.best, findings.fruitless) = (layout.into(), 0);
            findings.visits.fill(0);
        }
    }

    pub fn follow(&self, guide: Vec<f64>) {
        self.lock().guide = Some(guide.into());
    }

    pub fn is_proved(&self) -> bool {
        let findings = self.lock();
        findings.bound >= findings.best.cost
    }

    /// Whether windows have covered the map twice over in vain.
    pub fn is_exhausted(&self) -> bool {
        let findings = self.lock();
        findings.fruitless >= 2 * findings.visits.len() || findings.visits.len() < WINDOW_SIZES[0]
    }

    /// Solves one window, and returns its work. `None` if there is no guide yet.
    pub fn improve(&self, program: &Program, stop: Stop) -> Option<u64> {
        let (map, mut findings) = (&*program.map, self.lock());
        let (best, guide, mut rng) =
            (findings.best.clone(), findings.guide.clone()?, Pcg64::from_rng(&mut findings.rng));
        let window =
            window::around(map, window::centre(map, &best, &guide, &findings.visits, &mut rng), &mut rng);
        window[..window.len().div_ceil(2)].iter().for_each(|&vertex| findings.visits[vertex as usize] += 1);
        drop(findings);
        let (change, work) = window::improve(map, &best, &window, rng.random(), stop);
        let mut findings = self.lock();
        findings.fruitless += window.len().max(WINDOW_SIZES[0]);
        if let Some(better) = change.and_then(|change| change.apply(map, &findings.best)) {
            (findings.best, findings.fruitless) = (better.into(), 0);
        }
        Some(work)
    }
}

pub struct Root {
    pub lp: Lp,
    pub rounds: u32,
    /// The LP with the best checked bound, which is the one to save.
    pub peak: (Cost, Lp),
    /// That bound after each round of this run.
    history: Vec<Cost>,
}

impl Root {
    pub fn new(program: &Program, lp: Lp, rounds: u32) -> Self {
        Self { peak: (checked(program, &lp), lp.clone()), lp, rounds, history: Vec::new() }
    }

    /// Returns its work.
    pub fn round(&mut self, program: &Program, shared: &Shared, stop: Stop) -> u64 {
        let ([first, more, most], best) = (ROOT_STEPS, shared.lock().best.cost);
        let added = self.lp.renew_rows(program, search::mix(self.rounds.into()), stop);
        self.lp.step(program, most.min(first + more * self.rounds), best as f64, stop);
        if stop() {
            return 0;
        }
        self.rounds += 1;
        if (20..130).contains(&self.rounds) {
            self.lp.balance *= 0.98;
        }
        if self.lp.bound > self.peak.0 as f64 - 1.0 {
            let bound = checked(program, &self.lp);
            if bound >= self.peak.0 {
                self.peak = (bound, self.lp.clone());
                shared.lock().bound = bound;
            }
        }
        self.history.push(self.peak.0);
        if self.rounds.is_multiple_of(5) {
            let guide = self.lp.guide(program);
            heuristic::guided(&program.map, &guide, stop).into_iter().for_each(|layout| shared.offer(layout));
            shared.follow(guide);
            let (rows, entries) =
                (self.lp.rows.len(), self.lp.rows.iter().map(|row| row.passed.terms().len()).sum::<usize>());
            tracing::debug!(self.rounds, rows, added, entries, self.lp.cost, self.lp.bound, best, "root");
        }
        std::mem::take(&mut self.lp.work)
    }

    pub fn has_stalled(&self, best: Cost) -> bool {
        let earlier = self.history.get(2 * self.history.len() / 3).filter(|_| self.history.len() >= 30);
        let gap = best.saturating_sub(self.peak.0) as f64;
        earlier.is_some_and(|&earlier| (self.peak.0 - earlier) as f64 <= ROOT_STALL * gap)
    }
}

/// What the checker makes of the root's duals.
pub fn checked(program: &Program, lp: &Lp) -> Cost {
    let (shift, prices) = lp.prices();
    proof::rings::bound(&program.map, &[], shift, &prices).unwrap_or(0)
}
