//! The host's side of the protocol's contract: events in, effects out. The real one is the `peer` crate.

use super::disk::{Operation, is_synced};
use super::thread::Thread;
use super::{Clock, Damage, Happening, Input, Process, Sighting, World};
use protocol::{
    Bytes, Config, Effect, Ending, Event, Key, Lane, MAX_MESSAGE_BYTES, Order, Peer, Report, RequestId, Task,
    WorkerId,
};
use search::synthetic::Synthetic;
use search::tasks::Notice;
use std::net::SocketAddr;
use std::time::Duration;

/// The operator's, and the least of the revoked user's. Clients never count so far.
pub(crate) const REVOKING: RequestId = 1 << 62;

/// About how long a thread or a load takes to react.
const REACTION: Duration = Duration::from_millis(5);
const LOOK: Duration = Duration::from_micros(50);

/// A peer may not queue more operations on one key than this, however slow its disk.
const MOST_DISK_OPERATIONS: usize = 8;

impl World {
    pub fn boot(&mut self, index: usize) {
        let join =
            self.machines[index].join.iter().map(|&contact| self.machines[contact].id.address).collect();
        let (now, machine) = (self.now(), &mut self.machines[index]);
        if machine.process.is_some() {
            return;
        }
        let incarnation = self.dice.number();
        let config = Config {
            retired: Vec::new(),
            removed: Default::default(),
            me: machine.id,
            incarnation,
            ancestors: machine.boots.clone(),
            sites: self.physics.sites,
            threads: machine.threads,
            memory: machine.memory,
            api_port: Some(7401),
            join,
            timing: self.physics.timing,
            owner_of: |job| job.name.split_once('/').map(|(owner, _)| owner.into()),
            run_task: crate::workload::run_task,
        };
        (machine.boot, machine.incarnation) = (config.boot(), config.incarnation);
        machine.boots.push(incarnation);
        let uptime = if self.dice.percent(50) { Duration::ZERO } else { self.dice.millis(1.0, 1e8) };
        machine.clock = Clock::new(now, uptime);
        let threads = (0..config.most_workers()).map(|_| Thread::default()).collect();
        let has_room = machine.memory > super::machine::SCANT_MEMORY;
        let abridge = |(key, record): (Key, Bytes)| {
            (key, if has_room { None } else { protocol::abridge(key, &record) }.unwrap_or(record))
        };
        let records = machine.disk.image().filter(|(key, _)| key.is_read_at_boot()).map(abridge).collect();
        let peer = Peer::boot(config, uptime, records);
        machine.process = Some(Process { peer, leaving: false, threads, backlog: None, tick_due: None });
        self.sightings.push((index, Sighting::Booted));
        self.carry_out_effects(index);
        self.tell_of_deaths(index);
        let orphans = self.machines[index].disk.orphans();
        if !orphans.is_empty() {
            self.tell(index, Event::Orphans(orphans));
        }
    }

    pub fn crash(&mut self, index: usize, damage: Damage) {
        let (now, machine) = (self.now(), &mut self.machines[index]);
        machine.life += 1;
        machine.deaths.clear();
        machine.boots.clear();
        if machine.process.take().is_some() {
            self.sightings.push((index, Sighting::Stopped));
        }
        let landed = machine.disk.cut_power(now, &mut self.dice);
        self.sightings.extend(landed.into_iter().map(|key| (index, Sighting::Synced(key))));
        machine.has_revocation &= !matches!(damage, Damage::Wiped | Damage::Restored);
        machine.disk.damage(damage, &mut self.dice);
        self.sightings.extend((damage != Damage::None).then_some((index, Sighting::Damaged(damage))));
    }

    /// Only the process dies, so the machine's memory vouches for the disk.
    #[cfg(test)]
    pub fn kill(&mut self, index: usize) {
        let boots = std::mem::take(&mut self.machines[index].boots);
        self.crash(index, Damage::None);
        self.machines[index].boots = boots;
    }

    /// Asks the peer to hand its work on. The process ends once it has.
    pub fn ask_to_leave(&mut self, machine: usize) {
        if let Some(process) = &mut self.machines[machine].process {
            process.leaving = true;
            self.tell(machine, Event::Leave);
        }
    }

    pub fn pause(&mut self, machine: usize) {
        if let Some(process) = &mut self.machines[machine].process {
            process.backlog.get_or_insert_default();
        }
    }

    pub fn resume(&mut self, machine: usize) {
        let backlog = self.machines[machine].process.as_mut().and_then(|process| process.backlog.take());
        for input in backlog.into_iter().flatten() {
            self.feed(machine, input);
        }
    }

