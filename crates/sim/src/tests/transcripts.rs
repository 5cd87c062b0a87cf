//! The main races, each replayed against its transcript in `transcripts/`, so that a change of behaviour is a diff.
//!
//! `UPDATE_EXPECT=1 cargo test -p gridwise-sim --lib transcripts` rewrites the files. Each test also asserts the
//! outcome, so a rewrite cannot hide a race that no longer happens. The files are of the usual draws, so on others that is all.

use super::stage::{Stage, job};
use crate::dice::test_draws;
use crate::world::{Damage, Sighting};
use protocol::{JobId, Key, Note, Reply, Request, Status, Time, inspect};
use std::time::Duration;

/// Three sites of one peer each, with one job that machine 0 was given.
struct Script {
    fleet: Stage,
    job: JobId,
    /// Where the times count from.
    start: Time,
    lines: Vec<String>,
}

impl Script {
    fn new(title: &str, nodes: u64, node_millis: u64) -> Self {
        let mut fleet = Stage::new(3, 1, Duration::from_millis(node_millis), vec![job(nodes, 0)]);
        let job = fleet.submit(0, 0..1)[0];
        Self { start: fleet.world.now(), fleet, job, lines: vec![format!("# {title}")] }
    }

    /// Writes down what the test does next.
    fn say(&mut self, step: &str) -> &mut Stage {
        self.write_down();
        self.lines.push(format!("\n> {step}"));
        &mut self.fleet
    }

    /// Runs until some machine is seen to do this, and returns which.
    fn until(&mut self, is_it: impl Fn(usize, &Sighting) -> bool) -> usize {
        loop {
            let seen = self.fleet.log.len();
            self.fleet.step();
            if let Some(&(_, machine, _)) =
                self.fleet.log[seen..].iter().find(|(_, by, what)| is_it(*by, what))
            {
                return machine;
            }
            assert!(self.fleet.world.now() < self.start + Duration::from_secs(60), "it never happened");
        }
    }

    /// Leaves out what has happened since the last step.
    fn skip(&mut self, what: &str) {
        self.fleet.log.clear();
        self.lines.push(format!("\n({what})"));
    }

    fn ask(&mut self, machine: usize) -> Option<Status> {
        let request = Request::Status { job: self.job, seen: None };
        match self.say(&format!("a client asks m{machine}")).ask(machine, request) {
            Reply::Job(view) => Some(view.status),
            _ => None,
        }
    }

    fn write_down(&mut self) {
        for (time, machine, sighting) in std::mem::take(&mut self.fleet.log) {
            let millis = (time - self.start).as_millis();
            self.lines.extend(describe(&sighting).map(|what| format!("{millis:5} ms  m{machine} {what}")));
        }
    }

    fn compare_with(mut self, name: &str) {
        self.write_down();
        let file = format!("{}/transcripts/{name}.txt", env!("CARGO_MANIFEST_DIR"));
        if test_draws() == 0 {
            expect_test::expect_file![file].assert_eq(&(self.lines.join("\n") + "\n"));
        }
    }
}

/// It leaves out ids and addresses, which say nothing to a reader.
fn describe(sighting: &Sighting) -> Option<String> {
    Some(match sighting {
        Sighting::Sent { to, message } => format!("-> m{to} {}", inspect::outline(message)?),
        Sighting::Synced(key) if *key != Key::Roster => {
            format!("syncs its {} record", key.to_string().rsplit('.').next()?)
        }
        Sighting::Replied(_, Reply::Job(view)) => {
            format!("ANSWERS {:?}, best {:?}", view.status, view.best.as_ref().map(|best| best.cost))
        }
        Sighting::Replied(_, Reply::Withheld(obstacle, _)) => format!("REFUSES: {obstacle:?}"),
        Sighting::Noted(Note::Stole { subtrees, .. }) => format!("has stolen {subtrees}"),
        Sighting::Noted(Note::Rescued { subtrees, .. }) => format!("RESCUES {subtrees}"),
        Sighting::Noted(Note::Yielded { .. }) => "YIELDS".into(),
        Sighting::Noted(Note::Ended { status, .. }) => format!("knows the end: {status:?}"),
        Sighting::Noted(Note::Keepers { epoch, .. }) => format!("learns of epoch {epoch}"),
        Sighting::Booted | Sighting::Stopped | Sighting::Found | Sighting::Gave | Sighting::Replied(..) => {
            sighting.to_string()
        }
        _ => return None,
    })
}

fn stole(_: usize, sighting: &Sighting) -> bool {
    matches!(sighting, Sighting::Noted(Note::Stole { .. }))
}

fn rescued(_: usize, sighting: &Sighting) -> bool {
    matches!(sighting, Sighting::Noted(Note::Rescued { .. }))
}

fn ended(_: usize, sighting: &Sighting) -> bool {
    matches!(sighting, Sighting::Noted(Note::Ended { .. }))
}

fn answered(_: usize, sighting: &Sighting) -> bool {
    matches!(sighting, Sighting::Replied(_, Reply::Job(_)))
}

#[test]
fn acknowledgement() {
    let mut script =
        Script::new("A submission is answered once a quorum has synced it, and outlives its peer", 1, 5000);
    script.say("a client submits to m0");
    script.until(answered);
    script.say("m0 dies, and its disk is lost").world.crash(0, Damage::Wiped);
    assert_eq!(script.ask(1), Some(Status::Queued));
    script.compare_with("acknowledgement");
}

#[test]
fn steal() {
    let mut script =
        Script::new("Two idle peers steal from one victim, and each claims what it gets", 201, 100);
    script.until(answered);
    script.skip("the job is submitted to m0");
    let first = script.until(stole);
    script.until(|machine, sighting| machine != first && stole(machine, sighting));
    script.compare_with("steal");
}

#[test]
fn crash() {
    let mut script =
        Script::new("Every peer loses power, and the search goes on from the checkpoints", 201, 100);
    script.fleet.wait(6.5);
    script.skip("three peers search for 6.5 s");
    let world = &mut script.say("all crash, and boot again").world;
    (0..3).for_each(|machine| world.crash(machine, Damage::None));
    (0..3).for_each(|machine| world.boot(machine));
    script.until(rescued);
    script.write_down();
    script.until(ended);
    script.skip("the search goes on to its end");
    assert_eq!(script.ask(2), Some(Status::Optimal));
    script.compare_with("crash");
}

#[test]
fn rescue() {
    let mut script =
        Script::new("A thief is taken for dead, and returns: one of the two holders yields", 101, 100);
    let thief = script.until(stole);
    script.fleet.wait(0.3);
    script.skip(&format!("m{thief} steals from m0"));
    script.say(&format!("m{thief} is paused")).world.pause(thief);
    script.until(rescued);
    script.say(&format!("m{thief} wakes")).world.resume(thief);
    script.until(|_, sighting| matches!(sighting, Sighting::Noted(Note::Yielded { .. })));
    script.compare_with("rescue");
}

#[test]
fn end() {
    let mut script = Script::new(
        "The peer that proves the job is cut off: nobody is told until a quorum stores it",
        1,
        300,
    );
    script.until(answered);
    script.skip("the job is submitted to m0");
    script.say("m0 is cut off").cut_off(&[0]);
    assert_eq!(script.until(ended), 0);
    assert_eq!(script.ask(0), None);
    script.say("the cut heals").world.network.heal();
    script.fleet.wait(2.0);
    assert_eq!(script.ask(0), Some(Status::Optimal));
    script.compare_with("end");
}
