//! What the threads of a root or a search share: the best plan, and where windows have tried to improve it.

use crate::Stop;
use crate::layout::Layout;
use crate::lp::{Guide, Program};
use crate::tuning::{
    DIVE_SHARES, DIVE_SIZES, DIVE_WORK_PER_VERTEX, FRUITLESS, WINDOW_GROWTH, WINDOW_SIZES, WINDOW_SLACK,
    WINDOW_WORK,
};
use crate::window::{self, Change, Method, Window};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;
use search::Cost;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

pub struct Findings {
    pub best: Arc<Layout>,
    /// The checker has passed it.
    pub bound: Cost,
    /// `None` until the LP is worth following.
    guide: Option<Arc<Guide>>,
    /// How many windows each vertex has been well within.
    visits: Vec<u32>,
    /// How often windows have covered the map since the last that gained.
    fruitless: f64,
    /// Of broad windows and of narrow ones. Each follows what can be solved within the budget.
    sizes: [f64; 2],
    /// The work of searches so far, and of dives.
    spent: [u64; 2],
    rng: Pcg64,
}

/// A window that a thread has taken on.
struct Errand {
    plan: Arc<Layout>,
    window: Window,
    method: Method,
    is_narrow: bool,
    /// Whether the map had as many vertices for it as were wanted.
    is_full: bool,
    /// What it was booked at, since other threads choose while it runs.
    guess: u64,
}

impl Findings {
    fn next_errand(&mut self, program: &Program) -> Option<Errand> {
        let (map, plan, guide) = (program.map(), self.best.clone(), self.guide.clone()?);
        let Self { visits, rng, sizes, spent, .. } = self;
        let is_dive = (spent[1] as f64) < DIVE_SHARES[usize::from(program.has_trees())] * spent[0] as f64;
        let (centre, is_narrow) =
            (window::centre(map, &plan, &guide, visits, rng), !is_dive && rng.random_bool(0.5));
        let (size, dearest) = match is_dive {
            true => (DIVE_SIZES[0] * (DIVE_SIZES[1] / DIVE_SIZES[0]).powf(rng.random()), f64::NEG_INFINITY),
            false => {
                let size = sizes[usize::from(is_narrow)] * rng.random_range(0.7..1.4);
                (size, program.typical * WINDOW_SLACK * rng.random::<f64>())
            }
        };
        let window = Window::around(map, (&plan, &guide), centre, size as usize, is_narrow, dearest);
        let count = window.vertices.len();
        window.vertices[..count.div_ceil(2)].iter().for_each(|&own| visits[own as usize] += 1);
        // Small windows take the easy gains first.
        let budget =
            WINDOW_WORK[1].min(WINDOW_WORK[0] + spent[0] as f64 * WINDOW_GROWTH / visits.len() as f64) as u64;
        let (method, guess) = match is_dive {
            true => (Method::Dive(rng.random()), DIVE_WORK_PER_VERTEX * count as u64),
            false => (Method::Search(budget), budget / 2),
        };
        spent[usize::from(is_dive)] += guess;
        Some(Errand { plan, window, method, is_narrow, is_full: count == size as usize, guess })
    }

    fn account(&mut self, errand: &Errand, work: u64) {
        let covered =
            if errand.is_full { errand.window.vertices.len() as f64 / self.visits.len() as f64 } else { 1.0 };
        let spent = &mut self.spent[usize::from(matches!(errand.method, Method::Dive(_)))];
        *spent = *spent + work - errand.guess;
        self.fruitless += covered / 2.0;
        if let Method::Search(budget) = errand.method {
            let size = &mut self.sizes[usize::from(errand.is_narrow)];
            *size = WINDOW_SIZES[0].max(
                *size
                    * if work >= budget {
                        0.9
                    } else if errand.is_full {
                        1.03
                    } else {
                        1.0
                    },
            );
        }
    }
}

pub struct Shared(Mutex<Findings>);

impl Shared {
    pub fn new(program: &Program, best: Layout, seed: u64) -> Self {
        let (visits, rng) = (vec![0; program.map().points().len()], Pcg64::seed_from_u64(seed));
        let sizes = [WINDOW_SIZES[1]; 2];
        Self(Mutex::new(Findings {
            best: best.into(),
            bound: 0,
            guide: None,
            visits,
            fruitless: 0.0,
            sizes,
            spent: [0; 2],
            rng,
        }))
    }

    pub fn lock(&self) -> MutexGuard<'_, Findings> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn offer(&self, layout: Layout) {
        let mut findings = self.lock();
        if layout.cost < findings.best.cost {
            (findings.best, findings.fruitless) = (layout.into(), 0.0);
            findings.visits.fill(0);
        }
    }

    pub fn follow(&self, guide: Guide) {
        self.lock().guide = Some(guide.into());
    }

    pub fn is_proved(&self) -> bool {
        let findings = self.lock();
        findings.bound >= findings.best.cost
    }

    /// Whether windows have covered the map a few times over in vain, or cannot begin.
    pub fn is_exhausted(&self) -> bool {
        let findings = self.lock();
        findings.fruitless >= FRUITLESS
            || findings.guide.is_none()
            || findings.visits.len() < WINDOW_SIZES[1] as usize
    }

    /// Solves one window, and returns its work. `None` if there is no guide yet.
    pub fn improve(&self, program: &Program, stop: Stop) -> Option<u64> {
        let errand = self.lock().next_errand(program)?;
        let (other, mut work) =
            window::redo(program.map(), &errand.plan, &errand.window, errand.method, stop);
        match (other, errand.method) {
            (Some(other), Method::Dive(_)) => work += self.merge(program, other, work, stop),
            (Some(other), Method::Search(_)) => _ = self.adopt(program, &errand.plan, &other),
            (None, _) => {}
        }
        self.lock().account(&errand, work);
        Some(work)
    }

    /// Makes a change to whatever plan is now the best. Returns whether that gained.
    fn adopt(&self, program: &Program, from: &Layout, to: &Layout) -> bool {
        let (change, mut findings) = (Change::between(from, to), self.lock());
        let Some(better) = change.apply(program.map(), &findings.best) else { return false };
        (findings.best, findings.fruitless) = (better.into(), 0.0);
        true
    }

    /// Takes the best of both, place by place. Returns the work.
    fn merge(&self, program: &Program, mut other: Layout, budget: u64, stop: Stop) -> u64 {
        let mut work = 0;
        // The best may change meanwhile.
        for _ in 0..3 {
            let (map, best) = (program.map(), self.lock().best.clone());
            let start = if other.cost < best.cost { &other } else { &best };
            let (merged, own) =
                window::redo(map, start, &Window::between(map, &best, &other), Method::Search(budget), stop);
            work += own;
            other = merged.unwrap_or(other);
            if other.cost >= best.cost || self.adopt(program, &best, &other) {
                break;
            }
        }
        work
    }
}
