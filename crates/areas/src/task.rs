//! Solves one subproblem, on any machine, as `solve` would.

use crate::codec::{decode, encode};
use crate::map::Vertex;
use crate::subproblem::Subproblem;
use crate::tuning::{OVERTIME, PATIENCE};
use local::{Checkpoint, Options, Run};
use proof::AreaReceipt;
use search::tasks::{Block, Output, Task};
use search::{Archive, Cost, Failure, Instance as _};
use serde::{Deserialize, Serialize};
use std::io::{self, Write};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};
use steiner::{Assurance, Settings};

pub const KIND: &str = "area";

#[derive(Serialize, Deserialize)]
pub struct Order {
    pub settings: Settings,
    /// Each vertex's parent in the incumbent.
    #[serde(with = "crate::columns::parents")]
    pub start: Vec<Vertex>,
    pub time_limit: Duration,
    /// It goes into overtime while its gap is wider. A window is solved only for its plan, and has none.
    pub wanted_gap_ppm: Option<u32>,
    /// Whether a checkpoint is wanted, if it stays open though it has the wanted gap.
    pub may_go_on: bool,
    /// Where an earlier try stopped, if any did.
    pub checkpoint: Option<Checkpoint>,
}

#[derive(Serialize, Deserialize)]
pub struct Solved {
    /// The parents that differ from the start's, each after its place there.
    changed: Vec<(u32, Vertex)>,
    pub cost: Cost,
    pub bound: Cost,
    pub receipt: Option<AreaReceipt>,
    #[serde(with = "serde_bytes")]
    pub certificate: Vec<u8>,
    pub checkpoint: Option<Checkpoint>,
    pub took: Duration,
}

impl Solved {
    pub fn parents(&self, start: &[Vertex]) -> Vec<Vertex> {
        let mut parents = start.to_vec();
        for &(place, parent) in &self.changed {
            parents.get_mut(place as usize).into_iter().for_each(|own| *own = parent);
        }
        parents
    }
}

pub fn task(subproblem: Block, order: &Order) -> Task {
    // Whoever made an earlier job's output may have been revoked since.
    let is_checked = order.settings.assurance != Assurance::Plain;
    Task::new(KIND, vec![subproblem, Block::new(encode(order))]).reusable(is_checked)
}

/// Runs an area's task, or any of the plain solver's.
pub fn run_task(task: &Task, interrupted: &dyn Fn() -> bool) -> Result<Option<Output>, Failure> {
    let (KIND, [subproblem, order]) = (task.kind(), task.inputs()) else {
        return steiner::run_task(task, interrupted);
    };
    let (subproblem, order): (Subproblem, Order) = (decode(subproblem.bytes())?, decode(order.bytes())?);
    let solved = solve(&subproblem, order, task.threads(), interrupted)?;
    Ok((!interrupted()).then(|| encode(&solved).into()))
}

/// `None` if its costs are too large for an instance of its own, or if it was interrupted.
fn solve(
    subproblem: &Subproblem,
    order: Order,
    threads: usize,
    interrupted: &dyn Fn() -> bool,
) -> Result<Option<Solved>, Failure> {
    let (began, file) = (Instant::now(), subproblem.file().into_bytes());
    let parsed =
        steiner::Instance::parse(&[&subproblem.start(&order.start), &file[..]].concat(), order.settings);
    let Ok(instance) = parsed.map(Arc::new) else { return Ok(None) };
    let fragments = Fragments::default();
    let is_certified = order.settings.assurance == Assurance::Certify;
    let archive = is_certified.then(|| Archive::new(fragments.clone(), u64::MAX));
    let options = Options { threads, ..Options::default() };
    let run = Run::new(instance.clone(), &options, None, archive.clone(), order.checkpoint)?;
    let own = |cost: Cost| cost.saturating_sub(instance.offset());
    // One area with a poor bound would spoil the whole map's.
    let lacks_bound = |gap_ppm: u32| {
        let (view, share) = (run.view(), 1.0 - f64::from(gap_ppm) / 1e6);
        view.best.is_none_or(|best| (own(view.lower_bound) as f64) < own(best.cost) as f64 * share)
    };
    let has_time = || {
        began.elapsed() < order.time_limit
            || began.elapsed() < order.time_limit * OVERTIME && order.wanted_gap_ppm.is_some_and(lacks_bound)
    };
    run.finish(PATIENCE, || !interrupted() && has_time())?;
    if interrupted() {
        return Ok(None);
    }

    let view = run.view();
    let cost = view.best.as_ref().map_or_else(|| subproblem.cost(&order.start), |best| own(best.cost));
    let bound = own(view.lower_bound);
    let parents = view.best.and_then(|best| subproblem.parents(&instance, &best)).unwrap_or_default();
    let reading = instance.checkers_reading().transpose()?;
    let mut certificate = run.preamble(&|| !interrupted())?.unwrap_or_default();
    if let Some(archive) = archive.filter(|_| !certificate.is_empty()) {
        certificate
            .extend(&fragments.0.lock().unwrap_or_else(PoisonError::into_inner)[archive.start() as usize..]);
    }
    if order.wanted_gap_ppm.is_some() && bound < cost {
        let sites = subproblem.site_count();
        tracing::debug!(sites, threads, cost, gap = cost - bound, limit = ?order.time_limit, took = ?began.elapsed(), "an area is open");
    }
    let goes_on =
        (order.may_go_on || order.wanted_gap_ppm.is_some_and(lacks_bound)) && bound < cost && !is_certified;
    Ok(Some(Solved {
        changed: (0..).zip(parents).filter(|&(at, new)| order.start.get(at as usize) != Some(&new)).collect(),
        cost,
        bound,
        receipt: reading.map(|area| AreaReceipt::issue(&file, &area, view.lower_bound)),
        certificate,
        checkpoint: goes_on.then(|| run.checkpoint()),
        took: began.elapsed(),
    }))
}

#[derive(Clone, Default)]
struct Fragments(Arc<Mutex<Vec<u8>>>);

impl Write for Fragments {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
