//! The search thread's side of the protocol. Like the peer it does no I/O, so the simulator runs it too.

use super::Activity;
use crate::{Assignment, BlobId, Bytes, Digest, JobId, MAX_BLOB_BYTES, Time};
use search::{
    Code, Context, Cost, Cursor, Failure, Fragment, Instance, Plan, Presolved, Problem, Solution, Step, Trie,
    Walk,
};
use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::time::Duration;

pub struct Task {
    pub(crate) job: JobId,
    pub(crate) work: Work,
    pub(crate) best: Option<Arc<Solution>>,
    /// How far the job's search had come.
    pub(crate) nodes: u64,
    pub(crate) report_every: Duration,
}

impl Task {
    pub fn assignment(&self) -> Assignment {
        let activity = match &self.work {
            Work::Presolve { .. } => Activity::Presolve,
            Work::Search { plan: (plan, _), part, code, .. } => {
                Activity::Subtree { plan: *plan, part: *part, code: code.clone() }
            }
            Work::Improve { .. } => Activity::Search,
        };
        Assignment { job: self.job, activity, nodes: self.nodes }
    }

    /// The job and the part, if it is a search.
    pub fn searches(&self) -> Option<(JobId, u32)> {
        match self.work {
            Work::Search { part, .. } => Some((self.job, part)),
            _ => None,
        }
    }
}

pub(crate) enum Work {
    Presolve { instance: Arc<dyn Instance>, threads: usize, seed: u64 },
    Search { problem: Arc<dyn Problem>, code: Code, plan: (Digest, Bytes), part: u32 },
    Improve { problem: Arc<dyn Problem>, seed: u64 },
}

pub enum Order {
    /// Prune with this from now on.
    Solution(Arc<Solution>),
    /// Give away one node, as soon as one has been open for this long. It replaces the last such order.
    Share(Duration),
    /// Stop after the current node.
    Yield,
    /// Stop at once.
    Abort,
}

pub enum Report {
    /// Always comes before any progress that rests on it.
    Found(Arc<Solution>),
    /// A bound on the whole part, or during presolve on the whole instance.
    Bound(Cost),
    Progress(Progress),
    /// The worker is in a long computation, and not wedged.
    Alive,
    /// The task is over, and this is its last report. A host whose worker panics reports a failure.
    Ended(Result<Ending, Failure>),
}

impl Report {
    /// Whether it shows that this machine can get work done.
    pub(crate) fn is_success(&self) -> bool {
        match self {
            Self::Progress(progress) | Self::Ended(Ok(Ending::Searched(progress))) => progress.nodes > 0,
            other => matches!(other, Self::Ended(Ok(Ending::Planned(..) | Ending::Infeasible))),
        }
    }
}

pub enum Ending {
    Searched(Progress),
    Planned(BlobId, Bytes, Arc<dyn Plan>),
    Infeasible,
    Nothing,
}

pub struct Progress {
    pub trie: Trie,
    /// The cost of the solution that the trie rests on (rule 2).
    pub cutoff: Cost,
    /// The subtree that holds all that the walk has yet to do.
    pub remaining: Option<Code>,
    pub gift: Option<Code>,
    /// Expanded since the last report.
    pub nodes: u64,
}

/// Something towards a job's certificate. It goes straight to the host, and the peer never hears of it.
pub struct Exhibit {
    pub job: JobId,
    pub plan: Digest,
    pub plan_bytes: Bytes,
    /// With its part, and the solution that it rests on.
    pub fragment: Option<(u32, Arc<Solution>, Fragment)>,
}

/// A worker's connection to its peer.
pub trait Line {
    fn now(&self) -> Time;
    /// The next order, without waiting. It is called very often.
    fn order(&self) -> Option<Order>;
    fn report(&self, report: Report);
    /// A host may lose what it is given, which is then searched again if a certificate is asked for.
    fn keep(&self, _exhibit: Exhibit) {}
}

