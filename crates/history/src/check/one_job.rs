//! A submission is one job however often it is retried, and a new ticket makes a new job.

use super::Evidence;
use super::findings::Findings;
use super::require::require;
use crate::{Event, Request};
use serde::Deserialize;
use std::collections::HashMap;

#[derive(Deserialize)]
struct List {
    jobs: Vec<Listed>,
}

#[derive(Deserialize)]
struct Listed {
    job: String,
    name: Option<String>,
    resumes: Option<String>,
}

/// The pairing of the history's names with the fleet's ids, which has to be one to one.
#[derive(Default)]
struct Pairs {
    id_of: HashMap<String, String>,
    name_of: HashMap<String, String>,
}

pub fn check(evidence: &Evidence, findings: &mut Findings) {
    let mut pairs = Pairs::default();
    for (story, told) in evidence.answers() {
        // A job that turns out to be proved is resumed as itself.
        let proved = evidence.predecessor(story).and_then(|stopped| stopped.answers.first());
        let is_itself =
            told.answer.status.is_proved() && proved.is_some_and(|it| it.answer.id == told.answer.id);
        findings
            .judge_answer(told, if is_itself { Ok(()) } else { pairs.add(&story.job.name, &told.answer.id) });
    }
    for record in evidence.records {
        let Event::Call(call) = &record.event else { continue };
        let Some(body) = call.reply.success().filter(|_| call.request == Request::List) else { continue };
        let Ok(List { jobs }) = serde_json::from_str(body) else {
            findings.judge("", record.at, Err(format!("peer {} sent an unreadable list", call.peer)));
            continue;
        };
        for Listed { job: id, mut name, resumes } in jobs {
            // The fleet gives a job the name of the one that it resumes.
            let successor =
                evidence.jobs.values().find(|story| resumes.is_some() && story.job.resumes == name);
            name = successor.map(|story| story.job.name.clone()).or(name);
            if let Some(name) = name.filter(|name| evidence.jobs.contains_key(name.as_str())) {
                let outcome = pairs
                    .add(&name, &id)
                    .map_err(|fault| format!("peer {} lists it, but {fault}", call.peer));
                findings.judge(&name, record.at, outcome);
            }
        }
    }
}

impl Pairs {
    fn add(&mut self, name: &str, id: &str) -> Result<(), String> {
        let first_id = self.id_of.entry(name.into()).or_insert_with(|| id.into());
        require!(first_id == id, "one submission became the jobs {first_id} and {id}");
        let first_name = self.name_of.entry(id.into()).or_insert_with(|| name.into());
        require!(first_name == name, "{id} is also the job {first_name}");
        Ok(())
    }
}
