//! The audit log: every change that a client asks for and every refusal, with who asked and from where.

use super::caller::Caller;
use super::refusal::Outcome;
use crate::access::{Statement, User};
use crate::lock;
use crate::trace::Trace;
use api::ErrorKind;
use axum::extract::{MatchedPath, RawPathParams, Request, State};
use axum::middleware::Next;
use axum::response::Response;
use axum::{Extension, RequestExt};
use serde::Serialize;
use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

/// Refusals beyond these are counted and not listed, so that nobody can fill the disk or crowd the changes out.
const REFUSALS_OF_ONE: u64 = 20;
const REFUSALS_OF_STRANGERS: u64 = 100;
const PERIOD: Duration = Duration::from_secs(1);
/// A change waits so long for its line. The first is as long as the protocol takes to call a disk stuck.
const WAIT_FOR_WRITE: Duration = Duration::from_secs(3);
const WAIT_FOR_SYNC: Duration = Duration::from_secs(1);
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
    /// A change that is about to be made, in case the peer dies before it can say how that went.
    Begun {
        action: &'static str,
        change: &'a str,
        #[serde(flatten)]
        facts: Facts<'a>,
    },
    Request {
        action: &'a str,
        #[serde(flatten)]
        facts: Facts<'a>,
    },
    Unlisted {
        of: &'a str,
        refusals: u64,
    },
}

#[derive(Clone, Copy, Serialize)]
struct Facts<'a> {
    user: Option<&'a str>,
    serial: Option<api::Serial>,
    from: SocketAddr,
    path: &'a str,
    job: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    machine: Option<&'a str>,
    revoked: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    priority: Option<i8>,
    /// Null if the client hung up first, which undoes nothing.
    status: Option<u16>,
    reason: Option<&'a str>,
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
    /// What a retry makes if it finds that one called off.
    job_instead: OnceLock<String>,
    machine: OnceLock<String>,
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
    State(audit): State<Arc<Audit>>,
    Extension(caller): Extension<Arc<Caller>>,
    mut request: Request,
    next: Next,
) -> Response {
    let route = request.extensions().get::<MatchedPath>().map_or("", MatchedPath::as_str);
    let (method, path) = (request.method().as_str(), request.uri().path());
    let entry = Arc::new(Entry::new(&audit, caller.address, change(method, route), method, path));
    // As the handler reads them: a path can spell one in many ways.
    for (key, value) in request.extract_parts::<RawPathParams>().await.iter().flatten() {
        let _ = match key {
            "job" => entry
                .job
                .set(value.parse().map_or_else(|_| brief(value), |job: protocol::JobId| job.to_string())),
            "name" if entry.change.is_some() => entry.machine.set(brief(value)),
            _ => Ok(()),
        };
    }
    request.extensions_mut().insert(entry.clone());
    let response = next.run(request).await;
    let reason = response.extensions().get::<api::Error>().map(reason);
    let _ = entry.reply.set((response.status().as_u16(), reason));
    response
}

/// For a request that the HTTP library has refused by itself.
pub fn record_malformed(audit: &Arc<Audit>, from: SocketAddr, error: &hyper::Error) {
    let reason = error.to_string();
    let status = match error.is_parse_too_large() {
        true if reason.contains("URI") => 414,
        true => 431,
        false => 400,
    };
    let _ = Entry::new(audit, from, None, "malformed", "").reply.set((status, Some(reason)));
}

async fn within(time: Duration, work: impl Future<Output = io::Result<()>>) -> io::Result<()> {
    tokio::time::timeout(time, work).await?
}

/// A message about what was sent, or about a job's file, may quote it. That is for the client alone.
fn reason(error: &api::Error) -> String {
    match error.kind {
        ErrorKind::Unauthorized | ErrorKind::Forbidden | ErrorKind::TooSlow | ErrorKind::Unavailable => {
            brief(&error.message)
        }
        ErrorKind::BadInput => "bad input".into(),
        ErrorKind::NotFound => "not found".into(),
        ErrorKind::Refused => "refused".into(),
        ErrorKind::TooLarge => "too large".into(),
        ErrorKind::UnsupportedEncoding => "unsupported encoding".into(),
    }
}

