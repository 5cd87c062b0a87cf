//! Who may ask.

use super::{Outcome, Shared};
use api::ErrorKind;
use axum::Extension;
use axum::extract::{Request, State};
use axum::http::header::AUTHORIZATION;
use axum::middleware::Next;
use axum::response::Response;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

/// What is known of one connection.
pub struct Caller {
    /// It uses TLS, or comes from this machine.
    pub is_private: AtomicBool,
    pub has_shown_token: AtomicBool,
}

impl Caller {
    pub fn at(address: SocketAddr) -> Arc<Self> {
        let is_private = address.ip().to_canonical().is_loopback().into();
        Arc::new(Self { is_private, has_shown_token: false.into() })
    }
}

pub async fn require_privacy(
    Extension(caller): Extension<Arc<Caller>>,
    request: Request,
    next: Next,
) -> Outcome<Response> {
    if !caller.is_private.load(Ordering::Relaxed) {
        return Err(ErrorKind::Unauthorized.because("plain HTTP is for loopback only: use https").into());
    }
    Ok(next.run(request).await)
}

pub async fn require_token(
    State(state): Shared,
    Extension(caller): Extension<Arc<Caller>>,
    request: Request,
    next: Next,
) -> Outcome<Response> {
    let header = request.headers().get(AUTHORIZATION).and_then(|value| value.to_str().ok());
    let token = header
        .and_then(|value| value.split_once(' '))
        .filter(|(kind, _)| kind.eq_ignore_ascii_case("bearer"));
    // Hashes compare in constant time.
    if token.is_none_or(|(_, token)| blake3::hash(token.as_bytes()) != state.token) {
        return Err(ErrorKind::Unauthorized.because("the client token is missing or wrong").into());
    }
    caller.has_shown_token.store(true, Ordering::Relaxed);
    Ok(next.run(request).await)
}
