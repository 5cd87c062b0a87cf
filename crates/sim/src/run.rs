//! One run: a phase of faults, and then a calm phase in which every job must end.

use crate::checks::{Checked, Checks, Promise, require, still_catching_up};
use crate::clients::{Clients, Job};
use crate::dice::Dice;
use crate::faults::{Moment, Nemesis};
use crate::intruders::Intruders;
use crate::operator::{self, Operator};
use crate::setup::Setup;
use crate::workload::Library;
use crate::world::{AMPLE_MEMORY, REVOKING, Sighting, World};
use protocol::{Key, Time};
use std::collections::BTreeSet;
use std::time::Duration;

/// In the calm phase, some node is searched, or some task run, at least this often. It is promise 5's minute, and an operator's
/// recovery must fit in it too.
const LONGEST_STALL: Duration = Duration::from_secs(60);
/// Busy clients may hand a job over late. It still gets time for a recovery, and for them to ask for the answer.
const LEAST_FOR_A_JOB: Duration = Duration::from_secs(45);

/// No peer needs this many steps in one beat unless it spins.
const MOST_STEPS_PER_BEAT: u64 = 50_000;

/// Sees everything that happens in a run.
pub(crate) trait Onlooker {
    fn see(&mut self, machine: usize, sighting: &Sighting, world: &World);

    /// Called once a beat.
    fn audit(&mut self, _world: &World) {}
}

pub(crate) struct Run<'a> {
    pub world: World,
    pub checks: Checks,
    pub nemesis: Nemesis,
    pub clients: Clients,
    pub operator: Operator,
    /// They give up once the faults are over, before an operator may give up on the keepers that know of them.
    pub intruders: Option<Intruders>,
    pub steps: u64,
    onlooker: &'a mut dyn Onlooker,
    calm_at: Time,
    /// Whether the first job is too large to finish. It is cancelled once the others have ended.
    endless: bool,
    next_audit: Time,
    steps_at_audit: u64,
    /// When a node was last searched.
    last_search: Time,
}

impl<'a> Run<'a> {
    pub fn new(setup: Setup, onlooker: &'a mut dyn Onlooker, dice: &mut Dice) -> Self {
        let mut world = World::new(setup.physics, Library::new(setup.subjects), dice.fork());
        let (count, contact) = (setup.machines.len(), dice.below(setup.machines.len()));
        for (site, threads) in setup.machines {
            let mut join = vec![dice.below(count); dice.below(2)];
            join.insert(dice.within(0..=join.len()), contact);
            world.add_machine(site, threads, join);
        }
        for (machine, &memory) in setup.memory.iter().enumerate().filter(|&(machine, _)| machine != contact) {
            world.machines[machine].memory = memory;
        }
        (0..count).for_each(|machine| world.boot(machine));
        let nemesis = Nemesis::new(setup.faults, contact, &mut world, dice.fork());
        let endless = setup.intents[0].endless;
        let mut clients = Clients::new(setup.clients, setup.rest, setup.intents, &mut world, dice.fork());
        clients.loss_percent = dice.pick(&[0, 10, 40]);
        Self {
            world,
            checks: Checks::default(),
            nemesis,
            clients,
            operator: Operator::default(),
            intruders: None,
            steps: 0,
            onlooker,
            calm_at: setup.calm_at,
            endless,
            next_audit: Time::ZERO,
            steps_at_audit: 0,
            last_search: Time::ZERO,
        }
    }

    pub fn play(&mut self) -> Checked {
        self.world.set_alarm(self.calm_at);
        while self.world.now() < self.calm_at {
            self.step()?;
        }
        self.calm_down()?;
        self.recover()?;
        if let Some(site) = self.lone_site() {
            self.clients.site_is_alone = true;
            self.finish()?;
            self.clients.site_is_alone = false;
            let contact = self.world.live().take(1).collect();
            let newcomer = self.world.add_machine((site + 1) % self.world.physics.sites, 1, contact);
            self.world.boot(newcomer);
        }
        self.finish()?;
        if self.endless {
            self.clients.jobs[0].intent.cancel_at = Some(self.world.now());
            self.finish()?;
        }
        self.fall_quiet()?;
        self.tidy_up()?;
        self.catch_up()
    }

