//! Everything about a run that is decided before it starts.

use crate::clients::Intent;
use crate::dice::Dice;
use crate::faults::{
    Fault, blows, failing_disks, keeper_trial, long_cut, parting, power_cuts, random_faults, sick_peers,
    split_brain, turnover,
};
use crate::workload::Subject;
use crate::world::{AMPLE_MEMORY, Physics};
use protocol::{JobOptions, Mib, Needs, Site, Time, Timing};
use search::synthetic::Synthetic;
use std::time::Duration;

/// More nodes than any run gets through.
const ENDLESS_NODES: u64 = 1 << 20;

pub(crate) struct Setup {
    pub physics: Physics,
    /// Each machine's site and threads.
    pub machines: Vec<(Site, usize)>,
    /// Of each machine, or of none if all have enough. The one that all others join always has.
    pub memory: Vec<Mib>,
    pub subjects: Vec<Subject>,
    pub intents: Vec<Intent>,
    pub clients: usize,
    /// The longest that a client rests between two calls.
    pub rest: Duration,
    pub faults: Vec<Fault>,
    pub calm_at: Time,
}

/// Some weak spots take several faults in the right order, which chance seldom draws.
#[derive(Clone, Copy, PartialEq)]
enum Theme {
    Anything,
    Keepers,
    SplitBrain,
}

impl Setup {
    /// One run in four has sick peers on top of its other faults.
    pub fn with_sick_peers(mut self, mut dice: Dice) -> Self {
        if dice.percent(25) {
            self.faults.extend(sick_peers(self.machines.len(), self.calm_at, &mut dice));
        }
        self
    }

    /// One run in four also has machines that move or are replaced.
    pub fn with_turnover(mut self, mut dice: Dice) -> Self {
        if dice.percent(25) {
            self.faults.extend(turnover(self.calm_at, &mut dice));
            self.clients = self.clients.max(dice.pick(&[1, 6]));
        }
        self
    }

    /// In one run in eight the jobs' costs count as rounded.
    pub fn with_rounding(mut self, mut dice: Dice) -> Self {
        let is_rounded = dice.percent(12);
        self.subjects.iter_mut().for_each(|subject| subject.is_rounded = is_rounded);
        self
    }

    /// In one run in three a synthetic tree's presolve is a few rounds of tiles, which last long enough to meet the faults.
    pub fn with_tiles(mut self, mut dice: Dice) -> Self {
        let most = self.calm_at.div_duration_f64(self.physics.node_time) as usize / self.subjects.len();
        let is_on = dice.percent(33);
        for (index, intent) in self.intents.iter().enumerate().filter(|_| is_on) {
            let (rounds, subject) =
                (dice.within(1..=4), self.subjects[intent.resumes.unwrap_or(index)].clone());
            let tiles = dice.within(1..=(most / rounds).clamp(1, 300));
            self.subjects[index] = if intent.resumes.is_some() {
                subject
            } else {
                subject.with_tiles(tiles as u64, rounds as u64)
            };
        }
        self
    }

    /// In one run in three presolve comes in slices, and lasts long enough to meet the faults.
    pub fn with_long_presolves(mut self, mut dice: Dice) -> Self {
        let most = (self.calm_at / 4).div_duration_f64(self.physics.node_time) as usize / self.subjects.len();
        let is_on = dice.percent(33);
        for subject in self.subjects.iter_mut().filter(|_| is_on) {
            let steps = dice.within(1..=most.clamp(1, 400));
            subject.slow_presolve(steps as u32, dice.within(1..=steps.div_ceil(3)) as u32);
        }
        self
    }

    /// The fleet is parted while it presolves its first job, so that each side makes a plan of its own.
    pub fn with_rival_plans(mut self, is_on: bool, mut dice: Dice) -> Self {
        if is_on && !self.intents[0].endless {
            self = self.with_subjects(|| Subject::tables(&mut dice));
            self.subjects[0].slow_presolve(6, 6);
            // The parting must outlast a rescue from another site, and the searches must outlast the parting.
            self.physics.node_time = dice.millis(500.0, 1000.0);
            self.calm_at = self.calm_at.max(Duration::from_secs(25));
            self.faults.extend(parting(&mut dice));
        }
        self
    }

