//! Mutants of what a live peer hears and of what it finds on its disk.

use super::mutate::{VARINTS, mutate};
use crate::checks::Promise;
use crate::dice::Dice;
use crate::run::{Onlooker, Run};
use crate::setup::Setup;
use crate::world::{Damage, Sighting, World};
use protocol::{Bytes, Digest, Event, Key};
use std::cell::RefCell;
use std::time::Duration;

/// The messages that were sent, each with its receiver and whether it holds a job's spec.
struct Wiretap<'a>(&'a RefCell<Vec<(usize, Bytes, bool)>>);

impl Onlooker for Wiretap<'_> {
    fn see(&mut self, _machine: usize, sighting: &Sighting, _world: &World) {
        if let Sighting::Sent { to, message } = sighting
            && message.len() < 4096
        {
            self.0.borrow_mut().push((*to, message.clone(), message.windows(4).any(|name| name == b"job ")));
        }
    }
}

fn small_setup(dice: &mut Dice) -> Setup {
    loop {
        let setup = Setup::random(dice);
        if setup.machines.len() <= 6 && setup.subjects.iter().all(|subject| subject.file.len() < 4096) {
            return setup;
        }
    }
}

/// Lets the fleet run. Lies break promises, but a peer must still not spin or overrun its host.
fn run_for(run: &mut Run, time: Duration) {
    let end = run.world.now() + time;
    run.world.set_alarm(end);
    while run.world.now() < end {
        if let Err((Promise::Contract, how)) = run.step() {
            panic!("{how}");
        }
    }
}

pub(super) fn messages(dice: &mut Dice) -> u64 {
    let (setup, heard) = (small_setup(dice), RefCell::default());
    let (length, mut wiretap, mut inputs) = (setup.calm_at, Wiretap(&heard), 0);
    let run = &mut Run::new(setup, &mut wiretap, dice);
    run.checks.coverage.is_off = true;
    run_for(run, dice.up_to(length));
    // A mutated spec is a new job, and hundreds of those would make every step slow.
    let mut specs_left = 20;
    for _ in 0..20 {
        run_for(run, Duration::from_millis(100));
        for _ in 0..200 {
            let heard = heard.borrow();
            let recent = &heard[heard.len().saturating_sub(dice.pick(&[20, 200, 2000]))..];
            if recent.is_empty() {
                break;
            }
            let ((to, message, has_spec), (_, other, _)) = (dice.pick(recent), dice.pick(recent));
            if run.world.peer(to).is_none() || (has_spec && specs_left == 0) {
                continue;
            }
            specs_left -= usize::from(has_spec);
            inputs += 1;
            run.world.tell(to, Event::Received(mutate(&message, &other, VARINTS, dice).into()));
        }
    }
    run_for(run, Duration::from_secs(3));
    inputs
}

/// The same bytes, but for a checksum at the end that fits.
fn resealed(mut bytes: Vec<u8>) -> Bytes {
    bytes.truncate(bytes.len().saturating_sub(size_of::<Digest>()));
    bytes.extend(Digest::of(&bytes).0);
    bytes.into()
}

/// One machine boots again and again from the same disk, each time with one record mutated.
pub(super) fn records(dice: &mut Dice) -> u64 {
    const INPUTS: u64 = 200;
    let (mut setup, heard) = (small_setup(dice), RefCell::default());
    setup.faults.clear();
    setup.physics.disk_time = Duration::from_millis(1);
    let (length, machine, mut wiretap) = (setup.calm_at, dice.below(setup.machines.len()), Wiretap(&heard));
    let run = &mut Run::new(setup, &mut wiretap, dice);
    run.checks.coverage.is_off = true;
    run_for(run, dice.up_to(length));
    let image: Vec<(Key, Bytes)> = run.world.machines[machine].disk.image().collect();
    if image.len() < 2 {
        return 0;
    }
    // The others would soon repair the machine, and leave the mutants nothing to do.
    let others = (0..run.world.machines.len()).filter(|&other| other != machine);
    others.for_each(|other| run.world.crash(other, Damage::None));
    for _ in 0..INPUTS {
        run.world.crash(machine, Damage::Wiped);
        let ((key, good), (_, other)) = (dice.pick(&image), dice.pick(&image));
        let mutant = mutate(&good, &other, VARINTS, dice);
        // A checksum stops nearly every mutant, so most get a new one.
        let mutant = if dice.percent(90) { resealed(mutant) } else { mutant.into() };
        for (key, bytes) in image.iter().cloned().chain([(key, mutant)]) {
            run.world.machines[machine].disk.set(key, Some(bytes));
        }
        run.world.boot(machine);
        run_for(run, Duration::from_millis(dice.pick(&[60, 60, 60, 1500])));
    }
    INPUTS
}
