//! A list has every job that a client had been told of, and none that had been forgotten. So a name means the latest job.

use super::Evidence;
use super::findings::Findings;
use super::require::require;
use crate::{Call, Event, Request, Seconds};
use serde::Deserialize;
use std::collections::{BTreeMap, BTreeSet};

/// Of an answer, or of a list and each of its entries.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Body {
    job: String,
    status: String,
    acknowledged: Option<String>,
    jobs: Vec<Self>,
}

#[derive(Default)]
struct Facts {
    /// By id, when a client was first told that it exists, and that it is forgotten.
    shown: BTreeMap<String, Seconds>,
    forgotten: BTreeMap<String, Seconds>,
    /// When it was first asked to be.
    doomed: BTreeMap<String, Seconds>,
}

pub fn check(evidence: &Evidence, findings: &mut Findings) {
    let calls = evidence.records.iter().filter_map(|record| match &record.event {
        Event::Call(call) => Some((call, record.at)),
        _ => None,
    });
    let mut facts = Facts::default();
    for (call, _) in calls.clone() {
        if let Request::Forget { id } = &call.request {
            facts.doomed.entry(id.clone()).or_insert(call.invoked);
        }
    }
    for (call, returned) in calls {
        let Some(Ok(body)) = call.reply.success().map(serde_json::from_str::<Body>) else { continue };
        if call.request != Request::List {
            facts.note(body, returned);
        } else {
            let listed = body.jobs.iter().map(|entry| entry.job.as_str()).collect();
            match facts.judge(call, returned, &listed) {
                Err(_) if has_lost_every_copy(evidence, returned) => findings.excuse(),
                outcome => findings.judge("", returned, outcome),
            }
            body.jobs.into_iter().for_each(|entry| facts.note(entry, returned));
        }
    }
}

/// It may have, once disks were lost in as many sites as a job is stored in.
fn has_lost_every_copy(Evidence { timeline, .. }: &Evidence, by: Seconds) -> bool {
    let losses = timeline.losses.iter().filter(|loss| loss.at < by);
    let sites: BTreeSet<_> = losses.map(|loss| &timeline.last().machines[&loss.peer].site).collect();
    sites.len() >= timeline.last().sites_needed()
}

impl Facts {
    fn note(&mut self, Body { job, status, acknowledged, .. }: Body, at: Seconds) {
        if !job.is_empty() && acknowledged.as_deref() != Some("without_quorum") {
            let facts = if status == "forgotten" { &mut self.forgotten } else { &mut self.shown };
            facts.entry(job).or_insert(at);
        }
    }

    fn judge(&self, list: &Call, returned: Seconds, listed: &BTreeSet<&str>) -> Result<(), String> {
        let is_doomed = |id| self.doomed.get(id).is_some_and(|&asked| asked < returned);
        for (id, at) in self.shown.iter().filter(|&(id, &at)| at < list.invoked && !is_doomed(id)) {
            require!(
                listed.contains(id.as_str()),
                "peer {} does not list {id}, shown at {at:.3} s",
                list.peer
            );
        }
        for (id, at) in self.forgotten.iter().filter(|&(_, &at)| at < list.invoked) {
            require!(!listed.contains(id.as_str()), "peer {} lists {id}, forgotten at {at:.3} s", list.peer);
        }
        Ok(())
    }
}