    /// The nodes in hand speed up too.
    pub fn restore_speed(&mut self, machine: usize) {
        if std::mem::replace(&mut self.machines[machine].slowdown, 1) > 1 {
            for thread in 0..self.threads(machine).len() {
                if self.threads(machine)[thread].task.is_some() {
                    self.schedule_node(machine, thread);
                }
            }
        }
    }

    pub fn unhang_disk(&mut self, index: usize) {
        let machine = &mut self.machines[index];
        machine.disk.is_hung = false;
        for key in std::mem::take(&mut machine.disk.held) {
            self.agenda
                .after(Duration::ZERO, Happening::DiskDone { machine: index, life: machine.life, key });
        }
    }

    pub fn upset_clock(&mut self, machine: usize, jump: Duration, percent: u32) {
        let now = self.now();
        self.machines[machine].clock.upset(now, jump, percent);
        self.schedule_tick(machine);
    }

    pub fn tell(&mut self, machine: usize, event: Event) {
        self.note_submission(&event);
        self.feed(machine, Input::Event(event));
    }

    pub(super) fn feed(&mut self, machine: usize, input: Input) {
        let (now, local) = (self.now(), self.time_at(machine));
        let Some(process) = &mut self.machines[machine].process else { return };
        if let Some(backlog) = &mut process.backlog {
            return backlog.push(input);
        }
        let verified = self.library.meter.verified();
        match input {
            Input::Event(event) => process.peer.handle(local, event),
            Input::Tick if process.tick_due.take_if(|due| *due <= now).is_none() => return,
            Input::Tick if process.peer.next_tick() > local => return self.schedule_tick(machine),
            Input::Tick => process.peer.tick(local),
            Input::Step { thread, turn } if process.threads[thread].turn == turn => {
                return self.step(machine, thread);
            }
            Input::Step { .. } => return,
            Input::Load(load) => {
                let failure = self.fall_ill(machine, &load.assignment(), true);
                let done =
                    failure.map_or_else(|| self.run_load(machine, &load), |failure| load.failed(failure));
                return self.tell(machine, Event::Loaded(done));
            }
        }
        self.verified_in_turns += self.library.meter.verified() - verified;
        self.sightings.push((machine, Sighting::Acted));
        self.carry_out_effects(machine);
    }

    pub(super) fn complete_disk_operation(&mut self, machine: usize, key: Key) {
        let now = self.now();
        if self.machines[machine].disk.holds_back(key) {
            return;
        }
        let disk = &mut self.machines[machine].disk;
        if disk.failing_percent > 0
            && self.dice.percent(disk.failing_percent)
            && let Some((event, has_landed)) = disk.fail(key, now, &mut self.dice)
        {
            self.sightings.extend(has_landed.then_some((machine, Sighting::Synced(key))));
            return self.tell(machine, event);
        }
        let had_it = disk.get(key).is_some();
        let Some(event) = disk.complete(key, now) else {
            return self.sightings.extend(had_it.then_some((machine, Sighting::Deleted(key))));
        };
        if is_synced(&event) {
            self.sightings.push((machine, Sighting::Synced(key)));
        }
        self.tell(machine, event);
    }

    fn schedule(&mut self, machine: usize, delay: Duration, input: Input) {
        let life = self.machines[machine].life;
        self.agenda.after(delay, Happening::Input { machine, life, input });
    }

    fn schedule_tick(&mut self, index: usize) {
        let (now, machine) = (self.now(), &mut self.machines[index]);
        let Some(process) = &mut machine.process else { return };
        // A tick takes time, so that a peer that spins is caught by its count of steps and hangs nothing.
        let due = machine.clock.when(process.peer.next_tick()).max(now + Duration::from_micros(1));
        if process.tick_due.is_none_or(|scheduled| due < scheduled) {
            process.tick_due = Some(due);
            self.schedule(index, due - now, Input::Tick);
        }
    }

