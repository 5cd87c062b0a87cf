//! The format of a history: one JSON object a line, all timed by one clock.

use crate::{Answer, Cost, Reason};
use anyhow::Context;
use serde::{Deserialize, Serialize};
use std::path::Path;

/// Time since the recording began.
pub type Seconds = f64;
/// A machine's number. It stays the same across restarts.
pub type PeerIndex = usize;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct History {
    /// In order of time.
    pub records: Vec<Record>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    pub at: Seconds,
    #[serde(flatten)]
    pub event: Event,
}

/// Record a fault just *after* it has taken hold, and a start or a repair just *before* it begins.
/// Then whatever the history shows as impossible really was.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Event {
    /// The configured sites, alive or not.
    Fleet {
        sites: Vec<String>,
    },
    /// A job that clients are about to submit.
    Job(Job),
    /// A call, recorded when it returns.
    Call(Call),
    /// A first start or a restart. Clients call every address that was ever started.
    Started {
        peer: PeerIndex,
        site: String,
        api: String,
    },
    /// A crash or a power cut. The disks stay.
    Killed {
        peers: Vec<PeerIndex>,
    },
    /// The disks of these killed peers are gone.
    Wiped {
        peers: Vec<PeerIndex>,
    },
    /// The disks of these killed peers are again as they were at an earlier time.
    RolledBack {
        peers: Vec<PeerIndex>,
        to: Seconds,
    },
    Paused {
        peers: Vec<PeerIndex>,
    },
    Resumed {
        peers: Vec<PeerIndex>,
    },
    /// These peers can store nothing more, until their disks are freed.
    DiskFull {
        peers: Vec<PeerIndex>,
    },
    DiskFreed {
        peers: Vec<PeerIndex>,
    },
    /// Nothing passes from the first site of each pair to the second. It adds to earlier cuts.
    Cut {
        links: Vec<(String, String)>,
    },
    /// These one-way links work again.
    Healed {
        links: Vec<(String, String)>,
    },
    /// The nodes that a peer has expanded since it last started, sampled about once a second.
    Work {
        peer: PeerIndex,
        nodes: u64,
        /// What the solver counts for those nodes, without its efforts on the side.
        #[serde(default)]
        work: Option<u64>,
        /// Those of its own presolves that have got their outputs, whoever ran them.
        #[serde(default)]
        tasks: u64,
        workers: usize,
    },
    /// Anything else worth reading, such as packet loss. It excuses nothing.
    Note {
        text: String,
    },
    /// The faults are over. From here each job is read at several running peers, until they say it has ended.
    LastReads,
    /// The fleet has had its time.
    End,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Job {
    /// Unique in a history. Calls name their job by it.
    pub name: String,
    pub file: String,
    pub optimum: Optimum,
    /// A side job, which is too small to measure throughput on.
    pub load: bool,
    /// Further query parameters of the submission, such as `without=heuristics`.
    pub parameters: Vec<(String, String)>,
    /// The optimum once the costs are rounded as the parameters ask, if it is known.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rounded_optimum: Option<Cost>,
    /// The name of the stopped job that it carries on from.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub resumes: Option<String>,
}

/// What is known of a job from outside the system.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Optimum {
    Cost(Cost),
    Infeasible,
    /// Answers are then held only against the file and each other.
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Call {
    pub invoked: Seconds,
    pub client: usize,
    pub peer: PeerIndex,
    /// The name of the job. Empty for a list, and for the jobs that are made only to be forgotten.
    pub job: String,
    pub request: Request,
    pub reply: Reply,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Request {
    Ticket,
    /// A retry repeats the ticket.
    Submit {
        ticket: String,
    },
    /// The submission of a job that resumes the one with this id.
    Resume {
        id: String,
    },
    /// `seen` is the best cost that the client was ever told. A call without it stands for a new client.
    Read {
        id: String,
        seen: Option<Cost>,
        edges: bool,
    },
    Cancel {
        id: String,
        seen: Option<Cost>,
    },
    List,
    /// Of its reply only the length is kept.
    Export {
        id: String,
    },
    Forget {
        id: String,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reply {
    /// The body is kept word for word.
    Http { code: u16, body: String },
    /// No reply came, so the request may or may not have taken effect.
    Error(String),
}

impl Job {
    /// A job under test, as opposed to load.
    pub fn new(name: impl Into<String>, file: impl Into<String>, optimum: Optimum) -> Self {
        let (name, file) = (name.into(), file.into());
        Self { name, file, optimum, load: false, parameters: vec![], rounded_optimum: None, resumes: None }
    }

    pub fn parameter(&self, wanted: &str) -> Option<&str> {
        self.parameters.iter().find(|(name, _)| name == wanted).map(|(_, value)| value.as_str())
    }

    /// The job that resumes this one. It has no limits.
    pub fn successor(&self) -> Self {
        let mut job =
            Self { name: format!("{}+", self.name), resumes: Some(self.name.clone()), ..self.clone() };
        job.parameters.retain(|(name, _)| name != "time_limit" && name != "gap");
        job
    }
}

impl Call {
    /// What a successful call said of its job.
    pub fn answer(&self) -> Option<Result<Answer, String>> {
        let is_about_a_job = !self.job.is_empty() && self.request != Request::Ticket;
        self.reply.success().filter(|_| is_about_a_job).map(Answer::parse)
    }
}

impl Request {
    pub fn is_submission(&self) -> bool {
        matches!(self, Self::Submit { .. } | Self::Resume { .. })
    }

    pub fn seen(&self) -> Option<Cost> {
        match self {
            Self::Read { seen, .. } | Self::Cancel { seen, .. } => *seen,
            _ => None,
        }
    }
}

impl Reply {
    /// The body, if the call succeeded.
    pub fn success(&self) -> Option<&str> {
        match self {
            Self::Http { code: 200..300, body } => Some(body),
            _ => None,
        }
    }

    /// The reason that a refusal gave, if any.
    pub fn reason(&self) -> Option<Reason> {
        let Self::Http { code: 503, body } = self else { return None };
        Reason::deserialize(serde_json::from_str::<serde_json::Value>(body).ok()?.get("reason")?).ok()
    }
}

impl History {
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let text = std::fs::read_to_string(path).with_context(|| format!("reading {}", path.display()))?;
        let parse = |(index, line)| {
            serde_json::from_str(line).with_context(|| format!("{}, line {}", path.display(), index + 1))
        };
        Ok(Self { records: text.lines().enumerate().map(parse).collect::<Result<_, _>>()? })
    }
}
