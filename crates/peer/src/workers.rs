//! The search threads.

use crate::autopsy::Worklog;
use crate::background::catching;
use crate::proofs::Shelf;
use crate::sickness::Sickness;
use crate::trace::{Meter, Trace};
use protocol::{Event, Line, Order, ProofPiece, Report, Task, Time, Worker, WorkerId};
use search::local::WORKER_STACK_BYTES;
use std::collections::HashMap;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};
use tokio::sync::mpsc;

/// How far below the protocol's thread they run, so that a saturated peer never looks dead.
const NICENESS: i32 = 5;
/// An idle thread keeps its last cursor for this long, and then frees it.
const KEEP_CURSOR: Duration = Duration::from_secs(10);

/// `None` tells it to free its cursor.
type Thread = Sender<Option<(Task, ThreadLine)>>;

pub struct Workers {
    /// The last to finish is the first to be used, since its cursor is the most likely to fit.
    idle: Vec<Thread>,
    running: HashMap<WorkerId, (Thread, Sender<Order>)>,
    events: mpsc::Sender<Event>,
    booted: Instant,
    shelf: Arc<Shelf>,
    sickness: Sickness,
}

struct ThreadLine {
    id: WorkerId,
    orders: Receiver<Order>,
    events: mpsc::Sender<Event>,
    booted: Instant,
    shelf: Arc<Shelf>,
    meter: Option<Meter>,
    sickness: Sickness,
}

impl Workers {
    pub fn spawn(
        count: usize,
        events: mpsc::Sender<Event>,
        booted: Instant,
        shelf: Arc<Shelf>,
        trace: Option<Arc<Trace>>,
        worklog: &Arc<Worklog>,
        sickness: Sickness,
    ) -> std::io::Result<Self> {
        let spawn = |number| {
            let (thread, tasks) = channel();
            let (trace, worklog) = (trace.clone(), worklog.clone());
            let builder = std::thread::Builder::new().name("search".into()).stack_size(WORKER_STACK_BYTES);
            builder.spawn(move || serve(number, &tasks, trace, &worklog)).map(|_| thread)
        };
        Ok(Self {
            idle: (0..count).map(spawn).collect::<Result<_, _>>()?,
            running: HashMap::new(),
            events,
            booted,
            shelf,
            sickness,
        })
    }

    pub fn start(&mut self, id: WorkerId, task: Task) {
        let thread = self.idle.pop().expect("the protocol never runs more than `most_workers` tasks");
        let (sender, orders) = channel();
        let _ = thread.send(Some((
            task,
            ThreadLine {
                id,
                orders,
                events: self.events.clone(),
                booted: self.booted,
                shelf: self.shelf.clone(),
                meter: None,
                sickness: self.sickness.clone(),
            },
        )));
        self.running.insert(id, (thread, sender));
    }

    pub fn order(&self, id: WorkerId, order: Order) {
        if let Some((_, orders)) = self.running.get(&id) {
            let _ = orders.send(order);
        }
    }

    /// Running threads do so once their tasks have ended.
    pub fn free_cursors(&self) {
        for thread in self.idle.iter().chain(self.running.values().map(|(thread, _)| thread)) {
            let _ = thread.send(None);
        }
    }

    pub fn ended(&mut self, id: WorkerId) {
        self.idle.extend(self.running.remove(&id).map(|(thread, _)| thread));
    }
}

/// Lowers the priority of this thread, and of those that it starts.
pub fn be_nice() {
    // Only on Linux does a thread have a niceness of its own.
    if cfg!(target_os = "linux") {
        let _ = rustix::process::nice(NICENESS);
    }
}

fn serve(
    number: usize,
    tasks: &Receiver<Option<(Task, ThreadLine)>>,
    trace: Option<Arc<Trace>>,
    worklog: &Worklog,
) {
    be_nice();
    for first in tasks.iter().flatten() {
        let mut worker = Worker::default();
        let more = std::iter::from_fn(|| tasks.recv_timeout(KEEP_CURSOR).ok()?);
        for (task, mut line) in std::iter::once(first).chain(more) {
            line.meter = trace.as_ref().and_then(|trace| Meter::start(trace, number, &task));
            let assignment = task.assignment();
            worker.start(task);
            let work = || {
                line.sickness.strike();
                while worker.step(&line) {}
            };
            if let Err(failure) = worklog.during(assignment, || catching(work)) {
                worker = Worker::default();
                line.report(Report::Ended(Err(failure)));
            }
        }
    }
}

impl Line for ThreadLine {
    fn now(&self) -> Time {
        self.booted.elapsed()
    }

    fn order(&self) -> Option<Order> {
        self.orders.try_recv().ok()
    }

    fn keep(&self, piece: ProofPiece) {
        self.shelf.keep(piece);
    }

    fn report(&self, report: Report) {
        if matches!(report, Report::Progress(_)) {
            self.sickness.strike();
        }
        if let Some(meter) = &self.meter {
            meter.count(&report);
        }
        let _ = self.events.blocking_send(Event::Report(self.id, report));
    }
}
