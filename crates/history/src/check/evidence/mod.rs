//! A history, sorted into the forms that the checks ask about.

mod bridges;
mod file;
mod survival;
mod timeline;
mod work;

pub use file::File;
pub use timeline::Timeline;
pub use work::{Effort, Work};

use crate::{Answer, Call, Cost, Event, History, Job, Optimum, Reason, Record, Seconds};
use std::collections::BTreeMap;
use std::fmt;

/// The time that the checks allow for news to reach a peer over working links.
pub const SPREAD: Seconds = 10.0;

pub struct Evidence<'a> {
    pub records: &'a [Record],
    pub jobs: BTreeMap<&'a str, Story<'a>>,
    pub timeline: Timeline<'a>,
    pub work: Work,
    pub tasks: Work,
    /// When the closing reads began.
    pub last_reads: Option<Seconds>,
    /// When the history was closed, if it was.
    pub end: Option<Seconds>,
    /// A run of the same jobs with no faults.
    pub control: Option<Box<Self>>,
}

/// All that happened to one job.
pub struct Story<'a> {
    pub job: &'a Job,
    pub file: Result<File, String>,
    /// Every call, failed or not, in order of return.
    pub calls: Vec<&'a Call>,
    /// Every answer, in order of return.
    pub answers: Vec<Told<'a>>,
    /// The refusals that said that the search was over and awaited a second site, each with its time.
    pub finished_alone: Vec<(&'a Call, Seconds)>,
}

/// A call that was answered.
pub struct Told<'a> {
    pub call: &'a Call,
    pub returned: Seconds,
    pub answer: Answer,
}

impl<'a> Evidence<'a> {
    pub fn gather(history: &'a History, control: Option<&'a History>) -> Self {
        let records = &history.records[..];
        let mut jobs = BTreeMap::new();
        for Record { at, event } in records {
            if let Event::Job(job) = event {
                let story = Story {
                    job,
                    file: File::parse(&job.file),
                    calls: vec![],
                    answers: vec![],
                    finished_alone: vec![],
                };
                jobs.entry(job.name.as_str()).or_insert(story);
            } else if let Event::Call(call) = event
                && let Some(story) = jobs.get_mut(call.job.as_str())
            {
                story.calls.push(call);
                story
                    .finished_alone
                    .extend((call.reply.reason() == Some(Reason::AwaitingSecondSite)).then_some((call, *at)));
                let answer = call.answer().and_then(Result::ok);
                story.answers.extend(answer.map(|answer| Told { call, returned: *at, answer }));
            }
        }
        let time_of = |event| records.iter().find(|record| record.event == event).map(|record| record.at);
        let (last_reads, end) = (time_of(Event::LastReads), time_of(Event::End));
        let (timeline, work, tasks) =
            (Timeline::of(records), Work::of_nodes(records), Work::of_tasks(records));
        let control = control.map(|control| Box::new(Self::gather(control, None)));
        Self { records, jobs, timeline, work, tasks, last_reads, end, control }
    }

    /// The job that this one resumes.
    pub fn predecessor(&self, story: &Story) -> Option<&Story<'a>> {
        self.jobs.get(story.job.resumes.as_deref()?)
    }

    pub fn answers(&self) -> impl Iterator<Item = (&Story<'a>, &Told<'a>)> {
        self.jobs.values().flat_map(|story| story.answers.iter().map(move |told| (story, told)))
    }
}

impl<'a> Story<'a> {
    pub fn optimum(&self) -> Optimum {
        match self.file {
            Ok(File::Synthetic { .. }) if file::has_planted_optimum(&self.job.file) => {
                Optimum::Cost(file::SYNTHETIC_OPTIMUM.into())
            }
            _ => self.job.optimum,
        }
    }

    /// The optimum if it is known, or else the cheapest solution that any client was shown.
    pub fn best_known(&self) -> Option<Cost> {
        match self.optimum() {
            Optimum::Cost(cost) => Some(cost),
            _ => self.answers.iter().filter_map(|told| told.answer.cost()).min(),
        }
    }

    pub fn submissions(&self) -> impl Iterator<Item = &'a Call> {
        self.calls.iter().copied().filter(|call| call.request.is_submission())
    }

    pub fn first_submitted(&self) -> Seconds {
        self.submissions().map(|call| call.invoked).fold(Seconds::INFINITY, Seconds::min)
    }

    /// The answers that had come back when this one was asked for.
    pub fn before(&self, told: &Told) -> &[Told<'a>] {
        &self.answers[..self.answers.partition_point(|earlier| earlier.returned < told.call.invoked)]
    }
}

impl fmt::Display for Told<'_> {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Call { invoked, client, peer, .. } = self.call;
        let cost = self.answer.cost().map_or("no cost".into(), |cost| format!("cost {cost}"));
        let (status, returned) = (self.answer.status, self.returned);
        write!(
            out,
            "peer {peer} told client {client} {status:?} with {cost} ({invoked:.3} to {returned:.3} s)"
        )
    }
}