    /// In one run in six.
    pub fn with_failing_disks(mut self, mut dice: Dice) -> Self {
        if dice.percent(16) {
            self.faults.extend(failing_disks(self.calm_at, &mut dice));
        }
        self
    }

    /// In one run in eight.
    pub fn with_power_cuts(mut self, mut dice: Dice) -> Self {
        if dice.percent(12) {
            self.faults.extend(power_cuts(&mut dice));
        }
        self
    }

    /// In one run in twelve the faults give way to a few blows, with calm between them.
    pub fn with_blows(mut self, mut dice: Dice) -> Self {
        if !dice.percent(8) || self.intents[0].endless {
            return self;
        }
        let sizes = [1, 2, 3, 3, 3, 4, 5, 5, 7];
        let (usual, is_even) = (if dice.percent(3) { 18 } else { dice.pick(&sizes) }, dice.percent(70));
        self.physics.sites = dice.pick(&[1, 2, 3, 3, 3, 3, 3, 3]);
        self.machines.clear();
        for site in 0..self.physics.sites {
            let size = if is_even { usual } else { dice.pick(&sizes) };
            self.machines.extend(std::iter::repeat_n((site, 1), size));
        }
        let (faults, calm_at) = blows(&mut dice);
        // The jobs are spread over the longer run.
        let stretch = calm_at.div_duration_f64(self.calm_at);
        for intent in self.intents.iter_mut().skip(1) {
            intent.submit_at = intent.submit_at.mul_f64(stretch).min(calm_at);
        }
        self.physics.node_time = self.physics.node_time.mul_f64(stretch).min(Duration::from_secs(1));
        Self { faults, calm_at, clients: 2, rest: Duration::from_secs(4), ..self }
    }

    /// In one run in ten most peers are too small for some of the jobs. In a few of those, some are cut off for over ten minutes.
    pub fn with_unequal_memory(mut self, mut dice: Dice) -> Self {
        const SMALL: Mib = 100;
        // An endless run is about keeping every thread busy.
        if !dice.percent(10) || self.intents[0].endless {
            return self;
        }
        self.memory =
            self.machines.iter().map(|_| dice.pick(&[SMALL, SMALL, 3 * SMALL, AMPLE_MEMORY])).collect();
        for index in 0..self.intents.len() {
            let (worker, needs) = match self.intents[index].resumes {
                Some(stopped) => (self.subjects[stopped].worker_memory, self.intents[stopped].options.needs),
                None => {
                    let (to_read, to_work) = dice.pick(&[(20, 60), (0, 0), (2 * SMALL, 4 * SMALL)]);
                    (dice.pick(&[0, 60, 2 * SMALL]), Needs { to_read, to_work })
                }
            };
            (self.subjects[index].worker_memory, self.intents[index].options.needs) = (worker, needs);
        }
        if dice.percent(8) && self.physics.sites > 1 && !self.has_large_site() {
            let cut = long_cut(self.calm_at, &mut dice);
            self.calm_at += cut.lasts;
            self.rest = self.rest.max(Duration::from_secs(8));
            self.faults.push(cut);
        }
        self
    }

    /// The jobs count as large, so that planners have deputies and most keepers parse nothing.
    pub fn with_large_jobs(mut self, is_on: bool) -> Self {
        if is_on && self.memory.is_empty() {
            self.intents.iter_mut().for_each(|intent| intent.options.needs.to_read = AMPLE_MEMORY / 8);
        }
        self
    }

    /// Their files then have many pieces.
    pub fn with_ballast(mut self, is_on: bool, mut dice: Dice) -> Self {
        let bytes = if is_on { dice.pick(&[5000, 40_000, 300_000]) } else { 0 };
        self.subjects = self.subjects.into_iter().map(|subject| subject.with_ballast(bytes)).collect();
        self
    }

