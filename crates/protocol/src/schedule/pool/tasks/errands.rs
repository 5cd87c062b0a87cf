//! The helper's side: the tasks that other peers have given it, and what it tells them.

use crate::base::message::{Body, Input, Tasks};
use crate::base::outbox::Outbox;
use crate::base::tuning::{LEAST_TASK_MEMORY, MEMORY_PER_TASK_BYTE};
use crate::truth::blocks::Blocks;
use crate::{BlobId, JobId, PeerId, Time};
use search::flaws::{Flaw, is_planted};
use search::tasks::{Block, Name, Task};
use std::collections::VecDeque;

/// What this peer does for one job's planner.
pub struct Errands {
    /// When the planner last offered or gave a task.
    pub invited: Time,
    queue: VecDeque<Errand>,
    returned: Vec<Name>,
    /// The threads that the planner believes it to have.
    told: usize,
    is_answer_due: bool,
    rests_until: Time,
    /// The bytes that the heaviest of its tasks may take.
    weight: u64,
}

struct Errand {
    boot: u32,
    name: Name,
    kind: String,
    threads: usize,
    /// `Err` while it is being fetched.
    inputs: Vec<Result<Block, BlobId>>,
}

fn memory(out: &Outbox) -> u64 {
    u64::from(out.config().memory) << 20
}

impl Errands {
    pub fn new(out: &Outbox) -> Self {
        let (queue, returned, rests_until) = Default::default();
        Self { invited: out.now(), queue, returned, told: 0, is_answer_due: false, rests_until, weight: 0 }
    }

    pub fn has_queue(&self) -> bool {
        !self.queue.is_empty()
    }

    pub fn is_resting(&self, out: &Outbox) -> bool {
        out.now() < self.rests_until
    }

    /// How many of its tasks the peer has the memory to run at once.
    pub fn most_at_once(&self, out: &Outbox) -> usize {
        (memory(out) / self.weight.max(LEAST_TASK_MEMORY)).max(1) as usize
    }

    pub fn on_offer(&mut self, out: &Outbox) {
        (self.invited, self.is_answer_due) = (out.now(), true);
    }

    pub fn on_give(
        &mut self,
        (job, planner): (JobId, PeerId),
        give: Tasks,
        blocks: &mut Blocks,
        out: &mut Outbox,
    ) {
        let Tasks::Give { boot, name, kind, inputs, threads } = give else { return };
        let length = |input: &Input| match input {
            Input::Enclosed(bytes) => bytes.len() as u64,
            Input::Named { id, .. } => u64::from(id.length),
        };
        self.invited = out.now();
        let weight = inputs.iter().map(length).sum::<u64>() * MEMORY_PER_TASK_BYTE;
        if weight > memory(out) {
            return self.give_up(name, out);
        }
        self.weight = self.weight.max(weight);
        let open = |input| match input {
            Input::Enclosed(bytes) => Ok(Block::new(bytes.into_vec())),
            Input::Named { id, source } => {
                blocks.want(job, id, source, planner, out);
                Err(id)
            }
        };
        if self.queue.iter().all(|errand| errand.name != name) {
            let inputs = inputs.into_iter().map(open).collect();
            self.queue.push_back(Errand { boot, name, kind, threads: threads as usize, inputs });
        }
    }

    pub fn withdraw(&mut self, name: Name) {
        self.queue.retain(|errand| errand.name != name);
    }

    pub fn give_back(&mut self, name: Name) {
        self.returned.push(name);
    }

    /// It could not run this one, and would likely fail at the next.
    pub fn give_up(&mut self, name: Name, out: &Outbox) {
        self.give_back(name);
        self.rests_until = out.now() + out.timing.back_off();
    }

    /// Whether the first task has all its blocks.
    pub fn is_ready(&mut self, job: JobId, blocks: &mut Blocks, out: &Outbox) -> bool {
        for input in self.queue.front_mut().into_iter().flat_map(|errand| &mut errand.inputs) {
            if let Some(block) = input.as_ref().err().and_then(|&id| blocks.get(job, id, out)) {
                *input = Ok(block.clone());
            }
        }
        self.queue.front().is_some_and(|errand| errand.inputs.iter().all(Result::is_ok))
    }

    /// The first task, with its name and its planner's boot. One that another build would name otherwise goes back.
    pub fn take(&mut self, out: &Outbox) -> Option<(Task, Name, u32)> {
        let Errand { boot, name, kind, threads, inputs } = self.queue.pop_front()?;
        let task = Task::new(&kind, inputs.into_iter().flatten().collect()).reusable(name.is_reusable());
        if task.name() != name && !is_planted(Flaw::BlocksEndEarly) {
            self.give_up(name, out);
            return None;
        }
        Some((task.wanting(threads.min(out.threads())), name, boot))
    }

    /// Tells the planner whatever it does not know. `running` are the tasks that are on threads.
    pub fn answer(
        &mut self,
        (job, planner): (JobId, PeerId),
        threads: usize,
        running: impl Iterator<Item = Name>,
        on_beat: bool,
        out: &mut Outbox,
    ) {
        if threads == 0 {
            self.returned.extend(self.queue.drain(..).map(|errand| errand.name));
        }
        let held = Vec::from_iter(running.chain(self.queue.iter().map(|errand| errand.name)));
        let is_due = std::mem::take(&mut self.is_answer_due) && threads > 0;
        if is_due || threads != self.told || !self.returned.is_empty() || (on_beat && !held.is_empty()) {
            let returned = std::mem::take(&mut self.returned);
            out.send(planner, Body::Tasks(job, Tasks::Ask { threads: threads as u32, held, returned }));
            self.told = threads;
        }
    }
}
