//! Many seeds, on many threads.

use crate::checks::{Promise, Violation};
use crate::dice::Dice;
use crate::intruders::Intruders;
use crate::parallel::in_parallel;
use crate::run::{Onlooker, Run};
use crate::setup::Setup;
use crate::world::{Sighting, World};
use protocol::Note;
use search::mix;
use serde::Serialize;
use std::io::Write;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};

/// What some runs added up to. The counts show that the runs were not trivial.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Tally {
    pub runs: u64,
    pub promises_broken: Vec<Violation>,
    pub simulated_seconds: u64,
    pub steps: u64,
    pub nodes: u64,
    pub faults: u64,
    /// Runs in which a machine restarted from its disk at another address.
    pub runs_with_moves: u64,
    pub runs_with_replacements: u64,
    /// Runs with a site of over 16 peers, which has leaves.
    pub runs_with_large_sites: u64,
    pub steals: u64,
    pub rescues: u64,
    /// Times that a peer left the search of one plan for another.
    pub changes_of_plan: u64,
    pub replies: u64,
    pub jobs: u64,
    /// Jobs that carried on from a stopped one.
    pub jobs_resumed: u64,
    /// Jobs whose every stored copy was destroyed, at two sites or more.
    pub jobs_destroyed: u64,
    /// Jobs that were cancelled instead of proved, because their search had no bound and grew too large.
    pub jobs_given_up: u64,
    /// Installed epochs of keepers, beyond each run's first.
    pub changes_of_keepers: u64,
    /// Runs that lost a quorum for good, so that an operator had to recover them.
    pub recoveries: u64,
    /// Faults with calm before and after them, which left a majority and so had to leave a quorum.
    pub blows_outlived: u64,
    /// Pairs of answers that went back within the limit that `docs/reference/promises.md` states.
    pub reads_back_after_lost_disks: u64,
    /// A digest of every message and its time. A replay has the same one.
    pub fingerprint: u64,
}

impl Tally {
    fn add(&mut self, other: Self) {
        self.runs += other.runs;
        self.promises_broken.extend(other.promises_broken);
        self.simulated_seconds += other.simulated_seconds;
        self.steps += other.steps;
        self.nodes += other.nodes;
        self.faults += other.faults;
        self.runs_with_moves += other.runs_with_moves;
        self.runs_with_replacements += other.runs_with_replacements;
        self.runs_with_large_sites += other.runs_with_large_sites;
        self.steals += other.steals;
        self.rescues += other.rescues;
        self.changes_of_plan += other.changes_of_plan;
        self.replies += other.replies;
        self.jobs += other.jobs;
        self.jobs_resumed += other.jobs_resumed;
        self.jobs_destroyed += other.jobs_destroyed;
        self.jobs_given_up += other.jobs_given_up;
        self.changes_of_keepers += other.changes_of_keepers;
        self.recoveries += other.recoveries;
        self.blows_outlived += other.blows_outlived;
        self.reads_back_after_lost_disks += other.reads_back_after_lost_disks;
        self.fingerprint ^= other.fingerprint;
    }
}

struct Counter<'a> {
    tally: Tally,
    transcript: Option<&'a mut dyn Write>,
}

impl Onlooker for Counter<'_> {
    fn see(&mut self, machine: usize, sighting: &Sighting, world: &World) {
        match sighting {
            Sighting::Noted(Note::Stole { .. }) => self.tally.steals += 1,
            Sighting::Noted(Note::Rescued { .. }) => self.tally.rescues += 1,
            Sighting::Noted(Note::Keepers { epoch, .. }) => {
                self.tally.changes_of_keepers = self.tally.changes_of_keepers.max(epoch - 1)
            }
            Sighting::Noted(Note::Replanned { .. }) => self.tally.changes_of_plan += 1,
            Sighting::Replied(..) => self.tally.replies += 1,
            Sighting::Sent { message, .. } => {
                let digest = message
                    .iter()
                    .fold(world.now().as_nanos() as u64, |sum, &byte| sum.rotate_left(5) ^ u64::from(byte));
                self.tally.fingerprint = mix(self.tally.fingerprint ^ digest);
            }
            _ => {}
        }
        if let Some(transcript) = &mut self.transcript
            && !matches!(sighting, Sighting::Acted | Sighting::Searched { .. })
        {
            // A reader that has gone away does not stop the run.
            let _ = writeln!(transcript, "{:10.4} m{machine} {sighting}", world.now().as_secs_f64());
        }
    }
}

