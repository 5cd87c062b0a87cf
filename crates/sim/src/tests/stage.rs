//! A fleet that a test drives by hand, with no clients, nemesis or checks.

use super::steady;
use crate::dice::Dice;
use crate::setup::options;
use crate::workload::{Library, Subject};
use crate::world::{Sighting, World};
use protocol::{
    BlobId, Event, JobId, JobOptions, Key, Needs, Reply, Request, RequestId, Site, Spec, Ticket, Time,
};
use search::synthetic::Synthetic;
use std::ops::Range;
use std::time::Duration;

const ASKED: RequestId = RequestId::MAX;

pub fn job(nodes: u64, file_bytes: usize) -> Subject {
    Subject::synthetic(Synthetic::new(nodes, 2), 1, file_bytes)
}

pub struct Stage {
    pub world: World,
    /// The machines by site, and then by rank. So the first is a gateway.
    pub ranked: Vec<usize>,
    /// All that they have done since the last submission.
    pub log: Vec<(Time, usize, Sighting)>,
    /// Of that submission.
    pub ticket: Option<Ticket>,
    /// Of the jobs that it submits.
    pub needs: Needs,
}

impl Stage {
    /// Peers of one thread, which have met.
    pub fn new(sites: Site, peers_per_site: usize, node_time: Duration, subjects: Vec<Subject>) -> Self {
        Self::of_shape(&vec![&vec![1; peers_per_site][..]; sites.into()], node_time, subjects)
    }

    /// The same with the threads of each machine of each site.
    pub fn of_shape(sites: &[&[usize]], node_time: Duration, subjects: Vec<Subject>) -> Self {
        let mut world =
            World::new(steady(sites.len() as Site, node_time), Library::new(subjects), Dice::new(1));
        let machines =
            (0..).zip(sites).flat_map(|(site, all)| all.iter().map(move |&threads| (site, threads)));
        let mut ranked =
            Vec::from_iter(machines.map(|(site, threads)| world.add_machine(site, threads, vec![0])));
        ranked.iter().for_each(|&machine| world.boot(machine));
        ranked.sort_by_key(|&machine| (world.machines[machine].id.site, world.machines[machine].id.rank()));
        let mut stage = Self { world, ranked, log: Vec::new(), ticket: None, needs: Needs::default() };
        stage.wait(10.0);
        stage
    }

    pub fn wait(&mut self, seconds: f64) {
        self.world.set_alarm(self.world.now() + Duration::from_secs_f64(seconds));
        while !self.world.advance() {
            self.keep_log();
        }
    }

    pub fn step(&mut self) {
        self.world.advance();
        self.keep_log();
    }

    fn keep_log(&mut self) {
        let time = self.world.now();
        self.log.extend(self.world.sightings.drain(..).map(|(machine, sighting)| (time, machine, sighting)));
    }

    pub fn ask(&mut self, machine: usize, request: Request) -> Reply {
        self.world.tell(machine, Event::Request(ASKED, request));
        let incarnation = self.world.machines[machine].incarnation;
        loop {
            assert_eq!(
                self.world.machines[machine].incarnation, incarnation,
                "the peer died before it answered"
            );
            let reply = self.world.sightings.iter().find_map(|(_, sighting)| match sighting {
                Sighting::Replied(ASKED, reply) => Some(reply.clone()),
                _ => None,
            });
            self.keep_log();
            match reply {
                Some(reply) => return reply,
                None => _ = self.world.advance(),
            }
        }
    }

    /// Hands the subjects to one peer at the same instant, and waits for no answer.
    pub fn submit(&mut self, machine: usize, subjects: Range<usize>) -> Vec<JobId> {
        let Reply::Ticket(ticket) = self.ask(machine, Request::Ticket) else { panic!("no ticket") };
        self.submit_with(ticket, machine, subjects)
    }

    pub fn submit_with(&mut self, ticket: Ticket, machine: usize, subjects: Range<usize>) -> Vec<JobId> {
        self.log.clear();
        self.ticket = Some(ticket.clone());
        let submit = |subject| {
            let (options, file) =
                (self.spec(&ticket, subject).options, self.world.library.subjects[subject].file.clone());
            let request = Request::Submit { ticket: ticket.clone(), options, file };
            self.world.tell(machine, Event::Request(subject as u64, request));
            self.spec(&ticket, subject).id()
        };
        subjects.map(submit).collect()
    }

    pub fn spec(&self, ticket: &Ticket, subject: usize) -> Spec {
        let file = BlobId::of(&self.world.library.subjects[subject].file);
        Spec { ticket: ticket.clone(), options: JobOptions { needs: self.needs, ..options(subject) }, file }
    }

    pub fn have_stored(&self, machines: &[usize], key: Key) -> usize {
        machines.iter().filter(|&&machine| self.world.machines[machine].disk.get(key).is_some()).count()
    }

    /// The sender and the receiver of each piece of a large file. Nothing else makes so long a message.
    pub fn chunks(&self) -> impl Iterator<Item = (usize, usize)> {
        self.log.iter().filter_map(|(_, from, sighting)| match sighting {
            Sighting::Sent { to, message } if message.len() > 30_000 => Some((*from, *to)),
            _ => None,
        })
    }
}
