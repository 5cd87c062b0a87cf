//! The search thread's side of the protocol. Like the peer it does no I/O, so the simulator runs it too.

use super::hindsight::Hindsight;
use crate::base::bookmark;
use crate::base::task::{Means, OutlookTurn, Warm, Work};
use crate::{
    BlobId, Bytes, Ending, JobId, Line, MAX_BLOB_BYTES, MAX_PACKED_BYTES, Order, Progress, ProofPiece,
    Report, Task, Time,
};
use search::tasks::Board;
use search::{
    Context, Cost, Cursor, Failure, Instance, Presolved, Problem, Slice, Solution, Step, Tolerance, Walk,
};
use std::cell::{Cell, RefCell};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

/// One search thread's state. Keeping it between tasks saves rebuilding the cursor.
#[derive(Default)]
pub struct Worker {
    task: Option<Running>,
    cursor: Option<(Arc<dyn Problem>, Box<dyn Cursor>)>,
    /// Whether the cursor's last task took under a beat, which is a sign that the fleet is short of work.
    had_short_task: bool,
    /// Of the cursor's nodes.
    hindsight: Hindsight,
    /// When its first node began, and then how long that took.
    cold_start: (Time, Option<Duration>),
}

struct Running {
    job: JobId,
    work: Work,
    inbox: Inbox,
    walk: Option<Walk>,
    started: Option<Time>,
    reported: Option<Time>,
    /// After its last node. Reading the clock takes as long as the cheapest nodes do.
    clock: Option<Time>,
    nodes: u64,
    /// Of those nodes.
    spent: u64,
}

/// What the peer has ordered so far. Solvers read it through shared references.
#[derive(Default)]
struct Inbox {
    best: RefCell<Option<Arc<Solution>>>,
    tolerance: Tolerance,
    means: Cell<Means>,
    /// They have changed in a way that only a new slice can follow.
    needs_new_slice: Cell<bool>,
    draft: RefCell<Option<(BlobId, Bytes)>>,
    board: Arc<Board>,
    share: Cell<Option<Duration>>,
    /// With when it began, if it has.
    outlook_turn: Cell<Option<(OutlookTurn, Option<Time>)>>,
    yielding: Cell<bool>,
    aborted: Cell<bool>,
    report_every: Duration,
}

impl Worker {
    pub fn start(&mut self, Task { job, work, best, report_every, .. }: Task) {
        let tolerance =
            if let Work::Search { tolerance, .. } = work { tolerance } else { Tolerance::default() };
        let mut inbox = Inbox { best: RefCell::new(best), tolerance, report_every, ..Inbox::default() };
        if let Work::Presolve { means, warm: Some(warm), .. } = &work {
            (inbox.means, inbox.board) = (Cell::new(*means), warm.board.clone());
            warm.board.attend();
        }
        self.task = Some(Running {
            job,
            work,
            inbox,
            walk: None,
            started: None,
            reported: None,
            clock: None,
            nodes: 0,
            spent: 0,
        });
    }

    /// Runs a task to its end on this thread, after `before`. A panic in either is the task's failure.
    pub fn run(&mut self, task: Task, line: &dyn Line, before: impl FnOnce()) {
        self.start(task);
        let work = || {
            before();
            while self.step(line) {}
        };
        if let Err(failure) = search::catching(work) {
            *self = Self::default();
            line.report(Report::Ended(Err(failure)));
        }
    }

