//! A search thread: the real [`Worker`], stepped one node at a time.

use protocol::{Assignment, Line, Order, Report, Time, Worker, WorkerId};
use search::Failure;
use std::cell::{Cell, RefCell};
use std::collections::VecDeque;

#[derive(Default)]
pub(crate) struct Thread {
    pub worker: Worker,
    pub task: Option<WorkerId>,
    pub assignment: Option<Assignment>,
    pub wire: Wire,
    /// The task's last report has been made, though perhaps not yet delivered.
    pub ending: bool,
    /// Only the step that was scheduled last counts.
    pub turn: u64,
}

#[derive(Default)]
pub(crate) struct Wire {
    now: Time,
    pub orders: RefCell<VecDeque<Order>>,
    pub reports: RefCell<Vec<Report>>,
    /// So many polls find no order yet. This makes bounds and aborts arrive in the middle of a node.
    deaf_polls: Cell<usize>,
}

impl Thread {
    /// As after a panic.
    pub fn fail(&mut self, failure: Failure) {
        (self.worker, self.ending) = (Worker::default(), true);
        self.wire.report(Report::Ended(Err(failure)));
    }

    pub fn step(&mut self, now: Time, deaf_polls: usize) {
        self.wire.now = now;
        self.wire.deaf_polls.set(deaf_polls);
        self.ending = !self.worker.step(&self.wire);
    }
}

impl Line for Wire {
    fn now(&self) -> Time {
        self.now
    }

    fn order(&self) -> Option<Order> {
        let deaf = self.deaf_polls.replace(self.deaf_polls.get().saturating_sub(1)) > 0;
        if deaf { None } else { self.orders.borrow_mut().pop_front() }
    }

    fn report(&self, report: Report) {
        self.reports.borrow_mut().push(report);
    }
}
