//! How long better solutions take to reach the fleet.

use super::waits::Wait;
use crate::evidence::{Boot, Note};
use history::Seconds;
use std::collections::{BTreeMap, HashMap};

const REACHED_SHARE: f64 = 0.99;
const LATEST_NAMED: usize = 3;

/// A job and one of its parts.
type Part<'a> = (&'a str, u32);

/// When one boot learned each solution, by cost.
type Learned<'a> = HashMap<Part<'a>, Vec<(Seconds, u64)>>;

struct Discovery<'a> {
    at: Seconds,
    by: &'a Boot,
    part: Part<'a>,
    cost: u64,
}

/// For each solution of these jobs, the wait until 99% of the live peers held it or a better one.
///
/// A peer is waited for until it dies or is paused, or the job's search ends. Being cut off is no excuse.
/// A find is no discovery if some live peer already held one as good: a peer that lags makes many such, and
/// their waits of next to nothing would dilute the others. `jobs` gives each id's name.
pub fn spreads(boots: &[Boot], jobs: &HashMap<&str, &str>) -> Vec<Wait> {
    let mut discoveries = Vec::new();
    let mut ends: HashMap<&str, Seconds> = HashMap::new();
    let mut learned = vec![Learned::new(); boots.len()];
    for (by, learned) in boots.iter().zip(&mut learned) {
        for &(at, ref note) in &by.notes {
            match *note {
                Note::Solution { ref job, part, cost, found } if jobs.contains_key(job.as_str()) => {
                    learned.entry((job, part)).or_default().push((at, cost));
                    discoveries.extend(found.then_some(Discovery { at, by, part: (job, part), cost }));
                }
                Note::Ended { ref job } => {
                    _ = ends.entry(job).and_modify(|end| *end = end.min(at)).or_insert(at)
                }
                _ => {}
            }
        }
    }
    let wait = |discovery: &Discovery| {
        let &Discovery { at: found, part, cost, .. } = discovery;
        let end = ends.get(part.0).copied().unwrap_or(f64::INFINITY);
        let is_repeat =
            discoveries.iter().any(|other| (other.part, other.cost) == (part, cost) && other.at < found);
        let mut arrivals = Vec::new();
        for (boot, learned) in boots.iter().zip(&learned) {
            let Some(excused) = boot.live_until(found).map(|until| until.min(end)) else { continue };
            match learned.get(&part).and_then(|all| all.iter().find(|&&(_, other)| other <= cost)) {
                // A neighbour may note this very solution before its finder does, or by a slower clock.
                Some(&(at, held)) if at < found && (held < cost || is_repeat) => return None,
                first => arrivals.push((first.map_or(excused, |&(at, _)| at.min(excused)).max(found), boot)),
            }
        }
        discovery.wait(jobs[part.0], arrivals)
    };
    discoveries.iter().filter_map(wait).collect()
}

impl Discovery<'_> {
    fn wait(&self, job: &str, mut arrivals: Vec<(Seconds, &Boot)>) -> Option<Wait> {
        arrivals.sort_by(|one, other| one.0.total_cmp(&other.0));
        let reached = super::percentile(arrivals.iter().map(|&(at, _)| at).collect(), REACHED_SHARE)?;
        let millis = |at: Seconds| ((at - self.at) * 1e3).round();
        let mut by_site: BTreeMap<&str, Vec<f64>> = BTreeMap::new();
        arrivals.iter().for_each(|&(at, boot)| by_site.entry(&boot.site).or_default().push(millis(at)));
        let site = |(site, times): (&&str, &Vec<f64>)| {
            format!("{site} {}/{}/{}", times[0], times[times.len() / 2], times[times.len() - 1])
        };
        let sites: Vec<_> = by_site.iter().map(site).collect();
        let latest: Vec<_> =
            arrivals.iter().rev().take(LATEST_NAMED).map(|(_, boot)| boot.to_string()).collect();
        let Self { by, part: (_, part), cost, .. } = self;
        let (sites, latest) = (sites.join(", "), latest.join(", "));
        let story = format!(
            "{by} found {cost} for part {part} of {job}. First/median/last ms: {sites}. Latest: {latest}"
        );
        Some(Wait { time: self.at..reached, story })
    }
}