/// One seed in ten parts its fleet during a presolve. Chance alone seldom makes two plans.
pub fn has_rival_plans(seed: u64) -> bool {
    mix(seed ^ 1 << 55).is_multiple_of(10)
}

/// Every other seed from ten billion on. From twenty their files have many pieces.
/// The seeds before keep the scenes for which tests have chosen them.
pub fn has_large_jobs(seed: u64) -> bool {
    seed >= 10_000_000_000 && seed.is_multiple_of(2)
}

/// Plays one seed. The same seed always gives the same run, and the same transcript.
pub fn play(seed: u64, transcript: Option<&mut dyn Write>) -> Tally {
    let mut counter = Counter { tally: Tally::default(), transcript };
    let played = catch_unwind(AssertUnwindSafe(|| {
        let mut dice = Dice::new(seed);
        let setup = Setup::random(&mut dice)
            .with_sick_peers(Dice::new(!seed))
            .with_turnover(Dice::new(mix(seed)))
            .with_rival_plans(has_rival_plans(seed), Dice::new(mix(seed ^ 1 << 56)))
            .with_blows(Dice::new(mix(seed ^ 1 << 63)))
            .with_rounding(Dice::new(mix(!seed)))
            .with_tiles(Dice::new(!mix(mix(seed))))
            .with_long_presolves(Dice::new(mix(mix(seed))))
            .with_failing_disks(Dice::new(mix(seed ^ 1 << 61)))
            .with_power_cuts(Dice::new(mix(seed ^ 1 << 57)))
            .with_eager_outlook(Dice::new(!mix(!seed)))
            .with_unequal_memory(Dice::new(mix(seed ^ 1 << 62)))
            .with_large_jobs(has_large_jobs(seed))
            .with_ballast(has_large_jobs(seed) && seed >= 20_000_000_000, Dice::new(mix(seed ^ 1 << 56)));
        let has_large_site = setup.has_large_site();
        let calm_at = setup.calm_at;
        let mut run = Run::new(setup, &mut counter, &mut dice);
        run.intruders = Intruders::maybe(calm_at, &mut run.world, Dice::new(mix(seed ^ 1 << 58)));
        let checked = run.play();
        let time = run.world.now();
        Tally {
            promises_broken: Vec::from_iter(checked.err().map(|(promise, detail)| Violation {
                seed,
                promise,
                time,
                detail,
            })),
            simulated_seconds: time.as_secs(),
            steps: run.steps,
            nodes: run.world.library.meter.nodes(),
            faults: run.nemesis.struck as u64,
            runs_with_moves: run.nemesis.has_moved.into(),
            runs_with_replacements: run.nemesis.has_replaced.into(),
            runs_with_large_sites: has_large_site.into(),
            jobs: run.clients.jobs.iter().filter(|job| !job.is_moot).count() as u64,
            jobs_resumed: run
                .clients
                .jobs
                .iter()
                .filter(|job| job.intent.resumes.is_some() && job.acknowledged)
                .count() as u64,
            jobs_destroyed: run.clients.jobs.iter().filter(|job| job.lost).count() as u64,
            jobs_given_up: run.clients.jobs.iter().filter(|job| job.given_up && job.cancel_sent).count()
                as u64,
            recoveries: run.operator.recoveries,
            blows_outlived: run.checks.majority.blows_outlived,
            reads_back_after_lost_disks: run.checks.reads.back_after_lost_disks,
            ..Tally::default()
        }
    }));
    let mut tally = Tally { runs: 1, ..counter.tally };
    tally.add(played.unwrap_or_else(|_| {
        let panic = Violation {
            seed,
            promise: Promise::Contract,
            time: Default::default(),
            detail: "a panic".into(),
        };
        Tally { promises_broken: vec![panic], ..Tally::default() }
    }));
    tally
}

/// Plays every seed. `watch` sees the total after each.
pub fn campaign(seeds: Range<u64>, threads: usize, watch: &(dyn Fn(&Tally) + Sync)) -> Tally {
    let mut total = Tally::default();
    in_parallel(
        seeds,
        threads,
        |seed| play(seed, None),
        |tally| {
            total.add(tally);
            watch(&total);
        },
    );
    total.promises_broken.sort_by_key(|violation| violation.seed);
    total
}
