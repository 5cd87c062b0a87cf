//! The HTTP API of `docs/reference/api.md`.

mod answer;
mod audit;
mod certificate;
mod copies;
mod curve;
mod edges;
mod export;
mod gap_jobs;
mod gate;
mod import;
mod jobs;
mod late;
mod listing;
mod map_work;
mod metrics;
mod news;
mod operations;
mod page;
mod peers;
mod places;
mod queues;
mod releases;
mod retries;
mod revoke;
mod rounds;
mod server;
mod submit;
mod ticket;
mod tls;
mod unanswered;
mod unsent;
mod uploads;
mod watch;
mod what_if;

pub use copies::keep_counting_copies;
pub use edges::list_for_smaller_peers;
pub use gap_jobs::forget_orphans;
pub use late::until_vouched_for;
pub use map_work::serve_if_child;
pub use news::{News, ask_after_pauses, note_news};
pub use peers::keep_machines;
pub use server::Server;
pub use tls::CompanyCertificate;
pub use watch::keep_timelines;

use crate::FleetFile;
use crate::access::{Revocations, Sites};
use crate::background::Background;
use crate::host::{Health, Question, Touch};
use crate::library::Library;
use crate::machines::Machines;
use crate::memory::Memory;
use crate::network::Network;
use crate::proofs::Desk;
use crate::trace::Trace;
use crate::turns::Turn;
use api::ErrorKind;
use axum::extract::{FromRequestParts, Path};
use axum::http::{StatusCode, header, request::Parts};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Json, Router, middleware};
use protocol::{JobId, JobOptions, KeepersView, MemberView, Obstacle, PeerId, Reply, Request};
use std::sync::Arc;
use tokio::sync::{broadcast, mpsc, oneshot};
use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa_axum::{router::OpenApiRouter, routes};

/// What every handler shares.
pub struct State {
    me: PeerId,
    sites: Sites,
    fleet: FleetFile,
    revocations: Arc<Revocations>,
    rounds: rounds::Rounds,
    touch: tokio::sync::watch::Receiver<Touch>,
    news: News,
    machines: Arc<Machines>,
    /// The last count, at a gateway that hears a quorum.
    copies: std::sync::Mutex<Option<api::Copies>>,
    uploads: uploads::Uploads,
    unanswered: unanswered::Unanswered,
    audit: Arc<audit::Audit>,
    requests: metrics::Requests,
    network: Arc<Network>,
    ticket_key: [u8; 32],
    questions: mpsc::Sender<Question>,
    endings: broadcast::Sender<String>,
    library: Arc<Library>,
    desk: Arc<Desk>,
    background: Background,
    queues: queues::Queues,
    allow_synthetic: bool,
    memory: Arc<Memory>,
    watch: watch::Watch,
}

type Shared = axum::extract::State<Arc<State>>;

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
            requests: metrics::Requests::default(),
            rounds: rounds::Rounds::default(),
            touch,
            news,
            machines: Arc::new(machines),
            copies: Default::default(),
            uploads: uploads::Uploads::default(),
            unanswered: unanswered::Unanswered::default(),
            audit: audit::Audit::new(audit),
            network,
            questions,
            endings,
            memory: library.memory().clone(),
            queues: queues::Queues::new(library.memory()),
            library,
            desk,
            background: Background::new(),
            allow_synthetic,
            watch: watch::Watch::default(),
        })
    }

    async fn question<T>(&self, question: impl FnOnce(oneshot::Sender<T>) -> Question) -> Outcome<T> {
        let (caller, reply) = oneshot::channel();
        let _ = self.questions.send(question(caller)).await;
        Ok(reply.await.map_err(|_| ErrorKind::Unavailable.because("the peer is stopping"))?)
    }

    async fn is_forgotten(&self, job: JobId) -> Outcome<bool> {
        self.question(|caller| Question::IsForgotten(job, caller)).await
    }

    async fn ask(&self, request: Request) -> Outcome<Reply> {
        let credential = gate::credential();
        self.question(|caller| Question::Request(request, credential, caller)).await
    }

    /// Oldest first, for a request for a list.
    async fn jobs(&self, request: Request) -> Outcome<Vec<(JobId, JobOptions)>> {
        match self.ask(request).await? {
            Reply::List(jobs) => Ok(jobs),
            other => Err(other.into()),
        }
    }

    /// The same for a client, who keeps the turn until the reply is made.
    async fn jobs_in_turn(self: &Arc<Self>, request: Request) -> Outcome<(Vec<(JobId, JobOptions)>, Turn)> {
        match self.list_in_turn(request).await? {
            (Reply::List(jobs), turn) => Ok((jobs, turn)),
            (other, _) => Err(other.into()),
        }
    }

    async fn list_in_turn(self: &Arc<Self>, request: Request) -> Outcome<(Reply, Turn)> {
        let turn = self.queues.for_a_list(self.question(Question::JobCount).await?).await;
        // The protocol makes the list even if the client hangs up, so the turn must last as long.
        let state = self.clone();
        let list =
            gate::on_behalf_of(gate::credential(), async move { Ok((state.ask(request).await?, turn)) });
        tokio::spawn(list).await.map_err(|error| ErrorKind::Unavailable.because(error))?
    }

    async fn members(&self) -> Outcome<(Vec<MemberView>, Option<KeepersView>)> {
        match self.ask(Request::Fleet).await? {
            Reply::Fleet(members, keepers) => Ok((members, keepers)),
            other => Err(other.into()),
        }
    }

    async fn health(&self) -> Outcome<Health> {
        self.question(Question::Health).await
    }

    /// Runs heavy work off the API's thread.
    async fn offload<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T, api::Error> + Send + 'static,
    ) -> Outcome<T> {
        // It goes with the work, which a client's hanging up does not stop.
        let turn = self.queues.for_a_thread().await;
        let work = move || (work(), drop(turn)).0;
        Ok(self.background.run(work).await.map_err(|failure| ErrorKind::Unavailable.because(failure))??)
    }
}

