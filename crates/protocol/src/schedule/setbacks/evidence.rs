//! Who has failed at what in one job.
//!
//! Each peer speaks only for itself, and repeats what it said for as long as it holds. So nothing is merged, and
//! the word of a peer that is gone runs out.

use super::candidates::{Candidates, sites_of};
use crate::base::activity::Activity;
use crate::base::holder::Holder;
use crate::base::message::{Setback, SetbackReport};
use crate::base::tuning::{CLOCK_OFFSET, MOST_MEMBERS, MOST_SETBACKS};
use crate::truth::Job;
use crate::{MemberView, PeerId, Time};
use std::collections::BTreeMap;
use std::time::Duration;

#[derive(Default)]
pub struct Evidence {
    /// Oldest first.
    own: Vec<Setback>,
    heard: BTreeMap<Holder, (SetbackReport, Time)>,
    /// The first failure that this peer knows of. Reports carry it, since the job may end each boot within seconds.
    since: Option<Time>,
}

impl Evidence {
    /// Returns how often this peer has now failed at that work.
    pub fn add_own(&mut self, mut setback: Setback, now: Time) -> u8 {
        self.since.get_or_insert(now);
        if let Some(index) = self.own.iter().position(|known| known.activity == setback.activity) {
            let known = self.own.remove(index);
            setback.times = setback.times.saturating_add(known.times);
            setback.was_well = known.was_well;
            setback.is_death |= known.is_death;
        }
        let times = setback.times;
        self.own.push(setback);
        // One death names a subtree for each thread, and those must not crowd out the count for the whole search.
        let is_narrow =
            |it: &Setback| matches!(it.activity, Activity::Subtree { .. } | Activity::NextNode { .. });
        if let Some(oldest) = self.own.iter().position(is_narrow).filter(|_| self.own.len() > MOST_SETBACKS) {
            self.own.remove(oldest);
        }
        times
    }

    pub fn own(&self) -> &[Setback] {
        &self.own
    }

    /// Returns whether it is news.
    pub fn hear(&mut self, report: &SetbackReport, now: Time) -> bool {
        let is_news = match self.heard.get(&report.boot) {
            Some((known, _)) => known.serial < report.serial,
            None => self.heard.len() < MOST_MEMBERS,
        };
        let is_news = is_news && report.setbacks.len() <= MOST_SETBACKS;
        if is_news {
            self.since = Some(self.since.unwrap_or(now).min(now - report.watched.min(CLOCK_OFFSET)));
            self.heard.insert(report.boot, (report.clone(), now));
        }
        is_news
    }

    pub fn watched(&self, now: Time) -> Duration {
        self.since.map_or(Duration::ZERO, |since| now.saturating_sub(since))
    }

    pub fn forget_before(&mut self, moment: Time) {
        self.heard.retain(|_, (_, heard)| *heard >= moment);
    }

    /// A peer that has moved must count once, and not also for whoever has its old address.
    pub fn follow_moves(&mut self, fleet: &[MemberView]) {
        self.heard.retain(|_, (report, _)| {
            let its_addresses = fleet.iter().filter(|member| member.identity == report.identity);
            match its_addresses.max_by_key(|member| member.alive) {
                Some(member) => report.peer = member.peer,
                None => return fleet.iter().all(|member| member.peer != report.peer),
            }
            true
        });
    }

    pub fn is_empty(&self) -> bool {
        self.own.is_empty() && self.heard.is_empty()
    }

    /// The setbacks at work that nobody has got past.
    pub fn standing<'a>(&'a self, job: &'a Job, me: PeerId) -> impl Iterator<Item = (PeerId, &'a Setback)> {
        let heard = self.heard.values().map(|(report, _)| (report.peer, &report.setbacks));
        let all = heard.chain([(me, &self.own)]);
        all.flat_map(|(peer, setbacks)| setbacks.iter().map(move |setback| (peer, setback)))
            .filter(|(_, setback)| !is_done(&setback.activity, job))
    }

    /// Why the job should be set aside, if it should.
    pub fn blame(&self, job: &Job, me: PeerId, fleet: &Candidates) -> Option<String> {
        let mut by_activity: Vec<(&Activity, BTreeMap<PeerId, &Setback>)> = Vec::new();
        for (peer, setback) in self.standing(job, me).filter(|(_, setback)| setback.times > 0) {
            let known = by_activity.iter().position(|(activity, _)| **activity == setback.activity);
            let index = known.unwrap_or(by_activity.len());
            by_activity.extend(known.is_none().then(|| (&setback.activity, BTreeMap::new())));
            let most = by_activity[index].1.entry(peer).or_insert(setback);
            *most = std::cmp::max_by_key(*most, setback, |setback| setback.times);
        }
        let (activity, failed) =
            by_activity.iter().find(|(activity, failed)| fleet.is_exhausted(activity, failed))?;
        let worst = failed.values().max_by_key(|setback| (setback.is_death, setback.times))?;
        let (peers, sites) = (failed.len(), sites_of(failed.keys()).len());
        let count = |number: usize, noun| format!("{number} {noun}{}", if number == 1 { "" } else { "s" });
        Some(format!(
            "set aside, since {} in {} {} while {}: {}",
            count(peers, "peer"),
            count(sites, "site"),
            if worst.is_death { "kept dying" } else { "kept failing" },
            activity.in_words(),
            worst.message,
        ))
    }
}

/// Whether some peer has got past it, which shows that the fault was not the work's.
pub fn is_done(activity: &Activity, job: &Job) -> bool {
    let Some(held) = job.plan() else { return false };
    match activity {
        Activity::Load | Activity::Presolve => true,
        Activity::Subtree { plan, part, code } => {
            let node = job.trie(Some(*part)).and_then(|trie| trie.wanted(code));
            *plan != held || node.is_none_or(|node| node.split().is_some())
        }
        Activity::NextNode { plan, nodes } => *plan != held || job.nodes() > *nodes,
        Activity::Conclude | Activity::Search => false,
    }
}
