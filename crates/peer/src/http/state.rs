//! What the handlers share, and how they ask the host.

use super::last_news::News;
use super::refusal::Outcome;
use super::{audit, caller, queues, requests, rounds, unanswered, uploads, watched};
use crate::FleetFile;
use crate::access::{Revocations, Sites};
use crate::background::Background;
use crate::host::{Health, Question, Touch};
use crate::library::Library;
use crate::machines::Machines;
use crate::memory::Memory;
use crate::network::Network;
use crate::proofs::Desk;
use crate::stopwatch::Stopwatch;
use crate::trace::Trace;
use crate::turns::Turn;
use api::ErrorKind;
use protocol::{JobId, JobOptions, KeepersView, MemberView, PeerId, Reply, Request};
use std::sync::Arc;
use tokio::sync::{broadcast, mpsc, oneshot};

/// What every handler shares.
pub struct State {
    pub(super) me: PeerId,
    pub(super) sites: Sites,
    pub(super) fleet: FleetFile,
    pub(crate) revocations: Arc<Revocations>,
    pub(super) rounds: rounds::Rounds,
    pub(super) touch: tokio::sync::watch::Receiver<Touch>,
    pub(super) news: News,
    pub(super) machines: Arc<Machines>,
    /// The last count, at a gateway that hears a quorum.
    pub(super) copies: std::sync::Mutex<Option<api::Copies>>,
    pub(super) uploads: uploads::Uploads,
    pub(super) priced: super::priced::Priced,
    pub(super) unanswered: unanswered::Unanswered,
    pub(super) audit: Arc<audit::Audit>,
    pub(super) stopwatch: Stopwatch,
    pub(super) requests: requests::Requests,
    pub(crate) network: Arc<Network>,
    pub(super) ticket_key: [u8; 32],
    pub(super) questions: mpsc::Sender<Question>,
    pub(super) endings: broadcast::Sender<String>,
    pub(super) library: Arc<Library>,
    pub(super) desk: Arc<Desk>,
    pub(super) background: Background,
    pub(super) queues: queues::Queues,
    pub(super) allow_synthetic: bool,
    pub(super) memory: Arc<Memory>,
    pub(super) watch: watched::Watch,
}

pub type Shared = axum::extract::State<Arc<State>>;

/// What the API needs of the rest of the peer.
pub struct Wiring {
    pub fleet: FleetFile,
    pub me: PeerId,
    pub questions: mpsc::Sender<Question>,
    pub endings: broadcast::Sender<String>,
    pub touch: tokio::sync::watch::Receiver<Touch>,
    pub network: Arc<Network>,
    pub library: Arc<Library>,
    pub desk: Arc<Desk>,
    pub audit: Option<Trace>,
    pub stopwatch: Stopwatch,
    pub allow_synthetic: bool,
    pub news: News,
    pub machines: Machines,
}

impl State {
    pub fn new(wiring: Wiring) -> Arc<Self> {
        let Wiring {
            fleet,
            me,
            questions,
            endings,
            touch,
            network,
            library,
            desk,
            audit,
            stopwatch,
            allow_synthetic,
            news,
            machines,
        } = wiring;
        Arc::new(Self {
            me,
            sites: network.revocations.sites.clone(),
            ticket_key: fleet.key("tickets"),
            fleet,
            revocations: network.revocations.clone(),
            requests: requests::Requests::default(),
            rounds: rounds::Rounds::default(),
            touch,
            news,
            machines: Arc::new(machines),
            copies: Default::default(),
            uploads: uploads::Uploads::default(),
            priced: Default::default(),
            unanswered: unanswered::Unanswered::default(),
            audit: audit::Audit::new(audit),
            stopwatch,
            network,
            questions,
            endings,
            memory: library.memory().clone(),
            queues: queues::Queues::new(library.memory()),
            library,
            desk,
            background: Background::new(),
            allow_synthetic,
            watch: watched::Watch::default(),
        })
    }

    pub(super) async fn question<T>(
        &self,
        question: impl FnOnce(oneshot::Sender<T>) -> Question,
    ) -> Outcome<T> {
        let (caller, reply) = oneshot::channel();
        let _ = self.questions.send(question(caller)).await;
        Ok(reply.await.map_err(|_| ErrorKind::Unavailable.because("the peer is stopping"))?)
    }

    pub(super) async fn is_forgotten(&self, job: JobId) -> Outcome<bool> {
        self.question(|caller| Question::IsForgotten(job, caller)).await
    }

    pub(crate) async fn ask(&self, request: Request) -> Outcome<Reply> {
        let credential = caller::credential();
        self.question(|caller| Question::Request(request, credential, caller)).await
    }

    /// Oldest first, for a request for a list.
    pub(super) async fn jobs(&self, request: Request) -> Outcome<Vec<(JobId, JobOptions)>> {
        match self.ask(request).await? {
            Reply::List(jobs) => Ok(jobs),
            other => Err(other.into()),
        }
    }

    /// The same for a client, who keeps the turn until the reply is made.
    pub(super) async fn jobs_in_turn(
        self: &Arc<Self>,
        request: Request,
    ) -> Outcome<(Vec<(JobId, JobOptions)>, Turn)> {
        match self.list_in_turn(request).await? {
            (Reply::List(jobs), turn) => Ok((jobs, turn)),
            (other, _) => Err(other.into()),
        }
    }

    pub(super) async fn list_in_turn(self: &Arc<Self>, request: Request) -> Outcome<(Reply, Turn)> {
        let turn = self.queues.for_a_list(self.question(Question::JobCount).await?).await;
        // The protocol makes the list even if the client hangs up, so the turn must last as long.
        let state = self.clone();
        let list =
            caller::on_behalf_of(caller::credential(), async move { Ok((state.ask(request).await?, turn)) });
        tokio::spawn(list).await.map_err(|error| ErrorKind::Unavailable.because(error))?
    }

    pub(crate) async fn members(&self) -> Outcome<(Vec<MemberView>, Option<KeepersView>)> {
        match self.ask(Request::Fleet).await? {
            Reply::Fleet(members, keepers) => Ok((members, keepers)),
            other => Err(other.into()),
        }
    }

    pub(super) async fn health(&self) -> Outcome<Health> {
        self.question(Question::Health).await
    }

    /// Runs heavy work off the API's thread.
    pub(super) async fn offload<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T, api::Error> + Send + 'static,
    ) -> Outcome<T> {
        // It goes with the work, which a client's hanging up does not stop.
        let turn = self.queues.for_a_thread().await;
        let work = move || (work(), drop(turn)).0;
        Ok(self.background.run(work).await.map_err(|failure| ErrorKind::Unavailable.because(failure))??)
    }
}
