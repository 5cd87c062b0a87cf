//! The peer's one budget of memory (rule 11).
//!
//! What the process holds is asked of the system, since that is what gets it killed. Work that cannot be stopped,
//! such as parsing, first takes [`Room`]. Workers can be stopped, so they are only watched, but for their
//! [largest steps](search::with_room). So are the [`Lodgers`], which give way to both.

pub(crate) use crate::allocator::return_freed_memory;
use crate::allocator::{AMPLE_BUDGET, suit_large_jobs};
pub use crate::budget::{LEAST_BUDGET, MIB, available};
use crate::lodgers::Lodgers;
use crate::program;
use api::ErrorKind;
use protocol::{Event, Mib};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::mpsc::RecvTimeoutError;
use std::time::{Duration, Instant};
use tokio::sync::mpsc;

/// About the fastest that one thread can touch new memory.
const BYTES_PER_SECOND: f64 = 2e9;
const SHORTEST_LOOK: Duration = Duration::from_millis(2);
const LONGEST_LOOK: Duration = Duration::from_secs(1);
const WHILE_SHORT: Duration = Duration::from_millis(50);
/// How long a small peer keeps pages of the [`program`] that it no longer uses.
const PAGES_KEPT: Duration = Duration::from_secs(2);
/// A solver's step below this is only watched, since asking the system takes longer.
pub(crate) const SMALL_STEP: u64 = MIB;
/// A job with such a step takes far more than the quicker allocator does.
const LARGE_STEP: u64 = 8 * MIB;

/// A smaller [`Room`] is filled within a second.
const LEAST_WATCHED_ROOM: u64 = 512 * MIB;

/// Of the limit. A user's requests may hold more, but give that up to whoever finds no room.
const SHARE_FRACTION: u64 = 8;
/// Of the budget. See [`Memory::allow_for_a_fleet`].
const FLEET_FRACTION: u64 = 16;

pub struct Memory {
    budget: u64,
    /// Three quarters of the budget. The rest is for what workers take while they stop.
    limit: u64,
    allows_for_a_fleet: AtomicBool,
    /// All the [`Room`] that is out. What has been used of it is counted twice, which errs on the safe side.
    promised: AtomicU64,
    rooms: AtomicU64,
    /// The same for each [`Step`]. These are no request's, or workers that crowd each other out would never be thinned.
    steps: AtomicU64,
    pub lodgers: Lodgers,
}

/// Memory that one piece of work may use until this is dropped.
pub struct Room {
    memory: Arc<Memory>,
    bytes: u64,
}

/// Memory that a solver has asked for, until this is dropped.
struct Step {
    memory: Arc<Memory>,
    bytes: u64,
}

pub fn resident() -> u64 {
    memory_stats::memory_stats().map_or(0, |held| held.physical_mem as u64)
}

pub fn mebibytes(bytes: u64) -> Mib {
    Mib::try_from(bytes.div_ceil(MIB)).unwrap_or(Mib::MAX)
}

impl Memory {
    pub fn new(budget: u64) -> Arc<Self> {
        keep_little_freed_memory(budget);
        if budget >= AMPLE_BUDGET {
            crate::allocator::ask_for_huge_pages();
        }
        let (allows_for_a_fleet, promised, rooms, steps, lodgers) = Default::default();
        Arc::new(Self { budget, limit: budget / 4 * 3, allows_for_a_fleet, promised, rooms, steps, lodgers })
    }

    pub fn limit(&self) -> u64 {
        self.limit
    }

    /// A job takes more in a fleet than on a lone peer: there are other peers' drafts, and the blocks of tasks. That must
    /// not tip it over the limit, so it comes out of the last quarter, of which one thread needs little to stop in.
    pub fn allow_for_a_fleet(&self, is_one_thread_of_a_fleet: bool) {
        self.allows_for_a_fleet.store(is_one_thread_of_a_fleet, Ordering::Relaxed);
    }

    fn limit_now(&self) -> u64 {
        self.limit
            + u64::from(self.allows_for_a_fleet.load(Ordering::Relaxed)) * (self.budget / FLEET_FRACTION)
    }

    /// One user's.
    pub fn share(&self) -> u64 {
        self.limit / SHARE_FRACTION
    }

