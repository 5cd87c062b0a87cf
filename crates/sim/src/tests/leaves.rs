//! Tests of what a large site's leaves are spared, and of what they must get all the same.

use super::steady;
use crate::dice::Dice;
use crate::setup::options;
use crate::workload::{Library, Subject};
use crate::world::{Damage, Sighting, World};
use protocol::{BlobId, Event, JobId, Key, Note, Reply, Request, Spec, Status, Time, inspect};
use search::Cost;
use search::synthetic::Synthetic;
use std::collections::BTreeSet;
use std::time::Duration;

/// The first six by rank are the gateways and the relays.
const PEERS: usize = 24;
const ABOVE_LEAVES: usize = 6;

/// The leaves' turns at a file of this size are spread over 11 s.
const LARGE_FILE: usize = 5 << 20;

fn endless_job(improvements: u64) -> Subject {
    Subject::synthetic(Synthetic { improvements, ..Synthetic::new(1 << 20, 1) }, 1, 0)
}

fn job(nodes: u64, file_bytes: usize) -> Subject {
    Subject::synthetic(Synthetic::new(nodes, 2), 1, file_bytes)
}

/// One site whose peers have met, and all that they have done since the last submission.
struct Site {
    world: World,
    upper: Vec<usize>,
    leaves: Vec<usize>,
    log: Vec<(Time, usize, Sighting)>,
}

impl Site {
    fn new(subjects: Vec<Subject>) -> Self {
        let physics = steady(1, Duration::from_millis(50));
        let mut world = World::new(physics, Library::new(subjects), Dice::new(1));
        let mut upper: Vec<usize> = (0..PEERS).map(|_| world.add_machine(0, 1, vec![0])).collect();
        upper.iter().for_each(|&machine| world.boot(machine));
        upper.sort_by_key(|&machine| world.machines[machine].id.rank());
        let leaves = upper.split_off(ABOVE_LEAVES);
        let mut site = Self { world, upper, leaves, log: Vec::new() };
        site.wait(10.0);
        site
    }

    fn wait(&mut self, seconds: f64) {
        self.world.set_alarm(self.world.now() + Duration::from_secs_f64(seconds));
        while !self.world.advance() {
            self.keep_log();
        }
    }

    fn keep_log(&mut self) {
        let time = self.world.now();
        self.log.extend(self.world.sightings.drain(..).map(|(machine, sighting)| (time, machine, sighting)));
    }

    fn ask(&mut self, machine: usize, request: Request) -> Reply {
        self.world.tell(machine, Event::Request(0, request));
        loop {
            let reply = self.world.sightings.iter().find_map(|(_, sighting)| match sighting {
                Sighting::Replied(_, reply) => Some(reply.clone()),
                _ => None,
            });
            self.keep_log();
            match reply {
                Some(reply) => return reply,
                None => _ = self.world.advance(),
            }
        }
    }

    fn submit(&mut self, subject: usize) -> JobId {
        let Reply::Ticket(ticket) = self.ask(self.upper[0], Request::Ticket) else { panic!("no ticket") };
        let (options, file) = (options(subject), self.world.library.subjects[subject].file.clone());
        let job = Spec { ticket: ticket.clone(), options: options.clone(), file: BlobId::of(&file) }.id();
        self.log.clear();
        assert!(matches!(self.ask(self.upper[0], Request::Submit { ticket, options, file }), Reply::Job(_)));
        job
    }

    /// When the last leaf came to hold a solution as good as this.
    fn reached_all_leaves(&self, found: Cost) -> Option<Time> {
        let is_as_good =
            |sighting: &_| matches!(sighting, Sighting::Noted(Note::Solution { cost, .. }) if *cost <= found);
        self.leaves.iter().try_fold(Time::ZERO, |last, leaf| {
            let heard =
                self.log.iter().find(|(_, machine, sighting)| machine == leaf && is_as_good(sighting));
            heard.map(|&(time, ..)| time.max(last))
        })
    }

    fn have_stored(&self, machines: &[usize], key: Key) -> usize {
        machines.iter().filter(|&&machine| self.world.machines[machine].disk.get(key).is_some()).count()
    }

