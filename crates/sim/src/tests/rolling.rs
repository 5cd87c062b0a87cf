//! An operator wipes one peer after another, at the first moment at which all the others are ready. Nothing may be lost.

use super::stage::{Stage, job};
use crate::dice::Dice;
use crate::setup::options;
use crate::workload::Subject;
use crate::world::{Damage, Sighting};
use protocol::{
    BlobId, Event, JobId, JobOptions, Key, Mib, Needs, NotReady, Reply, Request, Site, Status, inspect,
};
use search::synthetic::Synthetic;
use std::time::Duration;

const SMALL: Mib = 100;
const LARGE_JOB: Needs = Needs { to_read: 2 * SMALL, to_work: 4 * SMALL };

#[derive(Clone, Copy, Debug, Default)]
struct Scene {
    peers_per_site: usize,
    /// How many machines have the memory for the search. The rest are small.
    large: Option<usize>,
    /// The last machine misses the whole search.
    is_cut: bool,
    /// All copies of the old job's file are damaged but the first machine's.
    is_damaged: bool,
}

fn endless(plan_bytes: u64) -> Subject {
    Subject::synthetic(Synthetic { plan_bytes, ..Synthetic::new(1 << 20, 2) }, 1, 0)
}

fn start(sites: Site, peers_per_site: usize, large: Option<usize>, subjects: Vec<Subject>) -> Stage {
    let mut fleet = Stage::new(sites, peers_per_site, Duration::from_millis(50), subjects);
    for machine in 0..fleet.ranked.len() {
        fleet.world.machines[machine].join.clone_from(&fleet.ranked);
        if large.is_some_and(|large| machine >= large) {
            fleet.world.crash(machine, Damage::None);
            fleet.world.machines[machine].memory = SMALL;
            fleet.world.boot(machine);
        }
    }
    fleet.wait(10.0);
    fleet
}

impl Stage {
    fn await_all_but(&mut self, victim: usize) {
        let deadline = self.world.now() + Duration::from_secs(90);
        let doubt = |fleet: &Self| {
            let others = fleet.world.live().filter(|&machine| machine != victim);
            others.filter_map(|machine| Some((machine, fleet.world.peer(machine)?.readiness().err()?))).next()
        };
        while let Some((machine, why)) = doubt(self) {
            assert!(self.world.now() < deadline, "machine {machine}: {why}");
            self.log.clear();
            self.step();
        }
    }

    fn submit_large(&mut self, subject: usize) -> JobId {
        let Reply::Ticket(ticket) = self.ask(0, Request::Ticket) else { panic!("no ticket") };
        let file = self.world.library.subjects[subject].file.clone();
        let options = JobOptions { needs: LARGE_JOB, ..options(subject) };
        match self.ask(0, Request::Submit { ticket, options, file }) {
            Reply::Job(view) => view.job,
            reply => panic!("{reply:?}"),
        }
    }
}

fn play(scene: Scene, order: impl IntoIterator<Item = usize>) {
    let mut fleet = start(3, scene.peers_per_site, scene.large, vec![job(1, 300), endless(8 << 20)]);
    let (old, last) = (fleet.submit(0, 0..1)[0], fleet.ranked.len() - 1);
    fleet.wait(5.0);
    if scene.is_cut {
        fleet.cut_off(&[last]);
        fleet.wait(5.0);
    }
    let running = fleet.submit_large(1);
    fleet.wait(30.0);
    let nodes = fleet.nodes_at(0, running);
    assert!(nodes > 200, "{scene:?}");
    fleet.wait(6.0);
    fleet.world.network.heal();
    for machine in (1..=last).filter(|_| scene.is_damaged) {
        fleet.await_all_but(machine);
        fleet.world.crash(machine, Damage::None);
        fleet.world.machines[machine].disk.set(Key::File(old), Some([0].into()));
        fleet.world.boot(machine);
    }
    let repeated = fleet.world.library.meter.repeated();
    for victim in order {
        fleet.await_all_but(victim);
        fleet.world.crash(victim, Damage::Wiped);
        fleet.world.boot(victim);
    }
    fleet.await_all_but(usize::MAX);
    fleet.wait(15.0);
    let repeated = fleet.world.library.meter.repeated() - repeated;
    assert!(fleet.nodes_at(0, running) > nodes && repeated < nodes, "{scene:?}: {repeated} of {nodes} again");
    let file = BlobId::of(&fleet.world.library.subjects[0].file);
    assert!(
        fleet
            .world
            .machines
            .iter()
            .all(|it| it.disk.get(Key::File(old)).map(|it| BlobId::of(it)) == Some(file))
    );
    assert_eq!(fleet.status_at(last, old), Some(Status::Optimal), "{scene:?}");
}