    fn calm_down(&mut self) -> Checked {
        self.intruders = None;
        self.nemesis.calm_down(&mut self.world);
        self.replace_large_peers();
        self.clients.loss_percent = 0;
        // The deadlines allow for no longer rests.
        self.clients.rest = self.clients.rest.min(self.world.physics.timing.beat * 2);
        self.digest()?;
        self.calm_at = self.world.now();
        let has_lost_records = self.checks.durability.saw_damage || self.checks.recovery.lost_unsaved_work;
        if has_lost_records || self.world.live().count() < self.world.machines.len() {
            self.excuse_lost_work();
        }
        for job in &mut self.clients.jobs {
            job.lost = self.checks.durability.is_lost(job, &self.world)?;
        }
        self.clients.drop_moot_resumptions();
        Ok(())
    }

    /// A job is owed an answer only if some peer has the memory for it.
    fn replace_large_peers(&mut self) {
        let world = &mut self.world;
        let contact = world.live().next();
        if let Some(contact) = contact
            && world.live().all(|machine| world.machines[machine].memory < AMPLE_MEMORY)
        {
            let newcomer = world.add_machine(world.machines[contact].id.site, 1, vec![contact]);
            world.boot(newcomer);
        }
    }

    /// A fault may have destroyed the only record of some work. What a live peer holds is still owed.
    fn excuse_lost_work(&mut self) {
        let library = &self.world.library;
        library.excuse_repeats();
        self.checks.recovery.tasks.clear();
        for peer in self.world.live().filter_map(|machine| self.world.peer(machine)) {
            self.checks.recovery.tasks.extend(peer.tasks_done());
            for (subject, job) in self.clients.jobs.iter().enumerate() {
                let Some((_, ledgers)) = job.id.and_then(|id| peer.ledgers(id)) else { continue };
                for ledger in ledgers {
                    if let Some(part) = library.part(subject, ledger.problem()) {
                        part.remember(ledger.trie(), ledger.cutoff(), &mut Vec::new());
                    }
                }
            }
        }
    }

    /// The only site with a live peer, in a fleet that is configured with more.
    fn lone_site(&self) -> Option<u8> {
        let sites: BTreeSet<u8> =
            self.world.live().map(|machine| self.world.machines[machine].id.site).collect();
        sites.first().copied().filter(|_| sites.len() == 1 && self.world.physics.sites > 1)
    }

    /// Runs until the clients have their answers.
    fn finish(&mut self) -> Checked {
        self.clients.demand_answers(&self.world);
        let (start, physics) = (self.world.now(), self.world.physics);
        let longest_stall = LONGEST_STALL.max(physics.timing.beat * 60) + physics.node_time * 12;
        let (mut arrivals, mut slowdown) = (vec![None; self.clients.jobs.len()], None);
        while !self.clients.are_satisfied() {
            self.step()?;
            let all_are_new = self.open_jobs_are_new(&mut arrivals);
            let (base, allowed) = (start + 2 * LONGEST_STALL, self.work() * 20);
            // It is judged two minutes before the usual deadline, while the jobs in question still run.
            if slowdown.is_none() && self.world.now() >= start + allowed {
                slowdown = Some(self.slowdown_by_priority());
            }
            let deadline = base + allowed * slowdown.unwrap_or(1);
            let (now, searched) = (self.world.now(), self.last_search);
            let is_stalled = now >= searched.max(start) + longest_stall && !all_are_new;
            require(now < deadline && !is_stalled, Promise::NoSubtreeLost, || {
                let open = self.clients.jobs.iter().filter(|job| !job.is_settled());
                let open: Vec<_> = open.map(|job| (job.id, job.latest, &job.unsettled)).collect();
                format!("waiting since {start:.1?}, last searched at {searched:.1?}, still open: {open:?}")
            })?;
        }
        Ok(())
    }