    /// By the process and its children.
    pub fn held(&self) -> u64 {
        self.lodgers.beside(resident())
    }

    pub fn held_beyond_an_idle_peer(&self) -> Mib {
        return_freed_memory();
        mebibytes(self.held().saturating_sub(LEAST_BUDGET / 2))
    }

    pub fn promised(&self) -> u64 {
        self.promised.load(Ordering::Relaxed)
    }

    fn steps(&self) -> u64 {
        self.steps.load(Ordering::Relaxed)
    }

    /// Whether at most one [`Room`] is out, even an empty one.
    pub fn has_one_user(&self) -> bool {
        self.rooms.load(Ordering::Relaxed) <= 1
    }

    /// What is left beside an idle peer, which takes less than half of the least budget.
    pub fn for_jobs(&self) -> Mib {
        mebibytes(self.limit.saturating_sub(LEAST_BUDGET / 2)).max(1)
    }

    /// Refuses as unavailable, since another peer or a later try may have the room.
    pub fn take(self: &Arc<Self>, bytes: u64) -> Result<Room, api::Error> {
        let mut room = self.empty_room();
        room.grow_to(bytes).map(|()| room)
    }

    pub fn empty_room(self: &Arc<Self>) -> Room {
        self.rooms.fetch_add(1, Ordering::Relaxed);
        Room { memory: self.clone(), bytes: 0 }
    }

    /// The program's pages alone can be all that is allowed for an idle peer. A child would then never have had what
    /// there is [for jobs](Self::for_jobs), and one that cannot fit would never be refused for good.
    pub fn make_way_for_a_child(&self) {
        if self.limit < 16 * program::bytes() {
            program::return_pages();
        }
    }

    /// Of the whole budget.
    pub fn left(&self) -> u64 {
        self.budget.saturating_sub(self.held())
    }

    /// That part of what was [left](Self::left) which can be compared with what the peer has [for jobs](Self::for_jobs).
    pub fn below_the_limit(&self, left: u64) -> u64 {
        left.saturating_sub(self.budget - self.limit)
    }

    /// Tells the protocol whenever the process is over its limit. It looks as often as `threads` could get it there,
    /// with the children.
    pub fn watch(self: Arc<Self>, threads: usize, events: mpsc::Sender<Event>) -> std::io::Result<()> {
        let (memory, alarms) = (self.clone(), events.clone());
        search::ask_for_room(move |bytes| match bytes as u64 {
            ..SMALL_STEP => Some(Box::new(())),
            bytes => Some(Box::new(memory.room_for_step(bytes, &alarms)?)),
        });
        let watch = move || {
            let (is_small, mut returned) = (self.limit < 2 * program::bytes(), Instant::now());
            while !events.is_closed() {
                if is_small && returned.elapsed() > PAGES_KEPT {
                    program::return_pages();
                    returned = Instant::now();
                }
                let threads = threads + self.lodgers.children();
                std::thread::sleep(match self.spare_beside(0) {
                    Some(spare) => {
                        Duration::from_secs_f64(spare as f64 / BYTES_PER_SECOND / threads.max(1) as f64)
                            .clamp(SHORTEST_LOOK, LONGEST_LOOK)
                    }
                    None if self.evict_or_stop_workers(&events) => Duration::ZERO,
                    None => WHILE_SHORT,
                });
            }
        };
        std::thread::Builder::new().name("memory".into()).spawn(watch).map(drop)
    }

    /// A step that does not fit has the same effects as if it had been taken.
    fn room_for_step(self: &Arc<Self>, bytes: u64, events: &mpsc::Sender<Event>) -> Option<Step> {
        if bytes >= LARGE_STEP && self.budget >= AMPLE_BUDGET {
            suit_large_jobs();
        }
        self.steps.fetch_add(bytes, Ordering::Relaxed);
        let step = Step { memory: self.clone(), bytes };
        while !self.can_spare(self.promised() + self.steps()) {
            if !self.evict_or_stop_workers(events) {
                self.lodgers.searches().iter().for_each(|search| search.evict(false));
                return None;
            }
        }
        Some(step)
    }