const THREE: Scene = Scene { peers_per_site: 1, large: None, is_cut: false, is_damaged: false };

#[test]
fn a_damaged_file_is_replaced_before_its_last_good_copy_goes() {
    play(Scene { is_damaged: true, ..THREE }, 0..3);
}

#[test]
fn a_small_neighbour_does_not_excuse_a_large_peer_the_search() {
    play(Scene { large: Some(2), ..THREE }, 0..3);
}

#[test]
fn a_peer_that_has_missed_a_search_is_not_ready_until_it_has_it() {
    play(Scene { is_cut: true, ..THREE }, 0..3);
}

#[test]
fn small_peers_keep_the_search_of_the_only_large_one() {
    play(Scene { large: Some(1), ..THREE }, 0..3);
}

#[test]
fn any_mixture_of_those_in_any_order_loses_nothing() {
    for seed in 0..24 {
        let mut dice = Dice::new(seed);
        let (peers_per_site, large) = (dice.within(1..=3), dice.pick(&[None, Some(1), Some(2)]));
        let mut left = Vec::from_iter(0..3 * peers_per_site);
        let scene = Scene { peers_per_site, large, is_cut: dice.percent(50), is_damaged: dice.percent(50) };
        play(
            scene,
            std::iter::from_fn(|| (!left.is_empty()).then(|| left.swap_remove(dice.below(left.len())))),
        );
    }
}

#[test]
fn a_copy_that_rots_under_a_running_peer_is_replaced() {
    let mut fleet = start(3, 1, None, vec![job(1, 300), endless(1000), endless(1001)]);
    let jobs = fleet.submit(0, 0..3);
    fleet.wait(10.0);
    fleet.ask(0, Request::Cancel { job: jobs[1] });
    fleet.wait(20.0);
    let keys = [
        Key::Job(jobs[0]),
        Key::Job(jobs[1]),
        Key::File(jobs[0]),
        Key::Plan(jobs[1]),
        Key::Plan(jobs[2]),
        Key::File(jobs[2]),
    ];
    let good = keys.map(|key| fleet.world.machines[1].disk.set(key, Some([0].into())));
    fleet.wait(30.0);
    assert_eq!(keys.map(|key| fleet.world.machines[1].disk.get(key).cloned()), good);
}

#[test]
fn a_plan_that_no_second_peer_can_hold_is_named() {
    let mut fleet = start(3, 1, Some(1), vec![endless(40 << 20)]);
    let job = fleet.submit_large(0);
    fleet.wait(15.0);
    assert_eq!(fleet.world.peer(1).unwrap().readiness(), Err(NotReady::NoRoom(job)));
    assert_eq!(fleet.world.peer(0).unwrap().readiness(), Ok(()));
}

/// Three sites of one machine, of which so many have the memory for its plan.
fn with_a_large_stopped_job(large: usize) -> (Stage, JobId) {
    let mut fleet = start(3, 1, Some(large), vec![endless(40 << 20)]);
    let job = fleet.submit_large(0);
    fleet.wait(40.0);
    assert!(matches!(fleet.ask(0, Request::Cancel { job }), Reply::Job(_)));
    fleet.wait(60.0);
    (fleet, job)
}