    fn carry_out_effects(&mut self, machine: usize) {
        let Some(process) = &mut self.machines[machine].process else { return };
        let has_left = process.leaving && process.peer.has_left();
        let mut answers = Vec::new();
        for effect in process.peer.take_effects() {
            match effect {
                Effect::Send { to, lane, message, .. } => self.send(machine, to, lane, message),
                Effect::Reply(id, reply) => self.sightings.push((machine, Sighting::Replied(id, reply))),
                Effect::Authorize(id) => {
                    let is_refused =
                        (REVOKING..RequestId::MAX).contains(&id) && self.machines[machine].has_revocation;
                    answers.push(Event::Authorized(id, !is_refused));
                }
                Effect::Write(id, key, bytes) => self.use_disk(machine, key, Operation::Write(id, bytes)),
                Effect::Read(key) => self.use_disk(machine, key, Operation::Read),
                Effect::Look(expected) => {
                    let now = self.now();
                    let event = Event::Looked(self.machines[machine].disk.look(&expected, now));
                    self.schedule(machine, LOOK * self.machines[machine].slowdown, Input::Event(event));
                }
                Effect::ReadBack(expected) => {
                    let (now, disk) = (self.now(), &self.machines[machine].disk);
                    let (event, time) = (
                        Event::ReadBack(disk.read_back(&expected, now)),
                        LOOK + disk.delay * expected.len() as u32,
                    );
                    self.schedule(machine, time * self.machines[machine].slowdown, Input::Event(event));
                }
                Effect::Bequeath { job, heir } => {
                    self.use_disk(machine, Key::File(job), Operation::Bequeath(heir))
                }
                Effect::Delete(key) => self.use_disk(machine, key, Operation::Delete),
                Effect::DiscardProof(_) | Effect::Free(_) => {}
                Effect::Measure => answers.push(Event::Measured(self.machines[machine].ballast)),
                Effect::Start(worker, task) => self.start(machine, worker, task),
                Effect::Order(worker, order) => self.order(machine, worker, order),
                Effect::Load(load) => {
                    let delay =
                        (self.parse_time + self.dice.up_to(REACTION * 4)) * self.machines[machine].slowdown;
                    self.schedule(machine, delay, Input::Load(load));
                }
                Effect::Cut(cut) => {
                    self.machines[machine].cuts += 1;
                    let delay = self.dice.up_to(REACTION) * self.machines[machine].slowdown;
                    self.schedule(machine, delay, Input::Event(Event::Cut(cut.run())));
                }
                Effect::Join(join) => self.use_disk(machine, Key::File(join.job), Operation::Join(join)),
                Effect::Note(note) => self.sightings.push((machine, Sighting::Noted(note))),
            }
        }
        if has_left {
            self.crash(machine, Damage::None)
        } else {
            self.schedule_tick(machine)
        }
        answers.into_iter().for_each(|event| self.tell(machine, event));
    }

    fn complain(&mut self, machine: usize, complaint: String) {
        self.sightings.push((machine, Sighting::Misbehaved(complaint)));
    }

    fn send(&mut self, from: usize, address: SocketAddr, lane: Lane, message: Bytes) {
        if message.len() > MAX_MESSAGE_BYTES {
            self.complain(from, format!("it sent a message of {} bytes", message.len()));
        }
        let (now, Some(to)) = (self.now(), self.machine_at(address)) else { return };
        self.sightings.push((from, Sighting::Sent { to, message: message.clone() }));
        if !self.network.connects(from, to, now) {
            return;
        }
        let Some(wait) = self.network.leave(from, lane, message.len(), now) else { return };
        let (sender, receiver) = (&self.machines[from], &self.machines[to]);
        for time in self
            .network
            .carry(sender.id.site, receiver.id.site, lane, message.len(), now)
            .into_iter()
            .flatten()
        {
            self.agenda.at(
                time + wait,
                Happening::Arrival {
                    from,
                    life: sender.life,
                    to,
                    message: message.clone(),
                    has_revocation: sender.has_revocation,
                },
            );
        }
    }

    fn use_disk(&mut self, index: usize, key: Key, operation: Operation) {
        let (now, machine) = (self.now(), &mut self.machines[index]);
        let latency = self.dice.up_to(self.physics.disk_time * machine.slowdown + machine.disk.delay);
        let done = machine.disk.begin(key, operation, now, latency);
        self.agenda.at(done, Happening::DiskDone { machine: index, life: machine.life, key });
        if machine.disk.operations_pending(key) > MOST_DISK_OPERATIONS {
            self.complain(index, format!("its queue of disk operations has no bound: {key:?}"));
        }
    }

    fn threads(&mut self, machine: usize) -> &mut [Thread] {
        self.machines[machine].process.as_mut().map_or(&mut [], |process| &mut process.threads)
    }

