//! How the machines' threads divide among the jobs that each of them holds.
//!
//! A job spreads its weight over its machines by what it gets from each, and a machine divides its threads by the weight
//! that lies on it. Repeated, this is Wu and Zhang's proportional response: it ends where no job could gain but from one
//! that has fewer threads for its weight. Every peer works that out from the claims and the roster, so they agree.

use super::Pool;
use crate::JobId;
use crate::base::holder::Holder;
use crate::base::message::Totals;
use crate::base::outbox::Outbox;
use crate::base::tuning::{DIVISION_ROUNDS, HERE};
use crate::overlay::Overlay;
use crate::truth::{Job, Jobs, Portion};
use std::collections::{BTreeMap, BTreeSet};

pub struct Division {
    threads: Vec<f64>,
    claimants: BTreeMap<JobId, Claimant>,
}

struct Claimant {
    weight: f64,
    machines: BTreeSet<usize>,
    /// Its threads on machines that a leaf does not see.
    unseen: f64,
    /// By the word of a leaf's relay.
    pull: Option<f64>,
}

/// The threads of each machine that seems alive, this one first.
fn machines<'a>(overlay: &'a Overlay, out: &'a Outbox) -> impl Iterator<Item = (Holder, usize)> {
    let (detector, me) = (overlay.detector(out), out.me());
    let others = overlay.roster.all().filter(move |one| one.peer != me && detector.is_alive(one));
    let others = others.map(|one| (Holder::new(one.peer.site, one.incarnation), one.threads()));
    [(Holder::me(out), out.threads())].into_iter().chain(others)
}

pub(super) fn threads_elsewhere(overlay: &Overlay, out: &Outbox) -> usize {
    machines(overlay, out).skip(1).map(|(_, threads)| threads).sum()
}

impl Division {
    pub fn new(pool: &Pool, jobs: &Jobs, overlay: &Overlay, out: &Outbox) -> Self {
        let (holders, threads): (Vec<_>, Vec<_>) =
            machines(overlay, out).map(|(holder, threads)| (holder, threads as f64)).unzip();
        let places = BTreeMap::from_iter(holders.into_iter().zip(0..).skip(1));
        let claimant = |job: &Job| {
            let told = job.search().map(|search| search.totals()).filter(|totals| totals.threads > 0);
            let leases =
                job.hints.all_claims().filter(|_| told.is_none()).flat_map(|claims| claims.live(out));
            let others = leases.filter_map(|(_, lease)| places.get(&lease.holder).copied());
            let machines = others.chain(pool.holds(job.id).then_some(HERE)).collect();
            let unseen = told.map_or(0.0, |told| (told.threads() - job.hints.portion.here).max(0.0));
            (job.id, Claimant { weight: job.weight(), machines, unseen, pull: told.map(Totals::pull) })
        };
        let mut division = Self { threads, claimants: jobs.running().map(claimant).collect() };
        division.add_helpers(pool, jobs);
        division
    }

    /// A presolve that asks for help, and is due more than its planner has, may run on any machine that does not search.
    fn add_helpers(&mut self, pool: &Pool, jobs: &Jobs) {
        let per_weight = self.threads_per_weight();
        let searches = jobs.running().filter(|job| job.search().is_some());
        let searchers =
            BTreeSet::from_iter(searches.flat_map(|job| &self.claimants[&job.id].machines).copied());
        for job in pool.asking_for_help(jobs) {
            let Some(Claimant { weight, machines, .. }) = self.claimants.get_mut(&job.id) else { continue };
            let own: f64 = machines.iter().map(|&machine| self.threads[machine]).sum();
            if *weight * per_weight >= own.max(1.0) + 1.0 {
                machines.extend((0..self.threads.len()).filter(|it| *it == HERE || !searchers.contains(it)));
            }
        }
    }

    /// As it would be if this peer gave the job up.
    pub fn without(mut self, job: JobId) -> Self {
        self.claimants.entry(job).and_modify(|claimant| _ = claimant.machines.remove(&HERE));
        self
    }

