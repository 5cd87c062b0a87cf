//! The search threads, and each one's line to its peer.

use crate::autopsy::Worklog;
use crate::clock::Moment;
use crate::meter::Meter;
use crate::niceness::be_nice;
use crate::proofs::Shelf;
use crate::scribe::Scribe;
use crate::sickness::Sickness;
use crate::stopwatch::Stopwatch;
use crate::trace::{Step, Trace};
use crate::units::Units;
use local::{Orders, Threads};
use protocol::{Event, Line, Order, ProofPiece, Report, Task, Time, Worker, WorkerId};
use std::sync::Arc;
use tokio::sync::mpsc;

pub struct Workers {
    pub threads: Threads,
    trace: Option<Arc<Trace>>,
    units: Arc<Units>,
    worklog: Arc<Worklog>,
    events: mpsc::Sender<Event>,
    booted: Moment,
    shelf: Arc<Shelf>,
    scribe: Arc<Scribe>,
    sickness: Sickness,
}

struct ThreadLine {
    id: WorkerId,
    orders: Orders,
    events: mpsc::Sender<Event>,
    booted: Moment,
    shelf: Arc<Shelf>,
    scribe: Arc<Scribe>,
    meter: Option<Meter>,
    sickness: Sickness,
}

impl Workers {
    pub fn spawn(
        count: usize,
        events: mpsc::Sender<Event>,
        booted: Moment,
        shelf: Arc<Shelf>,
        trace: Option<Arc<Trace>>,
        worklog: &Arc<Worklog>,
        sickness: Sickness,
    ) -> std::io::Result<Self> {
        let (threads, worklog) = (Threads::reserved(count, be_nice)?, worklog.clone());
        Ok(Self {
            threads,
            trace,
            units: Arc::default(),
            worklog,
            events,
            booted,
            shelf,
            scribe: Scribe::spawn()?.into(),
            sickness,
        })
    }

    pub fn start(&mut self, id: WorkerId, task: Task) {
        let (trace, worklog, booted) = (self.trace.clone(), self.worklog.clone(), self.booted);
        let (events, shelf, sickness) = (self.events.clone(), self.shelf.clone(), self.sickness.clone());
        let (scribe, units) = (self.scribe.clone(), self.units.clone());
        self.threads.start(id, task, move |number, worker: &mut Worker, task: Task, orders| {
            let _lap = Stopwatch(trace.clone()).begin(step_of(&task), task.job);
            let meter = Meter::start(units, trace, number, &task);
            let line = ThreadLine { id, orders, events, booted, shelf, scribe, meter, sickness };
            worklog.during(task.assignment(), || worker.run(task, &line, || line.sickness.strike()));
        });
    }
}

fn step_of(task: &Task) -> Step {
    match task.searches() {
        Some(_) => Step::Search,
        None if task.assignment().is_presolve() => Step::Presolve,
        None => Step::Task,
    }
}

impl Line for ThreadLine {
    fn now(&self) -> Time {
        self.booted.elapsed()
    }

    fn order(&self) -> Option<Order> {
        self.orders.next()
    }

    fn keep(&self, piece: ProofPiece) {
        let shelf = self.shelf.clone();
        self.scribe.wait_for(move || shelf.keep(piece));
    }

    fn report(&self, mut report: Report) {
        if matches!(report, Report::Progress(_) | Report::Draft(..)) {
            self.sickness.strike();
        }
        if let Some(meter) = &self.meter {
            meter.count(&mut report);
        }
        let _ = self.events.blocking_send(Event::Report(self.id, report));
    }
}
