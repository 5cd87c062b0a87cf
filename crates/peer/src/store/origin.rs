//! What a file system knows of a file that no copy can keep. A snapshot of the whole file system does keep it.

use std::fs::{self, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

/// Since 1970.
#[derive(Clone, Copy)]
pub struct Times {
    /// Some file systems keep none.
    pub born: Option<Duration>,
    pub modified: Duration,
    /// This also moves with the file's owner, mode and links.
    pub changed: Duration,
}

impl Times {
    pub fn of(file: &Metadata) -> Self {
        let since_1970 =
            |time: io::Result<SystemTime>| time.ok()?.duration_since(SystemTime::UNIX_EPOCH).ok();
        Self {
            born: since_1970(file.created()).filter(|born| !born.is_zero()),
            modified: since_1970(file.modified()).unwrap_or_default(),
            changed: Duration::new(file.ctime().max(0) as u64, file.ctime_nsec() as u32),
        }
    }
}

#[derive(Clone, Copy)]
pub struct Origins {
    /// Tests play other file systems by it.
    pub times: fn(&Metadata) -> Times,
    folder_born: Duration,
}

impl Origins {
    pub fn within(folder: &Metadata, times: fn(&Metadata) -> Times) -> Self {
        Self { times, folder_born: times(folder).born.unwrap_or_default() }
    }

    /// Without births a `chown` passes for a copy, which is the safe side. Inodes' numbers would not do: they are used
    /// again, and some file systems change them at every mount.
    pub fn of(&self, file: &Path) -> io::Result<[u128; 3]> {
        let Times { born, modified, changed } = (self.times)(&fs::symlink_metadata(file)?);
        Ok([self.folder_born, born.unwrap_or(changed), modified].map(|time| time.as_nanos()))
    }
}
