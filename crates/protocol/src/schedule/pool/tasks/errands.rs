//! The helper's side: the tasks that other peers have given it, and what it tells them.

use crate::base::message::{Body, Input, Tasks};
use crate::base::outbox::Outbox;
use crate::base::tuning::{LEAST_TASK_MEMORY, MEMORY_PER_TASK_BYTE, SMALL_BLOCK_BYTES};
use crate::truth::blocks::Blocks;
use crate::{BlobId, JobId, PeerId, Time};
use search::flaws::{Flaw, is_planted};
use search::tasks::{Block, Name, Output, Task};
use std::collections::VecDeque;

/// What this peer does for one job's planner.
#[derive(Default)]
pub struct Errands {
    /// When the planner last offered or gave a task.
    pub invited: Time,
    queue: VecDeque<Errand>,
    returned: Vec<Name>,
    /// Long outputs that it lacks, each with its boot. The first has been sent, if there is a time by which it will have come.
    outputs: VecDeque<(u32, Name, Output)>,
    first_is_due: Option<Time>,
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

impl Errand {
    fn is_ready(&self) -> bool {
        self.inputs.iter().all(Result::is_ok)
    }
}

pub fn send_output(to: PeerId, job: JobId, boot: u32, task: Name, output: &Output, out: &mut Outbox) {
    out.send(to, Body::Tasks(job, Tasks::Outputs(boot, vec![(task, output.to_vec().into())])));
}

fn memory(out: &Outbox) -> u64 {
    u64::from(out.config().memory) << 20
}

impl Errands {
    pub fn new(out: &Outbox) -> Self {
        Self { invited: out.now(), ..Self::default() }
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
        let bytes = inputs.iter().map(length).sum::<u64>();
        let weight = bytes * MEMORY_PER_TASK_BYTE;
        if weight > memory(out) {
            return self.give_up(name, out);
        }
        self.weight = self.weight.max(weight);
        let open = |input| match input {
            Input::Enclosed(bytes) => Ok(Block::new(bytes.into_vec())),
            Input::Named { id, source } => {
                blocks.want(job, id, source, planner, out);
                blocks.get(job, id, out).cloned().ok_or(id)
            }
        };
        if self.queue.iter().all(|errand| errand.name != name) {
            let inputs = inputs.into_iter().map(open).collect();
            let errand = Errand { boot, name, kind, threads: threads as usize, inputs };
            self.is_answer_due |= errand.is_ready() && bytes > SMALL_BLOCK_BYTES as u64;
            self.queue.push_back(errand);
        }
    }

    pub fn withdraw(&mut self, name: Name) {
        self.queue.retain(|errand| errand.name != name);
        self.first_is_due.take_if(|_| self.outputs.front().is_some_and(|first| first.1 == name));
        self.outputs.retain(|output| output.1 != name);
    }

    pub fn is_sending(&self) -> bool {
        !self.outputs.is_empty()
    }

    /// The planner withdraws its task once it has come.
    pub fn send_in_turn(&mut self, boot: u32, name: Name, output: Output) {
        self.outputs.push_back((boot, name, output));
    }

    fn send_next_output(&mut self, (job, planner): (JobId, PeerId), out: &mut Outbox) {
        if self.first_is_due.take_if(|due| out.is_due(*due)).is_some() {
            self.outputs.pop_front();
        }
        if let Some((boot, name, output)) = self.outputs.front().filter(|_| self.first_is_due.is_none()) {
            send_output(planner, job, *boot, *name, output, out);
            // Others share the link.
            self.first_is_due =
                Some(out.timer(out.timing.lease() + out.timing.transfer(output.len() as u32)));
        }
    }

    pub fn give_back(&mut self, name: Name) {
        self.returned.push(name);
    }

    /// It could not run this one, and would likely fail at the next.
    pub fn give_up(&mut self, name: Name, out: &Outbox) {
        self.give_back(name);
        self.rests_until = out.now() + out.timing.back_off();
    }

    /// Whether any task has all its blocks. To look for those of the others keeps them wanted.
    pub fn is_ready(&mut self, job: JobId, blocks: &mut Blocks, out: &Outbox) -> bool {
        for errand in self.queue.iter_mut().filter(|errand| !errand.is_ready()) {
            for input in &mut errand.inputs {
                if let Some(block) = input.as_ref().err().and_then(|&id| blocks.get(job, id, out)) {
                    *input = Ok(block.clone());
                }
            }
            self.is_answer_due |= errand.is_ready();
        }
        self.queue.iter().any(Errand::is_ready)
    }

    /// The first such task, with its name and its planner's boot. One that another build would name otherwise goes back.
    pub fn take(&mut self, out: &Outbox) -> Option<(Task, Name, u32)> {
        let Errand { boot, name, kind, threads, inputs } =
            self.queue.remove(self.queue.iter().position(Errand::is_ready)?)?;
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
        self.send_next_output((job, planner), out);
        let queued = self.queue.iter().map(|errand| errand.name);
        let held = Vec::from_iter(running.chain(queued).chain(self.outputs.iter().map(|output| output.1)));
        let is_due = std::mem::take(&mut self.is_answer_due) && threads > 0;
        if is_due || threads != self.told || !self.returned.is_empty() || (on_beat && !held.is_empty()) {
            let returned = std::mem::take(&mut self.returned);
            let awaited = self.queue.iter().filter(|it| !it.is_ready()).map(|it| it.name).collect();
            let ask = Tasks::Ask { threads: threads as u32, held, awaited, returned };
            out.send(planner, Body::Tasks(job, ask));
            self.told = threads;
        }
    }
}