    /// Nothing but a piece of a large file makes so long a message.
    fn leaves_that_fetched(&self) -> usize {
        let receivers = self.log.iter().filter_map(|(_, _, sighting)| match sighting {
            Sighting::Sent { to, message } if message.len() > 30_000 && self.leaves.contains(to) => Some(to),
            _ => None,
        });
        receivers.collect::<BTreeSet<_>>().len()
    }
}

#[test]
fn a_leaf_whose_first_relay_has_died_gets_each_solution_from_the_second_a_moment_later() {
    let mut site = Site::new(vec![endless_job(10_000)]);
    site.submit(0);
    site.wait(5.0);
    site.world.crash(site.upper[ABOVE_LEAVES - 1], Damage::None);
    site.log.clear();
    // That is too soon for any leaf to have passed the relay over.
    site.wait(1.5);

    let finds = site.log.iter().filter_map(|(time, _, sighting)| match sighting {
        Sighting::Noted(Note::Solution { cost, found: true, .. }) => Some((*time, *cost)),
        _ => None,
    });
    let millis = |(found_at, cost)| site.reached_all_leaves(cost).map(|time| (time - found_at).as_millis());
    let spreads: Vec<_> = finds.take(3).map(millis).collect();
    assert_eq!(spreads, [Some(20); 3]);
}

#[test]
fn leaves_store_a_job_one_after_another_within_twenty_beats() {
    let mut site = Site::new(vec![endless_job(0)]);
    let file = Key::File(site.submit(0));
    site.wait(2.0);
    assert_eq!(site.have_stored(&site.upper, file), site.upper.len());
    assert!(site.have_stored(&site.leaves, file) <= site.leaves.len() / 3);
    site.wait(20.0);
    assert_eq!(site.have_stored(&site.leaves, file), site.leaves.len());
}

#[test]
fn a_leaf_stores_a_job_at_once_if_a_client_waits_for_it() {
    let mut site = Site::new(vec![endless_job(0)]);
    let job = site.submit(0);
    site.wait(0.5);
    for leaf in site.leaves.clone() {
        site.ask(leaf, Request::Status { job, seen: None });
    }
    site.wait(0.1);
    assert_eq!(site.have_stored(&site.leaves, Key::File(job)), site.leaves.len());
}

#[test]
fn busy_leaves_take_turns_at_a_large_file() {
    let mut site = Site::new(vec![endless_job(0), job(1 << 20, LARGE_FILE)]);
    site.submit(0);
    site.wait(3.0);
    site.submit(1);
    site.wait(2.0);
    assert!(site.leaves_that_fetched() <= site.leaves.len() / 3);
    site.wait(11.0);
    assert_eq!(site.leaves_that_fetched(), site.leaves.len());
}

#[test]
fn idle_leaves_fetch_a_large_file_at_once() {
    let mut site = Site::new(vec![job(1 << 20, LARGE_FILE)]);
    site.submit(0);
    site.wait(0.5);
    assert_eq!(site.leaves_that_fetched(), site.leaves.len());
}

#[test]
fn leaves_do_without_an_ended_jobs_large_file_until_a_client_asks() {
    let mut site = Site::new(vec![endless_job(0), job(1, LARGE_FILE)]);
    site.submit(0);
    site.wait(3.0);
    let job = site.submit(1);
    site.wait(35.0);
    assert_eq!(site.have_stored(&site.upper, Key::File(job)), site.upper.len());
    assert!(site.leaves_that_fetched() <= site.leaves.len() / 3);

    // Their catalogs agree with their relays' all the same, so nobody keeps repairing them.
    site.log.clear();
    site.wait(5.0);
    for (_, _, sighting) in &site.log {
        assert!(
            !matches!(sighting, Sighting::Sent { message, .. } if inspect::purpose(message) == "catalog")
        );
    }

    for leaf in site.leaves.clone() {
        // The first answer may be `Unavailable`, while the file is fetched.
        site.ask(leaf, Request::Status { job, seen: None });
        let reply = site.ask(leaf, Request::Status { job, seen: None });
        assert!(matches!(&reply, Reply::Job(view) if view.status == Status::Optimal), "{reply:?}");
    }
}