/// One search thread's state. Keeping it between tasks saves rebuilding the cursor.
#[derive(Default)]
pub struct Worker {
    task: Option<Running>,
    cursor: Option<(Arc<dyn Problem>, Box<dyn Cursor>)>,
    /// Whether the cursor's last task took under a beat, which is a sign that the fleet is short of work.
    is_underfed: bool,
}

struct Running {
    job: JobId,
    work: Work,
    inbox: Inbox,
    walk: Option<Walk>,
    started: Option<Time>,
    reported: Option<Time>,
    nodes: u64,
}

/// What the peer has ordered so far. Solvers read it through shared references.
#[derive(Default)]
struct Inbox {
    best: RefCell<Option<Arc<Solution>>>,
    share: Cell<Option<Duration>>,
    yielding: Cell<bool>,
    aborted: Cell<bool>,
    report_every: Duration,
    said_alive: Cell<Option<Time>>,
}

impl Worker {
    pub fn start(&mut self, Task { job, work, best, report_every, .. }: Task) {
        let inbox = Inbox { best: RefCell::new(best), report_every, ..Inbox::default() };
        self.task = Some(Running { job, work, inbox, walk: None, started: None, reported: None, nodes: 0 });
    }

    /// Expands one node, or presolves. Returns false once the task has ended.
    pub fn step(&mut self, line: &dyn Line) -> bool {
        let Some(task) = &mut self.task else { return false };
        let ending = match &task.work {
            Work::Presolve { instance, threads, seed } => {
                let mut context =
                    Window { line, inbox: &task.inbox, cost_of: &|bytes| instance.cost_of(bytes) };
                presolve(task.job, &**instance, *threads, *seed, &mut context)
            }
            Work::Improve { problem, seed } => {
                let mut context =
                    Window { line, inbox: &task.inbox, cost_of: &|bytes| problem.cost_of(bytes) };
                problem.improve(*seed, &mut context);
                Ok(Ending::Nothing)
            }
            Work::Search { problem, code, .. } => {
                let kept = self.cursor.take().filter(|(last, _)| Arc::ptr_eq(last, problem));
                self.is_underfed &= kept.is_some();
                let fresh = || (problem.clone(), problem.clone().cursor());
                let (_, cursor) = self.cursor.insert(kept.unwrap_or_else(fresh));
                let started = *task.started.get_or_insert_with(|| line.now());
                let begin = if self.is_underfed { Walk::spine_first } else { Walk::new };
                let walk = task.walk.get_or_insert_with(|| begin(code.clone()));
                let mut context =
                    Window { line, inbox: &task.inbox, cost_of: &|bytes| problem.cost_of(bytes) };
                match walk.step(&mut **cursor, &mut context).map(|step| task.after(step, &mut **cursor, line))
                {
                    Ok(None) => return true,
                    Ok(Some(progress)) => {
                        self.is_underfed = line.now() < started + task.inbox.report_every;
                        Ok(Ending::Searched(progress))
                    }
                    Err(failure) => Err(failure),
                }
            }
        };
        self.cursor.take_if(|_| ending.is_err());
        line.report(Report::Ended(ending));
        self.task = None;
        false
    }
}

