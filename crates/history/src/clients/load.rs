//! A stream of small side jobs, whose optima the brute force knows.

use super::client::Client;
use super::shared::lock;
use crate::{Job, Optimum};
use oracle::Case;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;

/// The stream holds back while so many jobs await acknowledgement, as during an outage.
const MOST_UNACKNOWLEDGED: usize = 8;

pub fn generate(mut source: Client) {
    let shared = source.shared.clone();
    let (mut due, mut seed): (_, u64) = (shared.recorder.now(), source.random.random());
    while !shared.is_stopped() {
        let jobs = shared.jobs();
        let unacknowledged = jobs.iter().filter(|tracked| tracked.receipt.get().is_none()).count();
        if shared.recorder.now() < due || unacknowledged >= MOST_UNACKNOWLEDGED {
            source.pause();
            continue;
        }
        let is_over = lock(&shared.load_stopped);
        if *is_over {
            return;
        }
        let gap = 1.0 / shared.workload.load_jobs_per_second;
        due = (due + gap).max(shared.recorder.now() - gap);
        let number = jobs.iter().filter(|tracked| tracked.job.load).count();
        let is_rounded = ((seed >> 32) as f64) < shared.workload.rounded_share * 2f64.powi(32);
        let job = small_job(format!("load-{number}{}", shared.workload.load_suffix), seed, is_rounded);
        let cancelled = source.random.random::<f64>() < shared.workload.cancelled_share;
        let resumes = cancelled && shared.workload.resumes;
        let tracked = shared.track(job, resumes);
        // The file of a cancelled job is submitted again, and has to become a job of its own.
        if !cancelled {
            seed = source.random.random();
        }
        Client::spawn(&shared, move |mut client| {
            client.submit(&tracked, None);
            if cancelled {
                client.cancel(&tracked);
            }
            if resumes {
                client.resume_once_stopped(&tracked);
            }
        });
    }
}

fn small_job(name: String, seed: u64, is_rounded: bool) -> Job {
    let mut case = Case::any(seed);
    let (mut rounded_optimum, mut round) = (None, None);
    // One more decimal on every cost, which the fleet is asked to round away again.
    if is_rounded && case.decimals < 16 && case.edges.iter().all(|edge| edge.2 < 1 << 40) {
        rounded_optimum = case.optimum().and_then(|cost| case.format_cost(cost).parse().ok());
        round = Some(("round".into(), case.decimals.to_string()));
        let mut digits = Pcg64::seed_from_u64(seed);
        case.edges.iter_mut().for_each(|edge| edge.2 = edge.2 * 10 + digits.random_range(0..10));
        case.decimals += 1;
    }
    let exact = |cost| case.format_cost(cost).parse().map_or(Optimum::Unknown, Optimum::Cost);
    let optimum = case.optimum().map_or(Optimum::Infeasible, exact);
    let file = if seed & 1 == 0 { case.stp() } else { case.gr() };
    // Heuristics find a small optimum at once, which would hide a lost subtree, and presolve leaves no search at all.
    let without = match seed & 6 {
        0 => None,
        2 => Some("heuristics"),
        _ => Some("heuristics,presolve,flow-bound,cut-lp,reduced-costs"),
    };
    let parameters = without.map(|names| ("without".into(), names.into())).into_iter().chain(round).collect();
    Job { load: true, parameters, rounded_optimum, ..Job::new(name, file, optimum) }
}
