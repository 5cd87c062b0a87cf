//! What the commands that talk to a fleet share.

use crate::exit::Exit;
use crate::progress::Line;
use crate::{copies, input, seen, show};
use anyhow::{Result, bail};
use api::{Answer, Client, Credential, Edges, ErrorKind, JobList, QuorumParameters, ReadParameters, Status};
use peer::packed::PackedAnswer;
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use tokio::sync::Semaphore;
use tokio::time::timeout;

const PATIENCE: Duration = Duration::from_secs(10);
/// A wait should outlast the restart of a whole fleet.
const PATIENCE_WHILE_WAITING: Duration = Duration::from_secs(600);
/// Silent peers must not hold a command up for long before its patience begins.
const GLANCE: Duration = Duration::from_secs(1);
const PROGRESS_EVERY: Duration = Duration::from_secs(1);
/// Each holds a connection. Beyond this many, jobs take turns.
const POLLS_AT_ONCE: usize = 128;
const SHORTEST_START: usize = 4;
/// Of an id. A shorter word may be the name of a job that is gone, such as a postcode, and begin another's id by chance.
const SURE_START: usize = 8;

#[derive(clap::Args)]
pub struct Remote {
    /// A credential, from `gridwise init` or `gridwise user add`
    #[arg(long, value_name = "FILE", env = "GRIDWISE_CLIENT")]
    pub client: PathBuf,

    /// Peers' --api addresses. Any that answers will do
    #[arg(long, value_name = "HOST:PORT", env = "GRIDWISE_PEER", value_delimiter = ',', required = true, value_parser = address)]
    peer: Vec<String>,

    /// Give up once no peer has been available for this long [default: 10, or 600 during a wait]
    #[arg(long, value_name = "SECONDS", env = "GRIDWISE_PATIENCE", value_parser = input::seconds)]
    patience: Option<Duration>,

    /// Print JSON, one object a line
    #[arg(long)]
    pub json: bool,

    /// Only `result` has the flag.
    #[arg(skip)]
    pub without_quorum: bool,

    /// The end of the command's own time limit. From then on, a wait has no more patience than any call.
    #[arg(skip)]
    due: Option<Instant>,
}

pub struct Session {
    pub client: Client,
    patience_while_waiting: Duration,
    due: Option<Instant>,
    polls: Semaphore,
    without_quorum: bool,
}

impl Remote {
    pub fn new(client: PathBuf, peer: Vec<String>, patience: Option<Duration>, due: Option<Instant>) -> Self {
        Self { client, peer, patience, due, json: false, without_quorum: false }
    }

    pub fn session<T>(&self, body: impl AsyncFnOnce(&Session) -> Result<T>) -> Result<T> {
        let client = Client::new(&Credential::read(&self.client)?, self.peer.clone(), revoked_machines())?;
        warn_if_exposed(&self.client);
        let session = Session {
            client: client.patience(self.patience.unwrap_or(PATIENCE)),
            patience_while_waiting: self.patience.unwrap_or(PATIENCE_WHILE_WAITING),
            due: self.due,
            polls: Semaphore::new(POLLS_AT_ONCE),
            without_quorum: self.without_quorum,
        };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let outcome = runtime.block_on(body(&session));
        // A look-up of a dead peer's name may still be under way.
        runtime.shutdown_background();
        outcome
    }

    /// Prints an answer as JSON, or else as one line.
    pub fn report(&self, answer: &Answer) -> std::io::Result<()> {
        if self.json { show::json(answer) } else { show::answer(&Answer { edges: None, ..answer.clone() }) }
    }
}

/// Where the revoked machines that a command has heard of are kept for the next.
pub fn revoked_machines() -> Option<PathBuf> {
    Some(crate::home::user_directory("XDG_STATE_HOME", ".local/state")?.join("revoked-machines"))
}

impl Session {
    /// A job may be given by its id, the start of its id, or its name. A name passes to the job that resumes it.
    pub async fn find(&self, wanted: &str) -> Result<String> {
        let is_number = wanted.bytes().all(|byte| byte.is_ascii_digit());
        self.find_by(wanted, if is_number { SURE_START } else { SHORTEST_START }).await
    }

