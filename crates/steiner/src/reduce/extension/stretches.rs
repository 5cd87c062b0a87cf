//! Shares a sweep among threads. Each keeps to a stretch of its own, so its caches stay warm and it sees the
//! edits to its earlier neighbours soon, much as a single thread would.

use super::prober::{Edit, Prober};
use crate::share::lock;
use crate::tuning::{EXTENSION_LEASES, ITEMS_PER_TASK};
use rayon::prelude::*;
use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};

/// One prober and one stretch for each thread of the pool. Only those that turn up get any items.
pub(super) struct Stretches {
    probers: Vec<Mutex<Option<Prober>>>,
    left: Mutex<Vec<Range<usize>>>,
    /// The most items that a thread takes in a round. Each round has to wake the threads again.
    lease: usize,
}

impl Stretches {
    pub fn new(items: usize) -> Self {
        let mut stretches = vec![0..0; rayon::current_num_threads()];
        stretches[this_thread()] = 0..items;
        Self {
            probers: stretches.iter().map(|_| Mutex::default()).collect(),
            left: Mutex::new(stretches),
            lease: ITEMS_PER_TASK.max(items / EXTENSION_LEASES),
        }
    }

    pub fn is_done(&self) -> bool {
        lock(&self.left).iter().all(Range::is_empty)
    }

    pub fn work(&self) -> u64 {
        self.probers.iter().filter_map(|prober| Some(lock(prober).as_ref()?.work)).sum()
    }

    /// All stop when the first does, so that none waits for a slow one.
    pub fn round(
        &self,
        workers: usize,
        test: impl Fn(&mut Prober, usize) -> Option<Edit> + Sync,
    ) -> Vec<Edit> {
        let is_over = AtomicBool::new(false);
        let work = |_| {
            let mut prober = lock(&self.probers[this_thread()]);
            let prober = prober.get_or_insert_with(Prober::new);
            let (mut lease, mut edits) = (self.lease(), Vec::new());
            while !lease.is_empty() && !is_over.load(Ordering::Relaxed) {
                edits.extend(test(prober, lease.start));
                lease.start += 1;
                if lease.is_empty() {
                    is_over.store(true, Ordering::Relaxed);
                }
            }
            lock(&self.left)[this_thread()].start = lease.start;
            edits
        };
        (0..workers).into_par_iter().with_max_len(1).flat_map_iter(work).collect()
    }

    /// The next items of this thread's stretch. If that is used up, it takes half of the longest.
    fn lease(&self) -> Range<usize> {
        let (mut stretches, own) = (lock(&self.left), this_thread());
        if stretches[own].is_empty()
            && let Some(longest) = stretches.iter_mut().max_by_key(|stretch| stretch.len())
        {
            let middle = longest.start + longest.len() / 2;
            stretches[own] = middle..std::mem::replace(&mut longest.end, middle);
        }
        let Range { start, end } = stretches[own];
        stretches[own].start = end.min(start + self.lease);
        start..stretches[own].start
    }
}

fn this_thread() -> usize {
    rayon::current_thread_index().unwrap_or(0)
}