    /// Whether every open job reached its first live disk only lately. `arrivals` is when each did.
    fn open_jobs_are_new(&self, arrivals: &mut [Option<Time>]) -> bool {
        let (world, mut all_are_new) = (&self.world, true);
        let is_stored =
            |id| world.live().any(|machine| world.machines[machine].disk.get(Key::Job(id)).is_some());
        let is_open = |job: &Job| !job.is_settled() && (job.intent.resumes.is_none() || job.id.is_some());
        for (job, arrival) in self.clients.jobs.iter().zip(arrivals).filter(|(job, _)| is_open(job)) {
            *arrival = arrival.or_else(|| job.id.is_some_and(is_stored).then_some(world.now()));
            all_are_new &= arrival.is_some_and(|arrival| world.now() < arrival + LEAST_FOR_A_JOB);
        }
        all_are_new
    }

    /// The deadline allows for a job with a quarter of another's weight. A planner may have asked for less than that,
    /// and each step of priority halves it. It goes by the heaviest job that is still awaited.
    fn slowdown_by_priority(&self) -> u32 {
        let gap = |machine| {
            let running = self.world.peer(machine)?.census().running;
            let is_awaited = |id| self.clients.jobs.iter().any(|job| job.id == Some(id) && !job.is_settled());
            let awaited = running.iter().filter(|job| is_awaited(job.job));
            let heaviest = running.iter().map(|job| job.options.priority).max()?;
            Some(heaviest.abs_diff(awaited.map(|job| job.options.priority).max()?))
        };
        1 << (self.world.live().filter_map(gap).max().unwrap_or(0).max(2) - 2)
    }

    /// How long the jobs take on one thread.
    fn work(&self) -> Duration {
        let jobs = self.world.library.subjects.iter().zip(&self.clients.jobs).skip(self.endless.into());
        self.world.physics.node_time.mul_f64(
            jobs.map(|(subject, job)| (subject.presolve_steps() + subject.tree_size(job.nodes)) as f64).sum(),
        )
    }

    fn recover(&mut self) -> Checked {
        let job = &self.clients.jobs[0];
        if self.endless && job.acknowledged && !job.lost {
            while !self.checks.recovery.has_recovered(self.calm_at, &self.world)? {
                self.step()?;
            }
        }
        Ok(())
    }

    /// Once every job has ended, every worker must stop and every request must be answered.
    fn fall_quiet(&mut self) -> Checked {
        let deadline = self.world.now() + LONGEST_STALL.max(self.world.physics.timing.beat * 60);
        let owes_nothing = self.clients.jobs.iter().any(|job| job.lost);
        while !owes_nothing && (self.world.has_workers() || !self.clients.calls.is_empty()) {
            self.step()?;
            require(self.world.now() < deadline, Promise::Contract, || {
                format!("every job has ended, but workers run or these calls hang: {:?}", self.clients.calls)
            })?;
        }
        Ok(())
    }

    /// Within a minute more, every disk must hold the progress that can still be resumed, and no other.
    fn tidy_up(&mut self) -> Checked {
        let deadline = self.world.now() + LONGEST_STALL.max(self.world.physics.timing.beat * 60);
        while !self.clients.jobs.iter().any(|job| job.lost) {
            let checked = self.checks.progress.at_rest(&self.clients.jobs, &self.world);
            if checked.is_ok() || self.world.now() >= deadline {
                return checked;
            }
            let audit = self.next_audit;
            while self.next_audit == audit {
                self.step()?;
            }
        }
        Ok(())
    }

    fn catch_up(&mut self) -> Checked {
        let beat = self.world.physics.timing.beat;
        let deadline = self.world.now() + LONGEST_STALL.max(beat * 60);
        while let Some((machine, why)) = still_catching_up(&self.world) {
            let now = self.world.now();
            require(now < deadline, Promise::Recovery, || format!("machine {machine} is not ready: {why}"))?;
            while self.world.now() < now + beat {
                self.step()?;
            }
        }
        Ok(())
    }

