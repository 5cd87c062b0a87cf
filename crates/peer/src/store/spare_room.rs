//! Room that is held back on the disk. A job's files go only once its record says that they may, and after a restart
//! that takes a change of keepers. So without it `forget` could never empty a full disk.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

const BYTES: u64 = 256 << 10;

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

/// As far as there is room.
fn fill(path: &Path) {
    if !path.metadata().is_ok_and(|file| file.len() == BYTES) {
        let _ = fs::write(path, vec![u8::MAX; BYTES as usize]);
    }
}
