//! What the pool does for tasks: it hands its own out, and runs other peers'.

use super::Pool;
use super::means::has_machine_to_itself;
use super::task::{Errand, Task};
use super::tasks::Exchange;
use super::tasks::dispatch::Dispatch;
use super::tasks::errands::{Errands, send_output};
use super::tasks::offers::offer_at_home;
use super::workers::{Slot, State};
use crate::base::bookmark;
use crate::base::message::Tasks;
use crate::base::outbox::Outbox;
use crate::base::task::Work;
use crate::base::tuning::{LARGEST_OUTPUT, SMALL_OUTPUT_BYTES};
use crate::overlay::Overlay;
use crate::spread::send_wanted;
use crate::truth::{Job, Jobs};
use crate::{JobId, Order, PeerId};
use search::mix;
use search::tasks::{Name, Notice, Output};

/// What workers and other peers say.
impl Pool {
    pub fn on_tasks(
        &mut self,
        from: PeerId,
        id: JobId,
        message: Tasks,
        jobs: &mut Jobs,
        overlay: &Overlay,
        out: &mut Outbox,
    ) {
        let Exchange { dispatches, errands, .. } = &mut self.exchange;
        let new = || Errands::new(out);
        match message {
            // It may overtake the job's summary.
            Tasks::Offer { planner, more } => {
                errands.entry((id, planner)).or_insert_with(new).on_offer(out);
                offer_at_home(id, planner, more as usize, |_| false, jobs, overlay, out);
            }
            Tasks::Give { .. } => errands.entry((id, from)).or_insert_with(new).on_give(
                (id, from),
                message,
                &mut jobs.blocks,
                out,
            ),
            Tasks::Withdraw(name) => {
                errands.entry((id, from)).and_modify(|errands| errands.withdraw(name));
                self.abort_errand(id, name, from, out);
            }
            Tasks::Ask { .. } => {
                if let Some(dispatch) = dispatches.get_mut(&id) {
                    dispatch.on_ask(from, message, out);
                }
            }
            Tasks::Outputs(boot, outputs) => {
                let Some(job) = jobs.wake(id) else { return };
                for (name, output) in outputs {
                    self.on_output(job, name, output.into_vec().into(), (from, boot), out);
                }
            }
            Tasks::WantOutputs(boot, tasks) => send_wanted(from, id, boot, &tasks, jobs, out),
            Tasks::Appointment(appointment) => {
                if let Some(job) = jobs.get(id) {
                    self.on_appointment(from, job, appointment, out);
                }
            }
            Tasks::Following(word) => self.deputies.on_following(from, id, word, out),
            Tasks::Second(patched) => self.on_second(id, *patched, jobs, out),
            Tasks::Dismissal => self.deputies.on_dismissal(from, id),
            Tasks::Adopt(boot, name) => {
                let errands = errands.entry((id, from)).or_insert_with(new);
                errands.on_offer(out);
                let running = self.workers.iter_mut().filter(|slot| slot.job == id && slot.is_active());
                let output = jobs.get(id).and_then(|job| job.plans.outputs()?.get(name));
                let mut tasks = running.map(|slot| &mut slot.task);
                match (tasks.find(|it| it.errand().is_some_and(|it| it.name == name)), output) {
                    (Some(Task::Errand(errand)), _) => (errand.planner, errand.boot) = (from, boot),
                    (_, Some(output)) => send_output(from, id, boot, name, output, out),
                    (_, None) => errands.give_back(name),
                }
            }
        }
    }

    /// From the planner in `slot`.
    pub(super) fn on_notice(
        &mut self,
        slot: &mut Slot,
        notice: Notice,
        job: &mut Job,
        overlay: &Overlay,
        out: &mut Outbox,
    ) {
        let dispatch = self.exchange.dispatches.entry(job.id).or_insert_with(|| Dispatch::new(job));
        match notice {
            Notice::Posted(mut tasks) => {
                if job.plans.held().is_none() {
                    let (id, bytes) = bookmark::pack(&[]);
                    slot.task.told().into_iter().for_each(|told| told.knows(id));
                    job.plans.add_draft(id, bytes);
                }
                tasks.retain(|task| {
                    let known = job.plans.outputs().and_then(|outputs| outputs.get(task.name()));
                    known
                        .inspect(|&output| slot.order(Order::Output(task.name(), output.clone()), out))
                        .is_none()
                });
                dispatch.post(tasks, overlay, out);
            }
            Notice::Began(name) => dispatch.on_began(name, out),
            Notice::Finished(name, output) => {
                self.on_output(job, name, output, (out.me(), out.config().boot()), out)
            }
            Notice::Withdrawn(names) => {
                names.iter().for_each(|&name| _ = dispatch.close(name, None, out));
                names.into_iter().for_each(|name| self.abort_errand(job.id, name, out.me(), out));
            }
        }
    }

