//! Units and numbers that the host and the peer share.

use std::sync::Arc;
use std::time::Duration;

/// Monotonic time since some fixed moment. Peers never compare clocks, and no promise rests on one.
pub type Time = Duration;

pub type Bytes = Arc<[u8]>;

/// Chosen by the host, to match a reply with its request.
pub type RequestId = u64;

/// Names one run of one task. It is never used again in this boot.
pub type WorkerId = u64;

pub type WriteId = u64;

/// An amount of memory, in mebibytes.
pub type Mib = u32;
