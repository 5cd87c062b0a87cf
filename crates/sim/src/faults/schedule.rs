//! Draws a run's faults.

use super::{Cut, Fault, Harm, Moment, Trigger, Victims};
use crate::dice::Dice;
use crate::world::{Damage, Sickness, Symptom, Weather};
use protocol::Time;
use std::time::Duration;

const MOMENTS: &[Moment] = &[
    Moment::Discovery,
    Moment::Discovery,
    Moment::Gift,
    Moment::Steal,
    Moment::Rescue,
    Moment::Stored,
    Moment::Stored,
    Moment::Acknowledgement,
    Moment::Acknowledgement,
    Moment::LastSubtree,
    Moment::SearchEnded,
    Moment::Boot,
];

type Kind = fn(&mut Dice) -> (Harm, Victims);

const KINDS: &[Kind] = &[
    |dice| (Harm::Crash(Damage::None), some(dice)),
    |dice| (Harm::Crash(Damage::Wiped), some(dice)),
    |dice| (Harm::Crash(dice.pick(&[Damage::RolledBack, Damage::Restored])), some(dice)),
    |dice| (Harm::Crash(dice.pick(&[Damage::Torn, Damage::Rotten])), some(dice)),
    |dice| {
        let damages = [Damage::None, Damage::RolledBack, Damage::Restored, Damage::Rotten];
        (Harm::Crash(if dice.percent(50) { Damage::None } else { dice.pick(&damages) }), Victims::Share(100))
    },
    |dice| {
        (
            Harm::Death,
            dice.pick(&[Victims::Target, Victims::Target, Victims::TargetsSite, Victims::AllButOne]),
        )
    },
    |dice| (Harm::Leave, if dice.percent(30) { Victims::Share(100) } else { some(dice) }),
    |dice| (Harm::Pause, some(dice)),
    |dice| (Harm::Straggle { slowdown: dice.pick(&[3, 10, 40]) }, some(dice)),
    |dice| (Harm::FullDisk, some(dice)),
    |dice| (Harm::NearlyFullDisk { room: dice.pick(&[100, 400, 4000]) }, many(dice)),
    |dice| (Harm::SlowDisk(dice.millis(200.0, 4000.0)), many(dice)),
    |dice| (Harm::HungDisk, some(dice)),
    |dice| (Harm::Unreachable, some(dice)),
    |dice| {
        (Harm::Clock { jump: dice.millis(1.0, 1e7), percent: dice.pick(&[100, 100, 10, 300]) }, some(dice))
    },
    |dice| (Harm::Weather(weather(dice)), Victims::Target),
    |dice| (partition(Cut::AroundVictims, dice), some(dice)),
    |dice| (partition(Cut::AroundVictims, dice), Victims::Share(40)),
    |dice| {
        (
            partition(dice.pick(&[Cut::BetweenAllSites, Cut::BetweenTwoSites, Cut::OneLink]), dice),
            Victims::Target,
        )
    },
];

/// Each run draws from a few kinds only, which reaches corners that an even mixture hides (swarm testing,
/// Groce and others 2012).
pub(crate) fn random_faults(calm_at: Time, dice: &mut Dice) -> Vec<Fault> {
    let kinds: Vec<_> = (0..dice.pick(&[1, 2, 3, 5, 15])).map(|_| dice.pick(KINDS)).collect();
    let aimed_percent = dice.pick(&[20, 50, 90]);
    let count = dice.pick(&[2, 4, 8, 8, 16, 24]);
    let fault = |_| {
        let (harm, victims) = dice.pick(&kinds)(dice);
        let trigger = if dice.percent(aimed_percent) {
            let delay = if dice.percent(40) { Duration::ZERO } else { dice.millis(0.05, 2000.0) };
            let most_skipped = dice.pick(&[1, 4, 16]);
            Trigger::On { moment: dice.pick(MOMENTS), skip: dice.below(most_skipped), delay }
        } else {
            Trigger::At(dice.up_to(calm_at))
        };
        let lasts = if dice.percent(50) { dice.up_to(calm_at) } else { dice.millis(20.0, 20_000.0) };
        Fault { trigger, victims, harm, lasts }
    };
    (0..count).map(fault).collect()
}

