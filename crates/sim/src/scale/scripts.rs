//! A scenario's fault scripts, as faults for the nemesis. Each harm lasts until the step that repairs it.
//!
//! The times are fixed before the run, so steps that wait for the fleet, or that aim at its roles, are the lab's alone.

use crate::faults::{Cut, Fault, Harm, Trigger, Victims};
use crate::world::{Damage, Sickness, Symptom};
use anyhow::{Result, bail, ensure};
use protocol::Time;
use scenario::{Action, Choice, Group, Step};
use std::time::Duration;

/// How long a harm lasts that no step repairs. The one machine that all others join returns even from a death.
const UNREPAIRED: Duration = Duration::from_secs(30);

/// Waits grow with the beat's `stretch`.
pub(super) fn compile(steps: &[Step], at: Time, stretch: u32) -> Result<Vec<Fault>> {
    let mut script = Script { now: at, stretch, picked: None, open: Vec::new(), done: Vec::new() };
    steps.iter().try_for_each(|step| script.take(step))?;
    for mut fault in script.open {
        if let Harm::Crash(_) | Harm::Move { .. } | Harm::Replace = fault.harm {
            fault.harm = Harm::Death;
        }
        script.done.push(fault);
    }
    Ok(script.done)
}

struct Script {
    now: Time,
    stretch: u32,
    picked: Option<Victims>,
    /// Not yet repaired.
    open: Vec<Fault>,
    done: Vec<Fault>,
}

impl Script {
    fn take(&mut self, step: &Step) -> Result<()> {
        match *step {
            Step::Wait(time) => self.now += time * self.stretch,
            Step::Pick(Choice { count, group }) => {
                ensure!(
                    self.open.iter().all(|fault| is_cut(fault.harm)),
                    "only the lab can pick twice before a repair"
                );
                self.picked = Some(match group {
                    Group::All => Victims::Drawn { count, site: None },
                    Group::Site(site) => Victims::Drawn { count, site: Some(site as u8) },
                    Group::Peer(peer) => Victims::Machine(peer),
                    _ => bail!("only the lab can pick {group:?}"),
                });
            }
            Step::Act(Action::Kill) => self.hurt(Harm::Crash(Damage::None))?,
            Step::Act(Action::Stop) => self.hurt(Harm::Leave)?,
            Step::Act(Action::Pause) => self.hurt(Harm::Pause)?,
            Step::Act(Action::Sicken(Some(symptom))) => {
                let sick = |symptom| Harm::Sick(Sickness { symptom, percent: 100, job: None });
                self.hurt(match symptom {
                    scenario::Symptom::Panics => sick(Symptom::Panics),
                    scenario::Symptom::NoThreads => sick(Symptom::NoThreads),
                    scenario::Symptom::NoMemory => sick(Symptom::NoMemory),
                    scenario::Symptom::HungDisk => Harm::HungDisk,
                    scenario::Symptom::SlowDisk => bail!("only the lab can slow a disk down"),
                    scenario::Symptom::Unreachable => Harm::Unreachable,
                })?;
            }
            Step::Act(action @ (Action::Wipe | Action::Move)) => {
                let Some(fault) = self.open.last_mut() else { bail!("{action:?} needs a kill before it") };
                fault.harm = match (fault.harm, action) {
                    (Harm::Crash(Damage::None), Action::Wipe) => Harm::Crash(Damage::Wiped),
                    (Harm::Crash(Damage::None), Action::Move) => Harm::Move { reuses_addresses: false },
                    (Harm::Crash(Damage::Wiped), Action::Move) | (Harm::Move { .. }, Action::Wipe) => {
                        Harm::Replace
                    }
                    _ => bail!("{action:?} needs a kill before it"),
                };
            }
            Step::Act(Action::Start | Action::Resume | Action::Sicken(None)) => self.repair(false),
            Step::Cut(ref links) => links.iter().for_each(|&(from, to)| {
                let cut = Cut::FromSiteTo(from as u8, to as u8);
                self.begin(Victims::Target, Harm::Partition { cut, one_way: true, flapping: None });
            }),
            Step::Heal => self.repair(true),
            _ => bail!("only the lab can play {step:?}"),
        }
        Ok(())
    }

    fn hurt(&mut self, harm: Harm) -> Result<()> {
        let Some(victims) = self.picked.take() else {
            bail!("in the simulator each harm needs a pick of its own")
        };
        self.begin(victims, harm);
        Ok(())
    }

    fn begin(&mut self, victims: Victims, harm: Harm) {
        self.open.push(Fault {
            trigger: Trigger::At(self.now),
            victims,
            harm,
            lasts: UNREPAIRED * self.stretch,
        });
    }

    fn repair(&mut self, cuts: bool) {
        for mut fault in self.open.extract_if(.., |fault| is_cut(fault.harm) == cuts) {
            if let Trigger::At(began) = fault.trigger {
                fault.lasts = self.now - began;
            }
            self.done.push(fault);
        }
    }
}

pub(super) fn is_cut(harm: Harm) -> bool {
    matches!(harm, Harm::Partition { .. })
}
