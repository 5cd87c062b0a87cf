//! The program's own code and constants. They count as held from their first use, and could fill a small peer.

use std::ops::Range;

/// The addresses of its segments that are never written to.
#[cfg(all(target_os = "linux", target_env = "gnu"))]
#[expect(unsafe_code, reason = "the loader's headers are valid during the call, and `found` outlives it")]
fn segments() -> Vec<Range<usize>> {
    unsafe extern "C" fn note(object: *mut libc::dl_phdr_info, _: usize, found: *mut libc::c_void) -> i32 {
        let (object, found) = unsafe { (&*object, &mut *found.cast::<Vec<Range<usize>>>()) };
        for header in unsafe { std::slice::from_raw_parts(object.dlpi_phdr, object.dlpi_phnum.into()) } {
            if header.p_type == libc::PT_LOAD && header.p_flags & libc::PF_W == 0 {
                let start = (object.dlpi_addr + header.p_vaddr) as usize;
                found.push(start..start + header.p_filesz as usize);
            }
        }
        // The program comes first, and its libraries are small.
        1
    }
    let mut found = Vec::new();
    unsafe { libc::dl_iterate_phdr(Some(note), (&raw mut found).cast()) };
    found
}

#[cfg(not(all(target_os = "linux", target_env = "gnu")))]
fn segments() -> Vec<Range<usize>> {
    Vec::new()
}

pub fn bytes() -> u64 {
    segments().iter().map(|segment| segment.len() as u64).sum()
}

/// Those that are still in use come back from the system's cache.
pub fn return_pages() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    #[expect(unsafe_code, reason = "whole pages that were never written to are read from the file again")]
    unsafe {
        let page = libc::sysconf(libc::_SC_PAGESIZE) as usize;
        for segment in segments() {
            let whole = segment.start.next_multiple_of(page)..segment.end / page * page;
            libc::madvise(whole.start as *mut _, whole.len(), libc::MADV_DONTNEED);
        }
    }
}
