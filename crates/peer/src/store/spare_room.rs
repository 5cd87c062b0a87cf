//! Room that is held back on the disk. A job's files go only once its record says that they may, and after a restart
//! that takes a change of keepers. So without it `forget` could never empty a full disk.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::{Duration, Instant};

const BYTES: u64 = 256 << 10;
const QUOTA_PAUSE: Duration = Duration::from_secs(60);

pub struct SpareRoom(Mutex<PathBuf>);

impl SpareRoom {
    pub fn open(data: &Path) -> Self {
        let room = Self(Mutex::new(data.join("spare-room")));
        room.refill();
        room
    }

    pub fn lend(&self, write: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let path = crate::lock(&self.0);
        let _ = fs::remove_file(&*path);
        let outcome = write();
        fill(&path);
        outcome
    }

    /// After something has been deleted.
    pub fn refill(&self) {
        self.0.try_lock().into_iter().for_each(|path| fill(&path));
    }
}

/// The free room that a file system reports leaves a user's quota out. So there is none for a while after that is met.
#[derive(Default)]
pub struct Quota(Mutex<Option<Instant>>);

impl Quota {
    pub fn note(&self, error: &io::Error) {
        if error.kind() == io::ErrorKind::QuotaExceeded {
            *crate::lock(&self.0) = Some(Instant::now());
        }
    }

    pub fn free_bytes(&self, directory: &fs::File) -> io::Result<u64> {
        let disk = rustix::fs::fstatvfs(directory)?;
        let is_met = crate::lock(&self.0).is_some_and(|met| met.elapsed() < QUOTA_PAUSE);
        // One that keeps no count reports no blocks at all.
        let free = if disk.f_blocks == 0 { u64::MAX } else { disk.f_bavail.saturating_mul(disk.f_frsize) };
        Ok(if is_met { 0 } else { free })
    }
}

/// As far as there is room.
fn fill(path: &Path) {
    if !path.metadata().is_ok_and(|file| file.len() == BYTES) {
        let _ = fs::write(path, vec![u8::MAX; BYTES as usize]);
    }
}