    pub fn portions(&self) -> BTreeMap<JobId, Portion> {
        let whole = |it: &Claimant| Vec::from_iter(it.machines.iter().map(|&one| (one, self.threads[one])));
        let mut had = Vec::from_iter(self.claimants.values().map(|it| (it, whole(it), 0.0)));
        let sum =
            |job: &Claimant, parts: &[(usize, f64)]| job.unseen + parts.iter().map(|it| it.1).sum::<f64>();
        let per_weight = self.threads_per_weight();
        for _ in 0..DIVISION_ROUNDS {
            let mut wanted = vec![f64::MIN_POSITIVE; self.threads.len()];
            for (job, parts, pull) in &mut had {
                let growth = job.weight * per_weight / sum(job, parts).max(f64::EPSILON);
                *pull += growth.ln();
                for (machine, part) in parts {
                    *part *= growth;
                    wanted[*machine] += *part;
                }
            }
            for (machine, part) in had.iter_mut().flat_map(|(_, parts, _)| parts) {
                *part = self.threads[*machine] * (*part / wanted[*machine]);
            }
        }
        // Late claims shift all pulls alike, and a leaf has each job's from another beat. So their mean is kept at zero.
        let working = || had.iter().filter(|(_, parts, _)| !parts.is_empty());
        let weight: f64 = working().map(|(job, ..)| job.weight).sum();
        let mean: f64 = working().map(|(job, _, pull)| job.weight / weight * pull).sum();
        let portion = |(job, parts, pull): (&Claimant, Vec<(usize, f64)>, f64)| {
            let here = parts.first().filter(|it| it.0 == HERE).map_or(0.0, |it| it.1);
            Portion { here, elsewhere: sum(job, &parts) - here, pull: pull - mean }
        };
        let mut portions = self.claimants.keys().copied().zip(had.into_iter().map(portion)).collect();
        self.follow_the_relay(&mut portions);
        portions
    }

    /// A leaf cannot work out its own part in the whole. But every machine divides its threads by the same pulls.
    fn follow_the_relay(&self, portions: &mut BTreeMap<JobId, Portion>) {
        let held =
            portions.values_mut().zip(self.claimants.values()).filter(|it| it.1.machines.contains(&HERE));
        let told = Vec::from_iter(held.filter_map(|(portion, job)| Some((portion, job.pull?.exp()))));
        let (threads, pulls) = told.iter().fold((0.0, 0.0), |sum, it| (sum.0 + it.0.here, sum.1 + it.1));
        for (portion, pull) in told {
            let here = threads * pull / pulls;
            *portion = Portion { here, elsewhere: (portion.threads() - here).max(0.0), ..*portion };
        }
    }

    fn threads_per_weight(&self) -> f64 {
        self.threads.iter().sum::<f64>() / self.claimants.values().map(|job| job.weight).sum::<f64>()
    }
}

#[test]
fn no_thread_is_lost_and_none_stays_with_a_job_that_is_far_richer_than_its_neighbour() {
    for seed in 0..300u64 {
        let draw = |salt: u64, below: u64| search::mix(seed << 16 | salt) % below;
        let threads = Vec::from_iter((0..6).map(|machine| f64::from(1 << draw(machine, 5))));
        let claimant = |job: u64| {
            let machines = (0..6).filter(|&it| job == 0 || it == HERE || draw(100 * job + it as u64, 3) == 0);
            let weight = f64::from(1 << draw(10 + job, 4));
            (
                JobId::of(&job.to_le_bytes()),
                Claimant { weight, machines: machines.collect(), unseen: 0.0, pull: None },
            )
        };
        let division = Division { threads, claimants: (0..2 + seed % 4).map(claimant).collect() };
        let portions = division.portions();
        let given: f64 = portions.values().map(|portion| portion.threads()).sum();
        assert!((given - division.threads.iter().sum::<f64>()).abs() < 1e-6, "seed {seed}");
        let wealth = |job: &JobId| portions[job].threads() / division.claimants[job].weight;
        let least = portions.keys().map(wealth).fold(f64::MAX, f64::min);
        for (job, portion) in &portions {
            assert!(wealth(job) < 1.15 * least || portion.here < 0.05 * portion.threads(), "seed {seed}");
        }
    }
}