    /// Expands one node, or runs one task or slice of a presolve. Returns false once the task has ended.
    pub fn step(&mut self, line: &dyn Line) -> bool {
        let Some(task) = &mut self.task else { return false };
        let ending = match &mut task.work {
            Work::Presolve { instance, warm, draft, .. } => {
                task.inbox.needs_new_slice.set(false);
                let inbox = &task.inbox;
                let mut window = Window { line, inbox, judge: Judge::Whole(&**instance) };
                let draft = inbox.draft.take().or(draft.take());
                let slice = warm.as_mut().map(|warm| presolve(&**instance, warm, draft, &mut window));
                inbox.collect(line);
                match slice.unwrap_or(Ok(None)) {
                    Ok(None) if inbox.aborted.get() => Ok(Ending::Nothing),
                    Ok(None) if inbox.yielding.get() => {
                        Ok(warm.take().map_or(Ending::Nothing, Ending::Paused))
                    }
                    Ok(None) => return true,
                    Ok(Some(presolved)) => open(task.job, &**instance, presolved, line),
                    Err(failure) => Err(failure),
                }
            }
            Work::Task(own, run) => {
                let window = Window { line, inbox: &task.inbox, judge: Judge::None };
                let output = run(own, &|| window.interrupted());
                output.map(|output| output.map_or(Ending::Nothing, |output| Ending::Ran(own.name(), output)))
            }
            Work::Search { problem, code, .. } => {
                self.cursor.take_if(|(last, _)| !Arc::ptr_eq(last, problem));
                if self.cursor.is_none() {
                    (self.had_short_task, self.hindsight) = Default::default();
                    self.cold_start = (line.now(), None);
                } else if self.cold_start.1.is_none() {
                    self.cold_start.1 = Some(line.now().saturating_sub(self.cold_start.0));
                }
                let (_, cursor) =
                    self.cursor.get_or_insert_with(|| (problem.clone(), problem.clone().cursor()));
                let started = *task.started.get_or_insert_with(|| line.now());
                let begin = if self.had_short_task { Walk::spine_first } else { Walk::new };
                let walk = task.walk.get_or_insert_with(|| begin(code.clone()));
                let inbox = &task.inbox;
                let mut context = Window { line, inbox, judge: Judge::Part(&**problem) };
                let step = if self.cold_start.1.is_some_and(|cold_start| context.look_ahead(cold_start)) {
                    Ok(Step::Expanded)
                } else {
                    let needless = self.hindsight.review(
                        walk.inherited_bound(),
                        inbox.held(),
                        inbox.cutoff(),
                        task.clock.unwrap_or(started),
                    );
                    needless.into_iter().for_each(|needless| line.report(Report::Needless(needless)));
                    walk.step(&mut **cursor, &mut context).inspect(|&step| task.count(step, &**cursor))
                };
                match step.map(|step| task.after(step, &mut **cursor, line)) {
                    Ok(None) => return true,
                    Ok(Some(progress)) => {
                        self.cold_start.1.get_or_insert(line.now().saturating_sub(self.cold_start.0));
                        self.had_short_task = line.now() < started + task.inbox.report_every;
                        Ok(Ending::Searched(progress))
                    }
                    Err(failure) => Err(failure),
                }
            }
        };
        if ending.is_err() {
            self.cursor = None;
        }
        line.report(Report::Ended(ending));
        self.task = None;
        false
    }
}

impl Running {
    fn count(&mut self, step: Step, cursor: &dyn Cursor) {
        if step != Step::Interrupted {
            (self.nodes, self.spent) = (self.nodes + 1, self.spent.saturating_add(cursor.last_work()));
        }
    }

