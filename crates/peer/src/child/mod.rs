//! Work whose memory nobody can foresee, in a process of its own (rule 11).
//!
//! The child is this same build. It reads its inputs from standard input, writes its reply to standard output, and says
//! on standard error how that went. It ends when its input is closed, so it outlives neither its request nor the peer.
//!
//! Two things hold it in. It counts against the peer's memory, and is the first to go when that runs short. And however
//! late that is noticed, the kernel gives it no more than what was left of `--memory` when it began.

mod inside;
mod outside;

pub use inside::serve;
pub use outside::{Stopped, run};

/// The one argument that makes the program such a child.
pub const ARGUMENT: &str = "work-for-a-peer";

type Verdict = Result<(), api::Error>;

const MOST_VERDICT_BYTES: usize = 1 << 20;

/// With so much, children may spend memory to save time. The faster allocator reserves a GiB at once.
pub const AMPLE_ROOM: u64 = 12 << 30;