/// Rule 9 is at its weakest when a keeper that has lost its disk wakes up beside one that was cut off.
pub(crate) fn keeper_trial(calm_at: Time, dice: &mut Dice) -> Vec<Fault> {
    let turn = dice.millis(1500.0, 6000.0);
    let cut = Harm::Partition { cut: Cut::Revolving(turn), one_way: false, flapping: None };
    let crash = |_| Fault {
        trigger: if dice.percent(50) {
            Trigger::At(dice.up_to(calm_at))
        } else {
            Trigger::On { moment: Moment::Stored, skip: dice.below(40), delay: dice.millis(1.0, 500.0) }
        },
        victims: Victims::TargetsSite,
        harm: Harm::Crash(dice.pick(&[
            Damage::Wiped,
            Damage::Wiped,
            Damage::RolledBack,
            Damage::Restored,
            Damage::Torn,
            Damage::Rotten,
            Damage::None,
        ])),
        lasts: dice.up_to(turn),
    };
    let mut faults: Vec<Fault> = (0..=calm_at.as_secs() / 8).map(crash).collect();
    faults.push(Fault {
        trigger: Trigger::At(calm_at / 8),
        victims: Victims::Target,
        harm: cut,
        lasts: calm_at,
    });
    faults
}

/// Rule 11. Reads and writes fail, and the power goes between two operations on a job's progress.
pub(crate) fn failing_disks(calm_at: Time, dice: &mut Dice) -> Vec<Fault> {
    let count = dice.within(2..=8);
    let fault = |_| {
        let victims = if dice.percent(50) { Victims::Share(100) } else { some(dice) };
        let (harm, moment, lasts) = match dice.percent(50) {
            true => (Harm::Crash(Damage::None), Moment::Checkpoint, dice.millis(20.0, 2000.0)),
            false => {
                let moment = dice.pick(&[Moment::Checkpoint, Moment::Boot, Moment::SearchEnded]);
                (Harm::FailingDisk(dice.pick(&[5, 30, 100])), moment, dice.up_to(calm_at))
            }
        };
        let most_skipped = dice.pick(&[4, 16, 64]);
        let trigger = Trigger::On { moment, skip: dice.below(most_skipped), delay: Duration::ZERO };
        Fault { trigger, victims, harm, lasts }
    };
    (0..count).map(fault).collect()
}

/// Rule 7. The power goes between any two operations of a disk, whatever their records.
pub(crate) fn power_cuts(dice: &mut Dice) -> Vec<Fault> {
    let count = dice.within(1..=4);
    let cut = |_| {
        let most_skipped = dice.pick(&[16, 64, 256]);
        Fault {
            trigger: Trigger::On {
                moment: Moment::DiskOperation,
                skip: dice.below(most_skipped),
                delay: Duration::ZERO,
            },
            victims: many(dice),
            harm: Harm::Crash(Damage::None),
            lasts: dice.millis(20.0, 2000.0),
        }
    };
    (0..count).map(cut).collect()
}

/// Keepers change again and again, while partitions give rival gateways different ideas of who should be one.
pub(crate) fn turnover(calm_at: Time, dice: &mut Dice) -> Vec<Fault> {
    let count = calm_at.as_secs() / dice.pick(&[2, 4, 16]);
    let fault = |_| {
        let trigger = if dice.percent(50) {
            Trigger::At(dice.up_to(calm_at))
        } else {
            Trigger::On { moment: Moment::Handover, skip: dice.below(60), delay: dice.millis(0.05, 300.0) }
        };
        let (harm, victims, longest) = match dice.below(6) {
            0 => (Harm::Replace, Victims::Target, 2000.0),
            1 => (Harm::Replace, Victims::TargetsSite, 2000.0),
            2 => (
                Harm::Move { reuses_addresses: dice.percent(50) },
                if dice.percent(30) { Victims::Share(100) } else { some(dice) },
                2000.0,
            ),
            3 => (partition(Cut::BetweenTwoSites, dice), Victims::Target, 10_000.0),
            _ => (partition(Cut::AroundVictims, dice), Victims::Share(40), 10_000.0),
        };
        Fault { trigger, victims, harm, lasts: dice.millis(longest / 20.0, longest) }
    };
    (0..=count).map(fault).collect()
}

/// Blows with calm between them, most of which leave a majority, and many of which are never repaired. Returns them
/// with the time by which the last has had its calm.
pub(crate) fn blows(dice: &mut Dice) -> (Vec<Fault>, Time) {
    const LASTING: Duration = Duration::from_secs(300);
    let cut = Harm::Partition { cut: Cut::AroundVictims, one_way: false, flapping: None };
    let all = [
        Harm::Death,
        Harm::Death,
        Harm::HungDisk,
        Harm::HungDisk,
        Harm::FullDisk,
        Harm::Unreachable,
        Harm::Crash(Damage::None),
        Harm::Crash(Damage::Wiped),
        Harm::Replace,
        Harm::Leave,
        Harm::Pause,
        cut,
    ];
    let harms: Vec<Harm> = (0..dice.pick(&[1, 2, 4])).map(|_| dice.pick(&all)).collect();
    let (mut faults, mut now) = (Vec::new(), Duration::from_secs(22));
    if dice.percent(30) {
        let harm = Harm::Weather(Weather { loss_percent: 5, ..Weather::default() });
        faults.push(Fault {
            trigger: Trigger::At(Time::ZERO),
            victims: Victims::Target,
            harm,
            lasts: LASTING,
        });
    }
    for _ in 0..dice.within(2..=5) {
        let victims = match dice.below(4) {
            0 => Victims::TargetsSite,
            _ => Victims::Keepers { count: dice.within(1..=4), of_one_site: dice.percent(50) },
        };
        let (harm, repair) = (dice.pick(&harms), dice.percent(35).then(|| dice.millis(500.0, 16_000.0)));
        faults.push(Fault { trigger: Trigger::At(now), victims, harm, lasts: repair.unwrap_or(LASTING) });
        now += repair.unwrap_or_default() + Duration::from_secs(dice.pick(&[17, 17, 28]));
    }
    (faults, now)
}

