//! How long better solutions take to reach the fleet.

use crate::evidence::{Boot, Note};
use history::Seconds;
use std::collections::{BTreeMap, HashMap, HashSet};

/// A job and one of its parts.
type Part<'a> = (&'a str, u32);

/// For each solution of these jobs, the milliseconds until 99% of the live peers held it or a better one.
///
/// A peer is waited for until it dies or is paused, or the job's search ends. Being cut off is no excuse.
pub fn spreads(boots: &[Boot], jobs: &HashSet<&str>) -> Vec<f64> {
    let mut discoveries: BTreeMap<(Part, u64), Seconds> = BTreeMap::new();
    let mut ends: HashMap<&str, Seconds> = HashMap::new();
    let mut held: Vec<HashMap<Part, Vec<(Seconds, u64)>>> = vec![HashMap::new(); boots.len()];
    for (boot, held) in boots.iter().zip(&mut held) {
        for &(at, ref note) in &boot.notes {
            let keep_earliest = |earliest: &mut Seconds| *earliest = earliest.min(at);
            match *note {
                Note::Solution { ref job, part, cost, found } if jobs.contains(job.as_str()) => {
                    held.entry((job, part)).or_default().push((at, cost));
                    if found {
                        keep_earliest(discoveries.entry(((job, part), cost)).or_insert(at));
                    }
                }
                Note::Ended { ref job } => keep_earliest(ends.entry(job).or_insert(at)),
                _ => {}
            }
        }
    }
    let spread = |((part, cost), found): ((Part, u64), Seconds)| {
        let end = ends.get(part.0).copied().unwrap_or(f64::INFINITY);
        let waits = boots.iter().zip(&held).filter_map(|(boot, held)| {
            let learned = held.get(&part).and_then(|held| held.iter().find(|&&(_, other)| other <= cost));
            let excused = boot.live_until(found)?.min(end);
            Some((learned.map_or(excused, |&(at, _)| at.min(excused)) - found).max(0.0) * 1e3)
        });
        super::percentile(waits.collect(), 0.99)
    };
    discoveries.into_iter().filter_map(spread).collect()
}
