//! The plans that were written last.

use crate::http::map_task::Format;
use crate::turns::Turns;
use api::Serial;
use bytes::Bytes;
use maps::plan::Detail;
use protocol::{JobId, Status};
use search::Cost;
use std::collections::VecDeque;
use std::sync::Mutex;

pub type Key = (JobId, Format, Detail);

pub type Version = (Status, Option<Cost>, Option<blake3::Hash>);

pub struct Plans {
    /// Newest first.
    pub recent: Mutex<VecDeque<(Key, Version, Bytes)>>,
    /// A page asks for several at once, which should not compete for memory.
    pub users: Turns<Option<Serial>>,
    pub writers: Turns<(JobId, Format)>,
}

impl Default for Plans {
    fn default() -> Self {
        Self { recent: Mutex::default(), users: Turns::new(1), writers: Turns::new(1) }
    }
}