    /// Reports what is due after a step. Returns the last progress if the task is over.
    fn after(&mut self, step: Step, cursor: &mut dyn Cursor, line: &dyn Line) -> Option<Progress> {
        let (walk, inbox) = (self.walk.as_mut()?, &self.inbox);
        inbox.collect(line);
        let work_unit = cursor.work_unit();
        let mut progress = |walk: &Walk, gift| Progress {
            trie: walk.progress(),
            cutoff: inbox.cutoff(),
            remaining: walk.remaining().map(<[_]>::to_vec),
            gift,
            nodes: std::mem::take(&mut self.nodes),
            work: std::mem::take(&mut self.spent),
            work_unit,
        };
        let is_over = step != Step::Expanded || inbox.yielding.get() || inbox.aborted.get();
        if let Some(fragment) = cursor.take_fragment(is_over)
            && let Work::Search { plan: (plan, bytes), part, .. } = &self.work
        {
            let fragment = inbox.best.borrow().clone().map(|best| (*part, best, fragment));
            line.keep(ProofPiece { job: self.job, plan: *plan, plan_bytes: bytes.clone(), fragment });
        }
        if is_over {
            return Some(progress(walk, None));
        }
        let now = *self.clock.insert(line.now());
        if let Some(min_age) = inbox.share.get()
            && let Some(age) = walk.age_of_next_gift()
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

/// Runs one slice. `None` unless presolve has come to its end.
fn presolve(
    instance: &dyn Instance,
    warm: &mut Warm,
    draft: Option<(BlobId, Bytes)>,
    window: &mut Window,
) -> Result<Option<Presolved>, Failure> {
    draft.into_iter().try_for_each(|draft| follow(warm, draft))?;
    let slice = warm.presolver.run(window.inbox.means.get().threads, window)?;
    // The outputs that came before a draft are not kept with it.
    window.inbox.pass_on_notices(window.line);
    match slice {
        Slice::Draft(whole) => {
            let whole = Bytes::from(whole);
            let Some((id, bytes)) = to_send(instance, &whole) else { return Ok(None) };
            window.line.report(Report::Draft(id, bytes));
            follow(warm, (id, whole)).map(|()| None)
        }
        Slice::Bookmark(place) => {
            let (id, bytes) = bookmark::pack(&place);
            if bytes.len() <= MAX_PACKED_BYTES {
                warm.draft = Some(id);
                window.line.report(Report::Draft(id, bytes));
            }
            Ok(None)
        }
        Slice::Done(Presolved::Plan(_)) if window.inbox.aborted.get() => Ok(None),
        Slice::Done(presolved) => Ok(Some(presolved)),
        Slice::Paused => Ok(None),
    }
}

fn follow(warm: &mut Warm, (id, bytes): (BlobId, Bytes)) -> Result<(), Failure> {
    let is_new = warm.draft.replace(id) != Some(id);
    bookmark::unpack(&bytes).filter(|_| is_new).map_or(Ok(()), |draft| warm.presolver.follow(draft))
}

fn open(
    job: JobId,
    instance: &dyn Instance,
    presolved: Presolved,
    line: &dyn Line,
) -> Result<Ending, Failure> {
    match presolved {
        Presolved::Infeasible => Ok(Ending::Infeasible),
        Presolved::Plan(whole) => {
            let whole = Bytes::from(whole);
            let (id, bytes) =
                to_send(instance, &whole).ok_or_else(|| Failure("the plan is too large".into()))?;
            let plan = instance.open(&whole)?;
            if plan.is_certifying() {
                line.keep(ProofPiece { job, plan: id.digest, plan_bytes: whole, fragment: None });
            }
            Ok(Ending::Planned(id, bytes, plan))
        }
    }
}

/// A proof of presolve that is too large to travel stays with its author, as fragments do.
fn to_send(instance: &dyn Instance, plan: &Bytes) -> Option<(BlobId, Bytes)> {
    let shorter = (plan.len() > MAX_BLOB_BYTES).then(|| instance.without_proof(plan)).flatten();
    let bytes = shorter.map_or_else(|| plan.clone(), Bytes::from);
    (bytes.len() <= MAX_PACKED_BYTES).then(|| (BlobId::of(&bytes), bytes))
}

impl Inbox {
    fn pass_on_notices(&self, line: &dyn Line) {
        self.board.take_notices().into_iter().for_each(|notice| line.report(Report::Notice(notice)));
    }

    fn collect(&self, line: &dyn Line) {
        self.pass_on_notices(line);
        while let Some(order) = line.order() {
            match order {
                Order::Solution(best) if best.cost < self.held() => *self.best.borrow_mut() = Some(best),
                Order::Solution(_) => {}
                Order::Share(min_age) => self.share.set(Some(min_age)),
                Order::LookAhead(turn) => self.outlook_turn.set(Some((turn, None))),
                Order::Draft(id, bytes) => *self.draft.borrow_mut() = Some((id, bytes)),
                Order::Output(task, output) => self.board.deliver(task, output),
                Order::Means(means) => {
                    let old = self.means.replace(means);
                    if means.threads < old.threads || means != (Means { threads: means.threads, ..old }) {
                        self.needs_new_slice.set(true);
                    }
                }
                Order::TaskThreads(threads) => self.board.limit_long_tasks(threads),
                Order::Ping => line.report(Report::Alive),
                Order::Yield => self.yielding.set(true),
                Order::Abort => self.aborted.set(true),
            }
        }
    }

    fn cutoff(&self) -> Cost {
        self.tolerance.cutoff(self.held())
    }

    fn held(&self) -> Cost {
        self.best.borrow().as_ref().map_or(Cost::MAX, |best| best.cost)
    }
}

/// The solver's view of the peer.
struct Window<'a> {
    line: &'a dyn Line,
    inbox: &'a Inbox,
    judge: Judge<'a>,
}

/// What verifies the solutions that are offered.
#[derive(Clone, Copy)]
enum Judge<'a> {
    Whole(&'a dyn Instance),
    Part(&'a dyn Problem),
    None,
}

impl Window<'_> {
    /// Expands one node of an outlook's turn, if there is one to expand. Returns whether it did.
    fn look_ahead(&self, cold_start: Duration) -> bool {
        let Some((mut turn, began)) = self.inbox.outlook_turn.take() else { return false };
        let (shared, now) = (turn.outlook.clone(), self.line.now());
        let Ok(mut outlook) = shared.lock() else { return false };
        if began.is_none() {
            outlook.begin(std::mem::take(&mut turn.ledgers), turn.earned, cold_start, now);
        }
        let began = began.unwrap_or(now);
        let has_worked = now < began + turn.longest && outlook.step(now, &|| self.interrupted());
        if has_worked {
            self.inbox.outlook_turn.set(Some((turn, Some(began))));
        } else {
            self.line.report(Report::LookedAhead(turn.job, turn.plan, outlook.end(now)));
        }
        has_worked
    }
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
        self.inbox.collect(self.line);
        let (bytes, cost) = (&solution.bytes, Some(solution.cost));
        let unrounded = match self.judge {
            _ if solution.cost >= self.inbox.held() => return,
            Judge::Whole(instance) if instance.cost_of(bytes) == cost => instance.unrounded_cost_of(bytes),
            Judge::Part(problem) if problem.cost_of(bytes) == cost => None,
            _ => return,
        };
        let solution = Arc::new(solution);
        *self.inbox.best.borrow_mut() = Some(solution.clone());
        self.line.report(Report::Found(solution, unrounded));
    }

