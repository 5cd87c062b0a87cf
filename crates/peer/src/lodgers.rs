//! What requests hold for long, and can be made to give up: child processes, unread replies, and searches for a proof.

use crate::lock;
use api::Serial;
use rustix::process::{Pid, Signal, kill_process};
use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, OnceLock, Weak};
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};
use tokio::sync::Notify;

#[derive(Default)]
pub struct Lodgers(Mutex<Vec<Weak<Lodger>>>);

/// It counts until it is dropped.
pub struct Lodger {
    user: Option<Serial>,
    kind: Kind,
    /// What the peer's own process holds for it.
    pub bytes: AtomicU64,
    evicted: OnceLock<Outgrown>,
}

pub enum Kind {
    /// By its id. It is killed.
    Child(u32),
    /// Its connection is told to end.
    Reply(Arc<Notify>),
    /// It sees for itself that it is evicted. Its bytes are what the peer has grown by meanwhile.
    Search,
}

/// What was too little for a request.
#[derive(Clone, Copy)]
pub struct Outgrown {
    pub bytes: u64,
    /// Whether no other request held any.
    pub was_alone: bool,
}

impl Lodgers {
    pub fn admit(&self, user: Option<Serial>, kind: Kind, bytes: u64) -> Arc<Lodger> {
        let lodger = Arc::new(Lodger { user, kind, bytes: bytes.into(), evicted: OnceLock::new() });
        let mut all = lock(&self.0);
        all.retain(|lodger| lodger.strong_count() > 0);
        all.push(Arc::downgrade(&lodger));
        lodger
    }

    fn all(&self) -> Vec<Arc<Lodger>> {
        lock(&self.0).iter().filter_map(Weak::upgrade).collect()
    }

    pub fn children(&self) -> usize {
        self.all().iter().filter(|lodger| lodger.is_child()).count()
    }

    /// The bytes of each reply that waits, with its user.
    pub fn replies(&self) -> Vec<(Option<Serial>, u64)> {
        self.all()
            .iter()
            .filter(|it| matches!(it.kind, Kind::Reply(_)))
            .map(|it| (it.user, it.inside()))
            .collect()
    }

    /// What the peer's own process holds for them.
    pub fn inside(&self) -> u64 {
        self.all().iter().map(|lodger| lodger.inside()).sum()
    }

    /// With what the peer's own process holds. What is known to be an evicted one's is as good as free.
    pub fn beside(&self, resident: u64) -> u64 {
        self.all().iter().fold(resident, |sum, lodger| match lodger.evicted() {
            None => sum + lodger.outside(),
            Some(_) if matches!(lodger.kind, Kind::Search) => sum,
            Some(_) => sum.saturating_sub(lodger.inside()),
        })
    }

    pub fn searches(&self) -> Vec<Arc<Lodger>> {
        self.all().into_iter().filter(|it| matches!(it.kind, Kind::Search)).collect()
    }

    /// Evicts the largest of the user who holds most, and returns whether there was one. Only what a user holds beyond
    /// the `share` can go, or with `any_child` also a child.
    pub fn evict(&self, share: u64, any_child: bool, has_one_user: bool) -> bool {
        let (all, mut of_user) = (self.all(), HashMap::<_, u64>::new());
        let staying = all.iter().filter(|lodger| lodger.evicted().is_none());
        let staying = Vec::from_iter(staying.map(|lodger| (lodger.inside() + lodger.outside(), lodger)));
        staying.iter().for_each(|(bytes, lodger)| *of_user.entry(lodger.user).or_default() += bytes);
        let may_go =
            staying.into_iter().filter(|(_, it)| of_user[&it.user] > share || any_child && it.is_child());
        let largest = may_go.max_by_key(|&(bytes, it)| (of_user[&it.user], bytes));
        largest.map(|(_, lodger)| lodger.evict(has_one_user && all.len() == 1)).is_some()
    }
}

impl Lodger {
    pub fn evict(&self, was_alone: bool) {
        let _ = self.evicted.set(Outgrown { bytes: self.inside() + self.outside(), was_alone });
        match &self.kind {
            Kind::Child(id) => _ = Pid::from_raw(*id as i32).map(|id| kill_process(id, Signal::KILL)),
            Kind::Reply(must_end) => must_end.notify_one(),
            Kind::Search => {}
        }
    }

    pub fn evicted(&self) -> Option<Outgrown> {
        self.evicted.get().copied()
    }

    fn is_child(&self) -> bool {
        matches!(self.kind, Kind::Child(_))
    }

    fn inside(&self) -> u64 {
        self.bytes.load(Ordering::Relaxed)
    }

    /// A child's code is the peer's own, and is counted there.
    fn outside(&self) -> u64 {
        let Kind::Child(id) = self.kind else { return 0 };
        let from_proc = || {
            let status = std::fs::read_to_string(format!("/proc/{id}/status")).ok()?;
            let private = status.lines().find_map(|line| line.strip_prefix("RssAnon:"))?;
            Some(private.trim_end_matches("kB").trim().parse::<u64>().ok()? << 10)
        };
        let from_system = || {
            let (mut system, id) = (System::new().ok()?, sysinfo::Pid::from_u32(id));
            let memory = ProcessRefreshKind::nothing().with_memory();
            let _ = system.refresh_processes_specifics(ProcessesToUpdate::Some(&[id]), false, memory);
            Some(system.process(id)?.memory())
        };
        from_proc().or_else(from_system).unwrap_or(0)
    }
}
