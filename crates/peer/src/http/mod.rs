//! The HTTP API of `docs/reference/api.md`.

mod answer;
mod audit;
mod caller;
mod certificate;
mod copies;
mod curve;
mod dated;
mod descent;
mod edges;
mod export;
mod extract;
mod gap_jobs;
mod gate;
mod import;
mod jobs;
mod last_news;
mod listing;
mod map_child;
mod map_task;
mod map_work;
mod metrics;
mod news;
mod operations;
mod page;
mod partials;
mod peers;
mod places;
mod priced;
mod queues;
mod ranges;
mod receiving;
mod refusal;
mod releases;
mod requests;
mod revoke;
mod revoking;
mod rounds;
mod server;
mod settings;
mod state;
mod submit;
mod ticket;
mod tls;
mod unanswered;
mod unsent;
mod uploads;
mod watch;
mod watched;
mod what_if;

pub use copies::keep_counting_copies;
pub use edges::list_for_smaller_peers;
pub use gap_jobs::forget_orphans;
pub use last_news::News;
pub use map_child::serve_if_child;
pub use news::{ask_after_pauses, hears_quorum, note_news};
pub use peers::keep_machines;
pub use server::Server;
pub use state::{State, Wiring};
pub use tls::CompanyCertificate;
pub use watch::keep_timelines;

use api::ErrorKind;
use axum::http::header;
use axum::routing::get;
use axum::{Router, middleware};
use refusal::Refusal;
use std::sync::Arc;
use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

#[derive(OpenApi)]
#[openapi(info(title = "Gridwise", description = "Any peer will do for any request."), security(("token" = [])))]
struct Document;

fn router(state: Arc<State>) -> Router {
    let closed = OpenApiRouter::new()
        .routes(routes!(ticket::issue))
        .routes(routes!(submit::submit, jobs::list))
        .routes(routes!(receiving::received))
        .routes(routes!(jobs::read, jobs::forget))
        .routes(routes!(jobs::cancel))
        .routes(routes!(jobs::set_priority))
        .routes(routes!(submit::resume))
        .routes(routes!(jobs::file))
        .routes(routes!(jobs::tree))
        .routes(routes!(certificate::collect, certificate::download))
        .routes(routes!(import::import))
        .routes(routes!(what_if::what_if))
        .routes(routes!(curve::curve))
        .routes(routes!(watch::overview))
        .routes(routes!(watch::history))
        .routes(routes!(watch::plan::plan))
        .routes(routes!(watch::country::map))
        .routes(routes!(watch::country::part))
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
        .routes(routes!(export::restore));
    let paths = Arc::new(serde_json::to_value(&closed.get_openapi().paths).unwrap_or_default());
    let closed = closed
        .route_layer(middleware::from_fn_with_state(paths, extract::refuse_idle_query))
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
        .layer(middleware::map_response_with_state(state.clone(), news::hang_up_if_unsure))
        .layer(middleware::from_fn(gate::require_privacy))
        .layer(middleware::from_fn_with_state(state.audit.clone(), audit::record))
        .layer(middleware::from_fn_with_state(state.clone(), metrics::count))
        .with_state(state)
}