    fn raise_bound(&mut self, bound: Cost) {
        self.line.report(Report::Bound(bound.min(self.inbox.cutoff())));
    }

    fn interrupted(&self) -> bool {
        self.inbox.collect(self.line);
        self.inbox.aborted.get()
    }

    fn threads(&self) -> RangeInclusive<usize> {
        self.inbox.means.get().threads..=self.inbox.means.get().most_threads
    }

    fn helpers(&self) -> usize {
        self.inbox.means.get().helpers
    }

    fn gap_ppm(&self) -> u32 {
        self.inbox.means.get().gap_ppm
    }

    fn board(&self) -> Arc<Board> {
        self.inbox.board.clone()
    }

    fn wants_pause(&self) -> bool {
        self.inbox.collect(self.line);
        self.inbox.yielding.get()
            || self.inbox.aborted.get()
            || self.inbox.draft.borrow().is_some()
            || self.inbox.needs_new_slice.get()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Notes the length of each plan that it is to keep.
    #[derive(Default)]
    struct Shelf(RefCell<Vec<usize>>);

    impl Line for Shelf {
        fn now(&self) -> crate::Time {
            crate::Time::ZERO
        }

        fn order(&self) -> Option<Order> {
            None
        }

        fn report(&self, _: Report) {}

        fn keep(&self, piece: ProofPiece) {
            self.0.borrow_mut().push(piece.plan_bytes.len());
        }
    }

    /// Its plans are nothing but proof.
    struct Wordy;

    impl Instance for Wordy {
        fn cost_of(&self, _: &[u8]) -> Option<Cost> {
            None
        }

        fn presolver(&self, _: u64) -> Box<dyn search::Presolver> {
            Box::new(Presolved::Infeasible)
        }

        fn open(&self, _: &[u8]) -> Result<Arc<dyn search::Plan>, Failure> {
            Ok(Arc::new(Self))
        }

        fn without_proof(&self, _: &[u8]) -> Option<Vec<u8>> {
            Some(Vec::new())
        }
    }

    impl search::Plan for Wordy {
        fn parts(&self) -> &[Arc<dyn Problem>] {
            &[]
        }

        fn fixed_cost(&self) -> Cost {
            0
        }

        fn assemble(&self, _: &[&[u8]]) -> Vec<u8> {
            Vec::new()
        }

        fn is_certifying(&self) -> bool {
            true
        }
    }

    #[test]
    fn a_proof_that_is_too_large_to_travel_fails_no_job_and_goes_on_the_shelf() {
        let (plan, shelf) = (Presolved::Plan(vec![0; MAX_BLOB_BYTES + 1]), Shelf::default());
        let ending = open(crate::Digest([0; 16]), &Wordy, plan, &shelf);
        assert!(matches!(ending, Ok(Ending::Planned(_, sent, _)) if sent.is_empty()));
        assert_eq!(shelf.0.take(), [MAX_BLOB_BYTES + 1]);
    }

    #[test]
    fn a_draft_or_plan_with_no_proof_to_leave_out_may_be_larger_than_a_block() {
        let (tree, plan) = (search::synthetic::Synthetic::new(1, 2), vec![0; MAX_BLOB_BYTES + 1].into());
        assert!(to_send(&tree, &plan).is_some_and(|(_, sent)| sent.len() == plan.len()));
    }

    #[test]
    fn but_none_is_sent_that_is_larger_than_a_peer_can_read_back() {
        let draft = Bytes::from(vec![0; MAX_PACKED_BYTES + 1]);
        assert!(to_send(&search::synthetic::Synthetic::new(1, 2), &draft).is_none());
    }
}