    pub fn step(&mut self) -> Checked {
        self.steps += 1;
        let (steps, most) =
            (self.steps - self.steps_at_audit, MOST_STEPS_PER_BEAT * self.world.machines.len() as u64);
        require(steps < most, Promise::Contract, || format!("{steps} steps in one beat: peers spin"))?;
        if self.world.advance() {
            self.nemesis.act(&mut self.world);
            self.digest()?;
            self.clients.act(&mut self.world);
            self.intruders
                .iter_mut()
                .for_each(|intruders| intruders.act(&self.clients.jobs, &mut self.world));
            if self.world.now() >= self.next_audit {
                self.audit()?;
            }
        }
        self.digest()
    }

    fn audit(&mut self) -> Checked {
        self.next_audit = self.world.now() + self.world.physics.timing.beat;
        self.world.set_alarm(self.next_audit);
        self.onlooker.audit(&self.world);
        self.steps_at_audit = self.steps;
        if self.clients.site_is_alone {
            self.count_nodes_in_ledgers();
        }
        self.checks.majority.audit(self.nemesis.confusing_until, &self.world)?;
        let (is_calm, lost_disks) = (self.nemesis.is_calm, &mut self.checks.reads.lost_disks);
        let all_are_up = self.world.live().count() == self.world.machines.len();
        if !self.operator.is_waiting && (is_calm || all_are_up) {
            lost_disks.all_are_up(&self.world);
        }
        // While every disk is there, the fleet must mend itself.
        if is_calm
            && (self.checks.durability.saw_damage || !all_are_up)
            && self.operator.look(&mut self.world)
        {
            lost_disks.recovering(&self.clients.jobs, &self.world);
            self.checks.majority.recovering(&self.world)?;
        }
        Ok(())
    }

    /// The deadline goes by a ledger's nodes, which clients learn from replies. A lone site gives them none.
    fn count_nodes_in_ledgers(&mut self) {
        let peers = self.world.live().filter_map(|machine| self.world.peer(machine));
        for running in peers.flat_map(|peer| peer.census().running) {
            for (job, subject) in self.clients.jobs.iter_mut().zip(&self.world.library.subjects) {
                if job.id == Some(running.job) && !subject.is_hopeless(running.nodes) {
                    job.nodes = job.nodes.max(running.nodes);
                }
            }
        }
    }

    /// Checks all that was sighted, and only then lets the nemesis at it.
    fn digest(&mut self) -> Checked {
        while !self.world.sightings.is_empty() {
            let mut sightings = std::mem::take(&mut self.world.sightings);
            for (machine, sighting) in &sightings {
                self.onlooker.see(*machine, sighting, &self.world);
                self.examine(*machine, sighting)?;
            }
            for (machine, sighting) in sightings.drain(..) {
                self.nemesis.watch(machine, &sighting, &mut self.world);
                if std::mem::take(&mut self.checks.coverage.saw_last_subtree) {
                    self.nemesis.seize(Moment::LastSubtree, machine, &mut self.world);
                }
            }
            if self.world.sightings.is_empty() {
                self.world.sightings = sightings;
            }
        }
        Ok(())
    }

    fn examine(&mut self, machine: usize, sighting: &Sighting) -> Checked {
        self.checks.sighting(machine, sighting, &self.clients.jobs, &self.world)?;
        match sighting {
            Sighting::Searched { time, .. } if !time.is_zero() => self.last_search = self.world.now(),
            Sighting::RanTask(_) => self.last_search = self.world.now(),
            Sighting::Stopped => self.clients.hang_up(machine, &mut self.world),
            Sighting::Replied(operator::REQUEST, _) => self.operator.is_waiting = false,
            &Sighting::Damaged(damage) => {
                self.intruders.iter_mut().for_each(|intruders| intruders.damaged(damage, &mut self.world));
            }
            Sighting::Replied(REVOKING.., reply) => {
                self.intruders.iter_mut().for_each(|intruders| intruders.hear(machine, reply, &self.world));
            }
            Sighting::Replied(id, reply) => {
                let call = self.clients.end_call(*id, &mut self.world);
                let call =
                    call.ok_or_else(|| (Promise::Contract, format!("request {id} was answered twice")))?;
                self.checks.reply(call, reply, &self.clients.jobs, &self.world)?;
                self.operator.hear(machine, reply);
                self.clients.hear(call, reply, &self.world);
            }
            _ => {}
        }
        Ok(())
    }
}