    /// Returns whether a lodger could go.
    fn evict_or_stop_workers(&self, events: &mpsc::Sender<Event>) -> bool {
        let has_evicted = self.lodgers.evict(self.share(), true, self.has_one_user());
        if !has_evicted {
            // A step may be that of a request's own search, and no job must be blamed for that.
            let steps = if self.lodgers.searches().is_empty() { 0 } else { self.steps() };
            let requests = mebibytes(self.promised() + self.lodgers.inside() + steps);
            let _ = events.blocking_send(Event::ShortOfMemory { requests, cursors: false });
        }
        has_evicted
    }

    /// The largest [`Room`] that could be taken now.
    pub fn spare(&self) -> u64 {
        return_freed_memory();
        self.limit_now().saturating_sub(self.held() + self.promised() + self.steps())
    }

    pub fn can_spare(&self, bytes: u64) -> bool {
        self.spare_beside(bytes).is_some()
    }

    fn spare_beside(&self, bytes: u64) -> Option<u64> {
        let limit = self.limit_now().checked_sub(bytes)?;
        let spare = || limit.checked_sub(self.held());
        spare().or_else(|| {
            return_freed_memory();
            spare()
        })
    }
}

impl Room {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// For long work that fills it. What the process gains meanwhile is taken off, or that would count twice, and a
    /// country's parse would seem to leave no room for anything else.
    pub fn fill<T>(&mut self, work: impl FnOnce() -> T) -> T {
        if self.bytes < LEAST_WATCHED_ROOM {
            return work();
        }
        let (all, before, (working, ended)) = (self.bytes, resident(), std::sync::mpsc::channel::<()>());
        std::thread::scope(|scope| {
            let watch = move || {
                while ended.recv_timeout(WHILE_SHORT) == Err(RecvTimeoutError::Timeout) {
                    let left = all.saturating_sub(resident().saturating_sub(before));
                    self.memory.promised.fetch_add(left, Ordering::Relaxed);
                    self.memory
                        .promised
                        .fetch_sub(std::mem::replace(&mut self.bytes, left), Ordering::Relaxed);
                }
            };
            // With no thread for that, it errs on the safe side.
            _ = std::thread::Builder::new().spawn_scoped(scope, watch);
            (work(), drop(working)).0
        })
    }

    /// Leaves this one empty.
    pub fn hand_over(&mut self) -> Self {
        let mut other = self.memory.empty_room();
        other.bytes = std::mem::take(&mut self.bytes);
        other
    }

    /// What it was for is in use by now, and so is measured.
    pub fn empty(&mut self) {
        self.memory.promised.fetch_sub(std::mem::take(&mut self.bytes), Ordering::Relaxed);
    }

    /// Like [`Self::grow_to`], but the lodgers of a user who is over the share give way, if that may help.
    pub fn insist_on(&mut self, bytes: u64) -> Result<(), api::Error> {
        loop {
            let (outcome, memory) = (self.grow_to(bytes), &self.memory);
            let may_fit = || mebibytes(bytes) <= memory.for_jobs();
            if outcome.is_ok() || !may_fit() || !memory.lodgers.evict(memory.share(), false, false) {
                return outcome;
            }
        }
    }

    pub fn grow_to(&mut self, bytes: u64) -> Result<(), api::Error> {
        let (Memory { promised, .. }, more) = (&*self.memory, bytes.saturating_sub(self.bytes));
        if more == 0 {
            return Ok(());
        }
        if self.memory.can_spare(promised.fetch_add(more, Ordering::Relaxed) + more + self.memory.steps()) {
            self.bytes = bytes;
            return Ok(());
        }
        promised.fetch_sub(more, Ordering::Relaxed);
        let (wanted, all) = (mebibytes(bytes), self.memory.for_jobs());
        Err(ErrorKind::Unavailable.because(if wanted > all {
            format!("this takes {wanted} MiB of memory, and --memory leaves this peer {all} MiB for jobs")
        } else {
            format!("this takes {wanted} MiB of memory, which this peer cannot spare now")
        }))
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        self.empty();
        self.memory.rooms.fetch_sub(1, Ordering::Relaxed);
    }
}

impl Drop for Step {
    fn drop(&mut self) {
        self.memory.steps.fetch_sub(self.bytes, Ordering::Relaxed);
    }
}

