//! The threads on which a peer's workers run.

use protocol::{JobId, Order, Task, Worker, WorkerId};
use search::WORKER_STACK_BYTES;
use std::collections::{HashMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

/// An idle thread keeps its last cursor for this long, and then frees it.
const KEEP_CURSOR: Duration = Duration::from_secs(10);

/// One task. It is given its thread's number and state.
type Work = Box<dyn FnOnce(usize, &mut Worker) + Send>;

/// The job and the part, if a task is a search.
type Searched = Option<(JobId, u32)>;

struct Thread {
    /// `None` tells it to free its cursor.
    tasks: Sender<Option<Work>>,
    /// Whose cursor it keeps.
    kept: Searched,
}

impl Thread {
    fn free(&mut self) {
        // Or its job would come back to it, and leave another job's cursor lying on another thread.
        self.kept = None;
        let _ = self.tasks.send(None);
    }
}

/// They are started as they are needed, and end once this is dropped and their tasks are over.
#[derive(Default)]
pub struct Threads {
    idle: Vec<Thread>,
    running: HashMap<WorkerId, (JobId, Thread)>,
    orders: HashMap<WorkerId, (Sender<Order>, Arc<AtomicUsize>)>,
    /// For which the machine had no thread to give.
    waiting: VecDeque<(WorkerId, JobId, Searched, Work)>,
}

/// One task's. A solver looks for them in its inner loops, where even an empty channel would be felt.
pub struct Orders {
    queue: Receiver<Order>,
    unread: Arc<AtomicUsize>,
}

impl Orders {
    pub fn next(&self) -> Option<Order> {
        self.unread
            .fetch_update(Ordering::Acquire, Ordering::Acquire, |unread| unread.checked_sub(1))
            .ok()?;
        self.queue.recv().ok()
    }
}

impl Threads {
    /// For a host that must not run out of them later. Each begins with `prepare`.
    pub fn reserved(count: usize, prepare: fn()) -> io::Result<Self> {
        let idle = (0..count).map(|number| spawn(number, prepare)).collect::<io::Result<_>>()?;
        Ok(Self { idle, ..Self::default() })
    }

    pub fn start(
        &mut self,
        id: WorkerId,
        task: Task,
        work: impl FnOnce(usize, &mut Worker, Task, Orders) + Send + 'static,
    ) {
        if task.needs_the_whole_peer {
            self.all()
                .filter(|thread| thread.kept.is_some_and(|(job, _)| job != task.job))
                .for_each(Thread::free);
        }
        let (sender, queue) = channel();
        let orders = Orders { queue, unread: Arc::default() };
        self.orders.insert(id, (sender, orders.unread.clone()));
        self.waiting.push_back((
            id,
            task.job,
            task.searches(),
            Box::new(move |number, worker| work(number, worker, task, orders)),
        ));
        self.hand_out();
    }

    pub fn order(&self, id: WorkerId, order: Order) {
        if let Some((queue, unread)) = self.orders.get(&id) {
            let _ = queue.send(order);
            unread.fetch_add(1, Ordering::Release);
        }
    }

    fn all(&mut self) -> impl Iterator<Item = &mut Thread> {
        self.idle.iter_mut().chain(self.running.values_mut().map(|(_, thread)| thread))
    }

    /// Running threads do so once their tasks have ended. Returns whether any may have been of a job that has no task.
    pub fn free_cursors(&mut self) -> bool {
        let at_work = Vec::from_iter(self.running.values().map(|&(job, _)| job));
        let had_others = self.all().filter_map(|thread| thread.kept).any(|(job, _)| !at_work.contains(&job));
        self.all().for_each(Thread::free);
        had_others
    }

    /// The same, but its answer waits until the idle threads have done so.
    pub fn await_idle(&mut self) -> impl FnOnce() -> bool + Send + use<> {
        let had_others = self.free_cursors();
        let (busy, done) = channel::<()>();
        for (thread, busy) in self.idle.iter().zip(std::iter::repeat(busy)) {
            let _ = thread.tasks.send(Some(Box::new(move |_, _| drop(busy))));
        }
        move || {
            let _ = done.recv();
            had_others
        }
    }

    pub fn ended(&mut self, id: WorkerId) {
        self.orders.remove(&id);
        self.idle.extend(self.running.remove(&id).map(|(_, thread)| thread));
        self.hand_out();
    }

    pub fn is_idle(&self) -> bool {
        self.running.is_empty() && self.waiting.is_empty()
    }

    /// Tasks wait, and no thread is there to take them when it is done.
    pub fn is_stuck(&self) -> bool {
        self.running.is_empty() && !self.waiting.is_empty()
    }

    fn hand_out(&mut self) {
        while let Some(&(id, job, new, _)) = self.waiting.front()
            && let Some(Thread { tasks, kept }) = self.take_thread(new)
        {
            let _ = tasks.send(self.waiting.pop_front().map(|(.., work)| work));
            self.running.insert(id, (job, Thread { tasks, kept: new.or(kept) }));
        }
    }

    /// One whose cursor fits, since a new cursor begins with a cold bound. Otherwise the last to finish.
    fn take_thread(&mut self, searches: Searched) -> Option<Thread> {
        match self.idle.iter().rposition(|thread| searches.is_some() && thread.kept == searches) {
            Some(place) => Some(self.idle.remove(place)),
            None => self.idle.pop().or_else(|| spawn(self.running.len(), || ()).ok()),
        }
    }
}

fn spawn(number: usize, prepare: fn()) -> io::Result<Thread> {
    let (thread, tasks) = channel::<Option<Work>>();
    let serve = move || {
        prepare();
        for first in tasks.iter().flatten() {
            let mut worker = Worker::default();
            let more = std::iter::from_fn(|| tasks.recv_timeout(KEEP_CURSOR).ok()?);
            std::iter::once(first).chain(more).for_each(|work| work(number, &mut worker));
        }
    };
    std::thread::Builder::new()
        .name("search".into())
        .stack_size(WORKER_STACK_BYTES)
        .spawn(serve)
        .map(|_| Thread { tasks: thread, kept: None })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cursor_that_was_freed_draws_no_task_to_its_thread() {
        let [first, second] = [0, 1].map(|part| Some((JobId::of(b""), part)));
        let mut threads = Threads::reserved(2, || ()).unwrap();
        threads.idle[0].kept = first;
        threads.free_cursors();
        threads.idle[1].kept = second;
        assert!(threads.take_thread(first).unwrap().kept == second, "the other cursor is left lying");
    }
}
