//! Who may ask for what.

use super::answer::{options, owner};
use super::audit::Entry;
use super::caller::{CREDENTIAL, Caller};
use super::news::{require_news, require_news_or_authority};
use super::refusal::{Outcome, Refusal};
use super::state::{Shared, State};
use super::unsent;
use crate::access::{SHARED, User};
use crate::lock;
use api::{ErrorKind, Role};
use axum::Extension;
use axum::extract::{MatchedPath, Request};
use axum::http::header::AUTHORIZATION;
use axum::http::{Method, StatusCode};
use axum::middleware::Next;
use axum::response::Response;
use protocol::JobId;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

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

/// A route that is not named here is for readers if it only reads, and otherwise for planners.
fn least_role(method: &Method, route: &str) -> Role {
    match (method.as_str(), route) {
        ("GET" | "HEAD", _) | ("POST", "/v1/jobs/{job}/certificate") => Role::Reader,
        ("DELETE", _) | (_, "/v1/recover" | "/v1/restore") => Role::Admin,
        _ => Role::Planner,
    }
}

/// What an operator needs of a peer just when it is cut off.
fn is_for_emergencies(route: &str) -> bool {
    matches!(route, "/v1/fleet" | "/v1/peers" | "/v1/targets" | "/metrics")
}

/// Gives the handler the [`User`].
pub async fn require_token(
    state: Shared,
    Extension(caller): Extension<Arc<Caller>>,
    Extension(entry): Extension<Arc<Entry>>,
    route: MatchedPath,
    mut request: Request,
    next: Next,
) -> Outcome<Response> {
    let header = request.headers().get(AUTHORIZATION).and_then(|value| value.to_str().ok());
    let user = header
        .and_then(|value| value.split_once(' '))
        .filter(|(kind, _)| kind.eq_ignore_ascii_case("bearer"))
        .and_then(|(_, token)| state.fleet.user(token))
        .ok_or_else(|| ErrorKind::Unauthorized.because("the client token is missing or wrong"))?;
    entry.set_user(&user);
    state.revocations.meet_user(&user);
    *lock(&caller.user) = Some(user.clone());
    require_valid(&state, &user)?;
    let least = least_role(request.method(), route.as_str());
    if user.role < least {
        lock(&caller.served).insert(user.serial);
        let fault = format!("this takes the role {least}, and {} has the role {}", user.name, user.role);
        return Err(ErrorKind::Forbidden.because(fault).into());
    }
    let (is_read, mut needs_news) = (least == Role::Reader, !is_for_emergencies(route.as_str()));
    if route.as_str() == "/v1/recover" && state.sites.names.len() == 1 {
        require_news_or_authority(&state, &user).await?;
        needs_news = false;
    } else if needs_news && user.name != SHARED {
        // The one user of a trial is first told what the fleet lacks, as `awaiting_second_site`. That gives out no job.
        require_news(&state, is_read).await?;
    }
    request.extensions_mut().insert(user.clone());
    // A long poll or an upload ends with its credential.
    let response = tokio::select! {
        biased;
        () = state.revocations.until_revoked(user.serial) => return Err(revoked(&user)),
        () = tokio::time::sleep(user.time_left().unwrap_or(Duration::MAX)) => return Err(expired(&user)),
        response = CREDENTIAL.scope(user.serial, next.run(request)) => response,
    };
    if needs_news && response.status() != StatusCode::SERVICE_UNAVAILABLE {
        require_news(&state, is_read).await?;
    }
    lock(&caller.served).insert(user.serial);
    require_valid(&state, &user)?;
    unsent::admit(&state, &user, &caller, response).await
}

fn require_valid(state: &State, user: &User) -> Outcome<()> {
    if user.time_left() == Some(Duration::ZERO) {
        return Err(expired(user));
    }
    state.revocations.holder(user.serial).map_or(Ok(()), |_| Err(revoked(user)))
}

fn expired(user: &User) -> Refusal {
    ErrorKind::Unauthorized.because(format!("this credential of {} has expired", user.name)).into()
}

fn revoked(user: &User) -> Refusal {
    ErrorKind::Unauthorized.because(format!("this credential of {} is revoked", user.name)).into()
}

/// Only its owner or an admin may stop a job, carry it on, or change its priority.
pub async fn require_owner(state: &State, user: &User, job: JobId) -> Outcome<()> {
    if user.name == SHARED {
        return Ok(());
    }
    let options = options(state, job).await?;
    // A revocation may have come with the job.
    require_valid(state, user)?;
    match owner(&options) {
        owner if user.may_steer(owner.as_deref()) => Ok(()),
        owner => {
            let owner = owner.as_deref().unwrap_or("nobody");
            Err(ErrorKind::Forbidden
                .because(format!("the job belongs to {owner}, not to {}", user.name))
                .into())
        }
    }
}
