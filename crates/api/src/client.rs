//! A client of the whole fleet. Every request can safely be repeated, so a slow peer is raced against the
//! next one instead of being waited for.

use crate::connection::{Call, Connections, Reply};
use crate::favourite::Favourite;
use crate::pulse::Pulse;
use crate::race::{Race, STALLED_REPLY, too_late};
use crate::resuming::{Gathered, Sending};
use crate::{
    Answer, Collection, Copies, Credential, CredentialError, Error, ErrorKind, Fleet, JobList, MachineList,
    PriorityParameters, QuorumParameters, ReadParameters, Recovery, RestoreParameters, ResumeParameters,
    Revoked, SubmitParameters, Ticket, Upload, Wipe, WipeParameters,
};
use bytes::Bytes;
use futures_util::future::join_all;
use hyper::Method;
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{OnceCell, watch};
use tokio::time::{Instant, sleep, timeout};

const BETWEEN_ROUNDS: Duration = Duration::from_millis(200);
/// The slowest that a file may be sent, checked and copied to a second site.
const SLOWEST_BYTES_PER_SECOND: f64 = 100_000.0;
/// The same for the rest of a batch, which keeps the links full.
const SLOWEST_BATCH_BYTES_PER_SECOND: f64 = 1_000_000.0;
/// So many peers are asked which machines are revoked, for so long at most, before any is shown the token.
const WITNESSES: usize = 5;
const WAIT_FOR_WITNESSES: Duration = Duration::from_millis(500);

#[derive(Clone)]
pub struct Client {
    peers: Arc<[String]>,
    connections: Arc<Connections>,
    has_asked_around: Arc<OnceCell<()>>,
    favourite: Arc<Favourite>,
    /// When a job was last acknowledged, or a file got further. A fleet that is working through a batch is not unavailable.
    progress: watch::Sender<Instant>,
    patience: Duration,
    batch_time: Duration,
}

impl Client {
    /// `peers` are `--api` addresses, as `HOST:PORT`. The file `notes` keeps the revoked machines that it learns of.
    pub fn new(
        credential: &Credential,
        peers: Vec<String>,
        notes: Option<PathBuf>,
    ) -> Result<Self, CredentialError> {
        Ok(Self {
            peers: peers.into(),
            connections: Arc::new(Connections::new(credential, notes)?),
            has_asked_around: Arc::default(),
            favourite: Arc::default(),
            progress: watch::Sender::new(Instant::now()),
            patience: Duration::from_secs(10),
            batch_time: Duration::ZERO,
        })
    }

    /// How long to keep trying while no peer is available. With zero, each peer is asked once.
    #[must_use]
    pub fn patience(self, patience: Duration) -> Self {
        Self { patience, ..self }
    }

    /// For files that are submitted at once and come to so many bytes, since each may wait behind the others.
    #[must_use]
    pub fn for_batch(self, bytes: usize) -> Self {
        Self { batch_time: Duration::from_secs_f64(bytes as f64 / SLOWEST_BATCH_BYTES_PER_SECOND), ..self }
    }

    pub async fn ticket(&self) -> Result<String, Error> {
        let call = Call::new(Method::POST, "/v1/tickets".into());
        if let Some(earlier) = self.favourite.look_back(Instant::now()) {
            tokio::spawn(self.clone().return_to_one_of(earlier, call.clone()));
        }
        self.json::<Ticket>(call).await.map(|reply| reply.ticket)
    }

    /// The first peers of the list are the nearest. One that gives a ticket is well and sees a quorum.
    async fn return_to_one_of(self, earlier: usize, call: Call) {
        let (connections, first) = (&*self.connections, Favourite::default());
        let race =
            Race { peers: &self.peers[..earlier], connections, favourite: &first, expected: call.expected };
        if race.round(|peer, pulse| connections.send(peer, &call, pulse), &mut Instant::now()).await.is_ok() {
            self.favourite.on_return(first.get(), Instant::now());
        }
    }

    /// Returns once the job is acknowledged. It takes a ticket first, unless the parameters have one.
    pub async fn submit(&self, parameters: &SubmitParameters, file: &Upload) -> Result<Answer, Error> {
        let mut parameters = parameters.clone();
        if parameters.ticket.is_none() {
            parameters.ticket = Some(self.ticket().await?);
        }
        let target = format!("/v1/jobs?{}", query(&parameters)?);
        let expected =
            self.batch_time + Duration::from_secs_f64(file.0.len() as f64 / SLOWEST_BYTES_PER_SECOND);
        let call =
            Call { body: file.0.clone(), is_packed: true, expected, ..Call::new(Method::POST, target) };
        self.upload(&call, parameters.ticket).await
    }

    async fn upload(&self, call: &Call, ticket: Option<String>) -> Result<Answer, Error> {
        let upload = Sending::new(call, &query(&[("ticket", ticket)])?);
        let send = |peer, pulse| upload.send(&self.connections, (peer, pulse), || self.on_progress());
        from_json(&self.insist(call, send).await?).inspect(|_| self.on_progress())
    }

