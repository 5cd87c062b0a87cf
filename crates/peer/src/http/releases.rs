//! In mid-upgrade the peers of the other release look dead, and the usual advice for that is `recover`, which may lose their jobs.

use super::refusal::Refusal;
use super::state::Shared;
use api::{ErrorKind, Reason};
use axum::response::{IntoResponse, Response};

/// Names the cause in a refusal for want of other peers.
pub async fn explain(state: Shared, uri: axum::http::Uri, response: Response) -> Response {
    let lacks_peers = |error: &&api::Error| {
        error.kind == ErrorKind::Unavailable
            && (matches!(error.reason, Some(Reason::NoQuorum | Reason::AwaitingSecondSite))
                || uri.path() == "/readyz")
    };
    let Some(error) = response.extensions().get().filter(lacks_peers) else { return response };
    let Some(address) = state.network.peer_of_another_release() else { return response };
    let message = format!(
        "the peer at {address} is of another release: restart every peer with the same one, and do not recover. Until then: {}",
        error.message
    );
    Refusal(api::Error { message, ..error.clone() }).into_response()
}