fn brief(text: &str) -> String {
    text[..text.floor_char_boundary(MOST_TEXT_BYTES)].to_owned()
}

impl Entry {
    fn new(
        audit: &Arc<Audit>,
        from: SocketAddr,
        change: Option<&'static str>,
        method: &str,
        path: &str,
    ) -> Self {
        Self {
            audit: audit.clone(),
            change,
            method: brief(method),
            path: brief(path),
            from,
            user: OnceLock::new(),
            job: OnceLock::new(),
            job_instead: OnceLock::new(),
            machine: OnceLock::new(),
            revoked: OnceLock::new(),
            priority: OnceLock::new(),
            is_under_way: false.into(),
            reply: OnceLock::new(),
        }
    }

    fn facts(&self) -> Facts<'_> {
        let (user, reply) = (self.user.get(), self.reply.get());
        Facts {
            user: user.map(|user| user.name.as_str()),
            serial: user.map(|user| user.serial),
            from: self.from,
            path: &self.path,
            job: self.job_instead.get().or(self.job.get()).map(String::as_str),
            machine: self.machine.get().map(String::as_str),
            revoked: self.revoked.get().map(String::as_str),
            priority: self.priority.get().copied(),
            status: reply.map(|(status, _)| *status),
            reason: reply.and_then(|(_, reason)| reason.as_deref()),
        }
    }

    pub fn set_user(&self, user: &User) {
        let _ = self.user.set(user.clone());
    }

    pub fn set_revoked(&self, statement: &Statement) {
        let _ = self.revoked.set(statement.to_string());
    }

    pub fn set_priority(&self, priority: i8) {
        let _ = self.priority.set(priority);
    }

    /// Just before the change is made. It must not be if the file lacks its line, and another peer's may have room.
    pub async fn begin(&self) -> Outcome<()> {
        self.is_under_way.store(true, Ordering::Relaxed);
        let (change, facts) = (self.change.unwrap_or(&self.method), self.facts());
        let Facts { user, from, job, machine, revoked, priority, .. } = facts;
        tracing::info!(change, user, %from, job, machine, revoked, priority, "audit: begun");
        let Some(file) = &self.audit.file else { return Ok(()) };
        let complain = |error: &io::Error| tracing::error!(%error, change, user, %from, job, machine, revoked, "audit: the file may lack this change");
        let written =
            within(WAIT_FOR_WRITE, file.record_now(Line::Begun { action: "begin", change, facts })).await;
        written.inspect_err(complain).map_err(|error| {
            ErrorKind::Unavailable.because(format!("cannot write to the disk of the audit log: {error}"))
        })?;
        // Only a power cut can lose it now, and a slow disk must not stop the fleet.
        _ = within(WAIT_FOR_SYNC, file.sync()).await.inspect_err(complain);
        Ok(())
    }

    /// The job that the request makes.
    pub fn set_job(&self, job: impl ToString) {
        let _ = self.job.set(job.to_string()).or_else(|job| self.job_instead.set(job));
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        let facts = self.facts();
        let Facts { user, from, path, job, machine, revoked, priority, status, reason, .. } = facts;
        let is_refusal = status.is_some_and(|status| (400..500).contains(&status));
        // Once a change is under way no reply undoes it, so it is listed whatever the reply.
        let is_under_way = self.is_under_way.load(Ordering::Relaxed);
        if !is_under_way
            && !((is_refusal || self.change.is_some()) && self.audit.has_room_for(self.user.get(), from))
        {
            return;
        }
        let action = self.change.unwrap_or(&self.method);
        if is_refusal && !is_under_way {
            tracing::warn!(action, user, %from, path, job, status, reason, "audit: refused");
        } else {
            tracing::info!(action, user, %from, job, machine, revoked, priority, status, reason, "audit");
        }
        self.audit.write(Line::Request { action, facts });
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
