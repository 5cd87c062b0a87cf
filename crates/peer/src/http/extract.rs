//! Reading a request's path and query, and labelling a reply.

use super::refusal::{Outcome, Refusal, bad_input};
use axum::extract::{FromRequestParts, MatchedPath, Path, Request, State};
use axum::http::header;
use axum::http::request::Parts;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use protocol::JobId;
use std::sync::Arc;

/// For a reply that is JSON already.
pub fn json(body: bytes::Bytes) -> Response {
    ([(header::CONTENT_TYPE, "application/json")], body).into_response()
}

/// The query string. Unlike axum's own extractor, it refuses in JSON.
pub struct Parameters<T>(pub T);

impl<T: serde::de::DeserializeOwned, S: Sync> FromRequestParts<S> for Parameters<T> {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Outcome<Self> {
        let query = axum::extract::Query::try_from_uri(&parts.uri);
        query.map(|query| Self(query.0)).map_err(|error| bad_input(error.body_text()))
    }
}

/// A route that takes no [`Parameters`] would drop any unsaid. `paths` are those of the OpenAPI document.
pub async fn refuse_idle_query(
    State(paths): State<Arc<serde_json::Value>>,
    route: MatchedPath,
    request: Request,
    next: Next,
) -> Outcome<Response> {
    let operation = paths[route.as_str()].get(request.method().as_str().to_lowercase());
    let is_idle = operation.is_some_and(|operation| {
        operation["parameters"].as_array().into_iter().flatten().all(|own| own["in"] != "query")
    });
    if is_idle && request.uri().query().is_some_and(|query| !query.is_empty()) {
        return Err(bad_input(format!(
            "{} {} takes no parameters in its address",
            request.method(),
            route.as_str()
        )));
    }
    Ok(next.run(request).await)
}

/// The `{job}` of a route.
pub struct JobPath(pub JobId);

impl<S: Send + Sync> FromRequestParts<S> for JobPath {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Outcome<Self> {
        let path = Path::<String>::from_request_parts(parts, state).await;
        path.map_err(|error| bad_input(error.body_text()))?.parse().map(Self).map_err(bad_input)
    }
}