    /// Other instances, whose searches last as long as before. An endless one becomes like the others.
    pub fn with_subjects(mut self, mut draw: impl FnMut() -> Subject) -> Self {
        let nodes = |setup: &Self| setup.subjects.iter().map(|subject| subject.nodes).sum::<u64>() as f64;
        let before = nodes(&self);
        for (index, intent) in self.intents.iter_mut().enumerate() {
            intent.endless = false;
            self.subjects[index] =
                intent.resumes.map_or_else(&mut draw, |stopped| self.subjects[stopped].clone());
        }
        self.physics.node_time =
            self.physics.node_time.mul_f64(before / nodes(&self)).min(Duration::from_secs(1));
        self
    }

    pub fn has_large_site(&self) -> bool {
        self.machines.chunk_by(|(one, _), (other, _)| one == other).any(|site| site.len() > 16)
    }

    /// Most trees are too small to earn deepening or a survey, so in one run in eight those get far more than their share.
    pub fn with_eager_outlook(mut self, mut dice: Dice) -> Self {
        if dice.percent(12) && self.intents.iter().all(|intent| !intent.endless) {
            self.physics.timing.outlook_share = 0.5;
        }
        self
    }

    pub fn random(dice: &mut Dice) -> Self {
        let theme =
            dice.pick(&[[Theme::Anything; 5].as_slice(), &[Theme::Keepers, Theme::SplitBrain]].concat());
        let sites = if theme == Theme::Keepers { 3 } else { dice.pick(&[1, 2, 2, 3, 3, 3, 3]) };
        let machines = fleet(sites, dice);
        let longest = if machines.len() > 20 { 16_000.0 } else { 64_000.0 };
        let calm_at = dice.millis(if theme == Theme::SplitBrain { longest / 2.0 } else { 4000.0 }, longest);
        let endless = dice.percent(4);
        let mut subjects: Vec<Subject> =
            (0..dice.pick(&[1, 1, 1, 2, 3])).map(|_| subject(theme, dice)).collect();
        let mut intents: Vec<Intent> =
            (0..subjects.len()).map(|index| intent(index, calm_at, dice)).collect();

        // The search should last about as long as the faults do.
        let nodes: u64 = subjects.iter().map(|subject| subject.nodes).sum();
        let mut node_time =
            (calm_at * dice.pick(&[1, 2, 4, 8, 16]) / 2 / nodes as u32).min(Duration::from_secs(1));
        if endless {
            subjects[0] = Subject::synthetic(Synthetic::new(ENDLESS_NODES, dice.number()), 1, 0);
            intents[0] = Intent { options: options(0), endless: true, ..Intent::default() };
            node_time = dice.millis(50.0, 200.0);
        }
        if theme == Theme::SplitBrain && !endless {
            node_time = dice.millis(250.0, 1000.0);
        }
        add_resumptions(&mut subjects, &mut intents, calm_at);
        add_priority_changes(&mut intents, calm_at);
        let disk_time = dice.millis(1.0, 256.0);
        Self {
            physics: Physics { sites, timing: Timing::default(), node_time, erratic: !endless, disk_time },
            machines,
            memory: Vec::new(),
            subjects,
            intents,
            clients: if theme == Theme::Keepers { 6 } else { dice.within(1..=4) },
            rest: dice.millis(250.0, 2000.0),
            faults: match theme {
                Theme::Anything => random_faults(calm_at, dice),
                Theme::Keepers => keeper_trial(calm_at, dice),
                Theme::SplitBrain => split_brain(calm_at, dice),
            },
            calm_at,
        }
    }
}

