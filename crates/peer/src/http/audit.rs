//! The audit log: every change that a client asks for and every refusal, with who asked and from where.

use super::Shared;
use super::gate::Caller;
use crate::access::{Statement, User};
use crate::lock;
use crate::trace::Trace;
use axum::Extension;
use axum::extract::{MatchedPath, Request};
use axum::middleware::Next;
use axum::response::Response;
use serde::Serialize;
use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

/// Refusals beyond these are counted and not listed, so that nobody can fill the disk or crowd the changes out.
const REFUSALS_OF_ONE: u64 = 20;
const REFUSALS_OF_STRANGERS: u64 = 100;
const PERIOD: Duration = Duration::from_secs(1);
const MOST_TEXT_BYTES: usize = 200;

pub struct Audit {
    file: Option<Trace>,
    refusals: Mutex<Refusals>,
}

/// In this period, by the user's name or else the stranger's address.
#[derive(Default)]
struct Refusals {
    of_each: HashMap<String, u64>,
    of_strangers: u64,
}

#[derive(Serialize)]
#[serde(tag = "note", rename_all = "snake_case")]
enum Line<'a> {
    Request {
        action: &'a str,
        user: Option<&'a str>,
        serial: Option<String>,
        from: SocketAddr,
        path: &'a str,
        job: Option<&'a str>,
        revoked: Option<&'a str>,
        #[serde(skip_serializing_if = "Option::is_none")]
        priority: Option<i8>,
        /// Null if the client hung up first, which undoes nothing.
        status: Option<u16>,
        reason: Option<&'a str>,
    },
    Unlisted {
        of: &'a str,
        refusals: u64,
    },
}

/// One request. It is written when it is dropped, so that a client cannot escape the log by hanging up.
pub struct Entry {
    audit: Arc<Audit>,
    change: Option<&'static str>,
    method: String,
    path: String,
    from: SocketAddr,
    user: OnceLock<User>,
    job: OnceLock<String>,
    revoked: OnceLock<String>,
    priority: OnceLock<i8>,
    is_under_way: AtomicBool,
    reply: OnceLock<(u16, Option<String>)>,
}

fn change(method: &str, route: &str) -> Option<&'static str> {
    Some(match (method, route) {
        ("POST", "/v1/jobs") => "submit",
        ("POST", "/v1/jobs/{job}/cancel") => "cancel",
        ("POST", "/v1/jobs/{job}/priority") => "priority",
        ("POST", "/v1/jobs/{job}/resume") => "resume",
        ("DELETE", "/v1/jobs/{job}") => "forget",
        ("DELETE", "/v1/peers/{name}") => "remove",
        ("POST", "/v1/restore") => "restore",
        ("POST", "/v1/recover") => "recover",
        ("POST", "/v1/revocations") => "revoke",
        _ => return None,
    })
}

pub async fn record(
    state: Shared,
    Extension(caller): Extension<Arc<Caller>>,
    mut request: Request,
    next: Next,
) -> Response {
    let route = request.extensions().get::<MatchedPath>().map_or("", MatchedPath::as_str);
    let entry = Arc::new(Entry {
        audit: state.audit.clone(),
        change: change(request.method().as_str(), route),
        method: brief(request.method().as_str()),
        path: brief(request.uri().path()),
        from: caller.address,
        user: OnceLock::new(),
        job: OnceLock::new(),
        revoked: OnceLock::new(),
        priority: OnceLock::new(),
        is_under_way: false.into(),
        reply: OnceLock::new(),
    });
    request.extensions_mut().insert(entry.clone());
    let response = next.run(request).await;
    let reason = response.extensions().get::<api::Error>().map(|error| brief(&error.message));
    let _ = entry.reply.set((response.status().as_u16(), reason));
    response
}

fn brief(text: &str) -> String {
    text[..text.floor_char_boundary(MOST_TEXT_BYTES)].to_owned()
}

impl Entry {
    pub fn set_user(&self, user: &User) {
        let _ = self.user.set(user.clone());
    }

    pub fn set_revoked(&self, statement: &Statement) {
        let _ = self.revoked.set(statement.to_string());
    }

    pub fn set_priority(&self, priority: i8) {
        let _ = self.priority.set(priority);
    }

