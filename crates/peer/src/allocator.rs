//! The system's allocator, until a process with memory to spare begins a large piece of work. Then it is mimalloc.
//!
//! A solver's threads make and drop arrays of many megabytes, and the system's allocator hands each back to the kernel
//! (journal/allocator.md). But mimalloc doubles an idle peer's memory, and reserves addresses by the gibibyte.

use crate::refused::insist;
use libmimalloc_sys::{
    mi_any_heap_contains, mi_cfree, mi_collect, mi_malloc_aligned, mi_realloc_aligned, mi_zalloc_aligned,
};
use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

const HUGE_PAGE: usize = 2 << 20;
/// A solver's larger blocks stay with the system, which can grow them without a copy, and takes them back at once.
const LARGEST_OF_A_SOLVER: usize = 64 << 20;
/// A smaller budget could not spare what huge pages and mimalloc leave unused.
pub(crate) const AMPLE_BUDGET: u64 = 8 << 30;

/// Smaller blocks are mimalloc's, unless they are older. So it must never fall.
static LEAST_OF_THE_SYSTEM: AtomicUsize = AtomicUsize::new(0);
static WANTS_HUGE_PAGES: AtomicBool = AtomicBool::new(false);

pub struct Allocator;

impl Allocator {
    /// Filling a large array then takes a 512th of the page faults.
    pub fn use_huge_pages() {
        ask_for_huge_pages();
    }

    /// A map is tens of millions of small blocks, which one thread makes and another frees. The system's allocator locks a heap
    /// for that, so from now on they come from mimalloc (journal/plans-on-all-threads.md).
    pub fn suit_maps() {
        Self::use_huge_pages();
        LEAST_OF_THE_SYSTEM.fetch_max(HUGE_PAGE, Relaxed);
    }

    /// The same, for threads that each make and drop one district's arrays after another. The system's allocator would let each
    /// keep as much as it has ever had.
    pub fn suit_districts() {
        Self::suit_maps();
        #[cfg(all(target_os = "linux", target_env = "gnu"))]
        #[expect(unsafe_code, reason = "it takes no pointer, and locks the allocator")]
        unsafe {
            libc::mallopt(libc::M_MMAP_THRESHOLD, HUGE_PAGE as i32);
        }
    }

    /// Between two stages of a map. What one thread has freed of another's blocks stays that one's until it looks.
    pub fn tidy_up() {
        rayon::spawn_broadcast(|_| return_freed_memory());
        return_freed_memory();
    }

    /// To be called before any thread is started.
    pub fn suit_a_solver(threads: usize) {
        Self::use_huge_pages();
        if crate::budget::available() >= AMPLE_BUDGET {
            suit_large_jobs();
        } else if threads == 1 {
            // One thread's work still passes from one of the system's threads to another, and each would have a heap of its own.
            limit_heaps(1);
            #[cfg(all(target_os = "linux", target_env = "gnu"))]
            #[expect(unsafe_code, reason = "these take no pointer, and lock the allocator")]
            unsafe {
                libc::mallopt(libc::M_MMAP_THRESHOLD, 32 << 20);
                libc::mallopt(libc::M_TRIM_THRESHOLD, 256 << 20);
            }
        }
    }
}

/// For a process with an [`AMPLE_BUDGET`].
pub(crate) fn suit_large_jobs() {
    LEAST_OF_THE_SYSTEM.fetch_max(LARGEST_OF_A_SOLVER, Relaxed);
}

/// Both allocators keep much of what was freed until they are asked.
pub(crate) fn return_freed_memory() {
    #[expect(unsafe_code, reason = "they take no pointer, and any thread may call them at any time")]
    unsafe {
        if may_be_mimallocs(0) {
            mi_collect(true);
        }
        #[cfg(all(target_os = "linux", target_env = "gnu"))]
        libc::malloc_trim(0);
    }
}

/// To be called before any thread is started.
pub fn fit_heaps_to_addresses() {
    crate::budget::most_heaps().into_iter().for_each(limit_heaps);
}