    pub(super) fn on_errand_ended(
        &mut self,
        slot: &Slot,
        output: Option<Output>,
        job: &mut Job,
        out: &mut Outbox,
    ) {
        let Some(&Errand { name, planner, boot, .. }) = slot.task.errand() else { return };
        let is_own = planner == out.me();
        match output.filter(|output| is_own || output.len() <= LARGEST_OUTPUT) {
            Some(output) => {
                if !is_own && output.len() <= SMALL_OUTPUT_BYTES {
                    send_output(planner, job.id, boot, name, &output, out);
                } else if !is_own {
                    let errands = self.exchange.errands.entry((job.id, planner));
                    errands.or_insert_with(|| Errands::new(out)).send_in_turn(boot, name, output.clone());
                }
                self.on_output(job, name, output, (out.me(), boot), out);
            }
            None if slot.is_dismissed() => {}
            None => {
                let errands = self.exchange.errands.entry((job.id, planner));
                errands.or_insert_with(|| Errands::new(out)).give_up(name, out);
                self.exchange
                    .dispatches
                    .entry(job.id)
                    .and_modify(|dispatch| dispatch.release(name, out.me()));
            }
        }
    }

    /// With who ran it or sent it, and the boot of the planner that it was for.
    fn on_output(
        &mut self,
        job: &mut Job,
        name: Name,
        output: Output,
        from: (PeerId, u32),
        out: &mut Outbox,
    ) {
        let (author, boot) = from;
        if self
            .exchange
            .dispatches
            .get_mut(&job.id)
            .is_some_and(|it| it.close(name, Some((author, output.len())), out))
        {
            let planners = self.workers.iter().filter(|slot| slot.job == job.id && slot.task.is_planner());
            planners.for_each(|slot| slot.order(Order::Output(name, output.clone()), out));
            self.abort_errand(job.id, name, out.me(), out);
            out.stats.tasks += u64::from(self.standby != Some(job.id));
            if let Some(deputy) =
                self.deputies.needing_outputs(job.id).filter(|_| output.len() <= LARGEST_OUTPUT)
            {
                send_output(deputy, job.id, out.config().boot(), name, &output, out);
            }
        }
        if output.len() <= LARGEST_OUTPUT {
            job.hints.reusable.extend(name.is_reusable().then(|| (name, output.clone())));
            match job.plans.outputs() {
                Some(held) if held.get(name).is_none() && !held.has_room_for(&output) => {
                    job.output_store.incoming.push((name, output))
                }
                _ => job.plans.add_output(name, output, Some(boot)),
            }
        }
    }

    fn abort_errand(&mut self, job: JobId, name: Name, planner: PeerId, out: &mut Outbox) {
        let is_it = |slot: &&mut Slot| {
            slot.job == job && slot.task.errand().is_some_and(|it| (it.name, it.planner) == (name, planner))
        };
        self.workers.iter_mut().filter(is_it).for_each(|slot| slot.stop(Order::Abort, State::Dismissed, out));
    }
}

/// Which tasks get threads.
impl Pool {
    pub fn tasks_given(&self) -> usize {
        self.exchange.dispatches.values().map(Dispatch::given).sum()
    }

    /// Once a beat.
    pub(super) fn review_tasks(&mut self, jobs: &mut Jobs, out: &mut Outbox) {
        let Exchange { dispatches, errands, unshared } = &mut self.exchange;
        unshared.retain(|&job| jobs.get(job).is_some_and(is_presolved));
        dispatches.values_mut().for_each(|dispatch| dispatch.end_lapsed_leases(out));
        // What is queued for a planner that has died is still run, since its successor may want it.
        errands.retain(|&(job, planner), errands| {
            let is_running =
                |slot: &Slot| slot.job == job && slot.task.errand().is_some_and(|it| it.planner == planner);
            out.since(errands.invited) < out.timing.lease()
                || self.workers.any(is_running)
                || errands.is_sending()
                || (errands.has_queue() && out.since(errands.invited) < out.timing.block_kept())
        });
        let mut blocks = std::mem::take(&mut jobs.blocks);
        blocks.review(|job| jobs.get(job).is_some_and(is_presolved), out);
        jobs.blocks = blocks;
    }

    /// Memory is short. If no thread is left to give up, a planner does without its helpers, and without what it
    /// holds for them, before its job is blamed. Returns whether it had any.
    pub(super) fn stop_sharing(&mut self, jobs: &mut Jobs, out: &Outbox) -> bool {
        let Exchange { dispatches, unshared, .. } = &mut self.exchange;
        let before = unshared.len();
        for (&job, _) in dispatches.iter().filter(|(_, it)| it.has_shared && out.threads() == 1) {
            jobs.blocks.forget(job);
            unshared.insert(job);
        }
        unshared.len() > before
    }

