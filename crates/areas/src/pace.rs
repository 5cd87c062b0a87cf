//! Which areas get an attempt next, with how much time and how many threads.

use crate::partition::Shown;
use crate::rehearsal::Terms;
use crate::tuning::{
    AGE_PER_ATTEMPT, COST_PER_LEAST_GAP, EASY_SITES, FIRST_THREADS, KEPT_SITES_PER_THREAD, LEAST_TIME,
    LONG_ATTEMPT, LONGEST_IDLE, MOST_ROUNDS, MOST_WINDOW_PATIENCE, REHEARSAL_PER_SLICE, REHEARSAL_TIME,
    SCALING, SITES_PER_THREAD, TIME_PER_SITE, WORK_PER_THREAD, WORK_TO_KEEP_WARM,
};
use crate::watershed::Area;
use search::Cost;
use serde::{Deserialize, Serialize};
use std::time::Duration;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Pace {
    /// How many rehearsals have ended.
    pub rehearsals: u32,
    /// How long the first attempts at all areas should take.
    slice: Duration,
    /// Of an area with several exchanges.
    pub most_sites: usize,
    haste: u32,
}

#[derive(Clone, Copy)]
pub struct Threads {
    /// Of all machines that would take its tasks.
    pub all: usize,
    /// Of the planner's machine, which stands for any.
    pub here: usize,
}

impl Threads {
    fn for_area(self, wanted: f64, sites: usize, work: Duration) -> usize {
        let useful = (sites / SITES_PER_THREAD).max(work.div_duration_f64(WORK_PER_THREAD) as usize);
        (wanted.round() as usize).min(self.here).min(useful).max(1)
    }

    pub fn kept_sites(self) -> usize {
        self.here * KEPT_SITES_PER_THREAD
    }
}

pub struct Allowance {
    pub area: Area,
    pub threads: usize,
    pub time: Duration,
}

/// One thread's time to bring an area near its optimum.
fn guess(sites: usize) -> Duration {
    let easy = sites.min(EASY_SITES);
    TIME_PER_SITE[0] * easy as u32 + TIME_PER_SITE[1] * (sites - easy) as u32
}

/// How much sooner one area is solved on so many threads than on one.
pub fn gain(threads: usize) -> f64 {
    (threads as f64).powf(SCALING)
}

impl Pace {
    pub fn new(sites: &[usize], threads: usize, most_sites: usize, haste: u32) -> Self {
        let guesses = || sites.iter().copied().map(guess);
        let longest = guesses().max().unwrap_or_default().div_f64(gain(threads.min(FIRST_THREADS)));
        let slice = longest.max(guesses().sum::<Duration>() / threads as u32);
        Self { rehearsals: 0, slice: slice.max(LEAST_TIME), most_sites, haste }
    }

    /// For the next rehearsal.
    pub fn terms(&self, tolerance: Cost) -> Terms {
        let rounds = MOST_ROUNDS[usize::from(self.rehearsals > 0)];
        let patience = MOST_WINDOW_PATIENCE.min(1 + 2 * self.rehearsals);
        let time = REHEARSAL_TIME.max(self.slice.mul_f64(REHEARSAL_PER_SLICE));
        Terms { rounds, time, tolerance, patience, most_sites: self.most_sites }
    }

    /// For areas of so many sites. Those that want several threads must all fit at once, or the last would wait for a whole turn.
    pub fn first(&self, areas: &[(Area, usize)], all: Threads) -> Vec<Allowance> {
        let wanted = |sites: usize| {
            let filled = guess(sites).div_duration_f64(self.slice);
            all.for_area(filled.powf(SCALING.recip()).ceil().min(FIRST_THREADS as f64), sites, Duration::ZERO)
        };
        let wide: usize = areas.iter().map(|it| wanted(it.1)).filter(|&threads| threads > 1).sum();
        let allowance = |&(area, sites): &(Area, usize)| {
            let threads = (wanted(sites) * all.all / wide.max(all.all)).max(1);
            Allowance {
                area,
                threads,
                time: guess(sites).div_f64(gain(threads)).max(LEAST_TIME) / self.haste,
            }
        };
        areas.iter().map(allowance).collect()
    }

