//! One attempt at a subproblem, on any machine. An open area's solver stays in that machine's memory for the next.

use crate::berth::{Berth, Found};
use crate::codec::{damaged, decode, encode};
use crate::map::Vertex;
pub use crate::solver::Solved;
use crate::solver::{self, Solver};
use crate::subproblem::Subproblem;
use crate::tuning::{ASK_AGAIN, BYTES_PER_EDGE, FIRST_GAP, OVERTIME};
use search::Failure;
use search::tasks::{Block, Output, Task};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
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
        let sketched = with_room(subproblem, interrupted, |own| solver::sketch(&own, settings, interrupted))?;
        return Ok(sketched.filter(|_| !interrupted()).map(|own| encode(&own).into()));
    }
    let Some((_running, found)) = berth.enter(settings, interrupted) else { return Ok(None) };
    let (is_warm, threads) = (!matches!(found, Found::Saved(None)), task.threads());
    let solver = match found {
        Found::Solver(solver) => solver,
        Found::Saved(saved) => {
            let new = |own| Solver::new(own, (&hint.start, saved), settings, threads);
            match with_room(subproblem, interrupted, new)?.transpose()? {
                Some(Some(solver)) => Arc::new(solver),
                Some(None) => return Ok(Some(encode(&None::<Solved>).into())),
                None => return Ok(None),
            }
        }
    };
    berth.register(&solver);
    let limit = hint.time_limit + hint.to_catch_up * u32::from(solver.begin(attempt, began, !is_warm));
    let has_time =
        |spent, gap| spent < limit * if hint.needs_bound && gap > FIRST_GAP { OVERTIME } else { 1 };
    solver.work(threads, has_time, interrupted)?;
    let solved = (!interrupted()).then(|| solver.report(hint.start, interrupted)).transpose()?;
    let Some(solved) = solved.filter(|_| !interrupted()) else { return Ok(None) };
    if hint.kept_sites > 0 {
        let (sites, gap) = (solver.sites(), solved.cost.saturating_sub(solved.bound));
        tracing::debug!(sites, nodes = solver.nodes(), attempt, is_warm, threads, gap, ?limit, took = ?began.elapsed(), "attempted");
        if gap > 0 {
            berth.keep(solver, hint.kept_sites);
        }
    }
    Ok(Some(encode(&Some(solved)).into()))
}

/// `None` if the machine has too little for a solver of it. It then stops its workers, or makes room.
fn with_room<T>(
    block: &Block,
    interrupted: &dyn Fn() -> bool,
    begin: impl FnOnce(Subproblem) -> T,
) -> Result<Option<T>, Failure> {
    let subproblem: Subproblem = decode(block.bytes())?;
    let (bytes, mut step) = (BYTES_PER_EDGE * subproblem.edges.len(), Some(|| begin(subproblem)));
    loop {
        let begun = search::with_room(bytes, || step.take().map(|step| step())).flatten();
        if begun.is_some() || interrupted() {
            return Ok(begun);
        }
        std::thread::sleep(ASK_AGAIN);
    }
}

pub fn berth_of(task: &Task) -> Option<&Arc<Berth>> {
    task.inputs().first().and_then(Berth::of)
}
