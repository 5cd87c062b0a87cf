//! How much memory the machine, the cgroup and the process's own limits allow.

use rustix::process::{Resource, getrlimit};
use search::WORKER_STACK_BYTES;
use sysinfo::{MemoryRefreshKind, RefreshKind, System};

pub const MIB: u64 = 1 << 20;
pub const LEAST_BUDGET: u64 = 64 * MIB;
/// Beside those of its `--threads`: for lingering workers, the protocol, loads, requests and certificates.
const STACKS_OF_A_PEER: usize = 10;
/// Of a limit on addresses, for those that the allocator's heaps have reserved and do not use.
const HEAPS_FRACTION: u64 = 16;
/// What the GNU allocator reserves to make a heap, after the first.
const HEAP_BYTES: u64 = 128 * MIB;

/// Left alone, the GNU allocator gives each thread a heap, and those can take all of a limit on addresses.
pub(crate) fn most_heaps() -> Option<u64> {
    getrlimit(Resource::As).current.map(|limit| 1 + limit / HEAPS_FRACTION / HEAP_BYTES)
}

fn beside_heaps(addresses: u64) -> u64 {
    addresses - addresses / HEAPS_FRACTION / HEAP_BYTES * HEAP_BYTES
}

/// The memory and the threads of a peer that was `given` so much, or nothing. A limit of the process's own counts stacks that
/// are never touched, and to pass it is to abort, so no setting goes beyond it.
pub fn budget_of_a_peer(given: Option<u64>, threads: usize) -> (u64, usize) {
    let wanted = (given.unwrap_or_else(available), threads);
    let (bytes, threads) = of_process().map_or(wanted, |limit| within(limit, wanted));
    if (bytes, threads) != wanted {
        let mib = bytes / MIB;
        tracing::warn!("the process's limit on memory allows only --threads {threads} --memory {mib}M");
    }
    (bytes, threads)
}

/// Threads give way until the memory has half of the `limit`. Too few cost time, but too little memory fails jobs.
fn within(limit: u64, (bytes, threads): (u64, usize)) -> (u64, usize) {
    // Each thread has a worker's stack, and one in a presolve's pool.
    let left = |threads| limit.saturating_sub(((2 * threads + STACKS_OF_A_PEER) * WORKER_STACK_BYTES) as u64);
    let threads = (1..=threads).rfind(|&threads| left(threads) >= bytes.min(limit / 2)).unwrap_or(1);
    (bytes.min(left(threads).max(LEAST_BUDGET)), threads)
}

/// The least of what the machine, the cgroup and the process's limits allow.
pub fn available() -> u64 {
    // Its own limits count stacks and spare capacity that are never touched.
    let limits = of_system().into_iter().chain(of_process().map(|bytes| bytes / 2));
    limits.min().unwrap_or(u64::MAX).max(LEAST_BUDGET)
}

pub(crate) fn of_process() -> Option<u64> {
    getrlimit(Resource::As)
        .current
        .map(beside_heaps)
        .into_iter()
        .chain(getrlimit(Resource::Data).current)
        .min()
}

/// The less of the machine's and the cgroup's.
pub(crate) fn of_system() -> Option<u64> {
    let machine = RefreshKind::nothing().with_memory(MemoryRefreshKind::nothing().with_ram());
    let of_machine = System::new_with_specifics(machine).ok().map(|system| system.total_memory());
    of_machine.filter(|&bytes| bytes > 0).into_iter().chain(crate::cgroup::memory_limit()).min()
}

#[test]
fn threads_give_way_to_memory_up_to_half_of_a_limit() {
    for (limit, (mib, threads), (mib_left, threads_left)) in [
        (4096, (2048, 4), (2048, 4)),
        (4096, (2048, 32), (2048, 11)),
        (4096, (256, 32), (256, 25)),
        (4096, (4096, 4), (2944, 4)),
        (700, (340, 8), (64, 1)),
    ] {
        assert_eq!(within(limit * MIB, (mib * MIB, threads)), (mib_left * MIB, threads_left));
    }
}