    /// For those `open` areas that are idle, the most promising first, until `free` threads are taken.
    /// One whose solver a helper is about to forget gets its turn anyway.
    /// A gap falls about as fast as its work grows. So their sum is least if work goes by the root of gap times work.
    pub fn further(
        &self,
        open: &[(Area, &Shown)],
        idle_for: impl Fn(Area) -> Option<Duration>,
        mut free: usize,
        all: Threads,
    ) -> Vec<Allowance> {
        // A proof waits for the last cent as for any other.
        let gap = |own: &Shown| own.gap().max(own.cost / COST_PER_LEAST_GAP) as f64;
        let weight = |own: &Shown| (gap(own) * own.work.as_secs_f64()).sqrt();
        let most = |own: &Shown| all.for_area(f64::MAX, own.sites, own.work) as f64;
        // What an area cannot use goes to the others.
        let mut claims = Vec::from_iter(open.iter().map(|it| (weight(it.1), most(it.1))));
        claims.sort_by(|a, b| (b.0 / b.1).total_cmp(&(a.0 / a.1)));
        let (mut left, mut weights) = (all.all as f64, claims.iter().map(|it| it.0).sum::<f64>());
        for &(weight, most) in claims.iter().take(claims.len().saturating_sub(1)) {
            if weight * left > most * weights {
                (left, weights) = (left - most, weights - weight);
            }
        }
        let per_weight = left / weights;
        let promise = |own: &Shown| gap(own) / own.age.as_secs_f64();
        let is_cooling = |area, own: &Shown| {
            all.all > all.here && own.work > WORK_TO_KEEP_WARM && idle_for(area) > Some(LONGEST_IDLE)
        };
        let idle = open.iter().filter(|it| idle_for(it.0).is_some());
        let mut idle = Vec::from_iter(idle.map(|&(area, own)| (is_cooling(area, own), area, own)));
        idle.sort_by(|a, b| b.0.cmp(&a.0).then(promise(b.2).total_cmp(&promise(a.2))));
        let allowance = |(is_cooling, area, own): (bool, Area, &Shown)| {
            let threads = all.for_area(weight(own) * per_weight, own.sites, own.work);
            let longest = LONG_ATTEMPT.0.max(own.age.mul_f64(LONG_ATTEMPT.1));
            let time = own.age.mul_f64(AGE_PER_ATTEMPT).min(longest).max(LEAST_TIME / self.haste);
            let rest = free.saturating_sub(threads);
            (std::mem::replace(&mut free, rest) > 0 || is_cooling).then_some(Allowance {
                area,
                threads,
                time,
            })
        };
        idle.into_iter().map_while(allowance).collect()
    }
}

#[test]
fn a_city_gets_a_turn_before_its_helper_forgets_it_though_no_thread_is_free() {
    let shown = |seconds| {
        let (age, sites) = (Duration::from_secs(seconds), 100_000);
        Shown { sites, attempts: 1, age, work: age, cost: 1 << 30, bound: 1 << 29, receipt: None }
    };
    let (pace, town, city) = (Pace::new(&[100_000], 64, 0, 1), shown(5), shown(100));
    let idle_for = |area| Some(Duration::from_secs([20, 20, 2][area as usize]));
    let turns = |all| {
        let turns =
            pace.further(&[(0, &town), (1, &city), (2, &city)], idle_for, 0, Threads { all, here: 8 });
        Vec::from_iter(turns.iter().map(|it| it.area))
    };
    assert_eq!((turns(64), turns(8)), (vec![1], vec![]));
}

#[test]
fn a_town_gets_the_threads_that_a_citys_machine_has_no_room_for() {
    let shown = |gap: Cost| {
        let (age, cost) = (Duration::from_secs(100), 1 << 30);
        Shown { sites: 100_000, attempts: 1, age, work: age, cost, bound: cost - gap, receipt: None }
    };
    let (pace, city, town) = (Pace::new(&[100_000], 64, 0, 1), shown(1 << 29), shown(1));
    let threads = |all| {
        let (open, threads) = ([(0, &city), (1, &town)], Threads { all, here: 8 });
        let turns = pace.further(&open, |_| Some(Duration::ZERO), all, threads);
        Vec::from_iter(turns.iter().map(|it| it.threads))
    };
    assert_eq!([threads(11), threads(64)], [[8, 3], [8, 8]]);
}
