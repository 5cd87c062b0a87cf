//! A large job whose presolve finds a better tree of a MiB in each round, and whose clients keep asking for it.

use super::deputies::LARGE;
use super::stage::Stage;
use crate::workload::Subject;
use crate::world::{Damage, Sighting};
use protocol::{Event, JobId, JobOptions, JobView, Needs, Note, Reply, Report, Request, Status, inspect};
use search::synthetic::Synthetic;
use search::{Cost, Instance};
use std::collections::BTreeSet;
use std::time::Duration;

const TREE: u64 = 1 << 20;
const ROUNDS: u64 = 12;

fn tree(per_site: usize) -> Synthetic {
    let tiles = 9 * per_site as u64;
    Synthetic { tiles, rounds: ROUNDS, flips: 2000, solution_bytes: TREE, ..Synthetic::new(1, 2) }
}

fn fleet(per_site: usize, needs: Needs) -> Stage {
    let subject = Subject::synthetic(tree(per_site), 1, 0).without_parts();
    Stage { needs, ..Stage::new(3, per_site, Duration::from_secs(1), vec![subject]) }
}

impl Stage {
    fn read(&mut self, place: usize, job: JobId) -> JobView {
        match self.ask(self.ranked[place], Request::Status { job, seen: None }) {
            Reply::Job(view) => *view,
            other => panic!("{other:?}"),
        }
    }

    /// Reads at these places in turn until the job has ended. Returns the costs that were shown.
    fn watch(&mut self, places: &[usize], job: JobId) -> Vec<Cost> {
        let (mut costs, per_site) = (Vec::new(), self.ranked.len() / 3);
        for &place in places.iter().cycle() {
            self.wait(1.0);
            let view = self.read(place, job);
            if let Some(best) = view.best.filter(|best| costs.last() != Some(&best.cost)) {
                assert_eq!(tree(per_site).cost_of(&best.bytes), Some(best.cost));
                costs.push(best.cost);
            }
            if !matches!(view.status, Status::Queued | Status::Running) {
                break;
            }
        }
        assert!(costs.is_sorted_by(|earlier, later| earlier > later), "{costs:?}");
        costs
    }

    /// In trees: between the sites, and in all.
    fn answers_sent(&self) -> (f64, f64) {
        let site = |machine: usize| self.world.machines[machine].id.site;
        let sent = self.log.iter().filter_map(|(_, from, seen)| match seen {
            Sighting::Sent { to, message }
                if message.len() > 2000 && inspect::purpose(message) == "register" =>
            {
                Some((site(*from) != site(*to), message.len() as f64 / TREE as f64))
            }
            _ => None,
        });
        sent.fold((0.0, 0.0), |sum, (crosses, size)| (sum.0 + f64::from(crosses) * size, sum.1 + size))
    }

    fn parsers(&self) -> BTreeSet<usize> {
        (0..self.ranked.len()).filter(|&it| self.world.machines[self.ranked[it]].parses > 0).collect()
    }
}

#[test]
fn a_dozen_trees_cross_to_each_site_about_once_and_only_the_planner_and_its_deputy_parse() {
    let [(large, parsers), (small, _)] = [LARGE, Needs::default()].map(|needs| {
        let mut fleet = fleet(20, needs);
        let job = fleet.submit(fleet.ranked[19], 0..1)[0];
        let costs = fleet.watch(&[18, 39, 45, 58], job);
        assert!(costs.len() >= 10 && costs.last() == Some(&Synthetic::OPTIMUM), "{costs:?}");
        fleet.wait(20.0);
        println!("{needs:?}: {:.1?} trees were sent, and {:?} parsed", fleet.answers_sent(), fleet.parsers());
        (fleet.answers_sent(), fleet.parsers())
    });
    assert!(large.0 < 3.0 && large.1 < 70.0 && small.0 > 20.0);
    assert_eq!(parsers, [0, 19].into());
}

#[test]
fn no_large_tree_is_verified_on_a_protocols_thread_and_a_successor_goes_on_from_the_last() {
    for (needs, is_verified_there) in [(LARGE, false), (Needs::default(), true)] {
        let mut fleet = fleet(6, needs);
        let job = fleet.submit(fleet.ranked[5], 0..1)[0];
        fleet.wait(20.0);
        fleet.world.crash(fleet.ranked[5], Damage::Wiped);
        fleet.wait(8.0);
        assert!(fleet.read(9, job).best.is_some() && !fleet.has_proved());
        assert_eq!(fleet.world.verified_in_turns > 0, is_verified_there);
        // Only its deputy has taken over, and has appointed the next.
        assert!(is_verified_there || fleet.parsers() == [0, 1, 5].into(), "{:?}", fleet.parsers());
        assert_eq!(fleet.watch(&[9, 15], job).last(), Some(&Synthetic::OPTIMUM));
    }
}

#[test]
fn a_tree_that_its_finder_has_got_wrong_is_shown_to_nobody() {
    let mut fleet = fleet(6, LARGE);
    let job = fleet.submit(fleet.ranked[5], 0..1)[0];
    fleet.wait(12.0);
    let mut false_one = (*fleet.read(9, job).best.unwrap()).clone();
    false_one.cost -= 1;
    // The planner is that machine's first worker.
    fleet.world.tell(fleet.ranked[5], Event::Report(1, Report::Found(false_one.into(), None)));
    assert_eq!(fleet.watch(&[5, 9, 15], job).last(), Some(&Synthetic::OPTIMUM));
    let is_refusal = |seen: &Sighting| matches!(seen, Sighting::Noted(Note::Trouble { message, .. }) if message.contains("not valid"));
    assert!(fleet.log.iter().any(|(.., seen)| is_refusal(seen)));
}

#[test]
fn a_site_whose_first_gateway_has_just_died_gets_the_next_tree_in_time() {
    let mut fleet = fleet(6, LARGE);
    let job = fleet.submit(fleet.ranked[5], 0..1)[0];
    fleet.wait(12.0);
    while !matches!(fleet.log.last(), Some((.., Sighting::Found))) {
        fleet.step();
    }
    [6, 12].into_iter().for_each(|place| fleet.world.crash(fleet.ranked[place], Damage::None));
    assert_eq!(fleet.watch(&[11, 17], job).last(), Some(&Synthetic::OPTIMUM));
}

#[test]
fn a_large_job_stops_at_its_gap_though_no_gateway_has_parsed_it() {
    // With no bound at all, only a gap of everything is reached.
    let mut fleet = fleet(3, LARGE);
    let planner = fleet.ranked[2];
    let Reply::Ticket(ticket) = fleet.ask(planner, Request::Ticket) else { panic!("no ticket") };
    let options = JobOptions { gap_ppm: Some(1_000_000), ..fleet.spec(&ticket, 0).options };
    let file = fleet.world.library.subjects[0].file.clone();
    fleet.ask(planner, Request::Submit { ticket, options, file });
    fleet.wait(20.0);
    let is_stop =
        |seen: &Sighting| matches!(seen, Sighting::Noted(Note::Ended { status: Status::TimeLimit, .. }));
    assert_eq!(fleet.log.iter().filter(|(.., seen)| is_stop(seen)).count(), 9);
    assert!(fleet.parsers().iter().all(|&place| place == 2 || place == 0));
}
