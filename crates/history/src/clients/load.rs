//! A stream of small side jobs, whose optima the brute force knows.

use super::client::Client;
use crate::{Job, Optimum};
use oracle::Case;
use rand::Rng;
use std::sync::atomic::Ordering;

/// The stream holds back while so many jobs await acknowledgement, as during an outage.
const MOST_UNACKNOWLEDGED: usize = 8;

pub fn generate(mut source: Client) {
    let shared = source.shared.clone();
    let (mut due, mut seed) = (shared.recorder.now(), source.random.random());
    while !shared.is_stopped() && !shared.load_stopped.load(Ordering::Relaxed) {
        let jobs = shared.jobs();
        let unacknowledged = jobs.iter().filter(|tracked| tracked.receipt.get().is_none()).count();
        if shared.recorder.now() < due || unacknowledged >= MOST_UNACKNOWLEDGED {
            source.pause();
            continue;
        }
        let gap = 1.0 / shared.workload.load_jobs_per_second;
        due = (due + gap).max(shared.recorder.now() - gap);
        let number = jobs.iter().filter(|tracked| tracked.job.load).count();
        let tracked = shared.track(small_job(format!("load-{number}{}", shared.workload.load_suffix), seed));
        let cancelled = source.random.random::<f64>() < shared.workload.cancelled_share;
        // The file of a cancelled job is submitted again, and has to become a job of its own.
        if !cancelled {
            seed = source.random.random();
        }
        shared.spawn(move |mut client| {
            client.submit(&tracked, None);
            if cancelled {
                client.cancel(&tracked);
            }
        });
    }
}

fn small_job(name: String, seed: u64) -> Job {
    let case = Case::any(seed);
    let exact = |cost| case.format_cost(cost).parse().map_or(Optimum::Unknown, Optimum::Cost);
    let optimum = case.optimum().map_or(Optimum::Infeasible, exact);
    let file = if seed & 1 == 0 { case.stp() } else { case.gr() };
    // Heuristics find a small optimum at once, which would hide a lost subtree, and presolve leaves no search at all.
    let without = match seed & 6 {
        0 => None,
        2 => Some("heuristics"),
        _ => Some("heuristics,presolve,flow-bound,cut-lp,reduced-costs"),
    };
    let parameters = Vec::from_iter(without.map(|names| ("without".into(), names.into())));
    Job { name, file, optimum, load: true, parameters }
}