#[test]
fn a_peer_with_no_room_for_a_plan_does_not_copy_it_once_its_job_has_stopped() {
    for large in [1, 2] {
        let (mut fleet, job) = with_a_large_stopped_job(large);
        assert_eq!(fleet.have_stored(&[0, 1, 2], Key::Plan(job)), large, "a small peer has fetched it");
        let readiness = |fleet: &Stage| fleet.world.peer(2).unwrap().readiness();
        assert_eq!(readiness(&fleet), if large == 1 { Err(NotReady::NoRoom(job)) } else { Ok(()) });
        let Reply::Inventory(inventory) = fleet.ask(2, Request::Inventory(Vec::new())) else { panic!() };
        assert_eq!(inventory.hazards(|one| one.peer.site == 0, None).is_empty(), large == 2);

        // The search goes on from the large ones' copy, whoever is asked.
        let reply = fleet.ask(2, Request::Resume { job, time_limit: Some(Duration::ZERO), gap_ppm: None });
        let Reply::Job(successor) = reply else { panic!("{reply:?}") };
        fleet.wait(30.0);
        assert_eq!(fleet.have_stored(&[0, 1, 2], Key::Plan(successor.job)), large);
        for job in [job, successor.job] {
            assert!(matches!(fleet.ask(2, Request::Forget { job }), Reply::Job(_)));
        }
        fleet.wait(15.0);
        assert_eq!(readiness(&fleet), Ok(()));
    }
}

#[test]
fn it_copies_that_plan_once_it_has_the_room() {
    let (mut fleet, job) = with_a_large_stopped_job(1);
    fleet.world.crash(1, Damage::None);
    fleet.world.machines[1].memory = 2 * SMALL;
    fleet.world.boot(1);
    fleet.await_all_but(0);
    assert_eq!(fleet.have_stored(&[1], Key::Plan(job)), 1);
}

#[test]
fn a_peer_that_has_lost_the_room_for_a_stopped_jobs_plan_leaves_it_on_its_disk() {
    let (mut fleet, job) = with_a_large_stopped_job(3);
    fleet.world.crash(2, Damage::None);
    fleet.world.machines[2].memory = SMALL;
    fleet.world.machines[2].disk.stalled =
        Some((Key::Plan(job), fleet.world.now() + Duration::from_secs(50)));
    fleet.world.boot(2);
    fleet.wait(30.0);
    known::fails("a-shrunken-peer-reads-a-stopped-jobs-plan", "waits for that read", || {
        assert_eq!(fleet.world.peer(2).unwrap().readiness(), Ok(()), "it waits for that read")
    });
}

#[test]
fn a_link_that_the_other_end_has_given_up_does_not_keep_a_peer_from_being_ready() {
    let mut fleet = start(1, 5, None, vec![endless(0)]);
    fleet.submit(0, 0..1);
    fleet.wait(10.0);
    // Two relays, which have no link. One gets what the other sent to its gateway.
    let [gateway, _, stray, relay, _] = fleet.ranked[..] else { unreachable!() };
    let sent = |kind: &str| {
        fleet.log.iter().rev().find_map(|(_, from, seen)| match seen {
            Sighting::Sent { to, message }
                if (*from, *to) == (stray, gateway) && inspect::message(message).starts_with(kind) =>
            {
                Some(message.clone())
            }
            _ => None,
        })
    };
    let [beat, gossip] = ["Beat", "Gossip"].map(|kind| sent(kind).unwrap());
    fleet.cut_off(&[stray]);
    fleet.world.tell(relay, Event::Received(beat));
    fleet.wait(0.2);
    fleet.world.network.heal();
    for _ in 0..12 {
        fleet.world.tell(relay, Event::Received(gossip.clone()));
        fleet.wait(1.0);
    }
    assert!(fleet.world.peer(relay).unwrap().neighbours().contains(&fleet.world.machines[stray].id));
    assert_eq!(fleet.world.peer(relay).unwrap().readiness(), Ok(()));
}