fn limit_heaps(_most: u64) {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    #[expect(unsafe_code, reason = "it takes no pointer, and locks the allocator")]
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, _most.try_into().unwrap_or(i32::MAX));
    }
}

pub(crate) fn ask_for_huge_pages() {
    WANTS_HUGE_PAGES.store(true, Relaxed);
}

/// Asks for huge pages wherever a whole one fits. A refusal changes nothing.
#[inline]
fn advised(block: *mut u8, size: usize) -> *mut u8 {
    if size >= HUGE_PAGE && !block.is_null() && WANTS_HUGE_PAGES.load(Relaxed) {
        #[cfg(target_os = "linux")]
        #[expect(
            unsafe_code,
            reason = "the block is the system's, and the advice changes no byte of its pages"
        )]
        unsafe {
            let (start, end) = (block.addr(), block.addr() + libc::malloc_usable_size(block.cast()));
            let page = libc::sysconf(libc::_SC_PAGESIZE) as usize;
            // Advice for only a part splits the block's mapping, and it is then copied whenever it grows.
            let pages = match may_be_mimallocs(0) {
                true => start / page * page..end.next_multiple_of(page),
                false => start.next_multiple_of(HUGE_PAGE)..end / HUGE_PAGE * HUGE_PAGE,
            };
            libc::madvise(block.with_addr(pages.start).cast(), pages.len(), libc::MADV_HUGEPAGE);
        }
    }
    block
}

#[inline]
fn may_be_mimallocs(size: usize) -> bool {
    size < LEAST_OF_THE_SYSTEM.load(Relaxed)
}

#[expect(
    unsafe_code,
    reason = "each call is passed on as it is, and a block goes back to the allocator that it came from"
)]
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        match may_be_mimallocs(layout.size()) {
            true => insist(|| unsafe { mi_malloc_aligned(layout.size(), layout.align()).cast() }),
            false => advised(insist(|| unsafe { System.alloc(layout) }), layout.size()),
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        match may_be_mimallocs(layout.size()) {
            true => insist(|| unsafe { mi_zalloc_aligned(layout.size(), layout.align()).cast() }),
            false => advised(insist(|| unsafe { System.alloc_zeroed(layout) }), layout.size()),
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        unsafe {
            if !(may_be_mimallocs(layout.size()) && mi_any_heap_contains(block.cast())) {
                return advised(insist(|| System.realloc(block, layout, size)), size);
            } else if may_be_mimallocs(size) {
                return insist(|| mi_realloc_aligned(block.cast(), size, layout.align()).cast());
            }
            let new = self.alloc(Layout::from_size_align_unchecked(size, layout.align()));
            if !new.is_null() {
                new.copy_from_nonoverlapping(block, size.min(layout.size()));
                self.dealloc(block, layout);
            }
            new
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if !(may_be_mimallocs(layout.size()) && unsafe { mi_cfree(block.cast()) }) {
            unsafe { System.dealloc(block, layout) }
        }
    }
}

#[test]
#[expect(unsafe_code, reason = "each block is used within the size that it has")]
fn blocks_of_either_allocator_keep_their_bytes_as_they_grow_and_shrink() {
    let layout = |size| Layout::from_size_align(size, 8).unwrap();
    unsafe {
        let earlier = Allocator.alloc_zeroed(layout(8));
        Allocator::suit_maps();
        let later = Allocator.alloc_zeroed(layout(8));
        for mut block in [earlier, later, Allocator.alloc_zeroed(layout(8))] {
            *block.cast::<u64>() += 77;
            for sizes in [8, 900, 3 * HUGE_PAGE, 40 * HUGE_PAGE, 100, 16].windows(2) {
                block = Allocator.realloc(block, layout(sizes[0]), sizes[1]);
                assert_eq!(*block.cast::<u64>(), 77);
                *block.add(sizes[1] - 1) = 1;
            }
            suit_large_jobs();
            return_freed_memory();
            Allocator.dealloc(block, layout(16));
        }
    }
}
