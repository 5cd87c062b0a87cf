//! The system's allocator, set up for a process that only solves (journal/root-of-a-region.md).
//!
//! A solver's passes over a large map make and drop arrays of many megabytes. A peer must give memory back to stay within
//! its budget, so it takes only the huge pages, and only if that is large.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

const HUGE_PAGE: usize = 2 << 20;

static WANTS_HUGE_PAGES: AtomicBool = AtomicBool::new(false);

pub struct Allocator;

impl Allocator {
    /// Filling a large array then takes a 512th of the page faults.
    pub fn use_huge_pages() {
        ask_for_huge_pages();
    }

    /// To be called before any thread is started.
    pub fn suit_a_solver(threads: usize) {
        Self::use_huge_pages();
        // One thread's work still passes from one of the system's threads to another, and each would have a heap of its own.
        if threads == 1 {
            #[cfg(all(target_os = "linux", target_env = "gnu"))]
            #[expect(unsafe_code, reason = "these take no pointer, and lock the allocator")]
            unsafe {
                libc::mallopt(libc::M_ARENA_MAX, 1);
                libc::mallopt(libc::M_MMAP_THRESHOLD, 32 << 20);
                libc::mallopt(libc::M_TRIM_THRESHOLD, 256 << 20);
            }
        }
    }
}

pub(crate) fn ask_for_huge_pages() {
    WANTS_HUGE_PAGES.store(true, Relaxed);
}

/// Asks for huge pages wherever a whole one fits. A refusal changes nothing.
#[inline]
fn advised(block: *mut u8, size: usize) -> *mut u8 {
    if size >= HUGE_PAGE && !block.is_null() && WANTS_HUGE_PAGES.load(Relaxed) {
        let skipped = block.addr().next_multiple_of(HUGE_PAGE) - block.addr();
        let length = (size - skipped) / HUGE_PAGE * HUGE_PAGE;
        #[cfg(target_os = "linux")]
        #[expect(unsafe_code, reason = "the range is within the block, and the advice changes no byte of it")]
        unsafe {
            libc::madvise(block.wrapping_add(skipped).cast(), length, libc::MADV_HUGEPAGE);
        }
    }
    block
}

#[expect(unsafe_code, reason = "each call is passed on to the system's allocator as it is")]
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        advised(unsafe { System.alloc(layout) }, layout.size())
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        advised(unsafe { System.alloc_zeroed(layout) }, layout.size())
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        advised(unsafe { System.realloc(block, layout, size) }, size)
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { System.dealloc(block, layout) }
    }
}