    /// This peer's own tasks come first, and then those of the job that it draws by weight.
    pub(super) fn start_tasks(&mut self, is_queue_served: bool, jobs: &mut Jobs, out: &mut Outbox) {
        for id in Vec::from_iter(self.exchange.dispatches.keys().copied()) {
            let rests = self.exchange.errands.get(&(id, out.me())).is_some_and(|it| it.is_resting(out));
            let helpers = self.helpers_of(id);
            self.exchange.dispatches.entry(id).and_modify(|it| it.threads = helpers);
            while !rests
                && !self.workers.stands_by_for(id)
                && let Some(task) = self.exchange.dispatches[&id].next_for_own_thread(out)
                // Short ones with large blocks are best run where those are.
                && (task.guess().is_none()
                    || !jobs.get(id).is_some_and(|job| has_machine_to_itself(job, helpers, out)))
                && self.make_room_for_task(id, is_queue_served, jobs, out)
                && let Some(job) = jobs.wake(id)
            {
                self.exchange.dispatches.entry(id).and_modify(|it| it.hold(task.name(), out.me(), out));
                let threads = task.threads().min(out.threads());
                let errand =
                    Errand { name: task.name(), planner: out.me(), boot: out.config().boot(), threads };
                let task = task.wanting(threads);
                self.workers.start(job, Task::Errand(errand), Work::Task(task, out.config().run_task), out);
            }
        }
        for key @ (id, planner) in self.planners_by_draw(jobs, out) {
            while let Some(errands) = self.exchange.errands.get_mut(&key)
                && errands.is_ready(id, &mut jobs.blocks, out)
                // One that was told to stop still has its memory.
                && self.workers.count(|slot| slot.task.errand().is_some()) < errands.most_at_once(out)
                && self.make_room_for_task(id, is_queue_served, jobs, out)
                && let Some((task, name, boot)) =
                    self.exchange.errands.get_mut(&key).and_then(|it| it.take(out))
                && let Some(job) = jobs.wake(id)
            {
                let errand = Task::Errand(Errand { name, planner, boot, threads: task.threads() });
                self.workers.start(job, errand, Work::Task(task, out.config().run_task), out);
            }
        }
    }

    /// Hands out what this peer's threads have left, and asks for what they could run.
    pub fn exchange_tasks(&mut self, on_beat: bool, jobs: &mut Jobs, overlay: &Overlay, out: &mut Outbox) {
        let Self { exchange: Exchange { dispatches, unshared, .. }, workers, presolves, queue, .. } = self;
        dispatches.retain(|&id, dispatch| {
            let plans = |slot: &Slot| slot.job == id && slot.task.is_planner() && !slot.is_aborted();
            let is_planned = workers.any(plans) || (presolves.is_paused(id) && queue.len_of(id) > 0);
            if !is_planned {
                dispatch.close_all(out)
            } else if !unshared.contains(&id) && !workers.stands_by_for(id) {
                dispatch.advance(jobs, overlay, out)
            }
            if let Some(hints) =
                jobs.hints_mut(id).filter(|_| dispatch.has_waiting() && !workers.stands_by_for(id))
            {
                hints.invited = Some(out.now());
            }
            is_planned
        });
        self.limit_planners_tasks(on_beat, jobs, out);
        // A job that is drawn earlier takes the threads of later ones, as their tasks end.
        let is_errand =
            |slot: &Slot| slot.is_active() && slot.task.errand().is_some_and(|it| it.planner != out.me());
        let lent = self.workers.iter().filter(|slot| is_errand(slot)).filter_map(|slot| slot.task.errand());
        let for_errands = (self.free_threads(out) + lent.map(|it| it.threads).sum::<usize>())
            .saturating_sub(self.threads_in_pools(None));
        let mut left = for_errands;
        for key @ (id, planner) in self.planners_by_draw(jobs, out) {
            let is_free = |job: &&Job| !has_machine_to_itself(job, self.helpers_of(id), out);
            let job = jobs.get(id).filter(|job| self.may_run_tasks(job, jobs)).filter(is_free);
            let threads = job.map_or(0, |job| {
                // Those that borrow take turns, so each needs tasks at hand.
                let left = if self.borrowing.contains(&id) { for_errands } else { left };
                (left + self.threads_to_lend(job, jobs, out)).max(self.due_beside_searches(job, jobs, out))
            });
            let threads = threads.saturating_sub((self.deputies.duty() == Some(id)).into());
            let Some(errands) = self.exchange.errands.get_mut(&key) else { continue };
            let threads = if errands.is_resting(out) { 0 } else { threads.min(errands.most_at_once(out)) };
            let own = self.workers.iter().filter(|slot| slot.job == id && !slot.is_dismissed());
            let running = own.filter_map(|slot| slot.task.errand()).filter(|it| it.planner == planner);
            errands.answer(key, threads, running.clone().map(|it| it.name), on_beat, out);
            left =
                if errands.has_queue() { 0 } else { left.saturating_sub(running.map(|it| it.threads).sum()) };
            jobs.hints_mut(id)
                .into_iter()
                .for_each(|hints| hints.invited = hints.invited.max(Some(errands.invited)));
        }
    }

