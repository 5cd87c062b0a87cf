//! How much of the fleet's work one core would have had to do too.

use crate::Seconds;
use crate::ratio;
use crate::timeline::Timeline;
use crate::{Boot, Note};
use std::collections::{BTreeMap, HashMap};

/// One core's time for all the jobs, over the live workers' time.
pub fn efficiency(alone: Option<Seconds>, timeline: &Timeline) -> Option<f64> {
    ratio(alone?, timeline.slots.iter().map(|slot| slot.live).sum())
}

/// Nodes of these jobs that a solution would have closed, had it reached every worker as it was found.
pub fn wasted_nodes(boots: &[Boot], jobs: &HashMap<&str, &str>) -> u64 {
    let notes = || boots.iter().flat_map(|boot| &boot.notes);
    let mut first_held = BTreeMap::new();
    for &(at, ref note) in notes() {
        if let &Note::Solution { ref job, part, cost, .. } = note {
            let first: &mut Seconds = first_held.entry((job, part, cost)).or_insert(at);
            *first = first.min(at);
        }
    }
    let wasted = |(at, note): &(Seconds, Note)| {
        let Note::Needless { job, part, held, ages } = note else { return None };
        let better = first_held.range((job, *part, 0)..(job, *part, *held));
        let beaten =
            better.map(|(_, &at)| at).reduce(f64::min).filter(|_| jobs.contains_key(job.as_str()))?;
        let late = ages.iter().filter(|&&(millis, _)| f64::from(millis) < (at - beaten) * 1e3);
        Some(late.map(|&(_, nodes)| u64::from(nodes)).sum::<u64>())
    };
    notes().filter_map(wasted).sum()
}

/// When the first search of these jobs began, by the workers' notes.
pub fn first_node(boots: &[Boot], jobs: &HashMap<&str, &str>) -> Option<Seconds> {
    let began = |&(at, ref note): &(Seconds, Note)| match note {
        Note::Searched { job, cpu_micros, .. } if jobs.contains_key(job.as_str()) => {
            Some(at - *cpu_micros as f64 / 1e6)
        }
        _ => None,
    };
    boots.iter().flat_map(|boot| &boot.notes).filter_map(began).reduce(f64::min)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_nodes_younger_than_the_first_better_solution_are_wasted() {
        let solution = |part, cost| Note::Solution { job: "id".into(), part, cost, found: true };
        let ages = vec![(0, 1), (90, 2), (110, 4), (600, 8)];
        let finder = vec![(1.0, solution(0, 50)), (1.2, solution(1, 9)), (2.0, solution(0, 49))];
        let late =
            vec![(2.1, solution(0, 48)), (2.1, Note::Needless { job: "id".into(), part: 0, held: 50, ages })];
        let boots = [finder, late].map(|notes| Boot { notes, ..Boot::default() });
        assert_eq!(wasted_nodes(&boots, &[("id", "name")].into()), 3);
        assert_eq!(wasted_nodes(&boots, &[("other", "name")].into()), 0);
    }
}
