//! How soon files are acknowledged and solved behind slow links, and what that sends.

use super::stage::{Stage, job};
use crate::world::{Damage, Sighting};
use protocol::{Key, Reply, Request};
use std::time::Duration;

/// In seconds from the submission, and in copies of the files.
#[derive(Debug, Default)]
struct Timeline {
    acknowledged: f64,
    solving: f64,
    everywhere: f64,
    copies_between_sites: f64,
    copies_from_the_first_peer: f64,
}

/// What goes on beside an upload.
#[derive(Clone, Copy, Debug, Default)]
struct Beside {
    /// Each job makes a draft of this size every two seconds.
    draft_bytes: usize,
    /// The peer with this place in the fleet dies after a second.
    death: Option<usize>,
}

/// The files go to the last peer of the first site. Each presolve outlasts the run.
fn upload(peers_per_site: usize, machine_mbit: u32, files: &[usize], beside: Beside) -> Timeline {
    let subject =
        |&bytes: &usize| job(1, bytes).with_parallel_presolve(1000, 20).with_drafts_of(beside.draft_bytes);
    let (subjects, place) = (files.iter().map(subject).collect(), peers_per_site - 1);
    let step = Duration::from_millis(if beside.draft_bytes > 0 { 100 } else { 100_000 });
    let mut fleet = Stage::new(3, peers_per_site, step, subjects);
    let (mut all, first) = (fleet.ranked.clone(), fleet.ranked[place]);
    fleet.ask(first, Request::Ticket);
    fleet.wait(5.0);
    fleet.world.network.machine_mbit = std::num::NonZeroU32::new(machine_mbit);
    let jobs = fleet.submit(first, 0..files.len());
    let (mut timeline, mut replies, total) = (Timeline::default(), 0, files.iter().sum::<usize>() as f64);
    for seconds in (1..500).map(|step| f64::from(step) / 20.0) {
        if let Some(place) = beside.death.filter(|_| seconds == 1.0) {
            fleet.world.crash(all.remove(place), Damage::None);
        }
        let world = &fleet.world;
        let busy: usize =
            world.live().map(|one| world.peer(one).unwrap().stats(world.time_at(one)).busy).sum();
        let waits = [
            (replies < jobs.len(), &mut timeline.acknowledged),
            (busy < jobs.len().min(all.len()), &mut timeline.solving),
            (
                jobs.iter().any(|&job| fleet.have_stored(&all, Key::File(job)) < all.len()),
                &mut timeline.everywhere,
            ),
        ];
        if !waits[0].0 && !waits[2].0 {
            break;
        }
        waits.into_iter().filter(|(waits, _)| *waits).for_each(|(_, time)| *time = seconds);
        fleet.wait(0.05);
        let mut refused = Vec::new();
        let site = |machine: usize| fleet.world.machines[machine].id.site;
        for (_, from, seen) in fleet.log.drain(..) {
            match seen {
                Sighting::Replied(_, Reply::Job(_)) => replies += 1,
                Sighting::Replied(number, _) => refused.push(number as usize),
                Sighting::Sent { to, message } => {
                    let copies = |counts: bool| if counts { message.len() as f64 / total } else { 0.0 };
                    timeline.copies_between_sites += copies(site(from) != site(to));
                    timeline.copies_from_the_first_peer += copies(from == first);
                }
                _ => {}
            }
        }
        for number in refused {
            fleet.submit_with(fleet.ticket.clone().unwrap(), first, number..number + 1);
        }
    }
    println!("{} files to 3 x {peers_per_site}, {beside:?}: {timeline:.2?}", files.len());
    timeline
}

/// 40 packed files of 45 MB in all.
fn quarter() -> Vec<usize> {
    (0..40).map(|number| 150_000 + 50_000 * (number * 7 % 40)).collect()
}

#[test]
fn a_quarter_is_acknowledged_at_the_pace_of_the_slow_links() {
    for size in [2, 7] {
        let timeline = upload(size, 1000, &quarter(), Beside::default());
        assert!(timeline.acknowledged.max(timeline.solving).max(timeline.everywhere) < 7.0, "{timeline:?}");
        assert!(
            timeline.copies_between_sites < 2.5 && timeline.copies_from_the_first_peer < 4.0,
            "{timeline:?}"
        );
    }
}

#[test]
fn neither_drafts_nor_a_gateways_death_fill_the_slow_links() {
    for (death, copies) in [(None, 2.5), (Some(0), 2.5), (Some(7), 4.0)] {
        let timeline = upload(7, 1000, &quarter(), Beside { draft_bytes: 2 << 20, death });
        assert!(timeline.acknowledged < 7.0 && timeline.copies_between_sites < copies, "{timeline:?}");
    }
}
