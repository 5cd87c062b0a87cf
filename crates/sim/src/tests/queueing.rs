//! Submissions whose files wait for the links between sites.

use super::stage::{Stage, job};
use crate::setup::options;
use crate::world::{Damage, Sighting};
use protocol::{Event, JobOptions, Reply, Request};
use std::time::Duration;

const BATCH: usize = 300;

/// The batch needs the links for over 15 s. The subject after it has not been submitted.
fn beside_a_batch() -> Stage {
    let subjects = (0..=BATCH).map(|number| job(1, 700_000 + number)).collect();
    let mut fleet = Stage::new(3, 2, Duration::from_millis(1), subjects);
    fleet.ask(fleet.ranked[0], Request::Ticket);
    fleet.wait(5.0);
    fleet.submit(fleet.ranked[0], 0..BATCH);
    fleet
}

/// Of each reply within that time, whether it is a job.
fn replies(fleet: &mut Stage, seconds: usize) -> Vec<(u64, bool)> {
    let mut replies = Vec::new();
    for _ in 0..seconds {
        fleet.wait(1.0);
        replies.extend(fleet.log.drain(..).filter_map(|(.., seen)| match seen {
            Sighting::Replied(request, reply) => Some((request, matches!(reply, Reply::Job(_)))),
            _ => None,
        }));
    }
    replies
}

fn submit_one_more(fleet: &mut Stage, name: &str) {
    let (ticket, file) = (fleet.ticket.clone().unwrap(), fleet.world.library.subjects[BATCH].file.clone());
    let request =
        Request::Submit { ticket, options: JobOptions { name: name.into(), ..options(BATCH) }, file };
    fleet.world.tell(fleet.ranked[1], Event::Request(BATCH as u64, request));
}

#[test]
fn no_submission_is_refused_while_the_files_ahead_of_it_cross_whichever_peer_has_them() {
    let mut fleet = beside_a_batch();
    let mut all = replies(&mut fleet, 1);
    submit_one_more(&mut fleet, "last");
    all.extend(replies(&mut fleet, 40));
    assert_eq!([all.len(), all.iter().filter(|(_, is_job)| *is_job).count()], [BATCH + 1; 2]);
}

#[test]
fn another_users_file_does_not_wait_for_a_batch() {
    let mut fleet = beside_a_batch();
    replies(&mut fleet, 2);
    submit_one_more(&mut fleet, "bob/area");
    assert!(replies(&mut fleet, 2).contains(&(BATCH as u64, true)));
}

#[test]
fn a_batch_is_soon_refused_once_nothing_crosses() {
    let mut fleet = beside_a_batch();
    let before = replies(&mut fleet, 3).len();
    fleet.ranked.clone()[2..].iter().for_each(|&machine| fleet.world.crash(machine, Damage::None));
    assert!(before < BATCH / 2 && before + replies(&mut fleet, 10).len() == BATCH);
}