    async fn download(&self, target: String) -> Result<Bytes, Error> {
        let call = Call { expected: Duration::from_secs(30), ..Call::new(Method::GET, target) };
        let file = Gathered::default();
        let fetch = |peer, pulse| file.fetch(&self.connections, (peer, pulse), &call, || self.on_progress());
        self.insist(&call, fetch).await?;
        Ok(file.into_bytes())
    }

    fn on_progress(&self) {
        self.progress.send_replace(Instant::now());
    }

    pub async fn status(&self, job: &str, parameters: &ReadParameters) -> Result<Answer, Error> {
        let expected = Duration::try_from_secs_f64(parameters.wait.unwrap_or(0.0)).unwrap_or_default();
        let target = format!("/v1/jobs/{job}?{}", query(parameters)?);
        self.json(Call { expected, ..Call::new(Method::GET, target) }).await
    }

    pub async fn cancel(&self, job: &str, parameters: &ReadParameters) -> Result<Answer, Error> {
        self.json(Call::new(Method::POST, format!("/v1/jobs/{job}/cancel?{}", query(parameters)?))).await
    }

    pub async fn set_priority(&self, job: &str, parameters: &PriorityParameters) -> Result<Answer, Error> {
        self.json(Call::new(Method::POST, format!("/v1/jobs/{job}/priority?{}", query(parameters)?))).await
    }

    /// Returns the job that carries on, once that is acknowledged.
    pub async fn resume(&self, job: &str, parameters: &ResumeParameters) -> Result<Answer, Error> {
        self.json(Call::new(Method::POST, format!("/v1/jobs/{job}/resume?{}", query(parameters)?))).await
    }

    pub async fn forget(&self, job: &str) -> Result<Answer, Error> {
        self.json(Call::new(Method::DELETE, format!("/v1/jobs/{job}"))).await
    }

    pub async fn file(&self, job: &str, parameters: &QuorumParameters) -> Result<Bytes, Error> {
        self.download(format!("/v1/jobs/{job}/file?{}", query(parameters)?)).await
    }

    /// The answer with its trees as the fleet stores them.
    pub async fn tree(&self, job: &str, parameters: &ReadParameters) -> Result<Bytes, Error> {
        self.fail_over(&Call::new(Method::GET, format!("/v1/jobs/{job}/tree?{}", query(parameters)?))).await
    }

    pub async fn export(&self, job: &str) -> Result<Bytes, Error> {
        self.download(format!("/v1/jobs/{job}/export")).await
    }

    /// Returns once the job is acknowledged. It takes a ticket first, unless the parameters have one.
    pub async fn restore(&self, parameters: &RestoreParameters, export: Bytes) -> Result<Answer, Error> {
        let mut parameters = parameters.clone();
        if parameters.ticket.is_none() {
            parameters.ticket = Some(self.ticket().await?);
        }
        let expected = Duration::from_secs_f64(export.len() as f64 / SLOWEST_BYTES_PER_SECOND);
        let target = format!("/v1/restore?{}", query(&parameters)?);
        self.upload(&Call { body: export, expected, ..Call::new(Method::POST, target) }, parameters.ticket)
            .await
    }

    /// Starts the collection at the peer that answers, or says how it stands there.
    pub async fn collect_certificate(&self, job: &str) -> Result<Collection, Error> {
        self.json(Call::new(Method::POST, format!("/v1/jobs/{job}/certificate"))).await
    }

    /// One that is ready. Each peer's is its own, and one address may lead to several, so it comes in one reply.
    pub async fn certificate(&self, job: &str) -> Result<Download, Error> {
        let call = Call::new(Method::GET, format!("/v1/jobs/{job}/certificate"));
        self.insist(&call, |peer, pulse| self.connections.begin(peer, &call, pulse)).await.map(Download)
    }

    /// A client that stays with the peer that answered last, and does not wait for it to come back.
    #[must_use]
    pub fn last_peer_only(&self) -> Self {
        let peers = self.peers.get(self.favourite.get()).into_iter().cloned().collect();
        Self {
            peers,
            connections: self.connections.clone(),
            has_asked_around: self.has_asked_around.clone(),
            favourite: Arc::default(),
            progress: self.progress.clone(),
            patience: Duration::ZERO,
            batch_time: Duration::ZERO,
        }
    }

    /// The caller must heed those that are `lost`.
    pub async fn jobs(&self) -> Result<JobList, Error> {
        self.json(Call::new(Method::GET, "/v1/jobs?with_lost=true".into())).await
    }

    /// Those that one peer has heard of. It is for people to look at, and nothing should act on it.
    pub async fn jobs_without_quorum(&self) -> Result<JobList, Error> {
        self.json(Call::new(Method::GET, "/v1/jobs?without_quorum=true".into())).await
    }

