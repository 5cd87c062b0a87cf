//! Chooses the next window: where it goes, how large it is, and how it is solved.

use crate::layout::Layout;
use crate::lp::{Guide, Program};
use crate::tuning::{
    DIVE_SHARES, DIVE_SIZES, DIVE_WORK_PER_VERTEX, FRUITLESS, WINDOW_GROWTH, WINDOW_SIZES, WINDOW_SLACK,
    WINDOW_WORK,
};
use crate::window::{self, Method, Window};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;

pub struct Errands {
    /// How many windows each vertex has been well within.
    visits: Vec<u32>,
    /// How often windows have covered the map since the last that gained.
    pub fruitless: f64,
    /// Of broad windows and of narrow ones. Each follows what can be solved within the budget.
    sizes: [f64; 2],
    /// The work of searches so far, and of dives.
    spent: [u64; 2],
    rng: Pcg64,
}

/// Of a window that is under way.
pub struct Booking {
    pub method: Method,
    is_narrow: bool,
    /// Its share of the map, unless the map had fewer vertices for it than were wanted.
    share: Option<f64>,
    /// Of its work, since others are chosen while it runs.
    pub guess: u64,
}

impl Errands {
    pub fn new(program: &Program, seed: u64) -> Self {
        let (visits, rng) = (vec![0; program.map().points().len()], Pcg64::seed_from_u64(seed));
        Self { visits, fruitless: 0.0, sizes: [WINDOW_SIZES[1]; 2], spent: [0; 2], rng }
    }

    /// Whether windows have covered the map a few times over in vain, or it is too small for any.
    pub fn is_exhausted(&self) -> bool {
        self.fruitless >= FRUITLESS || self.visits.len() < WINDOW_SIZES[1] as usize
    }

    /// The plan is better in one place, or is another altogether.
    pub fn note_gain(&mut self, is_another: bool) {
        self.fruitless = 0.0;
        if is_another {
            self.visits.fill(0);
        }
    }

    /// A search may take `least_work` or more.
    pub fn next(
        &mut self,
        program: &Program,
        plan: &Layout,
        guide: &Guide,
        least_work: f64,
    ) -> (Window, Booking) {
        let (Self { visits, rng, sizes, spent, .. }, map) = (self, program.map());
        let is_dive = (spent[1] as f64) < DIVE_SHARES[usize::from(program.has_trees())] * spent[0] as f64;
        let (centre, is_narrow) =
            (window::centre(map, plan, guide, visits, rng), !is_dive && rng.random_bool(0.5));
        let (size, dearest) = match is_dive {
            true => (DIVE_SIZES[0] * (DIVE_SIZES[1] / DIVE_SIZES[0]).powf(rng.random()), f64::NEG_INFINITY),
            false => {
                let size = sizes[usize::from(is_narrow)] * rng.random_range(0.7..1.4);
                (size, program.typical * WINDOW_SLACK * rng.random::<f64>())
            }
        };
        let window = Window::around(map, (plan, guide), centre, size as usize, is_narrow, dearest);
        let (count, all) = (window.vertices.len(), visits.len() as f64);
        window.vertices[..count.div_ceil(2)].iter().for_each(|&own| visits[own as usize] += 1);
        // Small windows take the easy gains first.
        let budget = WINDOW_WORK[1].min(least_work + spent[0] as f64 * WINDOW_GROWTH / all) as u64;
        let (method, guess) = match is_dive {
            true => (Method::Dive(rng.random()), DIVE_WORK_PER_VERTEX * count as u64),
            false => (Method::Search(budget), budget / 2),
        };
        spent[usize::from(is_dive)] += guess;
        (
            window,
            Booking {
                method,
                is_narrow,
                share: (count == size as usize).then_some(count as f64 / all),
                guess,
            },
        )
    }

    pub fn settle(&mut self, booking: &Booking, work: u64) {
        let spent = &mut self.spent[usize::from(matches!(booking.method, Method::Dive(_)))];
        *spent = (*spent - booking.guess).saturating_add(work);
        self.fruitless += booking.share.unwrap_or(1.0) / 2.0;
        let size = &mut self.sizes[usize::from(booking.is_narrow)];
        match booking.method {
            Method::Search(budget) if work >= budget => *size = WINDOW_SIZES[0].max(0.9 * *size),
            Method::Search(_) if booking.share.is_some() => *size *= 1.03,
            _ => {}
        }
    }
}
