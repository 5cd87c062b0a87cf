//! Rule 7: the checks catch a peer that believes records without their checksums.

use super::memory::Nobody;
use super::steady;
use crate::checks::{Checked, Promise};
use crate::clients::Intent;
use crate::dice::Dice;
use crate::run::Run;
use crate::setup::{Setup, options};
use crate::workload::Subject;
use crate::world::{Damage, Sighting};
use protocol::Key;
use search::flaws::{Flaw, plant};
use search::synthetic::Synthetic;
use std::panic::catch_unwind;
use std::time::Duration;

/// A lone peer restarts in mid-search, with this bit of its ledgers flipped. `None` if they have no such bit.
fn play(bit: usize, flaw: Option<Flaw>) -> Option<Checked> {
    plant(flaw);
    let setup = Setup {
        memory: Vec::new(),
        physics: steady(1, Duration::from_millis(100)),
        machines: vec![(0, 1)],
        subjects: vec![Subject::synthetic(Synthetic::new(301, 2), 1, 0)],
        intents: vec![Intent { options: options(0), ..Intent::default() }],
        clients: 1,
        rest: Duration::from_secs(1),
        faults: Vec::new(),
        calm_at: Duration::from_secs(25),
    };
    let mut nobody = Nobody;
    let mut run = Run::new(setup, &mut nobody, &mut Dice::new(0));
    while run.world.now() < Duration::from_secs(20) {
        run.step().unwrap();
    }
    run.world.crash(0, Damage::None);
    let (key, disk) = (Key::Ledgers(run.clients.jobs[0].id.unwrap()), &mut run.world.machines[0].disk);
    let mut ledgers = disk.get(key).expect("a checkpoint").to_vec();
    *ledgers.get_mut(bit / 8)? ^= 1 << (bit % 8);
    disk.set(key, Some(ledgers.into()));
    run.world.sightings.push((0, Sighting::Damaged(Damage::Torn)));
    run.world.boot(0);
    Some(run.play())
}

#[test]
fn rule_7_records_without_checksums() {
    for bit in 0.. {
        assert_eq!(play(bit, None).expect("the flaw goes unnoticed"), Ok(()), "bit {bit}");
        // One of the peer's own assertions may be the first to notice, which does not count.
        if let Ok(Some(Err((Promise::Optimum | Promise::NoEarlyEnd | Promise::NoSubtreeLost, how)))) =
            catch_unwind(|| play(bit, Some(Flaw::NoChecksum)))
        {
            return println!("bit {bit}: {how}");
        }
    }
}
