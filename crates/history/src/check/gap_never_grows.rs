//! Promise 4: the lower bound that clients see never falls. A job that resumes another starts from that one's.

use super::evidence::{SPREAD, Told};
use super::{Evidence, Findings};
use crate::fleet::Fleet;
use crate::{Seconds, Status};

pub fn check(evidence: &Evidence, findings: &mut Findings) {
    // Release 0.2 stores no bound, and the others write its version until they have given its last peer up.
    let has_old_peer = |fleet: &Fleet| fleet.machines.values().any(|machine| machine.alive && machine.is_old);
    let mixed = evidence.timeline.during(Seconds::MIN, Seconds::MAX).filter(|(fleet, _)| has_old_peer(fleet));
    let binds_from = mixed.last().map_or(Seconds::MIN, |(_, until)| until + SPREAD);
    for story in evidence.jobs.values() {
        let histories: Vec<_> = evidence.predecessor(story).into_iter().chain([story]).collect();
        let highest =
            |from| Vec::from_iter(histories.iter().map(|story| highest_so_far(&story.answers, from)));
        let (binding, all) = (highest(binds_from), highest(Seconds::MIN));
        let is_bounded = |told: &&Told| !matches!(told.answer.status, Status::Infeasible | Status::Forgotten);
        for told in story.answers.iter().filter(is_bounded) {
            let bound = |told: &Told| told.answer.lower_bound().unwrap_or_default();
            let fault = |highest: &[Vec<Option<&Told>>]| {
                let before = histories.iter().zip(highest);
                let mut before =
                    before.filter_map(|(story, highest)| *highest[..story.before(told).len()].last()?);
                let earlier = before.find(|earlier| bound(earlier) > bound(told))?;
                Some(format!(
                    "its lower bound is {}, and before that {earlier} and {}",
                    bound(told),
                    bound(earlier)
                ))
            };
            match fault(&binding) {
                None if fault(&all).is_some() => findings.excuse(),
                fault => findings.judge_answer(told, fault.map_or(Ok(()), Err)),
            }
        }
    }
}

/// For each answer, the one up to it with the highest bound. That a proof is not taken back is for `stays_ended`.
fn highest_so_far<'a>(answers: &'a [Told<'a>], binds_from: Seconds) -> Vec<Option<&'a Told<'a>>> {
    let step = |highest: &mut Option<&'a Told<'a>>, told: &'a Told<'a>| {
        let unproved =
            Some(told).filter(|told| !told.answer.status.is_proved() && told.call.invoked > binds_from);
        *highest = highest.iter().copied().chain(unproved).max_by_key(|told| told.answer.lower_bound());
        Some(*highest)
    };
    answers.iter().scan(None, step).collect()
}