    pub async fn find_to_change(&self, wanted: &str) -> Result<String> {
        self.find_by(wanted, SURE_START).await
    }

    async fn find_by(&self, wanted: &str, shortest_start: usize) -> Result<String> {
        let has_its_id = |job: &str| wanted.len() >= shortest_start && job.starts_with(wanted);
        if seen::is_job_id(wanted) && !self.is_only_a_name(wanted).await {
            return Ok(wanted.to_lowercase());
        }
        let list = match self.client.jobs().await {
            Err(error) if error.kind == ErrorKind::Unavailable => {
                return Err(self.with_ids(error, wanted, has_its_id).await.into());
            }
            list => list?,
        };
        let lost = list.lost.clone();
        if let Some(job) = lost.iter().find(|job| has_its_id(job)) {
            return Err(loss(job).into());
        }
        let ids = going_by(wanted, has_its_id, &list);
        match copies::foremost(&self.client, wanted, &list.jobs, ids).await?.as_slice() {
            [only] if lost.is_empty() || has_its_id(only) => Ok(only.clone()),
            [only] => self.despite_losses(wanted, only, &lost.join(", ")).await,
            [] if !lost.is_empty() => {
                let why = format!(
                    "no known job is called `{wanted}`. These lost jobs may have been: {}",
                    lost.join(", ")
                );
                Err(ErrorKind::Unavailable.because(why).into())
            }
            [] if list.jobs.iter().any(|entry| entry.job.starts_with(wanted)) => {
                bail!(
                    "no known job is called `{wanted}`. If it is an id's start, give {SURE_START} characters"
                )
            }
            [] => bail!("no known job is called `{wanted}`, or has an id that starts so"),
            several => {
                bail!("several jobs go by `{wanted}`, so give an id. Oldest first: {}", several.join(", "))
            }
        }
    }

    /// Of a word that looks like an id. An id must work without a quorum and cost no list, so it is tried first.
    async fn is_only_a_name(&self, word: &str) -> bool {
        let (client, id) = (self.client.clone().patience(Duration::ZERO), word.to_lowercase());
        let glance = ReadParameters { without_quorum: Some(true), ..reading(&id, Edges::Never) };
        if seen::recall(&id).is_some()
            || matches!(timeout(GLANCE, client.status(&id, &glance)).await, Ok(Ok(_)))
        {
            return false;
        }
        let Ok(Ok(JobList { jobs, lost, .. })) = timeout(3 * GLANCE, client.jobs()).await else {
            return false;
        };
        jobs.iter().any(|own| own.name == word)
            && !jobs.iter().any(|own| own.job == id)
            && !lost.contains(&id)
    }

    /// The name of a stopped job may have passed to a lost one, which has shown a better answer.
    async fn despite_losses(&self, name: &str, job: &str, lost: &str) -> Result<String> {
        if matches!(
            self.read(job, Edges::Never).await?.status,
            Status::TimeLimit | Status::Cancelled | Status::Failed
        ) {
            let why = format!(
                "`{name}` was job {job}, but one of these lost jobs may have resumed it, so give an id: {lost}"
            );
            return Err(ErrorKind::Unavailable.because(why).into());
        }
        eprintln!("warning: `{name}` is job {job}. These lost jobs may have had that name too: {lost}");
        Ok(job.into())
    }

    /// A final answer can be read without a quorum, but only its user can say which job is meant.
    async fn with_ids(
        &self,
        mut error: api::Error,
        wanted: &str,
        has_its_id: impl Fn(&str) -> bool,
    ) -> api::Error {
        let heard = self.client.clone().patience(Duration::ZERO).jobs_without_quorum().await;
        if let Some(ids) =
            heard.ok().map(|list| going_by(wanted, has_its_id, &list)).filter(|ids| !ids.is_empty())
        {
            error.message += &format!(
                ". Only a quorum knows which job is `{wanted}`, so give an id. One peer has heard of: {}",
                ids.join(", ")
            );
        }
        error
    }

    pub async fn file(
        &self,
        job: &str,
    ) -> Result<impl Deref<Target = [u8]> + Send + Sync + use<>, api::Error> {
        self.client.file(job, &QuorumParameters { without_quorum: self.without_quorum.then_some(true) }).await
    }

