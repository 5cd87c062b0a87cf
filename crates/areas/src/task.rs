//! One attempt at a subproblem, on any machine. An open area's solver stays in that machine's memory for the next.

use crate::codec::{damaged, decode, encode};
use crate::map::Vertex;
pub use crate::solver::Solved;
use crate::solver::{self, Solver};
use crate::tuning::{FIRST_GAP, LEAST_KEPT_SITES, OVERTIME};
use search::Failure;
use search::tasks::{Block, Output, Task};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::{Duration, Instant};
use steiner::{Assurance, Settings};

const KIND: &str = "area?";

#[derive(Serialize, Deserialize)]
pub struct Order {
    pub settings: Settings,
    /// It tells a subproblem's tasks apart.
    pub attempt: u32,
}

/// What a successor of the planner could not repeat.
#[derive(Default, Serialize, Deserialize)]
pub struct Hint {
    /// Each vertex's parent in the incumbent.
    #[serde(with = "crate::columns::parents")]
    pub start: Vec<Vertex>,
    /// With none it gets only the heuristics.
    pub time_limit: Duration,
    /// It gets so much more if the last attempt's solver is not here.
    pub to_catch_up: Duration,
    /// It goes into overtime until it is near its optimum, since one poor bound would spoil the whole map's.
    pub needs_bound: bool,
    /// How many sites the paused solvers of a machine may have in all. With none this one is not kept.
    pub kept_sites: usize,
}

pub fn task(subproblem: Block, order: &Order, hint: &Hint) -> Task {
    // Whoever made an earlier job's output may have been revoked since.
    let is_checked = order.settings.assurance != Assurance::Plain;
    Task::new(KIND, vec![subproblem, Block::new(encode(order)), Block::new(encode(hint))])
        .reusable(is_checked)
}

/// Runs an area's task, or any of the plain solver's.
pub fn run_task(task: &Task, interrupted: &dyn Fn() -> bool) -> Result<Option<Output>, Failure> {
    let (KIND, [subproblem, order, hint]) = (task.kind(), task.inputs()) else {
        return steiner::run_task(task, interrupted);
    };
    let (began, berth) = (Instant::now(), Berth::of(subproblem).ok_or_else(damaged)?);
    let (Order { settings, attempt }, hint): (_, Hint) = (decode(order.bytes())?, decode(hint.bytes())?);
    if hint.time_limit.is_zero() {
        let sketched = solver::sketch(&decode(subproblem.bytes())?, settings, interrupted);
        return Ok((!interrupted()).then(|| encode(&sketched).into()));
    }
    let _running = berth.users.clone();
    let paused = lock(&berth.paused).take_if(|(own, _)| *own == settings);
    let (is_warm, threads) = (paused.is_some(), task.threads());
    let mut solver = match paused {
        Some((_, solver)) => solver,
        None => match Solver::new(decode(subproblem.bytes())?, &hint.start, settings, threads)? {
            Some(solver) => solver,
            None => return Ok(Some(encode(&None::<Solved>).into())),
        },
    };
    let limit = hint.time_limit + hint.to_catch_up * u32::from(!is_warm);
    let has_time =
        |gap| began.elapsed() < limit * if hint.needs_bound && gap > FIRST_GAP { OVERTIME } else { 1 };
    solver.work(threads, has_time, interrupted)?;
    if interrupted() {
        return Ok(None);
    }
    let solved = solver.report(hint.start, interrupted)?;
    if hint.kept_sites > 0 {
        let (sites, gap) = (solver.sites(), solved.cost.saturating_sub(solved.bound));
        tracing::debug!(sites, nodes = solver.nodes(), attempt, is_warm, threads, gap, ?limit, took = ?began.elapsed(), "attempted");
        if gap > 0 {
            berth.keep(settings, solver, hint.kept_sites);
        }
    }
    Ok((!interrupted()).then(|| encode(&Some(solved)).into()))
}

pub fn is_running_here(task: &Task) -> bool {
    task.inputs().first().and_then(Berth::of).is_some_and(|berth| Arc::strong_count(&berth.users) > 1)
}

/// It hangs on the subproblem's block, so a paused solver goes when nobody has a use for that.
#[derive(Default)]
struct Berth {
    paused: Mutex<Option<(Settings, Solver)>>,
    /// Each attempt that runs holds a copy.
    users: Arc<()>,
}

/// This machine's berths that have a solver, with its sites and its age.
static TAKEN: Mutex<Vec<(Weak<Berth>, usize, Duration)>> = Mutex::new(Vec::new());

impl Berth {
    fn of(subproblem: &Block) -> Option<&Arc<Self>> {
        subproblem.decoded(|_| Arc::default())
    }

    /// Others go until there is room for it, and first those that have done the least.
    fn keep(self: &Arc<Self>, settings: Settings, solver: Solver, most_sites: usize) {
        let (sites, mut taken) = (solver.sites().max(LEAST_KEPT_SITES), lock(&TAKEN));
        let is_other = |it: Arc<Self>| !Arc::ptr_eq(&it, self) && lock(&it.paused).is_some();
        taken.retain(|(berth, ..)| berth.upgrade().is_some_and(is_other));
        taken.sort_by_key(|&(.., age)| Reverse(age));
        let age = solver.age;
        let mut evicted = Vec::from_iter(lock(&self.paused).replace((settings, solver)));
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

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