    /// A large job's planner that ran a long task itself would neither post nor collect meanwhile, and might run out of memory.
    fn limit_planners_tasks(&mut self, on_beat: bool, jobs: &Jobs, out: &mut Outbox) {
        for slot in self.workers.iter_mut() {
            let is_standby = slot.state() == State::Standby;
            let Task::Presolve { means, told, .. } = &mut slot.task else { continue };
            let is_due = on_beat || told.task_threads.is_none();
            let Some(job) = jobs.get(slot.job).filter(|job| is_due && job.fit.is_large()) else { continue };
            let is_stranded = || self.exchange.dispatches.get(&job.id).is_some_and(|it| it.is_stranded(out));
            let waits = has_machine_to_itself(job, means.helpers, out) && (is_standby || !is_stranded());
            let threads = if waits { 0 } else { means.threads };
            if told.task_threads.replace(threads) != Some(threads) {
                slot.order(Order::TaskThreads(threads), out);
            }
        }
    }

    /// Peers that are asked by the same planners spread out over them, by the jobs' weights.
    fn planners_by_draw(&self, jobs: &Jobs, out: &Outbox) -> Vec<(JobId, PeerId)> {
        let wait = |&(id, _): &(JobId, PeerId)| {
            let draw = mix(id.short() ^ out.me().rank()) as f64 / u64::MAX as f64;
            jobs.get(id).map_or(f64::MAX, |job| -draw.ln() / job.weight())
        };
        let mut keys = Vec::from_iter(self.exchange.errands.keys().copied().filter(|key| key.1 != out.me()));
        keys.sort_by(|a, b| wait(a).total_cmp(&wait(b)));
        keys.sort_by_key(|(id, _)| {
            let borrower = jobs.get(*id).filter(|_| self.borrowing.contains(id));
            (borrower.is_none(), borrower.map(|job| self.place(job, 0, out)))
        });
        keys
    }

    /// A task is not worth a second suspect, and takes no turns for the whole peer. So a suspect's run only if no other job does.
    pub(super) fn may_run_tasks(&self, job: &Job, jobs: &Jobs) -> bool {
        let has_rival = job.hints.restrictions.alone && jobs.running().any(|other| other.id != job.id);
        let is_barred = has_rival || self.workers.any(|slot| slot.bars(job));
        let rests = job.hints.restrictions.resting && !self.exchange.dispatches.contains_key(&job.id);
        is_presolved(job) && !is_barred && !rests && !self.is_leaving && !job.fit.has_outgrown_this_peer()
    }

    /// The whole threads that the job's weight is due here, if searches have them.
    fn due_beside_searches(&self, job: &Job, jobs: &Jobs, out: &Outbox) -> usize {
        let has_search = jobs.running().any(|other| other.search().is_some() && self.holds(other.id));
        if has_search { self.dues(jobs)(job, out) as usize } else { 0 }
    }

    /// Returns whether a task can start, having stopped another worker if need be. Beyond its due it comes after the queue.
    fn make_room_for_task(
        &mut self,
        id: JobId,
        is_queue_served: bool,
        jobs: &Jobs,
        out: &mut Outbox,
    ) -> bool {
        let Some(job) = jobs.get(id).filter(|job| self.may_run_tasks(job, jobs)) else { return false };
        let is_owed = self.workers_on(id) < self.due_beside_searches(job, jobs, out);
        let has_turn = is_owed
            || (!self.is_lent_to_another(id, jobs, out) && (is_queue_served || self.lend(job, jobs, out)));
        if !has_turn {
            return false;
        }
        // A planner's pool waits for its own tasks. Any other presolve's threads are at work.
        (self.free_threads(out) > self.threads_in_pools(Some(id))
            || (is_owed && self.take_from_searches(jobs, out)))
            && self.workers.len() < self.throttle.most_workers(out)
    }
}

pub(super) fn is_presolved(job: &Job) -> bool {
    job.is_running() && job.search().is_none()
}
