//! Where an open area's solver stays on a machine. It hangs on the subproblem's block, so it goes when nobody has a use for that.

use crate::solver::{SavedSolver, Solver, lock};
use crate::tuning::{LEAST_KEPT_SITES, NAP};
use search::tasks::Block;
use std::cmp::Reverse;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;
use steiner::Settings;

#[derive(Default)]
pub struct Berth {
    /// Running or not, for as long as anything holds it.
    latest: Mutex<Weak<Solver>>,
    /// It holds that one between attempts, while there is room.
    paused: Mutex<Option<Arc<Solver>>>,
    /// From a bookmark, until an attempt takes it up.
    inherited: Mutex<Option<SavedSolver>>,
    /// Each attempt that runs holds a copy.
    users: Arc<()>,
}

/// This machine's berths that have a paused solver, with its sites and its age.
static TAKEN: Mutex<Vec<(Weak<Berth>, usize, Duration)>> = Mutex::new(Vec::new());

/// What an attempt can go on from.
pub enum Found {
    Solver(Arc<Solver>),
    Saved(Option<SavedSolver>),
}

impl Berth {
    pub fn of(subproblem: &Block) -> Option<&Arc<Self>> {
        subproblem.decoded(|_| Arc::default())
    }

    pub fn is_in_use(&self) -> bool {
        Arc::strong_count(&self.users) > 1
    }

    /// It is in use until the first of these is dropped. `None` if it was interrupted.
    ///
    /// It waits for an attempt that is under way. The planner and a worker may take up the same at once, and one of them
    /// is then stopped. If the other had begun a solver of its own, that would replace all the area's work.
    pub fn enter(&self, settings: Settings, interrupted: &dyn Fn() -> bool) -> Option<(Arc<()>, Found)> {
        let mut held = None;
        loop {
            let latest = lock(&self.latest);
            held = latest.upgrade().filter(|own| own.settings == settings).or(held);
            if !self.is_in_use() {
                lock(&self.paused).take_if(|_| held.is_some());
                let saved =
                    || Found::Saved(lock(&self.inherited).clone().filter(|own| own.settings == settings));
                return Some((self.users.clone(), held.map_or_else(saved, Found::Solver)));
            }
            drop(latest);
            if interrupted() {
                return None;
            }
            std::thread::sleep(NAP);
        }
    }

    pub fn solver(&self) -> Option<Arc<Solver>> {
        lock(&self.latest).upgrade()
    }

    pub fn register(&self, solver: &Arc<Solver>) {
        *lock(&self.latest) = Arc::downgrade(solver);
        *lock(&self.inherited) = None;
    }

    pub fn inherit(&self, saved: SavedSolver) {
        *lock(&self.inherited) = Some(saved);
    }

    /// Unless its solver has run for less than the `least`.
    pub fn save(&self, least: Duration) -> Option<SavedSolver> {
        let own = self.solver().filter(|own| own.age() >= least);
        own.map(|own| own.save()).or_else(|| lock(&self.inherited).clone())
    }

    /// Others go until there is room for it, and first those that have done the least.
    pub fn keep(self: &Arc<Self>, solver: Arc<Solver>, most_sites: usize) {
        self.register(&solver);
        let (sites, age, mut taken) = (solver.sites().max(LEAST_KEPT_SITES), solver.age(), lock(&TAKEN));
        let is_other = |it: Arc<Self>| !Arc::ptr_eq(&it, self) && lock(&it.paused).is_some();
        taken.retain(|(berth, ..)| berth.upgrade().is_some_and(is_other));
        taken.sort_by_key(|&(.., age)| Reverse(age));
        let mut evicted = Vec::from_iter(lock(&self.paused).replace(solver));
        while taken.iter().map(|it| it.1).sum::<usize>() + sites > most_sites
            && let Some((youngest, ..)) = taken.pop()
        {
            evicted.extend(youngest.upgrade().and_then(|berth| lock(&berth.paused).take()));
        }
        taken.push((Arc::downgrade(self), sites, age));
        // Freeing them takes a while.
        drop(taken);
    }
}

#[test]
fn an_attempt_takes_over_the_solver_of_one_that_is_being_stopped() {
    use crate::subproblem::{Site, Subproblem};
    let (berth, settings) = (Berth::default(), Settings::default());
    let town = Subproblem { vertices: vec![Site::new(crate::map::MUST, false)], edges: vec![([0, 1], 7)] };
    let (running, _) = berth.enter(settings, &|| false).unwrap();
    let solver = Arc::new(Solver::new(town, (&[0], None), settings, 1).unwrap().unwrap());
    berth.register(&solver);
    let (own, first) = (Arc::downgrade(&solver), std::cell::Cell::new(Some((running, solver))));
    assert!(berth.enter(settings, &|| true).is_none());
    let stop_first = || {
        first.take();
        false
    };
    let second = berth.enter(settings, &stop_first);
    assert!(matches!(second, Some((_, Found::Solver(solver))) if Arc::as_ptr(&solver) == own.as_ptr()));
}
