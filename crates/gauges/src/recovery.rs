//! How soon the fleet makes up for deaths, and restarted peers get back to work.

use crate::waits::Wait;
use crate::{Boot, Note, Seconds};
use std::ops::Range;

#[derive(Default)]
pub struct Recovery {
    /// For each death, until the last rescue of a claim from the life that ended. A rescue of work that nobody
    /// was known to have claimed counts for the latest death.
    pub rescues: Vec<Wait>,
    /// For each restart or join, until the peer searches, dies or is paused, or the jobs end.
    pub restarts: Vec<Wait>,
    /// Deaths of busy peers with no such rescue, as when the peer handed its work on.
    pub unattributed_deaths: usize,
}

pub fn measure(boots: &[Boot], span: &Range<Seconds>) -> Recovery {
    let mut recovery = Recovery::default();
    let deaths = || boots.iter().filter(|boot| boot.killed && span.contains(&boot.life.end));
    let rescues = rescues(boots, span);
    for dead in deaths() {
        let later_deaths = deaths().map(|other| other.life.end).filter(|&at| at > dead.life.end);
        match wait_for_rescue(dead, later_deaths.fold(span.end, f64::min), &rescues) {
            Some(wait) => recovery.rescues.push(wait),
            None => recovery.unattributed_deaths += usize::from(dead.last_stats().busy > 0),
        }
    }
    for boot in boots.iter().filter(|boot| span.contains(&boot.started)) {
        let searching = boot.stats.iter().find(|(_, stats)| stats.busy > 0 || stats.busy_micros > 0);
        let next_fault = boot.live_until(boot.life.start).unwrap_or(boot.life.start).min(span.end);
        let end = searching.map_or(next_fault, |&(at, _)| at.min(next_fault));
        let outcome = if end < next_fault { "searched" } else { "never searched" };
        recovery
            .restarts
            .push(Wait { time: boot.started..end, story: format!("{boot} started, and {outcome}") });
    }
    recovery
}

struct Rescue<'a> {
    at: Seconds,
    by: &'a Boot,
    subtrees: usize,
    boots: &'a [u32],
}

/// In the order of time.
fn rescues<'a>(boots: &'a [Boot], span: &Range<Seconds>) -> Vec<Rescue<'a>> {
    let mut rescues = Vec::new();
    for by in boots {
        for &(at, ref note) in by.notes.iter().filter(|(at, _)| span.contains(at)) {
            if let Note::Rescued { subtrees, boots } = note {
                rescues.push(Rescue { at, by, subtrees: *subtrees, boots });
            }
        }
    }
    rescues.sort_by(|one, other| one.at.total_cmp(&other.at));
    rescues
}

fn wait_for_rescue(dead: &Boot, next_death: Seconds, rescues: &[Rescue]) -> Option<Wait> {
    let death = dead.life.end;
    let is_own = |rescue: &&Rescue| {
        rescue.boots.contains(&dead.number) || (rescue.boots.is_empty() && rescue.at < next_death)
    };
    let own: Vec<_> = rescues.iter().filter(|rescue| rescue.at >= death).filter(is_own).collect();
    let tell = |&Rescue { at, by, subtrees, boots }: &Rescue| {
        format!("after {:.1} s by {by}, with {subtrees} subtrees of {} holders", at - death, boots.len())
    };
    let story = match own[..] {
        [] => return None,
        [only] => format!("{dead} died, and was rescued {}", tell(only)),
        [first, .., last] => {
            format!("{dead} died, and was first rescued {}, and last {}", tell(first), tell(last))
        }
    };
    Some(Wait { time: death..own.last()?.at, story })
}
