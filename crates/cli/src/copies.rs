//! A job and the copies that exports have made of it: which is ahead, and so has their name.

use api::{Answer, Client, Decimal, Edges, JobEntry, ReadParameters, Status};
use std::collections::{HashMap, HashSet};
use std::iter::successors;
use steiner::format::Amount;

/// A recovery may have left the fleet's job a worse tree, or no proof and no search for one.
pub fn is_ahead(one: &Answer, other: &Answer) -> bool {
    amount(&one.cost).is_some_and(|own| amount(&other.cost).is_none_or(|theirs| own < theirs))
        || (one.status.is_proved() && has_stopped(other))
}

/// All that a job which stopped unproved has over another with as good a tree. Only `--trust` restores it.
pub fn has_better_bound(one: &Answer, other: &Answer) -> bool {
    has_stopped(other) && !is_ahead(other, one) && amount(&one.lower_bound) > amount(&other.lower_bound)
}

fn has_stopped(answer: &Answer) -> bool {
    matches!(answer.status, Status::TimeLimit | Status::Cancelled | Status::Failed)
}

fn amount(number: &Option<Decimal>) -> Option<Amount> {
    Amount::parse(number.as_ref()?.as_str())
}

/// Of the `ends` that go by a name, the one that is or carries on from a copy of each, and is behind none. Otherwise all.
pub async fn foremost(
    client: &Client,
    name: &str,
    jobs: &[JobEntry],
    ends: Vec<String>,
) -> Result<Vec<String>, api::Error> {
    let named: HashMap<_, _> = jobs.iter().filter(|it| it.name == name).map(|it| (&*it.job, it)).collect();
    let line = |end: &String| -> HashSet<&str> {
        let before = |entry: &&JobEntry| named.get(entry.resumes.as_deref()?).copied();
        successors(named.get(&**end).copied(), before).take(named.len()).flat_map(ids).collect()
    };
    // The list rules most namesakes out, before any is read.
    let may_stand_for_all = |line: &HashSet<&str>| {
        ends.iter().all(|end| named.get(&**end).is_some_and(|end| ids(end).any(|id| line.contains(id))))
    };
    if ends.len() < 2 || !ends.iter().any(|end| may_stand_for_all(&line(end))) {
        return Ok(ends);
    }
    // Without `seen`, by which a copy that is behind could be refused.
    let (reading, mut answers) =
        (ReadParameters { edges: Some(Edges::Never), ..Default::default() }, Vec::new());
    for end in &ends {
        answers.push(client.status(end, &reading).await?);
    }
    let stands_for_all = |one: &&Answer| {
        let line = line(&one.job);
        answers.iter().all(|other| line.contains(other.original()) && !is_behind(one, other))
    };
    Ok(answers.iter().find(stands_for_all).map_or(ends.clone(), |one| vec![one.job.clone()]))
}

fn ids(entry: &JobEntry) -> impl Iterator<Item = &str> {
    entry.restores.as_deref().into_iter().chain([&*entry.job])
}

fn is_behind(one: &Answer, other: &Answer) -> bool {
    is_ahead(other, one)
        || (!one.status.is_proved()
            && (other.status.is_proved() || amount(&one.lower_bound) < amount(&other.lower_bound)))
}