    /// Just before the change is made.
    pub fn begin(&self) {
        self.is_under_way.store(true, Ordering::Relaxed);
    }

    /// The job that the request makes.
    pub fn set_job(&self, job: impl ToString) {
        let _ = self.job.set(job.to_string());
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        let (user, from, revoked) = (self.user.get(), self.from, self.revoked.get().map(String::as_str));
        let (status, reason) =
            self.reply.get().map_or((None, None), |(code, why)| (Some(*code), why.as_deref()));
        let is_refusal = status.is_some_and(|status| (400..500).contains(&status));
        // Once a change is under way no reply undoes it, so it is listed whatever the reply.
        let is_under_way = self.is_under_way.load(Ordering::Relaxed);
        if !is_under_way && !((is_refusal || self.change.is_some()) && self.audit.has_room_for(user, from)) {
            return;
        }
        let (action, path) = (self.change.unwrap_or(&self.method), self.path.as_str());
        let job = self
            .job
            .get()
            .map(String::as_str)
            .or(path.strip_prefix("/v1/jobs/").and_then(|rest| rest.split('/').next()));
        let (serial, user) = (user.map(|user| user.serial.to_string()), user.map(|user| user.name.as_str()));
        let priority = self.priority.get().copied();
        if is_refusal && !is_under_way {
            tracing::warn!(action, user, %from, path, job, status, reason, "audit: refused");
        } else {
            tracing::info!(action, user, %from, job, machine = path.strip_prefix("/v1/peers/"), revoked, priority, status, reason, "audit");
        }
        self.audit.write(Line::Request {
            action,
            user,
            serial,
            from,
            path,
            job,
            revoked,
            priority,
            status,
            reason,
        });
    }
}

impl Audit {
    pub fn new(file: Option<Trace>) -> Arc<Self> {
        Arc::new(Self { file, refusals: Mutex::default() })
    }

    fn write(&self, line: Line) {
        if let Some(file) = &self.file {
            file.record(line);
        }
    }

    fn has_room_for(&self, user: Option<&User>, from: SocketAddr) -> bool {
        let Refusals { of_each, of_strangers } = &mut *lock(&self.refusals);
        let mut who =
            user.map_or_else(|| format!("address {}", from.ip()), |user| format!("user {}", user.name));
        let is_crowded =
            user.is_none() && *of_strangers >= REFUSALS_OF_STRANGERS && !of_each.contains_key(&who);
        if is_crowded {
            who = "other addresses".into();
        }
        let count = of_each.entry(who).or_insert(if is_crowded { REFUSALS_OF_ONE } else { 0 });
        *count += 1;
        let has_room = *count <= REFUSALS_OF_ONE;
        *of_strangers += u64::from(has_room && user.is_none());
        has_room
    }

    pub async fn keep_counting(self: Arc<Self>) {
        loop {
            tokio::time::sleep(PERIOD).await;
            self.end_period();
        }
    }

    fn end_period(&self) {
        let counts = std::mem::take(&mut *lock(&self.refusals)).of_each;
        for (of, count) in counts.iter().filter(|&(_, &count)| count > REFUSALS_OF_ONE) {
            let refusals = count - REFUSALS_OF_ONE;
            tracing::warn!(of, refusals, "audit: more refusals than are listed");
            self.write(Line::Unlisted { of, refusals });
        }
    }
}

#[test]
fn a_flood_of_refusals_is_bounded_and_hides_nobody_else() {
    let audit = Audit::new(None);
    let stranger = |host: u16| SocketAddr::from(([10, 0, (host >> 8) as u8, host as u8], 1));
    let listed = |hosts: &mut dyn Iterator<Item = u16>| {
        hosts.filter(|&host| audit.has_room_for(None, stranger(host))).count() as u64
    };
    assert_eq!(listed(&mut std::iter::repeat_n(0, 1000)), REFUSALS_OF_ONE);
    assert_eq!(listed(&mut (1..5000)), REFUSALS_OF_STRANGERS - REFUSALS_OF_ONE);
    let user = User { name: "ann".into(), role: api::Role::Reader, serial: api::Serial(1), expires: None };
    assert!(audit.has_room_for(Some(&user), stranger(0)));
    audit.end_period();
    assert_eq!(listed(&mut (0..1)), 1);
}
