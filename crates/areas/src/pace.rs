//! What is known of each area, and how much time and how many threads its next try gets.

use crate::tuning::{EASY_SITES, FIRST_GAP_PPM, LEAST_TIME, SLICE_GROWTH, THREADS_PER_DUE, TIME_PER_SITE};
use crate::watershed::Area;
use proof::AreaReceipt;
use search::Cost;
use search::tasks::Name;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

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
    pub fn new(sites: &[usize], threads: usize) -> Self {
        let slice = sites.iter().copied().map(guess).sum::<Duration>() / threads as u32;
        Self { rounds: 0, slice: slice.max(LEAST_TIME), threads }
    }

    pub fn end_round(&mut self, is_any_open: bool) {
        if self.rounds > 0 && is_any_open {
            self.slice = self.slice.mul_f64(SLICE_GROWTH).min(Duration::from_secs(1 << 30));
        }
        self.rounds += 1;
    }

    /// For areas with so many sites, and these gaps if they are hard. The hard ones share what the others leave of the slice.
    pub fn share(&self, areas: &[(usize, Option<u32>)]) -> Vec<Allowance> {
        let work = |is_hard: bool| {
            let own = areas.iter().filter(|(_, gap)| gap.is_some() == is_hard);
            own.map(|&(sites, _)| guess(sites).as_secs_f64()).sum::<f64>()
        };
        let (slice, easy, hard) = (self.slice.as_secs_f64(), work(false), work(true));
        let stretch = ((slice * self.threads as f64 - easy) / hard.max(f64::MIN_POSITIVE)).max(1.0);
        let allowance = |&(sites, gap): &(usize, Option<u32>)| {
            let due = guess(sites).as_secs_f64() * if gap.is_some() { stretch } else { 1.0 };
            // A solver gains less than in proportion to its threads.
            let wanted = if gap.is_some() { due / slice } else { (THREADS_PER_DUE * due / slice).ceil() };
            let threads = (wanted.round() as usize).clamp(1, self.threads);
            let time = Duration::from_secs_f64((due / threads as f64).min(slice));
            Allowance { threads, time: time.max(LEAST_TIME), gap_ppm: gap.unwrap_or(FIRST_GAP_PPM) }
        };
        areas.iter().map(allowance).collect()
    }
}