#[derive(OpenApi)]
#[openapi(info(title = "Gridwise", description = "Any peer will do for any request."), security(("token" = [])))]
struct Document;

fn router(state: Arc<State>) -> Router {
    let closed = OpenApiRouter::new()
        .routes(routes!(ticket::issue))
        .routes(routes!(submit::submit, jobs::list))
        .routes(routes!(jobs::read, jobs::forget))
        .routes(routes!(jobs::cancel))
        .routes(routes!(jobs::set_priority))
        .routes(routes!(submit::resume))
        .routes(routes!(jobs::file))
        .routes(routes!(certificate::collect, certificate::download))
        .routes(routes!(import::import))
        .routes(routes!(what_if::what_if))
        .routes(routes!(curve::curve))
        .routes(routes!(watch::overview))
        .routes(routes!(watch::history))
        .routes(routes!(watch::plan::plan))
        .routes(routes!(watch::plan::compare))
        .routes(routes!(watch::plan::variants))
        .routes(routes!(operations::fleet))
        .routes(routes!(peers::list_peers))
        .routes(routes!(peers::remove_peer))
        .routes(routes!(copies::copies))
        .routes(routes!(copies::may_wipe))
        .routes(routes!(operations::recover))
        .routes(routes!(metrics::metrics))
        .routes(routes!(metrics::targets))
        .routes(routes!(export::export))
        .routes(routes!(export::restore))
        .route_layer(middleware::from_fn_with_state(state.clone(), gate::require_token));
    let (router, mut document) = OpenApiRouter::with_openapi(Document::openapi())
        .routes(routes!(operations::health))
        .routes(routes!(operations::readiness))
        .routes(routes!(revoke::revoke, revoke::machines))
        .merge(closed)
        .split_for_parts();
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", bearer);
    let document = bytes::Bytes::from(document.to_json().unwrap_or_default());
    router
        .route("/openapi.json", get(([(header::CONTENT_TYPE, "application/json")], document)))
        .merge(page::router())
        .fallback(async || Refusal(ErrorKind::NotFound.because("no such route")))
        .method_not_allowed_fallback(async || {
            Refusal(ErrorKind::NotFound.because("the route has no such method"))
        })
        .layer(middleware::map_response_with_state(state.clone(), releases::explain))
        .layer(middleware::map_response_with_state(state.clone(), revoke::announce))
        .layer(middleware::from_fn(gate::require_privacy))
        .layer(middleware::from_fn_with_state(state.clone(), audit::record))
        .layer(middleware::from_fn_with_state(state.clone(), metrics::count))
        .with_state(state)
}

/// An error on its way to the client.
#[derive(Debug)]
struct Refusal(api::Error);

type Outcome<T> = Result<T, Refusal>;

impl From<api::Error> for Refusal {
    fn from(error: api::Error) -> Self {
        Self(error)
    }
}

/// For any reply but the one that was asked for.
impl From<Reply> for Refusal {
    fn from(reply: Reply) -> Self {
        Self(match reply {
            Reply::Refused(reason) => ErrorKind::Refused.because(reason),
            Reply::Unavailable(reason) => ErrorKind::Unavailable.because(reason),
            Reply::Withheld(obstacle, message) => {
                let reason = match obstacle {
                    Obstacle::NoQuorum => api::Reason::NoQuorum,
                    Obstacle::AwaitingSecondSite => api::Reason::AwaitingSecondSite,
                };
                api::Error { kind: ErrorKind::Unavailable, message, reason: Some(reason) }
            }
            Reply::PartialList { lost, .. } => ErrorKind::Unavailable.because(format!(
                "the records of {} jobs are lost, among them {}. `?with_lost=true` lists the others, and names those apart. \
                 `gridwise recover` gives them up",
                lost.len(),
                lost[0]
            )),
            _ => ErrorKind::Unavailable.because("the peer answered another question"),
        })
    }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let status = StatusCode::from_u16(self.0.kind as u16).unwrap_or(StatusCode::SERVICE_UNAVAILABLE);
        // RFC 9110 has these two say what would be taken.
        let advice = match self.0.kind {
            ErrorKind::Unauthorized => Some([(header::WWW_AUTHENTICATE, "Bearer realm=\"gridwise\"")]),
            ErrorKind::UnsupportedEncoding => Some([(header::ACCEPT_ENCODING, "zstd")]),
            _ => None,
        };
        // The extension is for the audit log.
        (status, advice, Extension(self.0.clone()), Json(self.0)).into_response()
    }
}

/// For a reply that is JSON already.
fn json(body: bytes::Bytes) -> Response {
    ([(header::CONTENT_TYPE, "application/json")], body).into_response()
}

fn bad_input(fault: impl ToString) -> Refusal {
    Refusal(ErrorKind::BadInput.because(fault))
}

/// The query string. Unlike axum's own extractor, it refuses in JSON.
struct Parameters<T>(T);

impl<T: serde::de::DeserializeOwned, S: Sync> FromRequestParts<S> for Parameters<T> {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Outcome<Self> {
        let query = axum::extract::Query::try_from_uri(&parts.uri);
        query.map(|query| Self(query.0)).map_err(|error| bad_input(error.body_text()))
    }
}

/// The `{job}` of a route.
struct JobPath(JobId);

impl<S: Send + Sync> FromRequestParts<S> for JobPath {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Outcome<Self> {
        let path = Path::<String>::from_request_parts(parts, state).await;
        path.map_err(|error| bad_input(error.body_text()))?.parse().map(Self).map_err(bad_input)
    }
}
