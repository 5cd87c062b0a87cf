//! What is known of each area, and how much time and how many threads its next try gets.

use crate::rehearsal::Terms;
use crate::tuning::{
    EASY_SITES, FIRST_GAP_PPM, GAIN_OF_THREADS, LEAST_TIME, MOST_WINDOW_PATIENCE, REHEARSAL_PER_SLICE,
    SLICE_GROWTH, THREADS_PER_DUE, TIME_PER_SITE,
};
use crate::watershed::Area;
use proof::AreaReceipt;
use search::Cost;
use search::tasks::Name;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Knowledge {
    /// By the name of the area's subproblem, so an area that has not changed is not solved again.
    pub shown: BTreeMap<Name, Shown>,
    /// The *hard* areas, which their last try left open, and by how many millionths. That outlasts their prices.
    pub gaps: BTreeMap<Area, u32>,
}

impl Knowledge {
    /// Without certificates and checkpoints, which are large.
    pub fn without_work(&self) -> Self {
        let bare = |own: &Shown| Shown {
            bound: own.bound,
            cost: own.cost,
            receipt: own.receipt.clone(),
            ..Shown::default()
        };
        Self {
            shown: self.shown.iter().map(|(name, own)| (*name, bare(own))).collect(),
            gaps: self.gaps.clone(),
        }
    }
}

/// Of one area at its prices.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Shown {
    pub bound: Cost,
    /// Of the best plan that a try has found.
    pub cost: Cost,
    pub receipt: Option<AreaReceipt>,
    #[serde(skip)]
    pub certificate: Vec<u8>,
    #[serde(skip)]
    pub checkpoint: Option<local::Checkpoint>,
}

/// A bookmark has it, so that whoever goes on from there posts the same tasks.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Pace {
    /// Of areas, that have ended.
    pub rounds: u32,
    /// How long the next should take.
    pub slice: Duration,
    pub threads: usize,
    /// Of an area with several exchanges.
    pub most_sites: usize,
    haste: u32,
}

pub struct Allowance {
    pub threads: usize,
    pub time: Duration,
    /// It goes into overtime while its gap is wider.
    pub gap_ppm: u32,
}

/// One thread's time to bring an area near its optimum.
pub fn guess(sites: usize) -> Duration {
    let easy = sites.min(EASY_SITES);
    TIME_PER_SITE[0] * easy as u32 + TIME_PER_SITE[1] * (sites - easy) as u32
}

impl Pace {
    pub fn new(sites: &[usize], threads: usize, most_sites: usize, haste: u32) -> Self {
        let guesses = || sites.iter().copied().map(guess);
        let longest = guesses().max().unwrap_or_default() / threads.min(GAIN_OF_THREADS) as u32;
        let slice = longest.max(guesses().sum::<Duration>() / threads as u32);
        Self { rounds: 0, slice: slice.max(LEAST_TIME), threads, most_sites, haste }
    }

    /// A try that ends before the solver has saved its state is lost, so no slice is shorter than the last round.
    pub fn end_round(&mut self, took: Duration, is_any_open: bool) {
        if is_any_open {
            let growth = if self.rounds > 0 { SLICE_GROWTH } else { 1.0 };
            self.slice = self.slice.mul_f64(growth).max(took);
        }
        self.rounds += 1;
    }

    /// For the rehearsals before the next round.
    pub fn terms(&self, tolerance: Cost) -> Terms {
        let time = LEAST_TIME.max(self.slice.mul_f64(REHEARSAL_PER_SLICE[usize::from(self.rounds > 0)]));
        let patience = MOST_WINDOW_PATIENCE.min(1 + 2 * self.rounds);
        Terms { until: Instant::now() + time, tolerance, patience, most_sites: self.most_sites }
    }

    /// For areas with so many sites, and these gaps if they are hard. The hard ones share what the others leave of the slice.
    pub fn share(&self, areas: &[(usize, Option<u32>)]) -> Vec<Allowance> {
        let guess = |sites: usize| guess(sites).as_secs_f64();
        let weight = |sites: usize, gap: u32| guess(sites) * f64::from(gap).sqrt();
        let easy: f64 = areas.iter().filter(|area| area.1.is_none()).map(|area| guess(area.0)).sum();
        let weights: f64 = areas.iter().filter_map(|&(sites, gap)| Some(weight(sites, gap?))).sum();
        let slice = self.slice.as_secs_f64();
        let rest = slice * self.threads as f64 - easy;
        let allowance = |&(sites, gap): &(usize, Option<u32>)| {
            let due = gap.map_or(0.0, |gap| rest * weight(sites, gap) / weights).max(guess(sites));
            // A solver gains far less than in proportion to its threads.
            let filled = due / slice;
            let wanted = if gap.is_some() { filled } else { (THREADS_PER_DUE * filled * filled).ceil() };
            let threads = (wanted.round() as usize).clamp(1, self.threads);
            let time = Duration::from_secs_f64((due / threads.min(GAIN_OF_THREADS) as f64).min(slice));
            Allowance {
                threads,
                time: time.max(LEAST_TIME) / self.haste,
                gap_ppm: gap.map_or(FIRST_GAP_PPM, |gap| gap.min(FIRST_GAP_PPM)),
            }
        };
        areas.iter().map(allowance).collect()
    }
}
