//! What each job is due. This is all of the policy: the [queue](super::fair_queue) only carries it out.
//!
//! Users weigh the same, and each one's jobs divide that by priority. Nothing tells an easy job from a hard one but
//! trying it, so some of a user's share goes first to the jobs that are still **new**, and likeliest to be waited for.

use crate::JobId;
use crate::base::outbox::Outbox;
use crate::base::tuning::{ALL_NEW_SHARE, MOST_NEW_PER_OLD, NEWEST_SHARE, SMALLEST_SHARE};
use crate::truth::{Job, Jobs};
use std::cmp::Reverse;
use std::collections::BTreeMap;

pub fn is_new(job: &Job, out: &Outbox) -> bool {
    job.hints.service.total < out.timing.head_start()
}

pub fn is_tried(job: &Job, out: &Outbox) -> bool {
    job.hints.service.total >= out.timing.slice()
}

/// Sets each running job's [weight](Job::weight).
pub fn weigh(jobs: &mut Jobs, out: &Outbox) {
    let by_priority = |job: &Job| 2f64.powi(job.priority().into());
    // An upload that broke off runs for ever, and nobody can cancel it.
    let counts = |job: &Job| job.file.is_held() || job.was_stored_twice();
    let mut users = BTreeMap::<_, f64>::new();
    jobs.for_each_running(|job| {
        job.owner(out);
        *users.entry(job.hints.owner).or_default() += if counts(job) { by_priority(job) } else { 0.0 };
    });
    jobs.for_each_running(|job| {
        let all = users[&job.hints.owner] + if counts(job) { 0.0 } else { by_priority(job) };
        job.hints.weight = by_priority(job) / all;
    });
}

/// Of one peer, for the jobs that can run there. They stand in for their users' jobs that are `shut_out` for want of memory.
pub fn shares(mut able: Vec<&Job>, shut_out: &[&Job], out: &Outbox) -> Vec<(JobId, f64)> {
    able.sort_by_key(|job| job.hints.owner);
    let users = able.chunk_by(|a, b| a.hints.owner == b.hints.owner);
    users.flat_map(|own| shares_of_user(own, shut_out, out)).collect()
}

fn shares_of_user(own: &[&Job], shut_out: &[&Job], out: &Outbox) -> Vec<(JobId, f64)> {
    let new = || own.iter().filter(|job| is_new(job, out));
    let arrival = |job: &Job| (job.submitted(), job.id);
    let newest = own.iter().max_by_key(|job| arrival(job)).map(|job| job.id);
    let smallest = new().min_by_key(|job| (job.spec.file.length, Reverse(arrival(job)))).map(|job| job.id);
    let count = new().count() as f64;
    let favour = |job: &Job| {
        let [is_newest, is_smallest] = [newest, smallest].map(|it| f64::from(it == Some(job.id)));
        is_newest * NEWEST_SHARE + is_smallest * SMALLEST_SHARE + ALL_NEW_SHARE / count
    };

    // For each priority: its jobs' weight, and how many of them can run.
    let mut classes = BTreeMap::<i8, (f64, f64)>::new();
    for job in own.iter().chain(shut_out.iter().filter(|job| job.hints.owner == own[0].hints.owner)) {
        classes.entry(job.priority()).or_default().0 += job.weight();
    }
    own.iter().for_each(|job| classes.entry(job.priority()).or_default().1 += 1.0);
    let discount = (MOST_NEW_PER_OLD * (own.len() as f64 - count).max(1.0) / count).min(1.0);
    let weight = |job: &Job| {
        let (weight, able) = classes[&job.priority()];
        weight / able * if is_new(job, out) { discount } else { 1.0 }
    };

    let whole: f64 = classes.values().map(|(weight, _)| weight).sum();
    let rest = whole * (1.0 - new().map(|job| favour(job)).sum::<f64>());
    let scale = rest / own.iter().map(|job| weight(job)).sum::<f64>();
    let share = |job: &Job| scale * weight(job) + if is_new(job, out) { favour(job) } else { 0.0 };
    own.iter().map(|job| (job.id, share(job))).collect()
}

#[test]
fn a_job_whose_file_never_came_takes_nothing_from_its_users_share() {
    let (mut jobs, mut out) = (Jobs::default(), Outbox::for_test(0, 0));
    let [sound, _hollow] = [0, 1].map(|nonce| jobs.learn(crate::Spec::blank(nonce), &mut out).unwrap().id);
    jobs.wake(sound).unwrap().file.receive(Default::default());
    weigh(&mut jobs, &out);
    assert_eq!(jobs.get(sound).unwrap().weight(), 1.0);
}