/// Longer than every timer of the protocol. Those that are cut off are of one site, and so no quorum.
pub(crate) fn long_cut(calm_at: Time, dice: &mut Dice) -> Fault {
    Fault {
        trigger: Trigger::At(dice.up_to(calm_at)),
        victims: Victims::Bystanders { whole_site: dice.percent(50) },
        harm: Harm::Partition { cut: Cut::AroundVictims, one_way: dice.percent(30), flapping: None },
        lasts: Duration::from_secs(610) + dice.up_to(Duration::from_secs(60)),
    }
}

/// Rules 1 and 3 are at their weakest when sides that have searched apart for long meet again.
pub(crate) fn split_brain(calm_at: Time, dice: &mut Dice) -> Vec<Fault> {
    let mut start = dice.up_to(Duration::from_secs(3));
    let split = std::iter::from_fn(|| {
        let (trigger, lasts) =
            (Trigger::At(start), Duration::from_secs(10) + dice.up_to(Duration::from_secs(12)));
        start += lasts + dice.up_to(Duration::from_secs(4));
        let cut = dice.pick(&[Cut::BetweenAllSites, Cut::AroundVictims]);
        let harm = Harm::Partition { cut, one_way: false, flapping: None };
        (start < calm_at).then_some(Fault { trigger, victims: Victims::Share(40), harm, lasts })
    });
    split.collect()
}

/// Rule 11. Fewer than eight machines fall sick, since as many in a row would speak for a large fleet.
pub(crate) fn sick_peers(machines: usize, calm_at: Time, dice: &mut Dice) -> Vec<Fault> {
    let count = dice.within(1..=7);
    let fault = |_| {
        let symptom =
            dice.pick(&[Symptom::Panics, Symptom::NoThreads, Symptom::NoMemory, Symptom::NoMemoryToLoad]);
        let trigger = match dice.below(3) {
            0 => Trigger::At(Time::ZERO),
            1 => Trigger::At(dice.up_to(calm_at)),
            _ => Trigger::On { moment: dice.pick(MOMENTS), skip: dice.below(4), delay: Duration::ZERO },
        };
        Fault {
            trigger,
            victims: if machines <= 8 && dice.percent(30) { Victims::AllButOne } else { Victims::Target },
            harm: Harm::Sick(Sickness { symptom, percent: dice.pick(&[100, 100, 30, 3]), job: None }),
            lasts: if dice.percent(50) { calm_at } else { dice.up_to(calm_at) },
        }
    };
    (0..count).map(fault).collect()
}

fn some(dice: &mut Dice) -> Victims {
    dice.pick(&[Victims::Target, Victims::Target, Victims::Target, Victims::TargetsSite, Victims::Share(30)])
}

/// For what disks that are alike may suffer together.
fn many(dice: &mut Dice) -> Victims {
    if dice.percent(40) { Victims::Share(dice.pick(&[60, 100])) } else { some(dice) }
}

fn weather(dice: &mut Dice) -> Weather {
    Weather {
        loss_percent: dice.pick(&[0, 5, 20, 60]),
        duplicate_percent: dice.pick(&[0, 5, 30]),
        delay_percent: dice.pick(&[0, 5, 50]),
        delay: dice.millis(1.0, 15_000.0),
    }
}

fn partition(cut: Cut, dice: &mut Dice) -> Harm {
    let flapping = dice.percent(25).then(|| dice.millis(100.0, 8000.0));
    Harm::Partition { cut, one_way: dice.percent(30), flapping }
}

/// Sites, and halves of them, lose each other as soon as a job is acknowledged.
pub(crate) fn parting(dice: &mut Dice) -> [Fault; 2] {
    [Cut::BetweenAllSites, Cut::AroundVictims].map(|cut| Fault {
        trigger: Trigger::On { moment: Moment::Acknowledgement, skip: 0, delay: dice.millis(50.0, 500.0) },
        victims: Victims::Share(40),
        harm: Harm::Partition { cut, one_way: false, flapping: None },
        lasts: dice.millis(12_000.0, 20_000.0),
    })
}
