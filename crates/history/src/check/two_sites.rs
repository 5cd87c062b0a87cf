//! Promise 4: nothing is acknowledged while only one site can have stored it.
//!
//! A history does not show the disks. So news is let spread as fast as the faults allow, and an acknowledgement
//! is wrong if even then its peer could not have heard that two sites had stored it.

use super::Evidence;
use super::evidence::{SPREAD, Story, Timeline, Told};
use super::findings::Findings;
use super::never_early::earliest_proof;
use super::require::require;
use crate::fleet::Fleet;
use crate::{Acknowledged, Event, PeerIndex, Seconds};
use std::collections::{BTreeMap, BTreeSet, HashMap};

pub fn check(evidence: &Evidence, findings: &mut Findings) {
    let timeline = &evidence.timeline;
    for story in evidence.jobs.values() {
        let proved_from = earliest_proof(evidence, story);
        for (call, at) in &story.finished_alone {
            let has_second = timeline.last().sites_needed() > 1;
            let fault = format!("peer {} awaits a second site, and the fleet has none", call.peer);
            findings.judge(&call.job, *at, has_second.then_some(()).ok_or(fault));
        }
        let mut previous: HashMap<PeerIndex, &Told> = HashMap::new();
        for told in &story.answers {
            findings.judge_answer(told, is_marked_truly(timeline.last(), told));
            let earlier = previous.insert(told.call.peer, told);
            let gist = |told: &Told| (told.answer.status.has_ended(), told.answer.cost());
            if timeline.last().sites_needed() > 1 && earlier.is_none_or(|earlier| gist(earlier) != gist(told))
            {
                findings.judge_answer(told, could_be_stored(timeline, story, told, earlier, proved_from));
            }
        }
    }
}

fn is_marked_truly(fleet: &Fleet, told: &Told) -> Result<(), String> {
    let (answer, one_site) = (&told.answer, fleet.sites_needed() == 1);
    require!(answer.acknowledged.is_some() || !answer.status.is_proved(), "it is not marked as acknowledged");
    let true_to_the_sites =
        answer.acknowledged.is_none_or(|how| (how == Acknowledged::ByOneSite) == one_site);
    require!(true_to_the_sites, "its mark does not fit a fleet of {} sites", fleet.sites.len());
    require!(
        answer.acknowledged != Some(Acknowledged::WithoutQuorum),
        "it lacks a quorum, and nobody asked for that"
    );
    Ok(())
}

fn could_be_stored(
    timeline: &Timeline,
    story: &Story,
    told: &Told,
    earlier: Option<&Told>,
    proved_from: Seconds,
) -> Result<(), String> {
    let shows_a_result = told.answer.cost().is_some() || told.answer.status.has_ended();
    if shows_a_result || told.call.request.is_submission() {
        let sources: Vec<_> = story.submissions().map(|call| (Some(call.peer), call.invoked)).collect();
        require!(could_confirm(timeline, &sources, told), "no second site can have confirmed the job");
    }
    // A peer that had said that no second site had the answer has heard from one since.
    let refusals = story
        .finished_alone
        .iter()
        .filter(|(call, at)| call.peer == told.call.peer && *at < told.call.invoked);
    if let Some(since) =
        refusals.map(|(call, _)| call.invoked - SPREAD).next_back().filter(|_| shows_a_result)
    {
        require!(
            could_confirm(timeline, &[(None, since)], told),
            "no second site has been in reach since {since:.0} s"
        );
    }
    if told.answer.status.is_proved() && proved_from <= told.returned {
        let confirmed = could_confirm(timeline, &[(None, proved_from)], told);
        require!(
            confirmed,
            "the search ran until {proved_from:.0} s or later, when no second site was in reach"
        );
    }
    if let Some(since) =
        earlier.filter(|_| shows_a_result).and_then(|earlier| news_since(timeline, earlier, told))
    {
        let confirmed = could_confirm(timeline, &[(None, since)], told);
        require!(confirmed, "that is news since {since:.0} s, and no second site has been in reach");
    }
    Ok(())
}

/// A peer that changes its answer has heard of a recent acknowledgement, unless a repair brought it an old one.
fn news_since(timeline: &Timeline, earlier: &Told, told: &Told) -> Option<Seconds> {
    let since = earlier.call.invoked - SPREAD;
    let mut recent = timeline.changes.iter().filter(|change| (since..=told.returned).contains(&change.at));
    let repaired = recent.any(|change| matches!(change.event, Event::Started { .. } | Event::Resumed { .. }));
    (!repaired).then_some(since)
}

/// For each peer that may know a fact, the sites that it may know to have stored it.
type Knowledge<'a> = BTreeMap<PeerIndex, BTreeSet<&'a str>>;

/// Each source is a peer, or any peer, with the time from which it may have known the fact.
fn could_confirm(timeline: &Timeline, sources: &[(Option<PeerIndex>, Seconds)], told: &Told) -> bool {
    let start = sources.iter().map(|source| source.1).fold(told.returned, Seconds::min);
    let mut knowledge = Knowledge::new();
    timeline.during(start, told.returned).any(|(fleet, until)| {
        let is_source =
            |peer| sources.iter().any(|&(who, from)| from <= until && who.is_none_or(|who| who == peer));
        for (&peer, _) in fleet.machines.iter().filter(|&(&peer, machine)| machine.alive && is_source(peer)) {
            knowledge.entry(peer).or_default();
        }
        while spread(fleet, &mut knowledge) {}
        knowledge.get(&told.call.peer).is_some_and(|sites| sites.len() >= 2)
    })
}

/// One round in which each running peer stores what it knows and tells all in reach. Returns whether any learned.
fn spread<'a>(fleet: &'a Fleet, knowledge: &mut Knowledge<'a>) -> bool {
    let mut sent: BTreeMap<&str, BTreeSet<&str>> = BTreeMap::new();
    for (peer, machine) in fleet.running() {
        if let Some(stored) = knowledge.get(&peer) {
            let own = (!machine.disk_full).then_some(&*machine.site);
            sent.entry(&machine.site).or_default().extend(stored.iter().copied().chain(own));
        }
    }
    let size = |knowledge: &Knowledge| knowledge.values().map(|sites| 1 + sites.len()).sum::<usize>();
    let before = size(knowledge);
    // A paused peer hears too: its socket holds the packets until it wakes.
    for (&peer, machine) in fleet.machines.iter().filter(|(_, machine)| machine.alive) {
        for (_, stored) in sent.iter().filter(|(from, _)| fleet.carries(from, &machine.site)) {
            knowledge.entry(peer).or_default().extend(stored);
        }
    }
    size(knowledge) > before
}