impl Running {
    /// Reports what is due after a step. Returns the last progress if the task is over.
    fn after(&mut self, step: Step, cursor: &mut dyn Cursor, line: &dyn Line) -> Option<Progress> {
        let (walk, inbox) = (self.walk.as_mut()?, &self.inbox);
        self.nodes += u64::from(step != Step::Interrupted);
        inbox.collect(line);
        let mut progress = |walk: &Walk, gift| Progress {
            trie: walk.progress(),
            cutoff: inbox.cutoff(),
            remaining: walk.remaining().map(<[_]>::to_vec),
            gift,
            nodes: std::mem::take(&mut self.nodes),
        };
        let is_over = step != Step::Expanded || inbox.yielding.get() || inbox.aborted.get();
        if let Some(fragment) = cursor.take_fragment(is_over)
            && let Work::Search { plan: (plan, bytes), part, .. } = &self.work
        {
            let fragment = inbox.best.borrow().clone().map(|best| (*part, best, fragment));
            line.keep(Exhibit { job: self.job, plan: *plan, plan_bytes: bytes.clone(), fragment });
        }
        if is_over {
            return Some(progress(walk, None));
        }
        let now = line.now();
        if let Some((min_age, age)) = inbox.share.get().zip(walk.age_of_next_gift())
            && now.saturating_sub(self.started?).mul_f64(age) >= min_age
            && let Some(gift) = walk.give_away()
        {
            inbox.share.set(None);
            line.report(Report::Progress(progress(walk, Some(gift))));
        }
        if now >= *self.reported.get_or_insert(now) + inbox.report_every {
            self.reported = Some(now);
            line.report(Report::Progress(progress(walk, None)));
        }
        None
    }
}

fn presolve(
    job: JobId,
    instance: &dyn Instance,
    threads: usize,
    seed: u64,
    window: &mut Window,
) -> Result<Ending, Failure> {
    match instance.presolve(threads, seed, window)? {
        Presolved::Infeasible => Ok(Ending::Infeasible),
        Presolved::Plan(_) if window.inbox.aborted.get() => Ok(Ending::Nothing),
        Presolved::Plan(bytes) if bytes.len() > MAX_BLOB_BYTES => {
            Err(Failure("the plan is too large".into()))
        }
        Presolved::Plan(bytes) => {
            let plan = instance.open(&bytes)?;
            let (id, bytes) = (BlobId::of(&bytes), Bytes::from(bytes));
            if plan.is_certifying() {
                window.line.keep(Exhibit { job, plan: id.digest, plan_bytes: bytes.clone(), fragment: None });
            }
            Ok(Ending::Planned(id, bytes, plan))
        }
    }
}

impl Inbox {
    fn collect(&self, line: &dyn Line) {
        while let Some(order) = line.order() {
            match order {
                Order::Solution(best) if best.cost < self.cutoff() => *self.best.borrow_mut() = Some(best),
                Order::Solution(_) => {}
                Order::Share(min_age) => self.share.set(Some(min_age)),
                Order::Yield => self.yielding.set(true),
                Order::Abort => self.aborted.set(true),
            }
        }
    }

    fn cutoff(&self) -> Cost {
        self.best.borrow().as_ref().map_or(Cost::MAX, |best| best.cost)
    }
}

/// The solver's view of the peer.
struct Window<'a> {
    line: &'a dyn Line,
    inbox: &'a Inbox,
    cost_of: &'a dyn Fn(&[u8]) -> Option<Cost>,
}

impl Context for Window<'_> {
    fn cutoff(&self) -> Cost {
        self.inbox.collect(self.line);
        self.inbox.cutoff()
    }

    fn best(&self) -> Option<Arc<Solution>> {
        self.inbox.collect(self.line);
        self.inbox.best.borrow().clone()
    }

    fn offer(&mut self, solution: Solution) {
        if solution.cost < self.cutoff() && (self.cost_of)(&solution.bytes) == Some(solution.cost) {
            let solution = Arc::new(solution);
            *self.inbox.best.borrow_mut() = Some(solution.clone());
            self.line.report(Report::Found(solution));
        }
    }

    fn raise_bound(&mut self, bound: Cost) {
        self.line.report(Report::Bound(bound.min(self.inbox.cutoff())));
    }

    fn interrupted(&self) -> bool {
        let (now, said) = (self.line.now(), &self.inbox.said_alive);
        if said.get().is_none_or(|said| now >= said + self.inbox.report_every)
            && said.replace(Some(now)).is_some()
        {
            self.line.report(Report::Alive);
        }
        self.inbox.collect(self.line);
        self.inbox.aborted.get()
    }
}