    pub async fn fleet(&self) -> Result<Fleet, Error> {
        self.json(Call::new(Method::GET, "/v1/fleet".into())).await
    }

    pub async fn copies(&self) -> Result<Copies, Error> {
        self.json(Call { expected: Duration::from_secs(3), ..Call::new(Method::GET, "/v1/copies".into()) })
            .await
    }

    pub async fn may_wipe(&self, parameters: &WipeParameters) -> Result<Wipe, Error> {
        let expected = Duration::try_from_secs_f64(3.0 + parameters.wait.unwrap_or(0.0))
            .unwrap_or_default()
            .saturating_add(crate::READ_BACK_WAIT);
        self.json(Call { expected, ..Call::new(Method::GET, format!("/v1/may-wipe?{}", query(parameters)?)) })
            .await
    }

    pub async fn peers(&self) -> Result<MachineList, Error> {
        self.json(Call::new(Method::GET, "/v1/peers".into())).await
    }

    /// Returns those that were listed until now.
    pub async fn remove_peer(&self, name: &str) -> Result<MachineList, Error> {
        let target = format!("/v1/peers/{}", query(&[("", name)])?.trim_start_matches('='));
        self.json(Call { expected: Duration::from_secs(10), ..Call::new(Method::DELETE, target) }).await
    }

    pub async fn recover(&self) -> Result<Recovery, Error> {
        // It takes seconds, and should not be raced at a second peer. So one that answers is found first.
        self.fleet().await?;
        self.json(Call { expected: Duration::from_secs(20), ..Call::new(Method::POST, "/v1/recover".into()) })
            .await
    }

    /// Takes signed lines about one name. Returns once every peer that answers has stored them.
    pub async fn revoke(&self, lines: &[String]) -> Result<Revoked, Error> {
        // A large fleet takes seconds, and a second peer would only ask everyone again.
        let (body, expected) = (lines.join("\n").into(), Duration::from_secs(10));
        self.json(Call { body, expected, ..Call::new(Method::POST, "/v1/revocations".into()) }).await
    }

    async fn json<T: DeserializeOwned>(&self, call: Call) -> Result<T, Error> {
        from_json(&self.fail_over(&call).await?)
    }

    /// What comes before the first call. It takes three round trips to the farthest peer, so a caller may begin it early.
    pub async fn meet_peers(&self) {
        self.has_asked_around.get_or_init(|| self.ask_around()).await;
    }

    /// A revoked machine will not say that it is.
    async fn ask_around(&self) {
        if self.peers.len() > 1 {
            let witnesses = self.peers.iter().step_by(self.peers.len().div_ceil(WITNESSES));
            let asks = witnesses.map(|peer| self.connections.fetch_revoked_machines(peer));
            let _ = timeout(WAIT_FOR_WITNESSES, join_all(asks)).await;
        }
    }

    async fn fail_over(&self, call: &Call) -> Result<Bytes, Error> {
        self.insist(call, |peer, pulse| self.connections.send(peer, call, pulse)).await
    }

    async fn insist<'a, T, Outcome: Future<Output = Result<T, Error>>>(
        &'a self,
        call: &Call,
        send: impl Fn(&'a str, Pulse) -> Outcome,
    ) -> Result<T, Error> {
        self.meet_peers().await;
        let Self { peers, connections, favourite, .. } = self;
        let race = Race { peers, connections, favourite, expected: call.expected };
        // The time that a file or a reply was on its way was no outage. Only the first round counts so, or there were no end.
        let mut started = None;
        let mut is_patient = |moved| {
            let started =
                *started.get_or_insert_with(|| if call.body.is_empty() { moved } else { Instant::now() });
            started.max(*self.progress.borrow()).elapsed() < self.patience
        };
        loop {
            let mut moved = Instant::now();
            match race.round(&send, &mut moved).await {
                Err(error) if error.kind == ErrorKind::Unavailable && is_patient(moved) => {
                    sleep(BETWEEN_ROUNDS).await;
                }
                outcome => return outcome,
            }
        }
    }
}

/// A reply that is too long to hold.
pub struct Download(Reply);

impl Download {
    /// `None` once all of it has come.
    pub async fn piece(&mut self) -> Result<Option<Bytes>, Error> {
        timeout(STALLED_REPLY, self.0.piece()).await.unwrap_or_else(|_| Err(too_late()))
    }
}

fn from_json<T: DeserializeOwned>(reply: &[u8]) -> Result<T, Error> {
    serde_json::from_slice(reply)
        .map_err(|error| ErrorKind::Unavailable.because(format!("an unreadable reply: {error}")))
}

fn query(parameters: &impl Serialize) -> Result<String, Error> {
    serde_urlencoded::to_string(parameters).map_err(|error| ErrorKind::BadInput.because(error))
}
