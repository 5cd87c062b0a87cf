//! How long better solutions take to reach the fleet.

use crate::Seconds;
use crate::waits::Wait;
use crate::{Boot, Note};
use std::collections::{BTreeMap, HashMap};

const REACHED_SHARE: f64 = 0.99;
const LATEST_NAMED: usize = 3;
/// A worker traces its nodes about once a second.
const TRACED_EVERY: Seconds = 1.25;

/// The peers that a solution is waited for at.
#[derive(Clone, Copy, PartialEq)]
pub enum Among {
    Live,
    /// Those that traced nodes of its job both just before its discovery and just after.
    Searching,
}

/// A job and one of its parts.
type PartKey<'a> = (&'a str, u32);

/// When one boot learned each solution, by cost.
type Learned<'a> = HashMap<PartKey<'a>, Vec<(Seconds, u64)>>;

struct Discovery<'a> {
    at: Seconds,
    by: &'a Boot,
    part: PartKey<'a>,
    cost: u64,
}

/// For each solution of these jobs, the wait until 99% of the live peers held it or a better one.
///
/// A peer is waited for until it dies or is paused, or the job's search ends. Being cut off is no excuse.
/// A find is no discovery if some live peer already held one as good: a peer that lags makes many such, and
/// their waits of next to nothing would dilute the others. `jobs` gives each id's name.
pub fn spreads(boots: &[Boot], jobs: &HashMap<&str, &str>, among: Among) -> Vec<Wait> {
    let news = News::gather(boots, jobs);
    let wait =
        |discovery: &Discovery| discovery.wait(jobs[discovery.part.0], news.arrivals(discovery, among)?);
    news.discoveries.iter().filter_map(wait).collect()
}

/// What the traces say of some jobs' solutions.
#[derive(Default)]
struct News<'a> {
    discoveries: Vec<Discovery<'a>>,
    learned: Vec<(&'a Boot, Learned<'a>)>,
    /// When the first peer knew that a job's search was over.
    ends: HashMap<&'a str, Seconds>,
}

impl<'a> News<'a> {
    fn gather(boots: &'a [Boot], jobs: &HashMap<&str, &str>) -> Self {
        let mut news = Self::default();
        for by in boots {
            let mut learned = Learned::new();
            for &(at, ref note) in &by.notes {
                match *note {
                    Note::Solution { ref job, part, cost, found } if jobs.contains_key(job.as_str()) => {
                        learned.entry((job, part)).or_default().push((at, cost));
                        news.discoveries.extend(found.then_some(Discovery {
                            at,
                            by,
                            part: (job, part),
                            cost,
                        }));
                    }
                    Note::Ended { ref job } => {
                        let end = news.ends.entry(job).or_insert(at);
                        *end = end.min(at);
                    }
                    _ => {}
                }
            }
            news.learned.push((by, learned));
        }
        news
    }

    /// When each live peer held one as good, or was excused. `None` if it was no discovery after all.
    fn arrivals(&self, discovery: &Discovery, among: Among) -> Option<Vec<(Seconds, &'a Boot)>> {
        let &Discovery { at: found, part, cost, .. } = discovery;
        let end = self.ends.get(part.0).copied().unwrap_or(f64::INFINITY);
        let is_repeat =
            self.discoveries.iter().any(|other| (other.part, other.cost) == (part, cost) && other.at < found);
        let mut arrivals = Vec::new();
        for &(boot, ref learned) in &self.learned {
            let Some(excused) = boot.live_until(found).map(|until| until.min(end)) else { continue };
            match learned.get(&part).and_then(|all| all.iter().find(|&&(_, other)| other <= cost)) {
                // A neighbour may note this very solution before its finder does, or by a slower clock.
                Some(&(at, held)) if at < found && (held < cost || is_repeat) => return None,
                _ if among == Among::Searching && !was_searching(boot, part.0, found) => {}
                first => arrivals.push((first.map_or(excused, |&(at, _)| at.min(excused)).max(found), boot)),
            }
        }
        Some(arrivals)
    }
}

impl Discovery<'_> {
    fn wait(&self, job: &str, mut arrivals: Vec<(Seconds, &Boot)>) -> Option<Wait> {
        arrivals.sort_by(|one, other| one.0.total_cmp(&other.0));
        let reached = crate::percentile(arrivals.iter().map(|&(at, _)| at).collect(), REACHED_SHARE)?;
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

fn was_searching(boot: &Boot, wanted: &str, at: Seconds) -> bool {
    let (before, after) = boot.notes.split_at(boot.notes.partition_point(|&(noted, _)| noted < at));
    let is_near = |(noted, _): &&(Seconds, Note)| (noted - at).abs() < TRACED_EVERY;
    let is_search = |(_, note): &(Seconds, Note)| matches!(note, Note::Searched { job, .. } if job == wanted);
    before.iter().rev().take_while(is_near).any(is_search) && after.iter().take_while(is_near).any(is_search)
}