/// Most jobs that may be stopped are then resumed, and some of those are stopped and resumed again.
/// It has dice of its own, so that a seed's other choices do not depend on it.
fn add_resumptions(subjects: &mut Vec<Subject>, intents: &mut Vec<Intent>, calm_at: Time) {
    let (dice, mut index) = (&mut Dice::new(calm_at.as_nanos() as u64), 0);
    while let Some(stopped) = intents.get(index) {
        if stopped.may_stop() && dice.percent(80) {
            let options = JobOptions {
                time_limit: dice.percent(10).then(|| dice.up_to(calm_at / 2)),
                gap_ppm: None,
                ..stopped.options.clone()
            };
            let earliest = stopped.cancel_at.unwrap_or(stopped.submit_at);
            let submit_at = calm_at.min(earliest + dice.up_to(calm_at / 2));
            let cancel_at = dice.percent(20).then(|| submit_at + dice.up_to(calm_at - submit_at));
            let forget = dice.percent(10);
            intents.push(Intent {
                options,
                submit_at,
                cancel_at,
                forget,
                resumes: Some(index),
                ..Intent::default()
            });
            subjects.push(subjects[index].clone());
        }
        index += 1;
    }
}

/// One job in four has its priority changed now and then, to anything. This too has dice of its own.
fn add_priority_changes(intents: &mut [Intent], calm_at: Time) {
    let dice = &mut Dice::new(!(calm_at.as_nanos() as u64));
    for intent in intents {
        let changes = if dice.percent(25) { dice.within(1..=6) } else { 0 };
        intent.priorities = (0..changes).map(|_| (dice.up_to(calm_at), dice.below(17) as i8 - 8)).collect();
        intent.priorities.sort_by(|a, b| b.cmp(a));
    }
}

/// Mostly small, since seeds must be cheap. One time in 25, sites are large enough to have relays.
fn fleet(sites: u8, dice: &mut Dice) -> Vec<(Site, usize)> {
    let (most_peers, most_threads) = (dice.pick(&[1, 2, 2, 3, 3, 5]), dice.pick(&[1, 1, 2, 3]));
    let mut sizes: Vec<usize> = (0..sites).map(|_| dice.within(most_peers / 2..=most_peers).max(1)).collect();
    match dice.below(300) {
        0 | 2..=6 => sizes[0] = dice.within(30..=45),
        1 | 7..=10 => sizes.fill_with(|| dice.within(15..=22)),
        11 => sizes.fill_with(|| dice.within(28..=40)),
        _ => {}
    }
    let homes = (0..sites).zip(sizes).flat_map(|(site, size)| std::iter::repeat_n(site, size));
    homes.map(|site| (site, dice.within(1..=most_threads))).collect()
}

fn subject(theme: Theme, dice: &mut Dice) -> Subject {
    // A synthetic tree always branches alike, so it has nothing to disagree about.
    let last = if theme == Theme::SplitBrain { Subject::tables } else { synthetic };
    dice.pick(&[Subject::steiner, Subject::steiner, Subject::tables, last])(dice)
}

fn synthetic(dice: &mut Dice) -> Subject {
    let is_large = dice.percent(3);
    let tree = Synthetic {
        improvements: dice.pick(&[0, 0, 20]),
        solution_bytes: dice.pick(&[8, 300, 3000]),
        plan_bytes: if is_large { dice.pick(&[0, 300_000]) } else { 0 },
        ..Synthetic::new(dice.within(1..=400) as u64, dice.number())
    };
    Subject::synthetic(tree, 1, if is_large { dice.below(600_000) } else { 0 })
}

pub(crate) fn options(subject: usize) -> JobOptions {
    JobOptions { name: format!("job {subject}"), settings: subject.to_string(), ..JobOptions::default() }
}

fn intent(subject: usize, calm_at: Time, dice: &mut Dice) -> Intent {
    let options = JobOptions {
        priority: dice.pick(&[0, 0, 0, 1, -1]),
        time_limit: dice.percent(4).then(|| dice.up_to(calm_at)),
        gap_ppm: dice.percent(2).then_some(200_000),
        ..options(subject)
    };
    let submit_at = dice.up_to(if subject == 0 { calm_at / 8 } else { calm_at });
    Intent {
        options,
        submit_at,
        cancel_at: dice.percent(12).then(|| dice.up_to(calm_at)),
        forget: dice.percent(5),
        ..Intent::default()
    }
}