/// The GNU allocator keeps up to 64 MiB at the top of each thread's heap, and not even asking gets that back.
pub fn keep_little_freed_memory(budget: u64) {
    let most = budget / 128;
    if most < 64 * MIB {
        #[cfg(all(target_os = "linux", target_env = "gnu"))]
        #[expect(unsafe_code, reason = "these take no pointer, and lock the allocator")]
        unsafe {
            libc::mallopt(libc::M_TRIM_THRESHOLD, most as i32);
            libc::mallopt(libc::M_MMAP_THRESHOLD, most as i32 / 2);
        }
    }
}

/// Tests share one process, so those that measure it or fill it take turns.
#[cfg(test)]
pub static WHOLE_PROCESS: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[tokio::test]
    async fn memory_that_nobody_declared_is_noticed_and_so_is_its_return() {
        let _alone = WHOLE_PROCESS.lock().await;
        let (memory, (events, mut heard)) = (Memory::new(256 * MIB), mpsc::channel(1));
        memory.clone().watch(1, events).unwrap();
        assert!(memory.take(100 * MIB).is_ok());
        let mut small_pieces = vec![vec![1u8; 1000]; 200_000];
        let event = tokio::time::timeout(Duration::from_secs(120), heard.recv()).await;
        assert!(matches!(event, Ok(Some(Event::ShortOfMemory { requests: 0, .. }))));
        assert!(memory.take(MIB).is_err());
        // The last one pins the top of the heap.
        small_pieces.drain(..199_999);
        assert!(memory.take(100 * MIB).is_ok());
    }

    #[tokio::test]
    async fn what_a_large_room_has_been_filled_with_counts_once() {
        let _alone = WHOLE_PROCESS.lock().await;
        let memory = Memory::new(1 << 40);
        memory.take(600 * MIB).unwrap().fill(|| {
            let filled = std::hint::black_box(vec![1u8; 200 << 20]);
            let mut looks = (0..2000).inspect(|_| std::thread::sleep(WHILE_SHORT));
            assert!(looks.any(|_| memory.promised() < 500 * MIB));
            drop(filled);
        });
        assert_eq!(memory.promised(), 0);
    }

    #[test]
    fn a_child_that_began_beside_others_has_not_had_all_that_there_is_for_jobs() {
        let memory = Memory::new(1 << 40);
        let had_all = |held: u64| mebibytes(memory.below_the_limit((1 << 40) - held)) >= memory.for_jobs();
        assert!(had_all(20 * MIB) && !had_all(56 * MIB));
    }

    /// What the protocol hears that requests hold, once a step is refused.
    fn requests_at_a_refusal(memory: &Arc<Memory>) -> u64 {
        let (events, mut heard) = mpsc::channel(1);
        assert!(memory.room_for_step(memory.limit(), &events).is_none());
        let Ok(Event::ShortOfMemory { requests, .. }) = heard.try_recv() else { panic!("no shortage") };
        u64::from(requests) * MIB
    }

    #[test]
    fn workers_that_crowd_each_other_out_are_not_taken_for_requests() {
        let memory = Memory::new(1 << 40);
        let step = memory.room_for_step(memory.limit() / 2, &mpsc::channel(1).0);
        assert!(step.is_some() && memory.take(memory.limit() / 2).is_err());
        assert_eq!(requests_at_a_refusal(&memory), 0);
        drop(step);
        assert!(memory.take(memory.limit() / 2).is_ok());
    }

    #[test]
    fn one_thread_of_a_fleet_has_room_for_its_job_beside_what_the_fleet_adds_and_no_more() {
        let memory = Memory::new(100 << 40);
        let fits = |percent: u64| memory.room_for_step(percent << 40, &mpsc::channel(1).0).is_some();
        for is_in_a_fleet in [false, true, false] {
            memory.allow_for_a_fleet(is_in_a_fleet);
            assert_eq!([74, 81, 82].map(fits), [true, is_in_a_fleet, false]);
        }
    }

    #[test]
    fn no_job_is_blamed_for_a_step_that_may_be_a_collectors() {
        let memory = Memory::new(1 << 40);
        let search = memory.lodgers.admit(None, crate::lodgers::Kind::Search, 0);
        assert_eq!(requests_at_a_refusal(&memory), memory.limit());
        assert!(search.evicted().is_some());
    }
}