    fn start(&mut self, machine: usize, worker: WorkerId, task: Task) {
        let Some(index) = self.threads(machine).iter().position(|thread| thread.task.is_none()) else {
            return self.complain(machine, "it started more workers than it has threads".into());
        };
        let thread = &mut self.threads(machine)[index];
        thread.task = Some(worker);
        thread.assignment = Some(task.assignment());
        thread.ending = false;
        let nodes = task.errand().and_then(|it| Some(Synthetic::width_of(it)? as f64 / it.threads() as f64));
        thread.worker.start(task);
        match nodes {
            Some(nodes) => self.schedule_step(machine, index, self.physics.node_time.mul_f64(nodes)),
            None => self.schedule_node(machine, index),
        }
    }

    fn order(&mut self, machine: usize, worker: WorkerId, order: Order) {
        let Some(index) = self.threads(machine).iter().position(|thread| thread.task == Some(worker)) else {
            return;
        };
        let hurries = matches!(order, Order::Abort);
        self.threads(machine)[index].wire.orders.get_mut().push_back(order);
        if hurries {
            let delay = self.dice.up_to(REACTION);
            self.schedule_step(machine, index, delay);
        }
    }

    fn schedule_node(&mut self, machine: usize, thread: usize) {
        let mean = self.physics.node_time;
        let time = match self.physics.erratic {
            true if self.dice.percent(2) => self.dice.up_to(mean * 12),
            true => self.dice.up_to(mean * 2),
            false => mean,
        };
        self.schedule_step(machine, thread, time);
    }

    fn schedule_step(&mut self, machine: usize, thread: usize, delay: Duration) {
        self.threads(machine)[thread].turn += 1;
        let turn = self.threads(machine)[thread].turn;
        self.schedule(machine, delay * self.machines[machine].slowdown, Input::Step { thread, turn });
    }

    /// A node's time is up, so it is expanded now. If it stood for a whole subtree, its reports wait until
    /// the time of the other nodes has passed too.
    fn step(&mut self, machine: usize, index: usize) {
        if self.is_short_of_memory(machine) {
            self.tell(machine, Event::ShortOfMemory { requests: 0, cursors: false });
        }
        // That may have been all that a leaving peer was waiting for.
        let Some(thread) = self.threads(machine).get_mut(index) else { return };
        if thread.wire.reports.get_mut().is_empty() {
            if let Some(work) = thread.assignment.clone()
                && let Some(failure) = self.fall_ill(machine, &work, false)
            {
                let Some(thread) = self.threads(machine).get_mut(index) else { return };
                thread.fail(failure);
                return self.deliver_reports(machine, index);
            }
            let (meter, local) = (self.library.meter.clone(), self.time_at(machine));
            let (work, repeated, exactly) = (meter.work(), meter.repeated(), meter.repeated_exactly());
            let deaf_polls =
                if self.physics.erratic && self.dice.percent(20) { self.dice.below(8) } else { 0 };
            self.threads(machine)[index].step(local, deaf_polls);
            let time = self.physics.node_time * (meter.work() - work) as u32;
            let job = self.threads(machine)[index].assignment.as_ref().map(|work| work.job);
            let (repeated, repeated_exactly) =
                (meter.repeated() > repeated, meter.repeated_exactly() > exactly);
            self.sightings.push((machine, Sighting::Searched { time, job, repeated, repeated_exactly }));
            if time > self.physics.node_time {
                let is_silent = self.threads(machine)[index].wire.reports.get_mut().is_empty();
                return self.schedule_step(
                    machine,
                    index,
                    if is_silent { time } else { time - self.physics.node_time },
                );
            }
        }
        self.deliver_reports(machine, index);
    }

    fn deliver_reports(&mut self, machine: usize, index: usize) {
        let thread = &mut self.threads(machine)[index];
        let (Some(worker), reports) = (thread.task, thread.wire.reports.take()) else { return };
        if thread.ending {
            thread.task = None;
            thread.wire.orders.get_mut().clear();
        } else {
            self.schedule_node(machine, index);
        }
        for report in reports {
            match &report {
                Report::Found(..) => self.sightings.push((machine, Sighting::Found)),
                Report::Notice(Notice::Finished(task, _)) | Report::Ended(Ok(Ending::Ran(task, _))) => {
                    self.sightings.push((machine, Sighting::RanTask(*task)))
                }
                Report::Progress(progress) if progress.gift.is_some() => {
                    self.sightings.push((machine, Sighting::Gave))
                }
                _ => {}
            }
            // Through the agenda, so that a fault can strike between a discovery and what follows it.
            self.schedule(machine, Duration::ZERO, Input::Event(Event::Report(worker, report)));
        }
    }
}
