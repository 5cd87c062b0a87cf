//! The maps of countries that somebody is looking at.

use crate::turns::Turns;
use maps::plan::{Detail, Pyramid};
use protocol::JobId;
use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use tokio::time::Instant;

/// With no detail, it is of the sites alone.
pub type Key = (JobId, Option<Detail>);

pub struct Pyramids {
    pub kept: Mutex<HashMap<Key, Kept>>,
    /// One drawing takes all cores, and gigabytes. The sites of one job are drawn once.
    pub drawings: Turns<Option<JobId>>,
}

pub struct Kept {
    /// With its edition.
    pub latest: Option<(String, Arc<Pyramid>)>,
    pub is_being_drawn: bool,
    /// Why the last drawing failed, and when.
    pub fault: Option<(api::Error, Instant)>,
    pub asked: Instant,
}

impl Default for Pyramids {
    fn default() -> Self {
        Self { kept: Mutex::default(), drawings: Turns::new(1) }
    }
}

impl Kept {
    pub fn bytes(&self) -> u64 {
        self.latest.as_ref().map_or(0, |(_, own)| own.bytes() as u64)
    }
}
