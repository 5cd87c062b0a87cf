//! When this peer last knew that it had missed no revocation.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

pub struct News {
    pub pauses_made_good: AtomicU64,
    /// When this peer was last sure, in seconds since 1970. It is 0 on an empty disk.
    pub last: AtomicU64,
    pub path: PathBuf,
    /// How stale its revocations may be, for a read.
    allowance: Duration,
    /// Drawn at the start.
    pub challenge: u32,
}

impl News {
    pub fn open(data: &Path, allowance: Duration) -> Self {
        let path = data.join(crate::store::IN_TOUCH);
        let last = std::fs::read_to_string(&path).ok().and_then(|text| text.parse().ok());
        Self {
            pauses_made_good: 0.into(),
            last: last.unwrap_or(0).into(),
            path,
            allowance,
            challenge: rand::random(),
        }
    }

    pub fn is_recent(&self) -> bool {
        let last = Some(self.last.load(Ordering::Relaxed)).filter(|&last| last > 0);
        let age = last.and_then(|last| crate::since_1970().checked_sub(Duration::from_secs(last)));
        age.is_some_and(|age| age < self.allowance)
    }
}