    pub async fn read(&self, job: &str, edges: Edges) -> Result<Answer, api::Error> {
        self.client.status(job, &self.reading(job, edges)).await.inspect(seen::remember)
    }

    pub async fn tree(&self, job: &str) -> Result<PackedAnswer, api::Error> {
        let parameters = ReadParameters { edges: None, ..self.reading(job, Edges::Never) };
        PackedAnswer::from_bytes(&self.client.tree(job, &parameters).await?)
    }

    fn reading(&self, job: &str, edges: Edges) -> ReadParameters {
        ReadParameters { without_quorum: self.without_quorum.then_some(true), ..reading(job, edges) }
    }

    fn patience_of_a_wait(&self) -> Duration {
        let is_overdue = self.due.is_some_and(|due| Instant::now() >= due);
        if is_overdue { self.patience_while_waiting.min(PATIENCE) } else { self.patience_while_waiting }
    }

    /// Follows a job until it ends. `known` is its latest answer, if there has been one.
    pub async fn wait(&self, job: &str, known: Option<&Answer>, line: &Line) -> Result<Answer, api::Error> {
        self.wait_for(job, known, line, Edges::OnceEnded).await
    }

    pub async fn wait_for(
        &self,
        job: &str,
        known: Option<&Answer>,
        line: &Line,
        edges: Edges,
    ) -> Result<Answer, api::Error> {
        let client = self.client.clone().patience(Duration::ZERO);
        let mut parameters = self.reading(job, edges);
        parameters.wait = Some(PROGRESS_EVERY.as_secs_f64());
        let mut latest = known.cloned();
        let mut heard = Instant::now();
        loop {
            if let Some(answer) = latest.take() {
                seen::remember(&answer);
                if answer.status.has_ended() {
                    return Ok(answer);
                }
                line.update(show::summary(&answer));
                parameters.seen = answer.cost.as_ref().map(|cost| cost.to_string()).or(parameters.seen);
                heard = Instant::now();
            }
            let turn = self.polls.acquire().await;
            let outcome = client.status(job, &parameters).await;
            drop(turn);
            match outcome {
                Ok(answer) => latest = Some(answer),
                Err(error)
                    if error.kind == ErrorKind::Unavailable
                        && heard.elapsed() < self.patience_of_a_wait() =>
                {
                    line.update(error.message);
                    tokio::time::sleep(PROGRESS_EVERY / 5).await;
                }
                Err(error) => return Err(error),
            }
        }
    }
}

/// Their ids, oldest first.
fn going_by(wanted: &str, has_its_id: impl Fn(&str) -> bool, list: &JobList) -> Vec<String> {
    let jobs = || list.jobs.iter().filter(|entry| entry.name == wanted || has_its_id(&entry.job));
    let resumed: Vec<&String> = jobs().filter_map(|entry| entry.resumes.as_ref()).collect();
    jobs().map(|entry| &entry.job).filter(|job| !resumed.contains(job)).cloned().collect()
}

fn loss(job: &str) -> api::Error {
    ErrorKind::Unavailable.because(format!(
        "job {job} is lost, since no machine within reach has a sound record of it. Bring one back, restore it from an export, or submit it again. \
         `gridwise forget {job}` gives it up, and `gridwise recover` all such"
    ))
}

/// For a command that is about all jobs.
pub fn report_losses(lost: &[String]) -> Exit {
    lost.iter().for_each(|job| eprintln!("error: {}", loss(job)));
    if lost.is_empty() { Exit::Done } else { Exit::Unavailable }
}

pub fn warn_if_exposed(secret: &Path) {
    api::exposure(secret).inspect(|warning| eprintln!("warning: {warning}"));
}

pub fn reading(job: &str, edges: Edges) -> ReadParameters {
    ReadParameters {
        seen: seen::recall(job).map(|cost| cost.to_string()),
        edges: Some(edges),
        ..Default::default()
    }
}

pub fn address(text: &str) -> Result<String, &'static str> {
    let text = text.trim();
    let (host, port) = text.rsplit_once(':').ok_or("expected HOST:PORT")?;
    let is_valid = !host.is_empty() && !host.contains('/') && port.parse::<u16>().is_ok();
    is_valid.then(|| text.to_owned()).ok_or("expected HOST:PORT")
}
